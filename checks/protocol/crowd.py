"""Faults that meet the nodes while they are short of room for hand-ins. Those with liars need the build `no_room` that ../builds.py makes."""
import asyncio
import re
import signal
import struct
import time
from random import Random
from typing import Any, Awaitable, Callable

import faults
from committee import PATIENCE, SLOTS, STALL, Committee, Node
from faults import but, restart, slots, wipe
from market import Device, Market
from proxies import behind
from snapshots import Log
from wire import READ, SUBMIT, VISIT, Link, number

PAYERS, SHOPS, EACH = 200, 24, 12  # each payer pays so many of the shops, and is not heard from until all have settled
WAVES, GAP = 6, 2  # a shop comes with its receipts in so many parts, oldest first and so many seconds apart, or the first hand-ins would settle all
STALLS, FEW = 8, 3  # each stall has that few receipts, from payers of its own
DENIALS = 5  # the nodes are hurt once they have put the crowd off so often
LAG = 0.1  # seconds on every link, so that hand-ins pile up however quick the machine is
HOUR = 3_600_000  # milliseconds


class Visit:
    """Stands in for a link. It waits for one call of each of those methods, sends them as one request, and keeps the room frame."""

    def __init__(self, link: Link, *methods: int) -> None:
        self.link, self.methods = link, methods
        self.bodies: dict[int, bytes] = {}
        self.room: dict[str, int] = {}
        self.reply: asyncio.Future[dict[str, Any]] = asyncio.get_running_loop().create_future()

    async def call(self, method: int, _: float, body: bytes, cut: None = None) -> dict[str, Any]:
        self.bodies[method] = body
        if self.methods == (READ,):
            self.reply.set_result({"then": await self.link.call(READ, 10, body)})
        elif len(self.bodies) == 2:
            self.reply.set_result(await self.link.call(VISIT, 10, struct.pack(">I", len(self.bodies[SUBMIT])) + self.bodies[SUBMIT] + self.bodies[READ]))
        first = dict(await self.reply)
        then: dict[str, Any] = first.pop("then", {"refusal": "no last frame"})
        self.room = then.get("room", {})
        return first if method == SUBMIT else then


async def settle(till: Device, payers: set[int], heeds: bool, rng: Random, shunned: dict[Node, float], favourite: Callable[[], Node]) -> None:
    """Visits until those payers' receipts are paid. A till that heeds the room follows "Room" in docs/protocol.md. Any other uploads all that it has at once.
    `shunned` has until when it asks a node last, since that gave no answer or named a time that no honest node does."""
    m, c = till.market, till.market.committee
    while receipts := [r for r in till.receipts if r.device in payers]:
        first = favourite() if rng.random() < 0.8 else None
        node = min(c.nodes + c.twins, key=lambda x: (max(shunned.get(x, 0) - c.now(), 0), x is not first, rng.random()))
        visit = Visit(node.link, SUBMIT, READ)
        till.asked_at.append(time.monotonic())
        result, (receipts, _) = await asyncio.gather(m.ask(node, till.command(0, number=len(till.asked_at) - 1, want=5), link=visit),
                                                     till.update(c.height, receipts, node=node, link=visit))
        if result and result.standing:
            till.take(result)
        while receipts and (take := visit.room.get("take", 256) if heeds else 256):
            visit, hand_ins = Visit(node.link, READ), [r.hand_in for r in sorted(receipts, key=lambda r: -r.seq)[:take]]
            receipts, _ = await till.update(c.height, receipts, hand_ins, node=node, link=visit, invited=heeds)
            if not heeds:
                break
        if not result or visit.room.get("come_back") == HOUR:
            shunned[node] = c.now() + 60
        await asyncio.sleep(min(max(visit.room.get("come_back", 0) / 1000, 1), 8) if heeds else 0.3)


async def crowd(m: Market, c: Committee, rng: Random, faulty: list[Node], hurt: Callable[[], Awaitable[None]], quorum: bool = True) -> None:
    """Payers pay with no signal. Their payees then all come at once, and the nodes are hurt. The crowd must settle without the faulty ones.
    `quorum` says that five nodes reach each other throughout."""
    async def shop(payer: Device, tills: list[Device]) -> None:
        while payer.left() < len(tills):
            await payer.sync(want=10 * EACH)
        for till in tills:
            payer.pay(1, receipts=1, payee=till.account)

    def favourite() -> Node:
        """Most of the crowd goes to one node at a time, since this one process could not fill all seven. Every third is one that is to be hurt."""
        sound = but(c.nodes, faulty)
        return [sound[0], (faulty or sound)[-1], sound[1]][int((c.now() - began) / GAP) % 3]

    async def arrive(till: Device, heeds: bool, delay: float) -> None:
        before = {d.id: len(d.log) - EACH for d in payers}
        held = [r for r in till.receipts if r.device in before]
        till.receipts = [r for r in till.receipts if r.device not in before]
        shunned: dict[Node, float] = {}
        for wave in range(WAVES):
            await asyncio.sleep(began + delay + GAP * wave - c.now())
            till.receipts += [r for r in held if wave == (till in shops) * (r.seq - before[r.device] - 1) * WAVES // EACH]
            await settle(till, set(before), heeds, rng, shunned, favourite)

    if not m.throng:
        m.throng = await m.newcomers(SHOPS + STALLS) + await m.newcomers(PAYERS + FEW * STALLS, "drowns")
    tills, payers = m.throng[:SHOPS + STALLS], m.throng[SHOPS + STALLS:]
    shops, stalls = tills[:SHOPS], tills[SHOPS:]
    m.tills.update({till.account: [till] for till in tills})
    async with asyncio.timeout(PATIENCE):
        await asyncio.gather(*map(shop, payers, [rng.sample(shops, EACH) for _ in range(PAYERS)] + [[stall] for stall in stalls] * FEW))
    await asyncio.sleep(0.2)  # for the last receipts to arrive
    c.lag[:], began = [LAG] * SLOTS, c.now()
    work = [m.spawn(arrive(till, i % 2 == 1, i % 2 * rng.uniform(0.2, GAP))) for i, till in enumerate(shops)]
    work += [m.spawn(arrive(till, True, rng.uniform(1, 10))) for till in stalls]
    m.denied.clear()
    while sum(m.denied[till.key] for till in tills) < DENIALS and not all(task.done() for task in work) and c.now() < began + PATIENCE:
        await asyncio.sleep(0.05)
    await asyncio.sleep(rng.uniform(0, GAP))
    await hurt()
    await asyncio.gather(m.must_grant("a crowd came to hand in", but(c.nodes, faulty), "refills_go_first"), asyncio.wait(work, timeout=PATIENCE))
    if late := [task for task in work if task.cancel()]:
        c.note("stuck", after=f"a crowd came; {len(late)} tills still have receipts", promise="put_off_settles")
    c.note("crowd", quiet=True, began=began, quorum=quorum, tills=[till.id for till in tills])


async def crowd_kill(m: Market, c: Committee, rng: Random, two: list[Node]) -> None:
    async def hurt() -> None:
        for node in two:
            node.kill()
    await crowd(m, c, rng, two, hurt)


async def crowd_pause(m: Market, c: Committee, rng: Random, two: list[Node]) -> None:
    async def hurt() -> None:
        for node in two:
            node.signal(signal.SIGSTOP)
    await crowd(m, c, rng, two, hurt)


async def crowd_cut(m: Market, c: Committee, rng: Random, two: list[Node]) -> None:
    async def hurt() -> None:
        c.partition(slots(two), STALL, rng.choice([(True, False), (True,), (False,)]))
    await crowd(m, c, rng, two, hurt)


async def crowd_wipe(m: Market, c: Committee, rng: Random, two: list[Node]) -> None:
    async def hurt() -> None:
        restart(two, wipe)
    await crowd(m, c, rng, two, hurt)


async def crowd_twins(m: Market, c: Committee, rng: Random, two: list[Node]) -> None:
    await crowd(m, c, rng, two, lambda: faults.twins(m, c, rng, two))


async def crowd_storm(m: Market, c: Committee, rng: Random, two: list[Node]) -> None:
    """All crash with the hand-ins that they hold, and a storm follows."""
    async def hurt() -> None:
        restart(c.nodes)
        await faults.storm(m, c, rng, two, 10)
    await crowd(m, c, rng, [], hurt, quorum=False)


async def tell(c: Committee, nodes: list[Node], lie: str | None) -> None:
    """The lie is the milliseconds to stay away, and the account that is to have no room, or 0 for all."""
    for node in nodes:
        node.lie = lie
    restart(nodes)
    if not await c.whole():
        c.note("stuck", after="nodes were restarted", promise="comes_back")


async def crowd_liars(m: Market, c: Committee, rng: Random, two: list[Node]) -> None:
    """Two nodes pass over every hand-in, and tell each device to stay away for an hour."""
    await tell(c, two, f"{HOUR} 0")
    await crowd(m, c, rng, two, lambda: asyncio.sleep(0))
    await tell(c, two, None)


async def crowd_proxied(m: Market, c: Committee, rng: Random, two: list[Node]) -> None:
    """While two nodes are killed, one of the rest is behind nginx and another behind HAProxy."""
    one, other = but(c.nodes, two)[:2]
    async with behind(c, one, "nginx", c.port + 160), behind(c, other, "haproxy", c.port + 162):
        await crowd_kill(m, c, rng, two)
        faults.heal(c)
        await c.whole()


async def no_room(m: Market, c: Committee, rng: Random, two: list[Node]) -> None:
    """A real till is told that there is no room: by two liars, until it has met one, and then by all, who name an hour or no time at all."""
    payer, till = m.regular, m.real_probe

    async def sale() -> None:
        path, said, end = c.dir / "sale.receipt", {}, time.monotonic() + PATIENCE
        while "receipt" not in said and time.monotonic() < end:
            await payer.refill()
            payer.payments += 1
            ref = f"{payer.id}/{payer.payments}"
            said = await payer.run("pay", number(till.account), 0.01, "--ref", ref, amount=1, payee=till.account, ref=ref)
        path.write_text(said["receipt"])
        await till.run("receive", path, shown="good", spend=(payer.id, said["seq"]), ref=ref, amount=1, at=0)

    async def denied(liars: list[Node], *flags: str, kill_after: float | None = None) -> bool:
        await sale()
        logs, began = [Log(node) for node in liars], c.now()
        said = await till.run("sync", *flags, kill_after=kill_after)
        times = sorted(int(t) for log in logs for t in re.findall(rb"no room at (\d+)", log.read()))
        if times:
            c.note("denied", quiet=True, began=began, liars=len(liars), times=times, **{k: said.get(k) for k in ("error", "receipts_waiting", "come_back_s")})
        return bool(times)

    await tell(c, two, f"{HOUR} {till.account}")
    for _ in range(40):
        if await denied(two):
            break
    await tell(c, c.nodes, f"{HOUR} {till.account}")
    await denied(c.nodes)
    await tell(c, c.nodes, f"0 {till.account}")
    await denied(c.nodes, "--wait", kill_after=15)
    await tell(c, c.nodes, None)
    await till.run("sync", "--wait", "--timeout", f"{PATIENCE}s")
    await till.run("status", last=True)


CROWD_FAULTS = {f.__name__: f for f in (crowd_kill, crowd_pause, crowd_cut, crowd_wipe, crowd_twins, crowd_storm, crowd_liars, crowd_proxied, no_room)}
