#!/usr/bin/env python3
"""Takes a committee and devices of an earlier release to this build and its rules, under load, as the changelog and the runbook say. See README.md."""

import os
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from typing import Iterator

sys.dont_write_bytecode = True  # leave nothing beside the sources

import books
import business
import losses
from firm import Firm
from losses import STEWARDS
from run import CHARTER, NODES, PATIENCE, Stuck, World, keys, meanwhile, money
from tills import good

LONG_NOTE, LONG_NAME = "одиннадцать банок мёда и дюжина яиц", "Ферма " + "Длинноимённая" * 4
RULES = 5  # the newest version that this build supports
UPDATE = "newer_version", "unknown_committee"  # the doubts that an old till may have of a new receipt


class Wallet:
    """A device's folder, and the release that its member runs."""

    def __init__(self, story: "Story", name: str = "") -> None:
        self.story, self.folder, self.lock = story, story.fresh("device") + "x", threading.RLock()
        self.program, self.syncs, recovery = os.path.join(story.w.bin, "tallyline"), 0, self.folder + ".recovery"
        self.taken: Counter[tuple[int, int]] = Counter()
        self.told: Counter[tuple[int, int]] = Counter()
        self.account = story.w.must(["account", "open", "--name", name or self.folder, "--limit", "9000", "--recovery", recovery, *STEWARDS])["account"]
        self.device = story.w.must(["device", "add", *CHARTER, "--recovery", recovery, "--device", self.folder])["device"]
        self.sync("--want", "900")
        story.wallets.append(self)

    def run(self, command: str, *args: str, kill_after: float = 0) -> dict:
        with self.lock:
            return self.story.w.run([command, "--device", self.folder, *args], program=self.program, kill_after=kill_after)

    def must(self, command: str, *args: str) -> dict:
        if not (said := self.run(command, *args)) or "error" in said:
            raise Stuck(f"{self.program} {command} on {self.folder}: {said}")
        return said

    def sync(self, *args: str) -> dict:
        """An upgrade fails no sync, so none is tried twice."""
        said = self.must("sync", *args)
        if said.get("refill_refused") or said.get("receipts_refused"):
            raise Stuck(f"{self.program} sync on {self.folder}: {said}")
        self.told.update((r["device"], r["seq"]) for r in said.get("receipts_paid", ()))
        self.syncs += 1
        return said

    def pay(self, till: "Wallet", ref: str = "", requested: bool = False, shown: bool = True) -> dict:
        """Returns what the till says of the receipt."""
        amount = self.story.dice.randint(1, 99)
        bill = [till.must("request", money(amount))["request"]] if requested else [till.account, money(amount), "--ref", ref or self.story.fresh("sale ")]
        paid = self.must("pay", *bill)
        self.story.saved.append((self.account, till.account, amount, self.device, paid["seq"]))
        if not shown:
            return {}
        till.taken[self.device, paid["seq"]] += 1
        return till.run("receive", paid["receipt"])

    def update(self, killed: bool = False) -> None:
        """Installs this build. Its first commands may be killed, a little later each time. It must then say what the old one did."""
        with self.lock:
            before, self.program, wait = self.must("status"), os.path.join(self.story.new, "tallyline"), 0.004
            while killed and self.run("payments", kill_after=wait) is None:
                wait *= 1.15
            after = self.must("status")
        if any(before[key] != after[key] for key in ("saved", "confirmed", "remaining", "receipts_waiting")):
            raise Stuck(f"{self.folder} said {before}, and once it was updated, {after}")


class Story(business.Story):
    """The stories are the steps of one upgrade, so they go only in this order."""
    release: str

    def __init__(self, world: World, name: str) -> None:
        super().__init__(world, name)
        self.new, world.bin = world.bin, os.path.join(world.bin, "releases", self.release)
        self.wallets: list[Wallet] = []
        self.saved: list[tuple] = []

    def trade(self, i: int) -> None:
        payer, till = self.traders[i], self.traders[i - 1]
        if not good(said := payer.pay(till, requested=payer.syncs % 2 == 0)) and said.get("why", said.get("error")) not in UPDATE[1:]:
            raise Stuck(f"{till.program} said of a plain receipt from {payer.program}: {said}")
        payer.sync()

    def await_trade(self) -> None:
        before = [x.syncs for x in self.traders]
        self.until("every trader to sync", lambda: all(x.syncs >= count + 2 for x, count in zip(self.traders, before)))

    def status(self) -> dict:
        return self.w.run(["status", *CHARTER], program="tallyline-node") or {}

    def await_spare(self) -> None:
        self.w.deadline = time.time() + PATIENCE
        self.until("two nodes to spare", lambda: self.status().get("spare") == 2)

    def old_release(self) -> Iterator[str]:
        """Payers and tills go out of signal, with unsynced payments and unsettled receipts."""
        self.traders, self.old_tills = [Wallet(self) for _ in range(6)], [Wallet(self) for _ in range(2)]
        self.sleepers = [(Wallet(self), Wallet(self)) for _ in range(4)]
        self.shops = [Firm(self, f"firm{i}") for i in range(2) if self.release != "1.0.0"]  # That release has no bills, names or service.
        for wallet in self.wallets:  # A till doubts a grant that is older than its own account.
            wallet.sync()
        for payer, till in self.sleepers:
            for i in range(30):
                if not good(said := payer.pay(till, requested=i % 2 == 0)):
                    yield f"release {self.release} doubts its own receipt: {said}"
                till.pay(payer, shown=False)
                if i == 9:
                    till.sync("--hand-in")

    def node_by_node(self) -> Iterator[str]:
        """Some nodes crash in their first start of this build. A third of the traders update before the rules change, and a third after."""
        w = self.w
        with meanwhile(w, *(lambda i=i: self.trade(i) for i in range(len(self.traders))), *(job for firm in self.shops for job in firm.jobs())):
            self.await_trade()
            self.old_lines = {x.account: self.lines(x.account) for x in self.wallets}
            w.must(["backup", "--dir", "node0", "--to", "backup"], program="tallyline-node")
            order, stuck = self.dice.sample(range(NODES), NODES), self.release == "3.0.0"
            if stuck:  # That release never lets a restored node vote in the first epoch, so this one is upgraded first.
                w.stop(order[0])
                w.must(["restored", "--dir", f"node{order[0]}"], program="tallyline-node")
                w.start(order[0])
                self.await_trade()
            w.bin = self.new
            for turn, node in enumerate(order):
                if turn > 0 or not stuck:
                    self.await_spare()
                if turn == NODES - 1 and (said := w.run(["rules", "change", "--to", str(RULES), *STEWARDS])).get("error") != "node_not_ready":
                    yield f"with one node of {self.release} left, a change of the rules gets {said}"
                w.stop(node, signal.SIGTERM)
                self.await_trade()
                for _ in range(turn % 3):
                    w.start(node)
                    time.sleep(self.dice.uniform(0.02, 0.6))
                    w.stop(node)
                w.start(node)
                if turn in (1, 4):
                    self.traders[turn].update()
            self.await_spare()
            proposal = w.must(["rules", "change", "--to", str(RULES), "--propose", *keys("ada")])["proposal"]
            w.must(["order", "approve", proposal, *keys("ben")])
            self.await_trade()
            for trader in self.traders[2:4]:
                trader.update()
            self.await_spare()
            if (status := self.status())["rules"] != RULES or status["whole_archives"] != NODES:
                yield f"after the upgrade, the status is {status}"
            for node in 0, 1:  # One comes back from the old release's backup, and one from nothing.
                w.stop(node)
            shutil.rmtree(w.path("node0"))
            shutil.rmtree(w.path("node1/data"))
            w.must(["restore", "--from", "backup", "--dir", "node0"], program="tallyline-node")
            for node in 0, 1:
                w.start(node)
            self.await_spare()
            self.await_trade()

    def firms(self) -> Iterator[str]:
        """The firms, which have worked all through that, now update. They go on while nodes fail, and try again every name and bill that the old release stored."""
        before = [len(firm.bills) for firm in self.shops]
        for firm in self.shops:
            firm.update(os.path.join(self.new, "tallyline"))
        with self.weather(), meanwhile(self.w, *(job for firm in self.shops for job in firm.jobs())):
            self.until("the firms to do everything", lambda: all(firm.has_done_everything() and len(firm.bills) > count + 8 for firm, count in zip(self.shops, before)))
        yield from self.audit(self.shops)

    def new_receipts(self) -> Iterator[str]:
        """Old tills that have had no signal are shown every new kind of receipt. Those payers never sync again."""
        updated, newcomer = self.traders[1], Wallet(self, LONG_NAME)
        updated.sync("--hand-in")
        self.gone = [updated, newcomer]
        for till in self.old_tills:
            for payer in self.gone:
                for ref, requested in ("", False), ("", True), (LONG_NOTE, False), ("", False):
                    if not good(said := payer.pay(till, ref, requested)) and (ref != LONG_NOTE or said.get("why", said.get("error")) not in UPDATE):
                        yield f"an old till says of a new receipt with the note `{ref}`: {said}"
            if (said := till.must("status"))["receipts_waiting"] != len(till.taken):
                yield f"an old till was shown {len(till.taken)} receipts, and says {said}"
        self.old_tills[1].update(killed=True)

    def nothing_lost(self) -> Iterator[str]:
        """Half of those who slept update first, and half of their payers never return."""
        for i, (payer, till) in enumerate(self.sleepers):
            self.gone += [payer] * (i < 2)
            for wallet in (payer, till) * (i % 2):
                wallet.update(killed=True)
        last_syncs = [None if x in self.gone else x.sync("--hand-in") for x in self.wallets]
        yield from books.wrong_in("upgrade", {"saved": self.saved, "wallets": [
            {"account": x.account, "program": x.program, "last_sync": said, "told": x.told, "taken": x.taken, "lines": self.lines(x.account), "old_lines": self.old_lines.get(x.account, [])}
            for x, said in zip(self.wallets, last_syncs)]})
        for node in range(NODES):
            self.w.stop(node, signal.SIGTERM)
        for node in range(NODES):
            self.w.must(["audit", "--dir", f"node{node}", *CHARTER], program="tallyline-node")
        print(f"{len(self.saved)} payments, and {sum(x.syncs for x in self.wallets)} syncs")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit("usage: upgrade.py BIN SEED RELEASE")
    Story.release = sys.argv.pop()
    sys.exit(losses.main(Story, ["old_release", "node_by_node", *["firms"] * (Story.release != "1.0.0"), "new_receipts", "nothing_lost"]))
