#!/usr/bin/env bash
# Plays a workload against seven nodes whose lines carry MBIT each way, for peers and devices together.
# Each node is in a network namespace, so the queues and the losses are the kernel's. It needs root, iproute2
# and jq; run `make build` first. The other arguments go to `tallyline-lab enrol`:
#
#   bench/thin-line.sh 20 workloads/thin-line.json
#
# SETUP is how many seconds the set-up may take, on lines with no limit. With no workload, it counts an idle node's bytes.
set -euo pipefail
if [ -z "${INSIDE:-}" ]; then
	INSIDE=1 exec unshare --net --mount "$0" "$@"
fi
mbit=$1 bin=${BIN:-$PWD/bin} dir=$(mktemp -d) nodes=(0 1 2 3 4 5 6)
shift
# KEEP=1 leaves the nodes' folders to be examined. It is off to spare the disk; set it to
# explain a bad run.
trap 'kill $(jobs -p) 2>/dev/null; wait; [ -n "${KEEP:-}" ] || rm -rf "$dir"' EXIT

mkdir -p /run/netns && mount -t tmpfs none /run/netns
ip link set lo up
ip link add name hub type bridge && ip address add 192.0.2.100/24 dev hub && ip link set hub up
for i in "${nodes[@]}"; do
	ip netns add "node$i"
	ip link add name "to$i" type veth peer name line netns "node$i"
	ip link set "to$i" master hub up
	printf '%s\n' "address add 192.0.2.1$i/24 dev line" "link set line up" "link set lo up" | ip -n "node$i" -batch -
	"$bin/tallyline-node" init --dir "$dir/$i" --name "node$i" --host "192.0.2.1$i" >/dev/null
done
{
	"$bin/tallyline" charter keygen --name steward --key "$dir/key" --card "$dir/card"
	cat "$dir/card" "$dir"/*/card.json | "$bin/tallyline" charter draft --name thin --threshold 1 --grant-lifetime 1d "$dir/charter.json"
	"$bin/tallyline" charter sign --key "$dir/key" "$dir/charter.json"
} >/dev/null
for i in "${nodes[@]}"; do
	cp "$dir/charter.json" "$dir/$i/"
	GOMAXPROCS=2 ip netns exec "node$i" "$bin/tallyline-node" run --dir "$dir/$i" 2>"$dir/$i.log" &
done

# What node 0 has sent and received, headers included.
bytes() { ip -json -statistics link show to0 | jq '.[0].stats64 | .rx.bytes + .tx.bytes'; }
if [ $# = 0 ]; then
	sleep 40 && before=$(bytes) && sleep 120
	echo "idle: $((($(bytes) - before) * 720 / 1000000)) MB a day"
	exit
fi

"$bin/tallyline-lab" enrol "$@" --charter "$dir/charter.json" --key "$dir/key" --out "$dir/enrolment.json"
start=$(($(date +%s) + ${SETUP:-25}))
"$bin/tallyline-lab" shard "$dir/enrolment.json" --start $start --out "$dir/record" &
shard=$!
sleep $((start - 1 - $(date +%s)))
for i in "${nodes[@]}"; do
	tc qdisc add dev "to$i" root tbf rate "${mbit}mbit" burst 16k latency 100ms
	tc -n "node$i" qdisc add dev line root tbf rate "${mbit}mbit" burst 16k latency 100ms
done
syncs() { ip netns exec node0 curl -s 127.0.0.1:7403/metrics | awk '$1 == "tallyline_syncs_total" { print $2 }'; }
rates=()
for ((before = $(syncs); ; before = now)); do
	kill -0 $shard 2>/dev/null || break
	sleep 5 && now=$(syncs) && rates+=($(((now - before) / 5)))
done
for i in "${nodes[@]}"; do
	tc qdisc del dev "to$i" root && tc -n "node$i" qdisc del dev line root
done
status=0
"$bin/tallyline-lab" check "$dir/enrolment.json" "$dir/record" --key "$dir/key" --report "$dir/report.json" >/dev/null || status=$?
echo "syncs applied each second, copies included, in steps of 5 s: ${rates[*]}"
jq -c '{wait_ms, informed_ms, syncs, broken_promises: [.broken_promises[]?[:200]]}' "$dir/report.json"
exit $status
