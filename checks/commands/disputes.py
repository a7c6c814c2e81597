#!/usr/bin/env python3
"""Has stewards make sales good, devices race to pay bills, and members prove and export it all, while nodes fail and lie and commands are killed. See README.md."""

import glob
import hashlib
import os
import re
import shutil
import subprocess
import sys
import time
from functools import partial
from typing import Iterator
from xml.etree import ElementTree

sys.dont_write_bytecode = True  # leave nothing beside the sources

import books
import business
import disputed
import losses
from disputed import BACKLOG, PRICE
from losses import STEWARDS
from run import PATIENCE, RESERVE, Stuck, meanwhile, money, together

NO_SIGNAL = ["--timeout", "1ns"]
WALLET = ["--link", "--wallet", "https://wallet.example/"]


def forged(number: str) -> str:
    """Changes a digit of the signature in a receipt number, and mends the two digits that catch slips."""
    body = number[:-9] + "01"[number[-9] == "0"] + number[-8:-2]
    return body + hashlib.sha256(body.encode()).hexdigest()[:2]


class Story(business.Story):
    def party(self, devices: int) -> dict:
        account, recovery = self.open(500_00)
        folders, numbers = zip(*(self.add_device(account, recovery) for _ in range(devices)))
        for folder in folders:
            self.w.must(["sync", "--device", folder, "--want", "100"])
        return {"account": account, "recovery": recovery, "folders": folders, "numbers": numbers}

    def unpaid_sale(self, charged: bool, forked: bool) -> dict:
        """If its payer is to be `charged`, a phone has paid so often that its QR codes leave out the start of its log. Otherwise its image has given its grant back.
        If it is `forked`, its image pays the first till, and it pays the second."""
        w, payer, shop, image = self.w, self.party(3), self.party(2), self.fresh("image")
        if charged:
            w.must(["pay", "--device", payer["folders"][0], "--id", "backlog", "--batch", self.noise(BACKLOG)])
        shutil.copytree(w.path(payer["folders"][0]), w.path(image), ignore=shutil.ignore_patterns("stamp"))
        os.link(w.path(payer["folders"][0] + "/stamp"), w.path(image + "/stamp"))
        if not charged:
            w.must(["surrender", "--device", image])
        tills = shop["folders"][:1 + forked]
        bills = [w.must(["request", "--device", till, money(PRICE), "--id", "bill", *WALLET]) for till in tills]
        for folder, till, bill in zip([image] * forked + [payer["folders"][0]], tills, bills):
            w.must(["pay", "--device", folder, bill["request"], "--qr-file", (codes := self.fresh("codes") + "x") + ".png", *NO_SIGNAL])
            w.must(["receive", "--device", till, *glob.glob(w.path(codes + "*.png"))])
        w.must(["device", "lost", *payer["recovery"], str(payer["numbers"][0])])
        return {"charged": charged, "forked": forked, "payer": payer, "shop": shop, "tills": tills, "link": bills[0]["link"], "again": []}

    def bills(self, case: dict) -> list[dict]:
        for till in case["tills"] * 2:
            self.insist(["sync", "--device", till, "--hand-in"])
        return [self.w.must(["bills", "--device", till, "bill"]) for till in case["tills"]]

    def pay_link(self, folder: str, link: str) -> dict:
        """A device that reaches no node asks for the amount. The member tries again instead, since two devices with no signal can pay one bill."""
        while "say how much to pay" in (said := self.insist(["pay", "--device", folder, link])).get("message", "") and time.time() < self.w.deadline:
            time.sleep(0.2)
        return said

    def make_good(self, case: dict) -> None:
        """The first sale is made good, and the payer's other devices open its bill. At last the member honours what waits, and the lost phone syncs."""
        w, payer, shop = self.w, case["payer"], case["shop"]
        (phone, tablet, spare), spend = payer["folders"], f"{payer['numbers'][0]}:{(seq := 1 + BACKLOG * case['charged'])}"
        case["bills_before"] = self.bills(case)
        number = re.findall(rf"\b{spend}:\w+", self.text(["payments", "--device", case["tills"][0]]).stdout)[0]
        order = ["cooperative", "make-good", *["--from", payer["account"]] * case["charged"], shop["account"], money(PRICE)]
        case["unsigned"] = [self.insist([*order, short, *STEWARDS]) for short in (spend, number[:len(spend) + 1 + 34], forged(number))]
        self.order(intent := self.intend("made_good"), [*order, number])
        case["orders"] = [intent["answer"], self.insist([*order, number, *STEWARDS])]
        case["bills_between"], case["unprovable"] = self.bills(case), self.prove(["--device", case["tills"][0]], spend)
        self.export(shop)
        if case["charged"]:
            case["again"].append(self.pay_link(tablet, case["link"]))
            self.insist(["sync", "--device", spare])
            case["again"] += [w.run(["pay", "--device", folder, case["link"], money(PRICE), *NO_SIGNAL]) for folder in (tablet, spare)]
        else:
            self.insist(["device", "honour", *payer["recovery"], spend, money(PRICE)])
            self.bills(case)
        while (said := self.insist(["sync", "--device", phone])).get("confirmed") != seq:
            if time.time() > w.deadline or "error" in said:
                raise Stuck(f"a phone that was found could not hand over its log: {said}")
        for party in payer, shop:
            self.export(party)

    def new_race(self, shop: dict) -> dict:
        """Each bill has another amount."""
        race: dict = {"amount": 1 + len(self.record["races"]), "said": []}
        race["link"] = self.w.must(["request", "--device", shop["folders"][0], money(race["amount"]), *WALLET])["link"]
        self.record["races"].append(race)
        return race

    def held_pledge(self, shop: dict, payer: dict) -> None:
        """A device is killed while its pledge is held up. That arrives, and the others open the link before and after the device goes on."""
        w, race, (first, second, third) = self.w, self.new_race(shop), payer["folders"]
        with w.withheld():
            self.until("a pledge", lambda: not w.run(["pay", "--device", first, race["link"], "--timeout", "60s"], kill_after=3) and any(front.due for front in w.fronts))
        for front in w.fronts:
            front.deliver(everything=True)
        race["said"] += [self.pay_link(folder, race["link"]) for folder in (second, first, third)]

    def race(self, shop: dict, payer: dict) -> None:
        """Three devices open one link in the same moment."""
        race = self.new_race(shop)
        together(self.w, [lambda folder=folder: race["said"].append(self.pay_link(folder, race["link"])) for folder in payer["folders"]])
        time.sleep(0.5)

    def text(self, args: list[str]) -> subprocess.CompletedProcess:
        return subprocess.run([os.path.join(self.w.bin, "tallyline"), *args], cwd=self.w.dir, capture_output=True, text=True, timeout=PATIENCE)

    def key_of(self, party: dict) -> list[str]:
        return self.dice.choice([party["recovery"], ["--device", party["folders"][-1]]])

    def export(self, party: dict) -> None:
        """Exports a statement as OFX, with any of the account's keys, until that succeeds."""
        while (done := self.text(["statement", *self.key_of(party), "--ofx", "--timeout", "2s"])).returncode:
            self.record["failed_exports"].append(done.stdout[-100:])
            if time.time() > self.w.deadline:
                raise Stuck(f"no statement could be exported: {done.stderr}")
        file = ElementTree.fromstring(done.stdout)
        self.record["exports"].append({"account": party["account"], "balance": disputed.cents(file.findtext(".//LEDGERBAL/BALAMT", "")),
                                       "lines": [[x.findtext("FITID"), disputed.cents(x.findtext("TRNAMT", ""))] for x in file.iter("STMTTRN")]})

    def prove(self, key: list[str], payment: str) -> dict:
        while True:
            said = self.w.run(["prove", *key, payment, "--out", file := self.fresh("proof"), "--timeout", "2s"], kill_after=self.kill_after())
            if said and said.get("error") != "unavailable":
                return said | {"file": file}
            if time.time() > self.w.deadline:
                raise Stuck(f"{payment} was never proved: {said}")

    def prove_any(self, parties: list[dict]) -> None:
        """A party proves a line of its statement, and one that has no part in it tries to."""
        party = self.dice.choice(parties)
        lines = self.insist(["statement", *party["recovery"], "--newest", "--limit", "5"])["entries"] or []
        if spends := [line for line in lines if line["kind"] == "spend"]:
            line = self.dice.choice(spends)
            payment, outsider = f"{line['device']}:{line['seq']}", self.dice.choice([x for x in parties if x["account"] not in (line["from"], line["to"])])
            self.record["proofs"].append({"line": line, "said": self.prove(self.key_of(party), payment), "outsider": self.prove(self.key_of(outsider), payment)})
        self.export(party)

    def verify(self, proof: dict) -> None:
        """A stranger checks a proof with the founding charter alone, and then copies of it that have one letter changed."""
        check, text = ["verify", "--charter", "founding.json", "--proof"], self.w.read(proof["said"]["file"]).strip()
        proof["verified"], proof["altered"] = self.w.run([*check, proof["said"]["file"]]), []
        for at in self.dice.sample(range(len("tallyproof1:"), len(text) - 1), 5):
            self.w.write("altered.proof", text[:at] + "AB"[text[at] == "A"] + text[at + 1:])
            proof["altered"].append(self.w.run([*check, "altered.proof"]))

    def disputes(self) -> Iterator[str]:
        """It goes on until every kind of fault has come twice. The committee's secret changes on the way."""
        w, shop, payer = self.w, self.party(1), self.party(3)
        shutil.copy(w.path("charter.json"), w.path("founding.json"))
        w.must(["pay", "--device", donor := self.payer()[1], RESERVE, "100"])
        w.must(["sync", "--device", donor])
        cases = [self.unpaid_sale(charged, forked) for charged, forked in ((True, True), (True, False), (False, False))]
        self.record: dict = {"cases": cases, "races": [], "racer": payer["account"], "proofs": [], "exports": [], "failed_exports": []}
        w.record["final"]["disputes"], record, parties = self.record, self.record, [shop, payer] + [case[side] for case in cases for side in ("payer", "shop")]
        self.held_pledge(shop, payer)
        with self.weather(), meanwhile(w, lambda: self.race(shop, payer), lambda: self.prove_any(parties)):
            together(w, [partial(self.make_good, case) for case in cases])
            w.deadline = time.time() + PATIENCE
            self.until("the first faults, and a proof", lambda: len(w.record["faults"]) > 4 and record["proofs"])
            record["handover"], proofs = self.insist(["secret", "change", "--again", *STEWARDS]), len(record["proofs"])
            self.until("the other faults, and more proofs", lambda: len(w.record["faults"]) > 8 and len(record["proofs"]) > proofs + 3)
        for race in (race for race in record["races"] if all("error" in said for said in race["said"])):  # The manual says to pay from the device that pledged.
            race["said"] += [self.pay_link(folder, race["link"]) for folder in payer["folders"]]
        for folder in payer["folders"] + tuple(folder for case in cases for folder in case["payer"]["folders"][1:]):
            w.must(["sync", "--device", folder])
        for case in cases:
            case["bills_after"] = self.bills(case)
            case["again"] += [self.insist(["pay", "--device", folder, case["link"], money(PRICE)]) for folder in case["payer"]["folders"][1:]]
        for party in parties:
            self.export(party)
        record["statements"] = {party["account"]: self.lines(party["account"]) for party in parties}
        record["faults"], w.links.apart = [f["kind"] for f in w.record["faults"]], {"callers"}
        for proof in record["proofs"]:
            if "error" not in proof["said"]:
                self.verify(proof)
        w.links.apart = set()
        print(disputed.summary(record))
        yield from books.wrong_in("disputes", record)


if __name__ == "__main__":
    sys.exit(losses.main(Story, ["disputes"]))
