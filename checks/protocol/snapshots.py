"""Faults that meet a node while it takes a certified snapshot. They need the builds `snapshots` and `liars` that ../builds.py makes."""
import asyncio
import json
import re
import time
from random import Random
from typing import Callable

from committee import PATIENCE, SLOTS, Committee, Node
from faults import but, restart, wipe
from market import Market
from wire import Bad, H, b64

STEPS = ("fetching a snapshot", "fetched the snapshot", "it has taken the snapshot", "the archive lacks history", "the archive is whole", "indexing the archive")
LIES = "forge", "garble", "stall"


class Log:
    """What a node logs from now on."""

    def __init__(self, node: Node) -> None:
        self.path, self.start = node.log, node.log.stat().st_size

    def read(self) -> bytes:
        with open(self.path, "rb") as file:
            file.seek(self.start)
            return file.read()

    def count(self, words: str) -> int:
        return self.read().count(words.encode())

    def charges(self) -> set[tuple[str, str]]:
        """Each peer that the node has called a liar, with the kind of lie."""
        return set(re.findall(r'"a peer has lied, or is broken" peer=(\S+) kind=(\S+)', self.read().decode(errors="replace")))


async def until(test: Callable[[], object], then: Callable[[], object] = lambda: None, every: float = 0.1) -> bool:
    """Watches from a thread, so that the devices cannot delay `then`."""
    def watch() -> bool:
        end = time.monotonic() + PATIENCE
        while not test():
            if time.monotonic() > end:
                return False
            time.sleep(every)
        then()
        return True
    return await asyncio.to_thread(watch)


async def all_ready(c: Committee, after: str) -> bool:
    if await until(lambda: all(node.ready() for node in c.nodes)):
        return True
    await c.whole(0)
    c.note("stuck", after=after, promise="true_snapshots")
    return False


async def checkpoints(nodes: list[Node], count: int) -> None:
    logs = [Log(node) for node in nodes]
    await until(lambda: all(log.count('"checkpoint"') >= count for log in logs))


async def compare(m: Market, node: Node, witness: Node, after: str) -> None:
    """Records what each of two nodes, by itself, says of all the names and balances and the whole journal. A later fault may empty either."""
    height = m.committee.height

    async def books(of: Node) -> dict[str, str]:
        return {kind: b64(H(json.dumps(await m.pages(of, kind, height)).encode())) for kind in ("balances", "overview", "journal")}
    try:
        m.note("rebuilt", quiet=True, node=node.slot, after=after, height=height, books=await books(node), witness=await books(witness))
    except Bad as e:
        m.note("no books", node=node.slot, why=str(e))


async def snapshot_kills(m: Market, c: Committee, rng: Random, two: list[Node]) -> None:
    """Two nodes are emptied, and each is killed the instant that it logs a step of taking a snapshot. That is done for every step."""
    async def kill_at(node: Node, step: str) -> None:
        node.kill()
        log = Log(node)
        restart([node], wipe)
        if not await until(lambda: log.count(step), node.kill, 0.001):
            c.note("skipped", why=f"node {node.slot} never logged `{step}`")
        node.start()

    if not await all_ready(c, "the last fault"):
        return
    await checkpoints(c.nodes, 1)
    c.lag[:], steps = [0.02] * SLOTS, rng.sample(STEPS, len(STEPS))  # so that each step takes a while
    for pair in zip(steps[::2], steps[1::2]):
        await asyncio.gather(*map(kill_at, two, pair))
        if not await all_ready(c, f"two were killed at {pair}"):
            return
        await asyncio.gather(*(compare(m, node, but(c.nodes, two)[0], f"a kill at `{step}`") for node, step in zip(two, pair)))


async def snapshot_lies(m: Market, c: Committee, rng: Random, two: list[Node]) -> None:
    """A node is emptied while its two quickest peers lie, though they vote truly. They both sign a false snapshot, or spoil its pieces and the history, or sit on those."""
    honest, logs = but(c.nodes, two), {node.slot: Log(node) for node in c.nodes}
    for lie in rng.sample(LIES, len(LIES)):
        victim, witness = rng.sample(honest, 2)
        for node in two:
            node.lie = lie
            c.note("lying", quiet=True, name=node.dir.name, lie=lie)
        restart(two)
        liars = [Log(node) for node in two]
        if not await all_ready(c, "two were restarted"):
            return
        await checkpoints(c.nodes, 2 if lie == "forge" else 1)
        c.lag[:] = [0.03 * any(node.slot == slot for node in but(honest, [victim])) for slot in range(SLOTS)]
        log = Log(victim)
        restart([victim], wipe)
        if not await all_ready(c, f"a node was emptied while two liars would {lie}"):
            return
        if not log.count(STEPS[2]) or not all(x.count("told a lie") and (lie != "forge" or x.count("forged")) for x in liars):
            c.note("skipped", why=f"no snapshot was taken while two liars would {lie}")
        await compare(m, victim, witness, f"two liars would {lie}")
        for node in two:
            node.lie = None
        restart(two, lambda node: lie == "forge" and wipe(node))  # or they would believe their own checkpoints
        if not await all_ready(c, "two liars were replaced"):
            return
    for slot, log in logs.items():
        for name, kind in log.charges():
            c.note("charged", node=slot, name=name, kind=kind)


SNAPSHOT_FAULTS = {f.__name__: f for f in (snapshot_kills, snapshot_lies)}
