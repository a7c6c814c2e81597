#!/usr/bin/env python3
"""Has a village trade by parcels alone, while nodes fail and lie and commands are killed, and holds what it was told to the statements. See README.md."""

import contextlib
import hashlib
import http.client
import os
import random
import shutil
import struct
import sys
import time
from collections import Counter
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Iterator, Optional

sys.dont_write_bytecode = True  # leave nothing beside the sources

import books
import business
import carried
import losses
import network
from losses import STEWARDS
from run import CHARTER, NODES, PATIENCE, Person, World, meanwhile, money

RESULT, REPLY_STEP = 4, b"\3\0"  # a kind of frame, and the end of a delivery that asks for the reply: see docs/protocol.md
VILLAGERS, LIMIT = 12, 100_00


def altered(file: bytes, at: int) -> bytes:
    """Changes a byte of a parcel or a reply, and mends its checksum."""
    body = bytearray(file[:-4])
    body[at] ^= 1
    return bytes(body) + hashlib.sha256(body).digest()[:4]


class Depot:
    """A lying node's way with parcels. It claims steps that it has not taken, takes old ones again, vouches for anything, and gives altered, old or other parcels' replies."""

    def __init__(self, front: network.Liar, lies: Counter) -> None:
        self.front, self.lies, self.dice = front, lies, front.random
        self.steps: list[bytes] = []
        self.replies: dict[bytes, bytes] = {}

    def __call__(self, request: bytes) -> bytes:
        self.steps.append(request)
        if self.dice.random() < 0.1:
            self.lies["old steps"] += 1
            self.front.ask_node(self.dice.choice(self.steps), timeout=2)
        if not request.endswith(REPLY_STEP):
            self.lies["false words"] += 1
            return struct.pack(">BI", RESULT, 1) + self.dice.choice([b"y", b"y", b"n"])
        if request[5:] in self.replies:
            self.lies["old replies"] += 1
            return self.replies[request[5:]]
        if self.replies and self.dice.random() < 0.4:
            self.lies["others' replies"] += 1
            return self.dice.choice(list(self.replies.values()))
        if (said := self.front.ask_node(request))[:1] != bytes([RESULT]):
            return said
        self.replies[request[5:]] = said
        self.lies["altered replies"] += 1
        return said[:5] + altered(said[5:], -20)


class Villager(Person):
    """Does one thing at a time with a device, and notes what it said. Others show it their receipts at any moment."""

    def __init__(self, world: World, record: dict, limit: int) -> None:
        super().__init__(world, f"villager{len(record['devices'])}")
        self.record, (self.account, recovery) = record, self.open(limit)
        self.folder, self.device = self.add_device(self.account, recovery)
        self.told: list[dict] = []
        self.inbox: list[dict] = []
        self.asks: list[tuple[float, float]] = []  # when each pack or sync began and ended
        self.answered = 0.0  # when the newest reply that it has tried to open was made
        self.own = {"account": self.account, "device": self.device, "limit": limit, "cheats": False, "told": self.told}
        record["devices"].append(self.own)
        self.note("sync", ["sync", "--want", "5000"])  # It carries all its credit, so that any which came back would show.

    def note(self, what: str, args: list[str], **facts: object) -> Optional[dict]:
        start, said = time.time(), self.w.run([*args, "--device", self.folder], kill_after=self.kill_after())
        if what in ("sync", "pack"):
            self.asks.append((start, time.time()))
        if what == "sync":
            self.answered = time.time()
        asked = max(end for began, end in self.asks if began <= self.answered)
        expires = said and said.get("expires") and datetime.fromisoformat(said["expires"][:19] + "+00:00").timestamp()
        self.told.append({"what": what, "end": time.time(), "said": said, "asked": asked, "expires": expires, **facts})
        return said

    def spend(self, to: "Villager", amount: int, shown: bool = True, folder: str = "") -> bool:
        ref = self.dice.randbytes(8).hex()
        args = ["pay", "--device", folder or self.folder, to.account, money(amount), "--ref", ref, "--id", ref, "--timeout", "1ns"]  # as with no signal
        while (said := self.w.run(args, kill_after=self.kill_after())) is None:
            pass
        self.told.append({"what": "pay", "end": time.time(), "said": said, "amount": amount})
        if "error" in said:
            return False
        taken = shown and self.w.run(["receive", "--device", to.folder, "-"], stdin=said["receipt"])
        self.record["payments"].append({"from": self.account, "to": to.account, "amount": amount, "device": self.device, "seq": said["seq"], "ref": ref, "taken": taken})
        return True

    def pack(self) -> dict:
        file = self.fresh("parcel")
        while self.note("pack", ["parcel", "pack", "--out", file, "--label", self.name]) is None:
            pass
        return {"file": file, "kind": "good", "from": self}

    def open_reply(self, reply: dict) -> Optional[dict]:
        self.answered = max(self.answered, reply["made"])
        return self.note("open", ["parcel", "open", reply["file"]], file=reply["file"], kind=reply["kind"])


class Story(business.Story):
    def begin(self) -> None:
        self.record: dict = {"devices": [], "payments": [], "deliveries": [], "files": [], "lies": Counter(), "trips": [], "sizes": []}
        self.w.record["final"].setdefault("village", self.record)
        for liar in self.w.liars:
            liar.parcels = Depot(liar, self.record["lies"])

    def villager(self, limit: int = LIMIT) -> Villager:
        return Villager(self.w, self.record, limit)

    def spoilt(self, good: dict, kind: str) -> dict:
        raw = Path(self.w.path(good["file"])).read_bytes()
        raw = {"damaged": raw[:-9], "too_large": raw * (1 + 200_000 // len(raw)), "foreign": altered(raw, 2), "altered": altered(raw, 60), "relabelled": altered(raw, 14)}[kind]
        Path(self.w.path(file := self.fresh(kind))).write_bytes(raw)
        return good | {"file": file, "kind": kind}

    def deliver(self, parcels: list[dict], kill_after: Optional[float] = None) -> list[dict]:
        """Returns the parcels' replies, each with its sender."""
        out, rough, start = self.fresh("replies"), self.w.rough, time.time()
        said = self.w.run(["parcel", "deliver", *CHARTER, "--out", out, *(p["file"] for p in parcels)], kill_after=kill_after)
        self.record["deliveries"].append({"kinds": [p["kind"] for p in parcels], "said": said, "rough": rough, "seconds": time.time() - start})
        replies: list[dict] = [p | {"file": f"{out}/{p['file']}", "made": time.time()} for p in parcels if os.path.exists(self.w.path(f"{out}/{p['file']}"))]
        self.record["files"] += [Path(self.w.path(x["file"])).read_bytes().hex() for x in parcels + replies if x["kind"] == "good"]
        return replies

    def deliver_by_liars(self, parcels: list[dict]) -> list[dict]:
        """A carrier seldom asks a liar for a reply, so the honest nodes make none until it has."""
        w, depots = self.w, [(liar.parcels.steps, len(liar.parcels.steps)) for liar in self.w.liars]

        def hesitate(front: network.Liar, request: bytes) -> bytes:
            return front.ask_node(request) if not request.endswith(REPLY_STEP) or any(request in steps[start:] for steps, start in depots) else network.unavailable()

        for front in (honest := w.fronts[len(w.liars):]):
            front.lying, front.parcels = True, partial(hesitate, front)
        w.links.detours = {(i, "callers"): front.port for i, front in enumerate(w.fronts)}
        replies, w.links.detours = self.deliver(parcels), {}
        for front in honest:
            front.lying = False
        return replies

    def trip(self, villagers: list[Villager]) -> None:
        """Nothing can reach a node while the parcels are packed, or while their replies are opened."""
        self.w.links.apart = {"callers"}
        parcels = [v.pack() for v in villagers]
        self.w.links.apart = set()
        replies = self.deliver(parcels)
        self.w.links.apart = {"callers"}
        for reply in replies:
            reply["from"].open_reply(reply)
        self.w.links.apart = set()

    def pass_time(self, v: Villager, village: list[Villager], quay: list[dict]) -> None:
        roll = v.dice.random()
        if v.inbox and roll < 0.5:
            reply = v.inbox.pop(v.dice.randrange(len(v.inbox)))
            if v.open_reply(reply) is None or v.dice.random() < 0.2:
                v.inbox.append(reply)
        elif roll < 0.85:
            v.spend(v.dice.choice([x for x in village[:3] * 2 + village if x is not v]), v.dice.randint(1, 15_00), shown=v.dice.random() < 0.85)
        elif roll < 0.99:
            quay.append(v.pack())
        else:
            v.note("sync", ["sync", "--timeout", "2s"])
        time.sleep(v.dice.uniform(0, 1))

    def carry(self, dice: random.Random, village: list[Villager], quay: list[dict]) -> None:
        """A carrier leaves some parcels for later, takes some that the other has too, and loses some. It spoils others, and some replies."""
        time.sleep(2)
        load = [p for p in list(quay) if not p.get("gone") and dice.random() < 0.7]
        for p in load:
            p["gone"] = dice.random() < 0.8
        if not (load := [p for p in load if dice.random() < 0.9]):
            return
        load += [self.spoilt(dice.choice(load), kind) for kind in dice.sample(list(carried.REFUSALS), 2)]
        dice.shuffle(load)
        replies = self.deliver(load, dice.uniform(0.05, 2)) if dice.random() < 0.3 else []
        for reply in replies + self.deliver(load):
            if (roll := dice.random()) < 0.1:
                reply["from"].inbox.append(self.spoilt(reply, "altered"))
            elif roll < 0.2:
                dice.choice([v for v in village if v is not reply["from"]]).inbox.append(reply | {"kind": "misaddressed", "made": 0})
            if dice.random() < 0.9:
                reply["from"].inbox.append(reply)

    def cheat(self, victims: list[Villager]) -> None:
        """A device and its image pay two stalls under one number, and neither ever sends a parcel."""
        w, cheat = self.w, self.villager()
        cheat.own["cheats"] = True
        shutil.copytree(w.path(cheat.folder), w.path(image := cheat.folder + "-clone"), ignore=shutil.ignore_patterns("stamp"))
        os.link(w.path(cheat.folder + "/stamp"), w.path(image + "/stamp"))
        cheat.spend(victims[0], LIMIT)
        cheat.spend(victims[1], LIMIT, folder=image)

    def one_trip(self) -> list[Villager]:
        """Two members have no credit. One takes payments from members who stay away, and one is paid, with no receipt, after packing. Two nodes lie."""
        stall, worker, employer, *customers = everyone = [self.villager(limit) for limit in (0, 0, LIMIT, LIMIT, LIMIT)]
        for liar in self.w.liars:
            liar.lying = True
        for customer in customers * 2:
            customer.spend(stall, 20_00)
        parcels = [stall.pack(), worker.pack()]
        employer.spend(worker, 30_00, shown=False)
        for reply in self.deliver_by_liars(parcels + [employer.pack()]):
            reply["from"].open_reply(reply)
        self.record["trips"] += [stall.spend(employer, 80_00), worker.spend(employer, 30_00)]
        watched = stall.pack()

        def watch() -> bool:
            """The carrier delivers one parcel again and again, while its account is paid, until the liars have told every lie."""
            for reply in self.deliver_by_liars([watched, worker.pack()]):
                self.record["sizes"] += [os.path.getsize(self.w.path(reply["file"]))] * (reply["from"] is stall)
                reply["from"].open_reply(reply)
            employer.spend(stall, 10, shown=False)
            employer.note("sync", ["sync"])
            return len(self.record["sizes"]) >= 3 and all(self.record["lies"][lie] for lie in carried.LIES)

        self.until("every lie", watch)
        return everyone

    def village(self) -> Iterator[str]:
        """The village trades until every kind of fault has come three times. Meanwhile the town trades with signal, and the committee's secret changes."""
        self.begin()
        w, record, others = self.w, self.record, self.one_trip()
        village, town = [self.villager() for _ in range(VILLAGERS)], [self.villager() for _ in range(2)]
        quay: list[dict] = []
        self.cheat(village)

        def trade() -> None:
            for buyer, seller in town, town[::-1]:
                buyer.spend(seller, 1_00)
                buyer.note("sync", ["sync", "--hand-in", "--timeout", "4s"])

        carriers = [lambda dice=random.Random(f"{w.seed} carrier {i}"): self.carry(dice, village, quay) for i in range(2)]
        with self.weather(), meanwhile(w, trade, *carriers, *(lambda v=v: self.pass_time(v, village, quay) for v in village)):
            self.until("the first faults", lambda: len(w.record["faults"]) > 5)
            record["handover"] = self.insist(["secret", "change", "--again", *STEWARDS])
            w.deadline = time.time() + PATIENCE
            self.until("the other faults", lambda: len(w.record["faults"]) > 12)
        w.deadline = time.time() + PATIENCE
        for _ in range(3):  # A cheat's receipt takes two trips.
            self.trip(village + town + others)
        for v in village:
            for reply in v.inbox:
                v.open_reply(reply)
        for v in village + town + others:
            v.own["last"], v.own["received"] = w.must(["status", "--device", v.folder]), w.must(["payments", "--device", v.folder])["received"] or []
        for d in record["devices"]:
            d["lines"], d["view"] = self.lines(d["account"]), w.must(["balance", "--account", d["account"], *STEWARDS])
        record["faults"] = [f["kind"] for f in w.record["faults"]]
        print(carried.summary(record))
        yield from books.wrong_in("village", record)

    def overflow(self) -> Iterator[str]:
        """A stall has a longer log than a parcel takes, and more receipts than one holds. Its customers never sync, and two nodes lie."""
        self.begin()
        w, stall, customers = self.w, self.villager(), [self.villager() for _ in range(14)]
        for v, rows in [(stall, 5000)] + [(v, 480) for v in customers]:
            w.must(["pay", "--device", v.folder, "--id", "backlog", "--batch", self.noise(rows)])
        record: dict = {"saved": 5000, "sales": [v.account for v in customers if v.spend(stall, 1_00)], "trips": []}
        w.record["final"]["overflow"] = record
        for liar in w.liars:
            liar.lying = True
        while len(record["trips"]) < 12 and not (record["trips"] and carried.is_settled(record["trips"][-1]["said"])):
            for reply in self.deliver([parcel := stall.pack()]) or [parcel]:
                record["trips"].append({"sizes": [os.path.getsize(w.path(x["file"])) for x in (parcel, reply)], "said": stall.open_reply(reply)})
        record["lines"], record["account"] = self.lines(stall.account), stall.account
        print("overflow: parcels and replies of", *(trip["sizes"] for trip in record["trips"]), "bytes")
        yield from books.wrong_in("overflow", record)

    def files_in_the_way(self) -> Iterator[str]:
        """A parcel is packed, and a reply delivered, onto each kind of file."""
        self.begin()
        w, v, tries = self.w, self.villager(), []
        [reply] = self.deliver([parcel := v.pack()])
        olds = {kind: Path(w.path(file)).read_bytes() for kind, file in {"parcel": parcel["file"], "reply": reply["file"], "key": "ada.key", "charter": "charter.json"}.items()}
        for kind, old in (olds | {"empty": b"", "text": b"parcel\n", "large": self.dice.randbytes(1 << 20)}).items():
            for verb in "pack", "deliver":
                os.mkdir(w.path(out := self.fresh("out")))
                (target := Path(w.path(out), file := v.pack()["file"])).write_bytes(old)
                said = w.run(["parcel", verb, *(["--device", v.folder, "--out", str(target)] if verb == "pack" else [*CHARTER, "--out", out, file])])
                tries.append({"verb": verb, "kind": kind, "said": said, "kept": target.read_bytes() == old})
        yield from books.wrong_in("files", {"tries": tries})

    def crowd(self) -> Iterator[str]:
        """A carrier replays twenty of a member's parcels at every node, and strangers send false ones. The member still reads, syncs and sends parcels."""
        self.begin()
        w, v, shop = self.w, self.villager(), self.villager()
        steps: list[bytes] = []
        record: dict = {"replays": [Counter() for _ in w.fronts], "strangers": [Counter() for _ in w.fronts], "member": Counter(), "rounds": []}
        w.record["final"]["crowd"] = record

        def overhear(node: int, request: bytes, timeout: int = 20) -> bytes:
            steps.append(request)
            record["member"][network.refusal_in(said := network.Liar.ask_node(w.fronts[node], request, timeout)) or "answered"] += 1
            return said

        def flood(node: int, kind: str, requests: list[bytes]) -> None:
            with contextlib.closing(http.client.HTTPSConnection(network.HOST, w.fronts[node].target, timeout=60, context=w.fronts[node].caller)) as connection:
                for request in self.dice.choices(requests, k=100):
                    connection.request("POST", "/v1/call", request)
                    record[kind][node][network.refusal_in(connection.getresponse().read()) or "answered"] += 1
                    time.sleep(0.02)

        for node, front in enumerate(w.fronts):
            front.lying, front.ask_node = False, partial(overhear, node)  # type: ignore[method-assign]
        w.links.detours = {(i, "callers"): front.port for i, front in enumerate(w.fronts)}
        for _ in range(20):
            self.trip([v])
        replays = sorted({step for step in steps if step[10:17] == b"\6parcel"})
        false = [step[:150] + bytes([step[150] ^ 1]) + step[151:] for step in replays]  # a byte of the sealed ticket
        record["member"].clear()
        floods = [partial(flood, node, *what) for node in range(NODES) for what in [("replays", replays)] * 6 + [("strangers", false)] * 2]
        with meanwhile(w, *floods):
            self.until("every node to refuse replays", lambda: all(count["busy"] > 200 for count in record["replays"]))
            for _ in range(8):
                v.spend(shop, 1_00, shown=False)
                record["rounds"].append([v.open_reply(reply) for reply in self.deliver([v.pack()])] + [v.note(what, [what]) for what in ("sync", "balance")])
                time.sleep(1)
        w.links.detours = {}
        for front in w.fronts:
            del front.ask_node
        print("crowd:", *(f"{kind} {dict(sum(record[kind], Counter()))};" for kind in ("replays", "strangers")), "the member", dict(record["member"]))
        yield from books.wrong_in("crowd", record)


if __name__ == "__main__":
    os.environ["TZ"] = "UTC"
    sys.exit(losses.main(Story, ["village", "overflow", "files_in_the_way", "crowd"]))
