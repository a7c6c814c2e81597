#!/usr/bin/env bash
# Runs everyday trade, and prints each minute what one node's disk and memory have come to.
# The lab's flags are passed on: with --time-scale 0.25 it takes half an hour.
set -euo pipefail
cd "$(dirname "$0")/.."
bin=${BIN:-bin}
dir=$(mktemp -d)

"$bin/tallyline-lab" run workloads/everyday.json --dir "$dir" --keep "$@" >&2 &
lab=$!
trap 'kill $lab 2>/dev/null || true; wait; rm -r "$dir"' EXIT

row() { printf '%8s %8s %8s %12s %12s %12s %12s %12s\n' "$@"; }
metric() { awk -v name="$1" '$1 == name { printf "%d", $2 }' <<<"$metrics"; }
size() { du -sb "$node/data/$1" | cut -f1; }

row seconds blocks syncs archive history checkpoints engine memory
while sleep 60; do
	node=$(echo "$dir"/*/nodes/0)
	admin=$(sed -n 's/.*"admin": "\(.*\)".*/\1/p' "$node/config.json")
	metrics=$(curl -sf "http://$admin/metrics") || break
	row $SECONDS "$(metric tallyline_saved_height)" "$(metric tallyline_syncs_total)" "$(size store/archive)" \
		"$(size store/history)" "$(size store/checkpoints)" "$(size engine)" "$(metric process_resident_memory_bytes)"
done
wait $lab
