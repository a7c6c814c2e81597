#!/usr/bin/env python3
"""How much a committee finishes when three times as many devices come as it can serve.

The devices are like those of federation.json. From time 0 the nodes have only the first of this program's processors,
and the devices have the rest. Short runs at rising rates first find the best rate, unless --best gives it. Then a crowd
comes at three times that rate for two minutes. When it should have been served, a few more devices show whether the
nodes have recovered.

    bench/overload.py bin --processors 7

It prints the committee's rates for each twenty seconds, and then a summary. Other flags go to the lab. It exits as the lab does."""
import argparse
import contextlib
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from typing import Any

TIMES, LASTS, TARGET = 3, 120, 0.9  # the crowd's rate against the best, its seconds, and the share of the best to be finished
TRIAL, EVERY = 20, 20  # seconds
METRICS = {
    'tallyline_requests_total{call="submit",code="ok"}': "syncs", 'tallyline_requests_total{call="read",code="ok"}': "reads",
    'tallyline_requests_total{call="read",code="busy"}': "busy",
}


def workload(waves: dict[str, tuple[float, float, float]]) -> dict[str, Any]:
    """Each wave is a rate, and the times at which it begins and ends. A tenth as many devices have paid and never come."""
    sizes = {name: round(rate * (end - begin)) for name, (rate, begin, end) in waves.items()}
    pays = {"spends": [1, 500, 12], "amount": [1, 400, 2], "to": list(waves), "skew": 2.5}
    return {
        "groups": {name: {"accounts": size, "credit_limit": 2000000, "rtt_ms": [30, 120, 2]} for name, size in {**sizes, "away": sum(sizes.values()) // 10}.items()},
        "events": [
            {"do": ["sync"]}, {"do": ["pay"], "who": list(waves), **pays}, {"do": ["pay", "lose"], "who": ["away"], **pays},
            *({"do": ["sync"], "who": [name], "at": [begin, end]} for name, (_, begin, end) in waves.items()),
        ],
    }


def pin(process: int, processors: list[int]) -> None:
    for thread in pathlib.Path(f"/proc/{process}/task").glob("*"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), processors)


def share_out(lab: int, for_nodes: list[int], for_the_rest: list[int]) -> None:
    pin(lab, for_the_rest)
    for stat in pathlib.Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, _, fields = stat.read_text().rpartition(")")
            if int(fields.split()[1]) == lab:
                pin(int(stat.parent.name), for_nodes if name.endswith("(tallyline-node") else for_the_rest)


def count(admins: list[str]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for admin in admins:
        with contextlib.suppress(OSError), urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{admin}/metrics", timeout=EVERY) as reply:
            for line in reply.read().decode().splitlines():
                name, _, value = line.rpartition(" ")
                if name in METRICS:
                    counts[METRICS[name]] += int(float(value))
    return counts


def watch(admins: list[str], lasts: float) -> None:
    began = then = time.monotonic()
    last = count(admins)
    while then - began < lasts - EVERY / 2:
        time.sleep(EVERY - (then - began) % EVERY)
        latest, now = count(admins), time.monotonic()
        print(f"{now - began:3.0f} s:", ", ".join(f"{name} {(latest[name] - last[name]) / (now - then):.0f}" for name in METRICS.values()), flush=True)
        last, then = latest, now


def play(programs: pathlib.Path, for_nodes: int, for_lab: list[str], waves: dict[str, tuple[float, float, float]]) -> dict[str, Any]:
    """Runs the lab, and returns its report."""
    with tempfile.TemporaryDirectory(prefix="overload") as folder:
        work, processors = pathlib.Path(folder), sorted(os.sched_getaffinity(0))
        (work / "workload.json").write_text(json.dumps(workload(waves)))
        flags = "run workload.json --node-rtt 30ms --node-cores 1 --report report.json".split()
        with (work / "log").open("w") as log, subprocess.Popen([programs / "tallyline-lab", *flags, "--dir", work, *for_lab], cwd=work, stdout=log, stderr=log) as lab:
            while lab.poll() is None and '"time 0"' not in (work / "log").read_text():
                time.sleep(0.1)
            share_out(lab.pid, processors[:for_nodes], processors[for_nodes:])
            watch([json.loads(config.read_text())["listen"]["admin"] for config in work.glob("*/nodes/*/config.json")], max(end for _, _, end in waves.values()))
        if not (work / "report.json").exists():
            sys.exit((work / "log").read_text())
        report: dict[str, Any] = json.loads((work / "report.json").read_text())
        return report


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bin", type=pathlib.Path)
    parser.add_argument("--processors", type=int, default=7, help="how many the seven nodes have between them (default 7)")
    parser.add_argument("--best", type=float, default=0, help="the most devices that they refill in a second, if it is known")
    options, for_lab = parser.parse_known_args()
    programs, best, rate = options.bin.resolve(), options.best, 200.0 * options.processors
    while not options.best:
        finished = play(programs, options.processors, for_lab, {"crowd": (rate, 0, TRIAL)})["per_second"]["finished"]
        print(f"{rate:.0f} offered, {finished:.0f} finished", flush=True)
        best, rate = max(best, finished), rate * 1.4
        if rate > 1.7 * best:  # The last was a fifth too much.
            break
    served = TIMES * LASTS / TARGET
    report = play(programs, options.processors, for_lab, {"crowd": (TIMES * best, 0, LASTS), "after": (best / 10, served, served + TRIAL)})
    crowd, after = report["events"][-2:]
    print(
        f"{crowd['per_second']['finished']:.0f} finished a second, {crowd['per_second']['finished'] / best:.0%} of the best;",
        f"the longest wait {crowd['wait_ms']['max'] / 1000:.3g} s; {crowd['syncs']['connections']} connections and {crowd['syncs']['come_backs'] / crowd['syncs']['devices']:.2f} returns each.",
        f"Afterwards the wait is {after['wait_ms']['p99']:.3g} ms, and the last receipt {report['receipts']['last_settled_s']:.0f} s.",
        f"The lab held back {report['load']['held_back']}, and was {report['load_late_ms']:.0f} ms late. Broken: {str(report['broken_promises'])[:200]}",
    )
    return 1 if report["broken_promises"] else 0


if __name__ == "__main__":
    sys.exit(main())
