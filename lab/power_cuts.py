#!/usr/bin/env python3
"""Checks that real `tallyline` devices lose nothing when their machine loses power.

    power_cuts.py enrol  DEVICES NOTES CHARTER STEWARD_KEY
    power_cuts.py pay    DEVICES NOTES     # pays and syncs until killed; start it again after each cut
    power_cuts.py verify DEVICES NOTES     # exits 1 if a promise is broken

DEVICES is a folder on the disk that loses power. NOTES is a folder that does not:
each payment is noted there once `tallyline pay` has said that it is saved.
`tallyline` must be on the PATH.
"""

import json
import random
import secrets
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ACCOUNTS, DEVICES_EACH, NODES = 8, 4, 7


def tallyline(*args):
    done = subprocess.run(["tallyline", *map(str, args), "--json"], capture_output=True, text=True)
    return json.loads(done.stdout)


def must(*args):
    result = tallyline(*args)
    if "error" in result:
        raise RuntimeError(f"{args}: {result}")
    return result


def each_device(notes, work):
    enrolled = json.loads((notes / "enrolled.json").read_text())
    with ThreadPoolExecutor(len(enrolled)) as pool:
        return list(pool.map(lambda device: work(device, enrolled), enrolled))


def enrol(devices, notes, charter, steward):
    enrolled = []
    for a in range(ACCOUNTS):
        recovery = notes / f"{a}.key"
        opened = must("account", "open", "--charter", charter, "--key", steward, "--name", a, "--limit", "5000.00", "--recovery", recovery)
        for d in range(DEVICES_EACH):
            name = f"{a}-{d}"
            added = must("device", "add", "--charter", charter, "--recovery", recovery, "--device", devices / name)
            enrolled.append({"name": name, "id": added["device"], "account": opened["account"]})
    (notes / "enrolled.json").write_text(json.dumps(enrolled))
    # Only now: a device that syncs before it has siblings is granted all of the credit.
    each_device(notes, lambda device, _: must("sync", "--device", devices / device["name"]))


def pay(devices, notes):
    def for_ever(device, enrolled):
        folder = devices / device["name"]
        payees = [other["account"] for other in enrolled if other["account"] != device["account"]]
        with open(notes / f"{device['name']}.jsonl", "a", buffering=1) as noted:
            while True:
                spend = {"to": random.choice(payees), "amount": random.randint(1, 99), "ref": secrets.token_hex(8)}
                result = tallyline("pay", "--device", folder, spend["to"], f"0.{spend['amount']:02}", "--ref", spend["ref"])
                noted.write(json.dumps(result if "error" in result else spend | {"seq": result["seq"]}) + "\n")
                if random.random() < 0.05:
                    tallyline("sync", "--device", folder)

    each_device(notes, for_ever)


def verify(devices, notes):
    def check(device, _):
        folder = devices / device["name"]
        noted = [json.loads(line) for line in (notes / f"{device['name']}.jsonl").read_text().splitlines()]
        broken = [f"refused: {spend}" for spend in noted if "error" in spend]
        saved = [spend for spend in noted if "error" not in spend]
        must("sync", "--device", folder)
        for node in range(NODES):
            entries = must("statement", "--device", folder, "--node", node)["entries"]
            own = [{key: e[key] for key in ("to", "amount", "ref", "seq")} for e in entries if e["device"] == device["id"]]
            # A spend that was saved as the power failed was never noted, and may be there too.
            refs = {spend["ref"] for spend in saved}
            if [spend for spend in own if spend["ref"] in refs] != saved:
                broken.append(f"node {node} does not have each spend of {device['name']} once, in order")
        return len(saved), len(own) - len(saved), broken

    saved, unnoted, broken = zip(*each_device(notes, check))
    broken = sum(broken, [])
    print(json.dumps({"saved": sum(saved), "saved_as_power_failed": sum(unnoted), "broken_promises": broken[:5]}))
    sys.exit(1 if broken else 0)


if __name__ == "__main__":
    if len(sys.argv) < 4 or sys.argv[1] not in ("enrol", "pay", "verify"):
        print(__doc__, file=sys.stderr)
        sys.exit(2)
    command = {"enrol": enrol, "pay": pay, "verify": verify}[sys.argv[1]]
    command(*map(Path, sys.argv[2:]))
