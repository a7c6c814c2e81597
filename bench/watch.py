#!/usr/bin/env python3
"""Sample a machine during a run on many machines: bench/watch.py SECONDS [URL] >> FILE

It prints a line of JSON every so many seconds, with the kernel's counters, each program's CPU and memory,
and the metrics of the node whose /metrics is at URL. bench/timeline.py reads such files.
"""
import json
import os
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

Sample = dict[str, float]
TICKS = os.sysconf("SC_CLK_TCK")


def rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def kernel() -> Sample:
    states = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
    sample = {f"cpu.{state}": int(ticks) / TICKS for state, ticks in zip(states, rows("/proc/stat")[0][1:])}
    sample |= {f"memory.{row[0]}": int(row[1]) * 1024 for row in rows("/proc/meminfo")[:3]}
    for row in rows("/proc/net/dev")[2:]:
        sample |= {f"line.{row[0]}.{name}": int(row[i]) for name, i in [("in", 1), ("packets_in", 2), ("out", 9), ("packets_out", 10)]}
    tables = rows("/proc/net/netstat") + rows("/proc/net/snmp")
    for names, values in zip(tables[::2], tables[1::2]):
        sample |= {f"{names[0]}.{name}": int(value) for name, value in zip(names[1:], values[1:]) if value != "0"}
    return sample


def programs() -> Sample:
    sample: Counter[str] = Counter()
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, rest = path.read_text().split("(", 1)[1].rsplit(")", 1)
        except (OSError, IndexError):  # it has ended
            continue
        fields = rest.split()
        sample[f"ticks.{name}"] += int(fields[11]) + int(fields[12])
        sample[f"rss.{name}"] += int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
    return {name: value for name, value in sample.items() if value}


def metrics(url: str) -> Sample:
    try:
        lines = urllib.request.urlopen(url, timeout=5).read().decode().splitlines()
    except OSError:  # the node is down
        return {}
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))}


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    every = float(sys.argv[1])
    while True:
        time.sleep(every - time.time() % every)
        print(json.dumps({"at": time.time()} | kernel() | programs() | (metrics(sys.argv[2]) if sys.argv[2:] else {})), flush=True)
