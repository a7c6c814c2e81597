#!/usr/bin/env python3
"""Takes real devices through long receipts, caps, changes of phone, full disks and silent nodes, and checks what they say. See README.md."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
import time

sys.dont_write_bytecode = True  # leave nothing beside the sources

import losses
import network
from losses import STEWARDS
from run import CHARTER, NODES, money


def good(said):
    return "error" not in said and said["progress"] != "pending" and not said.get("why")


class Story(losses.Story):
    def payer(self):
        account, folder = self.member()
        self.w.must(["sync", "--device", folder, "--want", "200"])
        return account, folder

    def spend(self, folder, to, amount, after=0):
        """Pays, after so many payments whose receipts nobody sees."""
        for _ in range(after):
            self.w.must(["pay", "--device", folder, self.bystander, "0.01"])
        return self.w.must(["pay", "--device", folder, to, money(amount)])

    def show(self, till, paid):
        return self.w.run(["receive", "--device", till, "-"], stdin=paid["receipt"])

    def long_receipts(self):
        """A payer who never syncs again gives two receipts that are far past its grant. The till's syncs are killed, a little later each time, while nodes crash."""
        (shop, till), payer, amounts, wait = self.member(), self.payer()[1], [20_00, 3_00], 0.02
        for amount, after in zip(amounts, (1002, 5)):
            if not good(said := self.show(till, self.spend(payer, shop, amount, after))):
                yield f"the till said of a whole receipt: {said}"
        while self.w.run(["sync", "--device", till, "--hand-in"], kill_after=wait) is None and wait < 60:
            self.w.stop(node := self.dice.randrange(NODES))
            self.w.start(node)
            wait *= 1.5
        yield from self.settle(shop, till, amounts, "with the payer gone")
        self.w.await_ready()

    def long_fork(self):
        """A device and its image each give one till a long receipt. The ledger has the device's first entry, so the image's cannot be paid."""
        w, (shop, till), (other, others_till), (cheat, folder) = self.w, self.member(), self.member(), self.payer()
        shutil.copytree(w.path(folder), w.path(image := folder + "-clone"), ignore=shutil.ignore_patterns("stamp"))
        os.link(w.path(folder + "/stamp"), w.path(image + "/stamp"))
        self.show(others_till, self.spend(folder, other, 1_00))
        yield from self.settle(other, others_till, [1_00], "before the fork")
        self.show(till, self.spend(image, shop, 7_00, 502))
        self.show(till, self.spend(folder, shop, 20_00, 505))
        syncs = [w.must(["sync", "--device", till, "--hand-in"]) for _ in range(3)]
        paid, refused = ([r for said in syncs for r in said.get(key, ())] for key in ("receipts_paid", "receipts_refused"))
        if syncs[-1]["receipts_waiting"] or sorted(r["amount"] for r in paid + refused) != [7_00, 20_00]:
            yield f"the till was not told each receipt's fate once: {syncs}"
        if [r["amount"] for r in paid] != [line["amount"] for line in self.lines(shop)] or any(r["amount"] == 7_00 for r in paid):
            yield f"the till calls {paid} paid, and the statement has {self.lines(shop)}"
        if not all(r["from"] == cheat and r.get("name") for r in refused):
            yield f"the cheat is not named in {refused}"
        if "barred" not in (view := w.must(["balance", "--account", cheat, *STEWARDS]))["devices"][0]:
            yield f"the cheat is not barred: {view}"

    def new_cap(self):
        """A device carries more than its new cap. One sync must leave it just what the cap allows, for a whole lifetime."""
        w, (account, recovery), (shop, till) = self.w, self.open(500_00), self.member()
        folder, device = self.add_device(account, recovery)
        before = w.must(["sync", "--device", folder, "--want", "200"])
        w.must(["device", "cap", *recovery, str(device), "30"])
        self.show(till, self.spend(folder, shop, 10_00))
        yield from self.settle(shop, till, [10_00], "under a cap")
        time.sleep(5)  # so that a renewal shows
        if (said := w.must(["sync", "--device", folder]))["remaining"] != 20_00 or said["expires"] <= before["expires"]:
            yield f"capped at 30.00 with 10.00 spent, its grant went from {before} to {said}"
        if "error" not in (said := w.run(["pay", "--device", folder, shop, "20.01", "--fetch"])):
            yield f"it paid beyond its cap: {said}"
        elif "error" in (said := w.run(["pay", "--device", folder, shop, "20"])):
            yield f"a fetch beyond its cap cost it what it had: {said}"
        if (said := w.must(["sync", "--device", folder]))["remaining"] or said["confirmed"] != said["saved"]:
            yield f"with its cap used up, its sync says {said}"

    def new_phone(self):
        """A phone takes a typed payment, refunds it and is replaced, all before it syncs. Its successor must not take that payment for new, or refund it again."""
        w, (shop, recovery), (customer, payer) = self.w, self.open(500_00), self.payer()
        old, device = self.add_device(shop, recovery)
        w.must(["sync", "--device", old, "--want", "100"])
        taken = self.show(old, paid := self.spend(payer, shop, 40_00))
        w.must(["refund", "--device", old, sale := f"{taken['device']}:{paid['seq']}"])
        new = self.add_device(shop, recovery, device)[0]
        w.must(["sync", "--device", new, "--want", "100"])
        time.sleep(2)
        w.must(["sync", "--device", payer])
        for text in w.run(["receipt", "--device", payer, str(paid["seq"])]), paid:
            if "receipt" in text and good(said := self.show(new, text)):
                yield f"the new phone calls an old payment good: {said}"
        for _ in range(2):
            if "error" not in (said := w.run(["refund", "--device", new, sale])):
                yield f"the new phone refunded it again: {said}"
            said = w.must(["sync", "--device", new, "--hand-in"])
            if not all(r.get("why") for r in said.get("receipts_paid", ())):
                yield f"the new phone reports an old payment as new: {said}"
        if good(said := self.show(new, self.spend(payer, shop, 5_00))):
            yield f"the new phone calls good a typed payment that the old one would take too: {said}"
        request = w.must(["request", "--device", new, "6.00"])["request"]
        if not good(said := self.show(new, w.must(["pay", "--device", payer, request]))):
            yield f"the new phone doubts the payment of its own request: {said}"
        w.run(["sync", "--device", old])
        yield from self.settle(shop, new, [40_00, 40_00, 5_00, 6_00], "with the one refund")

    def old_request(self):
        """A device pays a request and 110 others. It syncs twice, a minute apart and with no news, so its log may drop that payment. It is then shown the request again."""
        w, till, payer = self.w, self.member()[1], self.payer()[1]
        w.must(pay := ["pay", "--device", payer, w.must(["request", "--device", till, "1"])["request"]])
        self.spend(payer, self.bystander, 1, 109)
        with w.unread():
            for wait in 0, 62, 0:
                time.sleep(wait)
                w.run(["sync", "--device", payer, "--timeout", "5s"])
        if (said := w.must(["status", "--device", payer]))["confirmed"] != said["saved"]:
            yield f"its payments were not confirmed, so this shows nothing: {said}"
        if (said := w.run([*pay, "--timeout", "1ns"])).get("error") != "already_paid":  # as with no signal, or the committee would remind it
            yield f"shown the request again, it says {said}"

    def missed_handover(self):
        """With two nodes down, a device joins after a handover. It pays a till that has not heard of that, and which is then retired."""
        w, (shop, till), (account, recovery), folder = self.w, self.member(), self.open(500_00), self.fresh("device") + "x"
        for node in (down := self.dice.sample(range(NODES), 2)):
            w.stop(node)
        key, join = w.must(["device", "new", *CHARTER, "--device", folder])["public_key"], ["device", "join", "--device", folder, "--account", account]
        if (said := self.insist(join)).get("error") != "not_enrolled":
            yield f"a device that was not added is told {said}"
        w.must(["secret", "change", "--again", *STEWARDS])
        w.must(["device", "add", *recovery, "--public-key", key, "--name", "phone"])
        for node in down:
            w.start(node)
        if "error" in (said := self.insist(join)):
            yield f"a device that was added is told {said}"
        w.must(["sync", "--device", folder, "--want", "100"])
        self.show(till, self.spend(folder, shop, 9_00))
        said = w.must(["device", "retire", "--device", till])
        if [line["amount"] for line in self.lines(shop)] != [9_00]:
            yield f"the till was retired, with {said}, and the shop has been paid {self.lines(shop)}"
        w.await_ready()

    def old_heights(self):
        """Three nodes show a height from before an account and its device, as two liars and one that is behind may. The rest take six seconds to show theirs."""
        w, folder, three = self.w, self.fresh("device") + "x", self.dice.sample(self.w.fronts, 3)
        old = {front: front.ask_node(bytes([network.STATUS, 0, 0, 0, 0])) for front in three}
        account, recovery = self.open(100_00)
        w.must(["device", "add", *recovery, "--public-key", w.must(["device", "new", *CHARTER, "--device", folder])["public_key"], "--name", "phone"])
        w.links.detours = {(i, "callers"): front.port for i, front in enumerate(w.fronts)}
        for front in w.fronts:
            front.status = lambda request, front=front: old.get(front) or time.sleep(6) or front.ask_node(request)
        for args in ["device", "join", "--device", folder, "--account", account], ["balance", *recovery]:
            if "error" in (said := self.insist(args)):
                yield f"`{args[0]}` is told {said}"
        w.links.detours = {}
        for front in w.fronts:
            front.status = None

    def full_disk(self):
        """The disk of a payer and a till fills, again and again. A command that fails is run again once there is room, and each payment counts once."""
        w, small = self.w, self.w.path("small")
        os.mkdir(small)
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", small], capture_output=True).returncode:
            return print("skipped full disk: cannot mount a tmpfs")
        try:
            (shop, shops), (_, payers), amounts, failed = self.open(0), self.open(500_00), list(range(1, 151)), 0
            for folder, recovery in ("small/till", shops), ("small/payer", payers):
                w.must(["device", "add", *recovery, "--device", folder])
            w.must(["sync", "--device", "small/payer", "--want", "200"])

            def cramped(args):
                nonlocal failed
                with contextlib.suppress(OSError), open(small + "/ballast", "wb", buffering=0) as ballast:
                    ballast.write(bytes(max(0, shutil.disk_usage(small).free - self.dice.choice([0, 0, 4096]))))
                said = w.run(args)
                os.remove(small + "/ballast")
                failed += "error" in said
                return w.must(args) if "error" in said else said

            for amount in amounts:
                paid = cramped(["pay", "--device", "small/payer", shop, money(amount), "--ref", self.dice.randbytes(16).hex()])
                if not good(said := cramped(["receive", "--device", "small/till", paid["receipt"]])):
                    yield f"the till said of an honest receipt: {said}"
                if amount % 30 == 0:
                    cramped(["sync", "--device", "small/till", "--hand-in"])
            w.must(["sync", "--device", "small/payer"])
            yield from self.settle(shop, "small/till", amounts, "with room again")
            if not failed:
                yield "no write failed, so this shows nothing"
        finally:
            shutil.copytree(small, small + ".kept")
            subprocess.run(["umount", small], check=True)

    def silent_nodes(self):
        """The committee works, but only three nodes answer the stewards. An order with a short timeout must still be sent."""
        w, account = self.w, self.open(100_00)[0]
        with socket.create_server((network.HOST, 0)) as silence:
            w.links.detours = {(i, "callers"): silence.getsockname()[1] for i in self.dice.sample(range(NODES), 4)}
            for _ in range(5):
                if "error" not in (said := w.run(["account", "limit", "--account", account, "77", "--timeout", "4s", *STEWARDS])):
                    break
            w.links.detours = {}
        if w.must(["balance", "--account", account, *STEWARDS])["set_limit"] != 77_00:
            yield f"five tries did not set a limit: {said}"


STORIES = ["long_receipts", "long_fork", "new_cap", "new_phone", "old_request", "missed_handover", "old_heights", "full_disk", "silent_nodes"]

if __name__ == "__main__":
    sys.exit(losses.main(Story, STORIES))
