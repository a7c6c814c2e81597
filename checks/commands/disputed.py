"""The rules for the record of disputes.py. As in books.py, each yields what is wrong, and must catch each of its forgeries."""

from collections import Counter
from decimal import Decimal
from typing import Iterator

from books import rule
from judge import FAULTS, bump
from run import RESERVE

BACKLOG, PRICE = 3000, 17_00  # how many payments of 0.01 come before a disputed sale, and its amount
PROVED = "from", "to", "amount", "device", "seq", "ref", "confirmed"
NOT_A_PROOF = "bad_proof", "wrong_ledger", "not_a_proof", "newer_version"  # the last if the letter was in a header


def cents(amount: str) -> int:
    return int(Decimal(amount) * 100)


def case_of(r: dict, forked: bool, charged: bool = True) -> dict:
    return next(case for case in r["cases"] if (case["charged"], case["forked"]) == (charged, forked))


def lines(r: dict, case: dict, side: str) -> list[dict]:
    return r["statements"][case[side]["account"]]


def amounts(r: dict, account: str) -> list[int]:
    return [line["amount"] * (1 if line["to"] == account else -1) for line in r["statements"][account]]


def summary(r: dict) -> str:
    return (f"{len(r['races'])} races gave {dict(Counter(said.get('error', 'paid') for race in r['races'] for said in race['said']))}; {len(r['proofs'])} proofs; "
            f"{len(r['exports'])} exports, and {len(r['failed_exports'])} that failed; {len(r['faults'])} faults")


@rule("disputes", lambda r: r["faults"].clear(), lambda r: r.update(handover={"error": "unavailable"}), lambda r: r["cases"][0]["bills_before"][0].update(confirmed=PRICE))
def every_fault_came_and_each_sale_waited(r: dict) -> Iterator[str]:
    yield from (f"the run had no {what}" for what in FAULTS if what not in r["faults"])
    yield from (f"a sale did not wait: {bill}" for case in r["cases"] for bill in case["bills_before"] if bill.get("confirmed"))
    if "error" in r["handover"]:
        yield f"the handover got {r['handover']}"


@rule("disputes", *(lambda r, i=i: r["cases"][0]["unsigned"][i].pop("error", None) for i in range(3)), lambda r: r["cases"][0]["orders"][0].update(error="not_owed"),
      lambda r: r["cases"][0]["orders"][1].pop("repeated", None))
def a_sale_that_waits_is_made_good_with_its_signature_and_not_without(r: dict) -> Iterator[str]:
    for case in r["cases"]:
        if [said.get("error") for said in case["unsigned"]] != ["not_owed"] * 3:
            yield f"the spend's number alone, then with its sale, and then with a forged signature, got {case['unsigned']}"
        if any("error" in said or said.get("state", "done") != "done" for said in case["orders"]) or not case["orders"][1].get("repeated"):
            yield f"an order with the whole receipt number, and its repeat, got {case['orders']}"


@rule("disputes", lambda r: lines(r, case_of(r, False), "shop").pop(), lambda r: lines(r, case_of(r, False, False), "shop").pop(),
      lambda r: lines(r, case_of(r, True), "shop").append(lines(r, case_of(r, False), "shop")[-1]), lambda r: lines(r, case_of(r, False), "payer").pop(),
      lambda r: lines(r, case_of(r, True), "shop").append(lines(r, case_of(r, True), "shop")[0]))
def money_is_recouped_from_that_very_sale_and_no_other(r: dict) -> Iterator[str]:
    for case in r["cases"]:
        payer, shop = case["payer"]["account"], case["shop"]["account"]
        source = payer if case["charged"] else RESERVE
        meant = [("made_good", source, shop, PRICE), ("spend", payer, shop, PRICE)] + [("recouped", shop, source, PRICE)] * (not case["forked"])
        if (got := [(line["kind"], line["from"], line["to"], line["amount"]) for line in lines(r, case, "shop")]) != meant:
            yield f"a shop has {got}, and should have {meant}"
        if (balance := sum(amounts(r, payer))) != -BACKLOG * case["charged"] - PRICE * (1 + case["forked"]):
            yield f"account {payer}, whose shop should have {meant}, ends with {balance}"


@rule("disputes", lambda r: r["cases"][0]["bills_between"][0].update(state="pending"), lambda r: case_of(r, True)["bills_between"][1].update(confirmed=PRICE),
      lambda r: case_of(r, True)["bills_after"][0].update(confirmed=0), lambda r: case_of(r, False)["bills_after"][0].update(excess=PRICE))
def a_bill_counts_what_was_made_good_once(r: dict) -> Iterator[str]:
    for case in r["cases"]:
        paid, *waiting = case["bills_between"]
        yield from (f"a bill that is paid once says {x}" for x in [paid] + case["bills_after"] if (x["state"], x.get("confirmed"), x.get("excess", 0)) != ("confirmed", PRICE, 0))
        yield from (f"the other sale's bill says {x}" for x in waiting if x.get("confirmed"))


@rule("disputes", *(lambda r, i=i: case_of(r, False)["again"][i].pop("error", None) for i in range(5)))
def a_bill_that_was_made_good_is_not_paid_again(r: dict) -> Iterator[str]:
    """That is with signal and no sync, then with no signal, then after a sync with no signal, and on both devices once the phone has synced."""
    yield from (f"try {i} at the bill of account {case['payer']['account']} got {said}" for case in r["cases"] for i, said in enumerate(case["again"]) if said.get("error") != "already_paid")


@rule("disputes", lambda r: r["races"][0]["said"][0].pop("error", None), lambda r: r["races"][0]["said"][1].update(error="pledged"))
def a_pledge_keeps_a_bill_for_its_device(r: dict) -> Iterator[str]:
    if (told := [said.get("error") for said in r["races"][0]["said"]]) != ["pledged", None, "already_paid"]:
        yield f"another device, the one that had pledged, and a third were told {told}"


@rule("disputes", lambda r: r["statements"][r["racer"]].append(r["statements"][r["racer"]][0]), lambda r: r["statements"][r["racer"]].pop(),
      lambda r: r["races"][0]["said"].append({"seq": 0}), lambda r: r["races"][0]["said"].append({"error": "over_grant"}))
def devices_that_race_pay_a_bill_once(r: dict) -> Iterator[str]:
    for race in r["races"]:
        told, paid = [said["seq"] for said in race["said"] if "error" not in said], [line["seq"] for line in r["statements"][r["racer"]] if line["amount"] == race["amount"]]
        if len(paid) != 1 or told != paid or any(said.get("error") not in (None, "pledged", "already_paid") for said in race["said"]):
            yield f"the bill of {race['amount']} was paid by the entries {paid}, and its devices said {[said.get('error') or said['seq'] for said in race['said']]}"


@rule("disputes", lambda r: r["proofs"][0].get("verified", {}).update(amount=0), lambda r: r["proofs"][-1].update(verified={"error": "bad_proof"}),
      lambda r: r["proofs"][0].update(said={"error": "x"}), lambda r: r["proofs"][0].update(altered=[{}]), lambda r: r["proofs"][0]["outsider"].pop("error", None),
      lambda r: r["cases"][0]["unprovable"].pop("error", None))
def a_proof_is_its_line_and_nothing_else_has_one(r: dict) -> Iterator[str]:
    for proof in r["proofs"]:
        for said in proof["said"], proof.get("verified", {}):
            if "error" in said or any(said.get(key) != proof["line"].get(key) for key in PROVED):
                yield f"the proof of {proof['line']} says {said}"
        yield from (f"an altered {proof['said'].get('file')} gives {said}" for said in proof.get("altered", ()) if said.get("error") not in NOT_A_PROOF)
    for said in [proof["outsider"] for proof in r["proofs"]] + [case["unprovable"] for case in r["cases"]]:
        if said.get("error") != "not_provable":
            yield f"a payment that is another's, or not confirmed, gives {said}"


def an_export(r: dict) -> dict:
    return next(x for x in r["exports"] if len(x["lines"]) > 1)


@rule("disputes", lambda r: an_export(r)["lines"][0].__setitem__(0, "new"), lambda r: an_export(r)["lines"][0].__setitem__(0, an_export(r)["lines"][1][0]),
      lambda r: bump(an_export(r)["lines"][0], 1), lambda r: bump(an_export(r), "balance"), lambda r: r["exports"][-1]["lines"].pop(), lambda r: r["failed_exports"].append("</OFX>"))
def loading_every_export_books_each_line_once(r: dict) -> Iterator[str]:
    for account in r["statements"]:
        booked: dict[str, int] = {}
        for x in (x for x in r["exports"] if x["account"] == account):
            booked = dict(x["lines"]) | booked
            if len(dict(x["lines"])) < len(x["lines"]) or [amount for _, amount in x["lines"]] != amounts(r, account)[:len(x["lines"])] or x["balance"] != sum(dict(x["lines"]).values()):
                yield f"an export of {len(x['lines'])} lines and a balance of {x['balance']} is not the start of the statement of account {account}, or repeats an id"
        if Counter(booked.values()) != Counter(amounts(r, account)):
            yield f"the books of account {account} have {len(booked)} lines, and its statement {len(r['statements'][account])}"
    yield from ("an export that failed has its end" for end in r["failed_exports"] if "</OFX>" in end)
