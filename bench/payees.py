#!/usr/bin/env python3
"""How much a committee gets done when far more payees return after a rush than it has seats for.

The lab plays a short rush on all the processors that this program may use. When the last payer is due, the nodes are
moved to the first of those processors, and the devices to the rest, so that a small crowd outweighs the nodes as a million
devices outweigh seven machines. Run it in a network of its own, where it can shorten the listen queues and count connections:

    unshare --net --map-root-user bench/payees.py bin 20000

It prints a line for each ten seconds after the last payer, and then a summary. It exits as the lab does."""
import argparse
import contextlib
import fcntl
import json
import os
import pathlib
import shlex
import socket
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from typing import Any

DEADLINE, EVERY = 120, 10  # seconds
NOT_SEATS = 3072  # the descriptors that a node keeps from its seats
METRICS = {
    'tallyline_requests_total{call="read",code="ok"}': "reads", 'tallyline_requests_total{call="read",code="busy"}': "busy",
    'tallyline_requests_total{call="wait",code="ok"}': "waits", 'tallyline_requests_total{call="submit",code="ok"}': "syncs",
    "tallyline_seated": "seated",
}


def workload(payees: int, rush: int) -> dict[str, Any]:
    """Each payee has about 20 receipts of payers who come last, and two of payers who never come."""
    sizes = {"payees": payees, "steady": 10 * rush, "last": payees // 25, "away": payees // 20}
    return {
        "groups": {name: {"accounts": size, "credit_limit": 2000000, "rtt_ms": [30, 120, 2]} for name, size in sizes.items()},
        "events": [
            {"do": ["sync"]},
            {"do": ["pay"], "who": ["steady", "last"], "spends": 500, "amount": [1, 400, 2], "to": ["payees"]},
            {"do": ["pay", "lose"], "who": ["away"], "spends": 40, "amount": [1, 400, 2], "to": ["payees"]},
            {"do": ["sync"], "who": ["steady"], "at": [0, rush]},
            {"do": ["sync"], "who": ["payees"], "at": [3, rush - 8]},
            {"do": ["sync"], "who": ["last"], "at": [rush - 8, rush - 1]},
        ],
    }


def set_up_network(queue: int) -> None:
    if [name for _, name in socket.if_nameindex() if name.startswith(("e", "w"))] or len(pathlib.Path("/proc/net/tcp").read_text().splitlines()) > 1:
        sys.exit("This network is in use. Run this under `unshare --net`.")
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, 0x8914, struct.pack("16sH22x", b"lo", 1))  # SIOCSIFFLAGS, IFF_UP
    pathlib.Path("/proc/sys/net/core/somaxconn").write_text(str(queue))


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
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{admin}/metrics") as reply:
            for line in reply.read().decode().splitlines():
                name, _, value = line.rpartition(" ")
                if name in METRICS:
                    counts[METRICS[name]] += int(float(value))
    names, values = (line.split() for line in pathlib.Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    counts["connections"] = int(values[names.index("PassiveOpens")])
    return counts


def watch(lab: subprocess.Popen[bytes], admins: list[str]) -> Counter[str]:
    """Prints the whole committee's rates until the lab's deadline, and returns its totals."""
    began = then = time.monotonic()
    first = last = count(admins)
    while then - began < DEADLINE - EVERY / 2 and lab.poll() is None:
        time.sleep(EVERY - (then - began) % EVERY)
        try:
            latest, now = count(admins), time.monotonic()
        except OSError:  # The lab has finished.
            break
        rates = (f"{name} {(latest[name] - last[name]) / (now - then):4.0f}" for name in ("connections", "waits", "reads", "busy", "syncs"))
        print(f"{now - began:3.0f} s: seated {latest['seated']:5}; a second: {', '.join(rates)}", flush=True)
        last, then = latest, now
    return last - first


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bin", type=pathlib.Path)
    parser.add_argument("payees", type=int)
    for flag, default in {"--seats": 400, "--queue": 128, "--node-cores": 1, "--rush": 50, "--seed": 1}.items():
        parser.add_argument(flag, type=int, default=default, help=f"default {default}")
    options, for_lab = parser.parse_known_args()
    set_up_network(options.queue)
    with tempfile.TemporaryDirectory(prefix="payees") as folder:
        work, programs = pathlib.Path(folder), options.bin.resolve()
        (work / "workload.json").write_text(json.dumps(workload(options.payees, options.rush)))
        (work / "node").write_text(f'#!/bin/sh\nulimit -n {NOT_SEATS + options.seats} && exec {shlex.quote(str(programs))}/tallyline-node "$@"\n')
        (work / "node").chmod(0o755)
        flags = f"--node-rtt 30ms --node-cores 2 --workers 4 --seed {options.seed} --report report.json".split()
        with (work / "log").open("w") as log, subprocess.Popen(
            [programs / "tallyline-lab", "run", "workload.json", "--dir", work, "--node-binary", work / "node", *flags, *for_lab], cwd=work, stdout=log, stderr=log
        ) as lab:
            while lab.poll() is None and '"time 0"' not in (work / "log").read_text():
                time.sleep(0.1)
            with contextlib.suppress(subprocess.TimeoutExpired):
                lab.wait(options.rush)
                sys.exit((work / "log").read_text())
            processors = sorted(os.sched_getaffinity(0))
            share_out(lab.pid, processors[:options.node_cores], processors[options.node_cores:])
            totals = watch(lab, [json.loads(config.read_text())["listen"]["admin"] for config in work.glob("*/nodes/*/config.json")])
            if lab.poll() is None:  # The check need not be slow.
                share_out(lab.pid, processors, processors)
        print((work / "log").read_text(), file=sys.stderr)
        report = json.loads((work / "report.json").read_text())
    receipts = report["receipts"]
    print(
        f"{options.payees} payees: {100 - 100 * receipts['settled'] / receipts['given']:.2f}% of receipts open, the last settled after",
        f"{receipts['last_settled_s']:.0f} s; {totals['connections'] / options.payees:.2f} connections and {totals['reads'] / options.payees:.2f} reads",
        f"for each payee; the wait {report['wait_ms']['p99'] / 1000:.3g} s; broken: {report['broken_promises']}",
    )
    return lab.returncode


if __name__ == "__main__":
    sys.exit(main())
