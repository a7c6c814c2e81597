#!/usr/bin/env python3
"""Grows a ledger until unchanged nodes offer snapshots, has five nodes start from one while a firm trades, and then stops the other two. See README.md."""

import contextlib
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

sys.dont_write_bytecode = True  # leave nothing beside the sources

import books
import business
import losses
from firm import Firm
from losses import STEWARDS
from run import CHARTER, LIARS, NODES, PATIENCE, meanwhile

# A node offers a snapshot only if that saves 128 MiB of blocks.
PAYERS, BATCHES, ROWS = 20, 9, 19_000
TAKEN, WHOLE = "it has taken the snapshot", "the archive is whole"
STEPS = "fetching a snapshot", "fetched the snapshot", TAKEN, "the archive lacks history", WHOLE


class Story(business.Story):
    def grow(self, payee: str) -> str:
        account, recovery = self.open(5000_00)
        folder = self.add_device(account, recovery)[0]
        self.w.must(["sync", "--device", folder, "--want", "2000"])
        for week in range(BATCHES):
            rows = [(payee, "0.01", f"wages for the week {week} of the year: hand {i:05}") for i in range(ROWS)]
            self.w.run(["pay", "--device", folder, "--id", f"week {week}", "--batch", self.table([("account", "amount", "ref"), *rows])], as_json=False)
        self.w.must(["sync", "--device", folder])
        shutil.rmtree(self.w.path(folder))
        self.w.deadline = time.time() + PATIENCE
        return account

    def balances(self, accounts: list[str]) -> list[int]:
        listed = {x["account"]: x["balance"] for x in self.w.must(["account", "list", "--limit", "0", *STEWARDS])["accounts"]}
        return [listed[account] for account in accounts]

    def is_whole(self, node: int) -> bool:
        with contextlib.suppress(KeyError, TypeError):
            said = self.w.run(["status", *CHARTER], program="tallyline-node")["nodes"][node]
            return said["state"] == "ready" and said["intact"] and not said.get("indexing")
        return False

    def back_up(self, node: int) -> dict:
        return self.w.run(["backup", "--dir", f"node{node}", "--to", f"backup{node}"], program="tallyline-node")

    def rebuild(self, node: int, step: str) -> dict:
        """Empties a node, kills it as it logs a step, tries a backup of what that left, and lets it finish."""
        w = self.w
        w.deadline = time.time() + PATIENCE
        w.stop(node)
        shutil.rmtree(w.path(f"node{node}/data"))
        old = len(w.read(log := f"node{node}.log"))
        w.start(node)
        while step not in w.read(log)[old:] and time.time() < w.deadline:
            time.sleep(0.002)
        w.stop(node)
        early = self.back_up(node)
        early_audit = None if "error" in early else w.run(["audit", "--dir", f"backup{node}"], program="tallyline-node")
        w.start(node)
        self.until(f"node {node} to have all its history after a kill at `{step}`", lambda: self.is_whole(node))
        return {"node": node, "step": step, "took_snapshot": any(words in w.read(log)[old:] for words in (TAKEN, WHOLE)), "early": early, "early_audit": early_audit}

    def examine(self, rebuilt: dict) -> None:
        self.w.stop(node := rebuilt["node"], signal.SIGTERM)
        rebuilt["backup"] = self.back_up(node)
        rebuilt["audits"] = [self.w.run(["audit", "--dir", f"{kind}{node}"], program="tallyline-node") for kind in ("node", "backup")]

    def snapshots(self) -> Iterator[str]:
        w, payee = self.w, self.open(0)[0]
        with ThreadPoolExecutor(5) as pool:
            accounts = list(pool.map(self.grow, [payee] * PAYERS))
        firm = Firm(self, "firm")
        with meanwhile(w, *firm.jobs()):
            nodes = [self.rebuild(node, step) for node, step in zip(range(LIARS, NODES), self.dice.sample(STEPS, len(STEPS)))]
            for node in range(LIARS):  # Every answer now needs all the five that took a snapshot.
                w.stop(node)
            w.deadline, bills = time.time() + PATIENCE, len(firm.bills)
            self.until("the firm to go on", lambda: firm.has_done_everything() and len(firm.bills) > bills + 5)
        yield from self.audit([firm])
        record = w.record["final"]["snapshots"] = {"paid": [BATCHES * ROWS] * PAYERS, "balances": self.balances(accounts), "nodes": nodes}
        traded = w.record["final"][firm.name]
        record["spends"] = PAYERS * BATCHES * ROWS + sum(len(books.spends(traded, account)) for account in traded["statements"])
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.examine, nodes))
        yield from books.wrong_in("snapshots", record)


if __name__ == "__main__":
    sys.exit(losses.main(Story, ["snapshots"]))
