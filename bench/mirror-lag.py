#!/usr/bin/env python3
"""mirror-lag.py BIN PORT [SYNCS_A_SECOND]: how long after a node has a certificate the mirror's disk has it too.

Seven nodes take a minute of syncs with 500 spends each. Halfway, one node is killed and another paused.
Then a second mirror starts empty. Set KEEP to keep the folder."""
import bisect
import json
import os
import pathlib
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from typing import Any

HEADER = 16  # bytes, of each of the archive's files
programs, port, rate = pathlib.Path(sys.argv[1]).resolve(), int(sys.argv[2]), int((sys.argv[3:] or ["100"])[0])
work = pathlib.Path(tempfile.mkdtemp(prefix="mirror-lag"))
running: list[subprocess.Popen[str]] = []
samples: list[tuple[float, int, int]] = []  # the time, and the heights of a node and the mirror
os.chdir(work)


def start(line: str, **pipes: Any) -> subprocess.Popen[str]:
    name, *args = line.split()
    pipes = {"stdout": subprocess.DEVNULL, "stderr": open("log", "a"), **pipes}
    running.append(subprocess.Popen([programs / name, *args], text=True, **pipes))
    return running[-1]


def mirror(folder: str) -> tuple[subprocess.Popen[str], str]:
    process = start(f"tallyline-node backup --follow --charter c/charter.json --to {folder} --listen 127.0.0.1:{port + 97} --json", stderr=subprocess.PIPE)
    assert process.stderr
    return process, json.loads(process.stderr.readline())["key"]


def mirrored(folder: str) -> int:
    """The height of the last record in the newest file of certificates."""
    files, at, height = sorted(work.glob(folder + "/data/store/archive/*.certificates")), HEADER, 0
    data = files[-1].read_bytes() if files else b""
    while at < len(data):
        size, height = struct.unpack_from(">IQ", data, at + 4)
        at += 16 + size
    return height


def reached(height: int) -> float:
    """When the mirror was first seen to have a height."""
    i = bisect.bisect_left(samples, height, key=lambda s: s[2])
    return samples[i][0] if i < len(samples) else float("inf")


def certified() -> int:
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:{port + 4}/healthz"))["certified"]


try:
    up = start(f"tallyline-node up --dir c --port {port} --no-demo --grant-lifetime 24h", stdout=subprocess.PIPE)
    assert up.stdout
    next(line for line in up.stdout if line.startswith("ready"))
    up.terminate()
    up.wait()
    first, key = mirror("first")
    for config in work.glob("c/nodes/*/config.json"):
        config.write_text(json.dumps(json.loads(config.read_text()) | {"mirrors": {key: f"127.0.0.1:{port + 97}"}}))
    nodes = [start(f"tallyline-node run --dir c/nodes/{i}") for i in range(7)]
    pathlib.Path("load.json").write_text(json.dumps({
        "groups": {"region": {"accounts": rate * 15, "devices": 4, "credit_limit": 1000000}},
        "events": [{"do": ["sync"]}, {"do": ["spend"], "spends": 500, "amount": [1, 400, 2], "skew": 3}, {"do": ["sync"], "at": [0, 60]}]}))
    assert start("tallyline-lab enrol load.json --charter c/charter.json --key c/steward.key").wait() == 0
    zero = int(time.time()) + 30
    shard = start(f"tallyline-lab shard enrolment.json --start {zero} --out record")
    for until in zero + 30, zero + 66:
        while (now := time.time()) < until:
            samples.append((now - zero, certified(), mirrored("first")))
            time.sleep(0.05)
        nodes[5].kill()
        nodes[6].send_signal(signal.SIGSTOP)
    for name, since in ("seven nodes", 0), ("one killed, one paused", 30):
        lags = sorted(max(0, reached(height) - at) for at, height, _ in samples if since <= at < since + 30)
        print(f"{name}: median {lags[len(lags) // 2]:.2f} s, p99 {lags[len(lags) * 99 // 100]:.2f} s, most {lags[-1]:.2f} s")
    first.terminate()
    used = os.wait4(first.pid, 0)[2]
    size = sum(f.stat().st_size for f in work.glob("first/data/store/archive/*.blocks")) / 2**20
    print(f"{size:.0f} MiB in {certified()} blocks took the mirror {used.ru_utime + used.ru_stime:.1f} s of CPU, and {used.ru_maxrss >> 10} MiB")
    os.mkdir("second")
    shutil.copy("first/mirror.key", "second")
    began, height = time.time(), certified()
    mirror("second")
    while mirrored("second") < height:
        time.sleep(0.05)
    print(f"an empty mirror caught up in {time.time() - began:.1f} s")
finally:
    for process in running:
        process.terminate()
        process.send_signal(signal.SIGCONT)
        process.wait()
    print(work) if "KEEP" in os.environ else shutil.rmtree(work)
