#!/usr/bin/env python3
"""Has a real committee lose blocks, accepts the loss as the runbook says, and checks what outlives it. See README.md."""

import os
import shutil
import sys
import tempfile
import time
from typing import Iterator

sys.dont_write_bytecode = True  # leave nothing beside the sources

from run import CHARTER, NODES, PATIENCE, Person, Stuck, World, keys, money, together

STEWARDS = keys("ada", "ben")
KEPT = [f"node{i}/data" for i in range(NODES)] + ["charter.json.handovers"]  # The stewards must not know of a lost handover, or the ledger cannot go on.


class Story(Person):
    """Each story yields what is wrong."""
    bystander: str  # an account that takes no part

    def copy(self, source, target, names):
        for name in names:
            old, new = self.w.path(name + source), self.w.path(name + target)
            if os.path.exists(new):
                (shutil.rmtree if os.path.isdir(new) else os.remove)(new)
            if os.path.exists(old):
                (shutil.copytree if os.path.isdir(old) else shutil.copy)(old, new)

    def stop(self):
        for i in range(NODES):
            self.w.stop(i)

    def start(self):
        self.w.deadline = time.time() + PATIENCE
        for i in range(NODES):
            self.w.start(i)

    def snapshot(self):
        self.epoch = self.w.must(["committee", "show", *CHARTER])["epoch"]
        self.stop()
        self.copy("", ".old", KEPT)
        self.start()
        self.w.await_ready()

    def lose(self, again=False):
        """All go back to the snapshots on purpose, and are told so before any starts. `again` first tries the last such order."""
        self.stop()
        self.copy(".old", "", KEPT)
        for i in range(NODES):
            self.w.must(["restored", "--dir", f"node{i}"], program="tallyline-node")
            self.w.must(["freeze", "--dir", f"node{i}", str(self.epoch)], program="tallyline-node")
        self.start()
        order = self.fresh("recover") + ".json"
        for flags in [], ["--accept-loss"]:
            if "error" not in (said := self.w.run(["committee", "recover", *flags, "--draft", order, *STEWARDS])):
                raise Stuck(f"with no archive intact and no mirror, a recovery with {flags} was drafted: {said}")
        self.w.must(["committee", "recover", "--accept-loss", "--without-mirrors", "--draft", order, *STEWARDS])
        if again:
            said = self.w.run(["order", "submit", self.recovery, "--timeout", "5s", *STEWARDS]) or {}
            if "error" not in said or "restarted since the draft" not in said["message"]:  # A timeout has the same code, and shows nothing.
                raise Stuck(f"the nodes did not refuse an order to recover that had been used: {said}")
        self.recovery = order
        self.w.must(["order", "submit", order, *STEWARDS])
        self.w.await_ready()
        self.w.must(["overview", *STEWARDS])

    def until(self, what, test):
        while not (found := test()):
            if time.time() > self.w.deadline or self.w.record["trouble"]:
                raise Stuck("gave up waiting for " + what)
            time.sleep(0.1)
        return found

    def member(self):
        account, recovery = self.open(500_00)
        return account, self.add_device(account, recovery)[0]

    def lines(self, account):
        return self.w.must(["statement", "--account", account, *STEWARDS])["entries"] or []

    def settle(self, shop, till, amounts, when):
        for _ in range(5):
            said = self.w.must(["sync", "--device", till, "--hand-in"])
            paid = sorted(line["amount"] for line in self.lines(shop))
            if paid == sorted(amounts) and not said["receipts_waiting"]:
                return
            time.sleep(1)
        yield f"{when}, the shop has been paid {paid} for {amounts}, and its till says {said}"

    def till(self):
        """A till has its sales confirmed, and those blocks are lost. One payer never returns, and one returns after the till has handed in again."""
        w, (shop, till), payers = self.w, self.member(), [self.member()[1] for _ in range(2)]
        for folder in payers + [till]:
            w.must(["sync", "--device", folder, "--want", "100"])
        self.snapshot()
        amounts = [4_00, 2_00, 7_00, 1_00]
        for amount, payer in zip(amounts, payers * 2):
            w.must(["receive", "--device", till, w.must(["pay", "--device", payer, shop, money(amount)])["receipt"]])
        settle = lambda when: self.settle(shop, till, amounts, when)
        yield from settle("before the loss")
        self.lose()
        if w.must(["balance", "--account", shop, *STEWARDS])["balance"]:
            yield "nothing was lost, so this shows nothing"
        yield from settle("after the loss")
        w.must(["sync", "--device", payers[0]])
        yield from settle("after a payer has returned")

    def busy_till(self):
        """A regular pays under three grants, some 300 times. All that is lost, and the regular never returns."""
        w, (shop, till), payer, amounts = self.w, self.member(), self.member()[1], []
        w.must(["sync", "--device", payer, "--want", "100"])
        self.snapshot()
        for count in 150, 3, 150:
            for _ in range(count):
                amounts.append(self.dice.randint(1, 20))
                w.must(["receive", "--device", till, w.must(["pay", "--device", payer, shop, money(amounts[-1]), "--ref", self.dice.randbytes(16).hex()])["receipt"]])
            w.must(["sync", "--device", payer])
            yield from self.settle(shop, till, amounts, "before the loss")
        self.lose()
        if self.lines(shop):
            yield "nothing was lost, so this shows nothing"
        yield from self.settle(shop, till, amounts, "after the loss")

    def lost_draft(self, handover=lambda: None, offline=False, again=False):
        """Ada's account is opened, and orders are drafted for it. All that is lost. Bo's account then gets her number:
        by itself only if a recovery was lost too, and otherwise by the stewards' order."""
        w = self.w
        self.snapshot()
        handover()
        ada, drafts = self.open(100_00)[0], {}
        if offline:  # Only the committee knows whose a number is, so the drafter must find a network.
            self.stop()
            said = w.run(["account", "limit", "9000", "--account", ada, "--draft", file := self.fresh("order"), "--timeout", "2s", *STEWARDS])
            if "error" not in said or os.path.exists(w.path(file)):
                yield "an order that names a number was drafted with no network"
            self.start()
            w.await_ready()
        for what in ["replace-recovery", "--new", self.fresh("key")], ["limit", "9000"]:
            drafts[what[0]] = self.fresh("order") + ".json"
            w.must(["account", *what, "--account", ada, "--draft", drafts[what[0]], *STEWARDS])
        self.lose(again)
        bo, recovery = self.open(100_00)
        if bo == ada and handover != self.lose:
            yield "a lost member's number was given to another"
        if bo != ada:  # An order for a vacant number would be refused whether or not the loss had voided it.
            bo, file = ada, self.fresh("bo") + ".recovery"
            w.must(["account", "open", "--number", ada, "--name", self.fresh("Bo "), "--limit", "100", "--recovery", file, *STEWARDS])
            recovery = [*CHARTER, "--recovery", file, "--account", ada]
        for limit in range(20):  # The new history must grow higher than the lost one, and no order of Bo's may be in the way.
            w.must(["account", "limit", "--account", self.bystander, str(limit), *STEWARDS])
        before = w.must(["balance", *recovery])
        for what, file in drafts.items():
            if "error" not in (said := self.insist(["order", "submit", file, *STEWARDS])):
                yield f"`account {what}`, drafted for an account that was lost, was carried out on the next to have its number: {said}"
        after = w.must(["balance", "--account", bo, *STEWARDS])
        if any(after[k] != before[k] for k in ("recovery", "set_limit")):
            yield f"a lost order changed another member's account from {before} to {after}"

    def withdrawn_keys(self) -> Iterator[str]:
        """A bookkeeper is dismissed, and that block is lost. The key must stay void, and another can be appointed."""
        w, recovery = self.w, self.open(100_00)[1]
        old, new = ([*CHARTER, "--bookkeeper", self.fresh("books")] for _ in range(2))
        w.must(["bookkeeper", "appoint", *recovery, "--new", old[-1]])
        self.snapshot()
        w.must(["balance", *old])
        w.must(["bookkeeper", "dismiss", *recovery])
        self.lose()
        if (said := self.insist(["balance", *old])).get("error") != "not_allowed":
            yield f"after the loss, a dismissed bookkeeper gets {said}"
        w.must(["bookkeeper", "appoint", *recovery, "--new", new[-1]])
        w.must(["balance", *new])

    def lost_block(self):
        return self.lost_draft()

    def lost_epoch(self):
        return self.lost_draft(lambda: self.w.must(["secret", "change", "--again", *STEWARDS]))

    def lost_epoch_offline(self):
        return self.lost_draft(lambda: self.w.must(["secret", "change", "--again", *STEWARDS]), offline=True)

    def lost_recovery(self):
        return self.lost_draft(self.lose)

    def lost_recovery_offline(self):
        return self.lost_draft(self.lose, offline=True)

    def same_recovery(self):
        return self.lost_draft(self.lose, again=True)

    def same_recovery_offline(self):
        return self.lost_draft(self.lose, offline=True, again=True)


STORIES = ["till", "busy_till", "lost_block", "lost_epoch", "lost_epoch_offline", "lost_recovery", "lost_recovery_offline", "same_recovery", "same_recovery_offline",
           "withdrawn_keys"]


def play(story, names, broken):
    story.w.found()
    story.bystander = story.open(0)[0]
    for name in names:
        story.w.deadline = time.time() + PATIENCE
        wrong = list(getattr(story, name)())
        print(f"{'FAILED' if wrong else 'held':6} {name.replace('_', ' ')}", *wrong, sep="\n         ", flush=True)
        broken += wrong


def main(kind=Story, stories=STORIES):
    if len(sys.argv) < 3 or set(sys.argv[3:]) - set(stories):
        sys.exit(f"usage: {sys.argv[0]} BIN SEED [STORY]..., where the stories are {', '.join(stories)}")
    w, broken = World(os.path.abspath(sys.argv[1]), sys.argv[2], tempfile.mkdtemp(prefix="tallyline-stories-")), []
    with w.kept():
        together(w, [lambda: play(kind(w, "steward"), sys.argv[3:] or stories, broken)])
    if w.record["trouble"]:
        print("FAILED to finish the run:", *w.record["trouble"], sep="\n    ")
    if broken or w.record["trouble"]:
        print("The record and the nodes' logs are in", w.dir)
        return 1
    shutil.rmtree(w.dir)
    return 0


if __name__ == "__main__":
    sys.exit(main())
