#!/usr/bin/env python3
"""lines.py BIN PORT [CASE...]: holds the sync to its targets on thin lines, and exits 1 if one is missed.

The lab plays crowds of wallets. Their signal lasts, so no slow sync is left out, and one that is cut off or unfinished is a miss.
The command line then works off backlogs through a relay. It uses up to 100 ports from PORT."""
import asyncio
import contextlib
import json
import pathlib
import subprocess
import sys
import tempfile
import threading
import time
from typing import Any, Callable, Iterator

programs, port, wanted = pathlib.Path(sys.argv[1]).resolve(), int(sys.argv[2]), sys.argv[3:]
workloads = pathlib.Path(__file__).resolve().parent.parent / "workloads"
NODES, PACKET = 4, 1400
PAYMENT_BYTES = 28  # what each of the payments below takes in a full segment
Packets = asyncio.Queue[tuple[float, bytes]]


def lab(workload: str, liar: str = "") -> Any:
    """Returns the figures of a workload's last event. With a liar, another node is dead."""
    faults = [json.dumps({"do": [do], "at": 0, "nodes": [node]}) for node, do in ((5, "kill"), (6, liar)) if liar]
    command = [str(programs / "tallyline-lab"), "--json", "run", str(workloads / f"{workload}.json"), "--node-rtt", "30ms"]
    report = json.loads(subprocess.run(command + [f"--fault={f}" for f in faults], capture_output=True).stdout)
    figures = report["events"][-1 - len(faults)]
    figures["whole"] = not report["broken_promises"] and figures["syncs"]["cut"] + figures["syncs"]["unfinished"] == 0
    return figures


def informed(workload: str, liar: str, seconds: int) -> tuple[bool, str]:
    f = lab(workload, liar)
    p99, size = f["informed_ms"]["p99"] / 1000, (f["syncs"]["bytes_up"] + f["syncs"]["bytes_down"]) / 1000
    return f["whole"] and p99 <= seconds and size <= 20, f"informed in {p99:.2f} s at p99 (target {seconds}), with {size:.1f} kB (20)"


def busy_shop() -> tuple[bool, str]:
    f = lab("busy-shop")
    p99, size = f["wait_ms"]["p99"] / 1000, f["syncs"]["bytes_down"] / 1e6
    return f["whole"] and p99 <= 3 and size <= 3, f"a till's refill in {p99:.2f} s at p99 (target 3), with {size:.1f} MB down (3)"


class Line:
    """A relay whose connections share one rate each way. It loses no packets."""

    def __init__(self, ports: list[tuple[int, int]]) -> None:
        self.kbit, self.rtt, self.spell, self.moved = 0, 0.0, 0, [0, 0]
        self.loop, self.turns = asyncio.new_event_loop(), [asyncio.Lock(), asyncio.Lock()]
        self.loop.set_exception_handler(lambda *_: None)
        self.servers = [self.loop.run_until_complete(asyncio.start_server(self.relay_to(back), "127.0.0.1", front)) for front, back in ports]
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def close(self) -> None:
        for server in self.servers:
            self.loop.call_soon_threadsafe(server.close)

    async def take(self, source: asyncio.StreamReader, packets: Packets) -> None:
        while data := await source.read(PACKET):
            packets.put_nowait((time.time() + self.rtt / 2, data))

    async def give(self, packets: Packets, sink: asyncio.StreamWriter, way: int) -> None:
        while True:
            due, data = await packets.get()
            await asyncio.sleep(due - time.time())
            async with self.turns[way]:
                await asyncio.sleep(len(data) * 8 / 1000 / self.kbit if self.kbit else 0)
            self.moved[way] += len(data)
            sink.write(data)

    def relay_to(self, back: int) -> Callable[..., Any]:
        async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            cut = time.time() + self.spell - time.time() % self.spell if self.spell else 0
            await asyncio.sleep(self.rtt)  # for TCP's handshake
            with contextlib.closing(writer):
                from_node, to_node = await asyncio.open_connection("127.0.0.1", back)
                up: Packets = asyncio.Queue()
                down: Packets = asyncio.Queue()
                jobs = [asyncio.create_task(j) for j in (self.take(reader, up), self.take(from_node, down), self.give(up, to_node, 0), self.give(down, writer, 1))]
                await asyncio.wait(jobs[:1], timeout=cut - time.time() if cut else None)
                for job in jobs:
                    job.cancel()
                to_node.close()
        return relay


def tallyline(work: pathlib.Path, line: str) -> Any:
    return json.loads(subprocess.run([str(programs / "tallyline"), "--json", *line.split()], cwd=work, capture_output=True).stdout)


@contextlib.contextmanager
def committee(work: pathlib.Path, *flags: str) -> Iterator[None]:
    command = [str(programs / "tallyline-node"), "up", "--dir", "coop", "--no-demo", *flags]
    with subprocess.Popen(command, cwd=work, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as nodes:
        try:
            assert nodes.stdout and any("ready:" in line for line in nodes.stdout)
            yield
        finally:
            nodes.terminate()
            nodes.communicate()


@contextlib.contextmanager
def saved(payments: int) -> Iterator[tuple[pathlib.Path, Line]]:
    """Yields the folder of a payer that has saved so many payments, and of their payee, with the line that both use."""
    with tempfile.TemporaryDirectory(prefix="lines") as name:
        work, ports = pathlib.Path(name), []
        with committee(work, "--port", str(port), "--nodes", str(NODES)):
            pass
        for i in range(NODES):
            path = work / f"coop/nodes/{i}/config.json"
            config = json.loads(path.read_text())
            ports.append((int(config["listen"]["api"].split(":")[1]), port + 4 * NODES + 1 + i))
            config["listen"]["api"] = f"127.0.0.1:{ports[-1][1]}"
            path.write_text(json.dumps(config))
        with contextlib.closing(Line(ports)) as line, committee(work):
            for who in "payer", "payee":
                payee = tallyline(work, f"account open --charter coop/charter.json --key coop/steward.key --name {who} --limit 100000 --recovery {who}.key")["account"]
                tallyline(work, f"device add --charter coop/charter.json --recovery {who}.key --device {who} --signal sometimes")
            tallyline(work, "sync --device payer --want 90000")
            rows = "".join(f"{payee},{1 + i * 7919 % 700 / 100:.2f},Milk delivery no. {10000 + i * 37}\n" for i in range(payments))
            (work / "rows.csv").write_text("account,amount,ref\n" + rows)
            line.rtt = 1000  # so that the payments are only saved
            tallyline(work, "pay --device payer --batch rows.csv --id run --timeout 1s")
            line.rtt = 0
            yield work, line


def routine(kbit: int, rtt: float, seconds: int) -> tuple[bool, str]:
    with saved(50) as (work, line):
        line.kbit, line.rtt, line.moved, began = kbit, rtt, [0, 0], time.time()
        synced = tallyline(work, "sync --device payer")
        took, size = time.time() - began, sum(line.moved) / 1000
    return "balance" in synced and took <= seconds and size <= 20, f"the command took {took:.2f} s (target {seconds}), with {size:.1f} kB (20)"


def backlog(payments: int, kbit: int, rtt: float, spell: int, history: bool = False) -> tuple[bool, str]:
    """Times one command, which hands over so many payments, or fetches the payee's statement of them."""
    with saved(payments) as (work, line):
        if history:
            tallyline(work, "sync --device payer")
        line.kbit, line.rtt, line.spell, line.moved, began = kbit, rtt, spell, [0, 0], time.time()
        if history:
            done = len(tallyline(work, "statement --device payee").get("entries", []))
        else:
            tallyline(work, "surrender --device payer")  # a sync would go on to fetch the history
            done = tallyline(work, "status --device payer")["confirmed"]
        took, moved = time.time() - began, line.moved[history]
    ratio = took / (payments * PAYMENT_BYTES * 8 / 1000 / kbit)
    pace = "" if spell else f", which is {ratio:.2f} times what its bytes need (target 1.5)"
    return done >= payments and (spell > 0 or ratio <= 1.5), f"{done} of {payments}, with {moved // 1000} kB, in {took:.0f} s{pace}"


CASES: dict[str, Callable[[], tuple[bool, str]]] = {
    "busy-shop": busy_shop,
    "3g-slow-liar": lambda: informed("line-3g", "lie-slow", 3),
    "3g-junk-liar": lambda: informed("line-3g", "lie-junk", 3),
    "2g": lambda: informed("line-2g", "", 15),
    "3g-command": lambda: routine(700, 0.3, 3),
    "2g-command": lambda: routine(20, 1.4, 15),
    "2g-backlog": lambda: backlog(10_000, 20, 1.4, 0),
    "near-backlog": lambda: backlog(3000, 200, 0, 0),
    "cut-backlog": lambda: backlog(10_000, 56, 0.3, 6),
    "cut-history": lambda: backlog(10_000, 56, 0.3, 6, history=True),
}
missed = False
for case in wanted or CASES:
    met, figures = CASES[case]()
    missed = missed or not met
    print(f"{case:14} {'met' if met else 'MISSED':7} {figures}", flush=True)
sys.exit(missed)
