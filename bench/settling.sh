#!/bin/sh
# Runs one of the workloads that judge a design for settling receipts, on the programs in bin/, and prints its figures.
#
#   bench/settling.sh burst|faults|federation|shop|whole|whole-faults [more of the lab's flags]
set -u
name=$1
shift
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
dead='{"do":["kill"],"at":0,"nodes":[6]}' liar='{"do":["lie-slow"],"at":0,"nodes":[5]}'
case $name in
burst) set -- reconnect.json --scale 0.1 --time-scale 0.1 "$@" ;;
faults) set -- reconnect.json --scale 0.1 --time-scale 0.1 --fault "$dead" --fault "$liar" "$@" ;;
federation) set -- federation.json --scale 0.1 --time-scale 0.1 --fault "$dead" --fault "$liar" "$@" ;;
shop) set -- busy-shop.json "$@" ;;
whole-faults) set -- reconnect.json --fault "$dead" --fault "$liar" "$@" ;;
whole) set -- reconnect.json "$@" ;;
esac
workload=$1
shift
bin/tallyline-lab run "workloads/$workload" --node-rtt 30ms --dir "$out" --report "$out/report.json" "$@" >"$out/log" 2>&1
python3 - "$out/report.json" "$name" <<'PYTHON' || tail -n 5 "$out/log"
import json, statistics, sys
r = json.load(open(sys.argv[1]))
def times(f):
    return " ".join(f"{k[:-3]} " + "/".join(f"{f[k][p]:.0f}" if f[k][p] < 1e300 else "inf" for p in ("p50", "p99", "max")) for k in ("wait_ms", "informed_ms", "settled_ms"))
s, c, nodes = r["syncs"], r["receipts"], r["nodes"][:5]
print(sys.argv[2], times(r), "one", r["settled_in_one_visit"], "last", c["last_settled_s"])
print("conns", s["connections"], "up", s["bytes_up"], "down", s["bytes_down"], "backs", s["come_backs"], "handed", c["handed_in"], "devices", s["devices"])
print(f"cpu {statistics.mean(n['cpu_s'] for n in nodes):.1f} starved {nodes[0]['starved_s']:.0f} disk {(nodes[0]['disk_bytes'] - nodes[0]['disk_bytes_at_start']) >> 20}+{nodes[0]['disk_bytes_at_start'] >> 20} rss {nodes[0]['peak_rss_bytes'] >> 20}",
      f"lab {r['load']['cpu_s']:.0f} late {r['load_late_ms']:.0f} held {r['load']['held_back']} refused {r['spends']['refused']}", r["seconds"])
timed = [e for e in r["events"] if not e.get("set_up") and e["syncs"]["done"]]
for e in timed if len(timed) > 1 else []:
    print(" ", times(e))
print("broken", str(r["broken_promises"])[:400], "troubles", str(r.get("troubles"))[:300])
PYTHON
