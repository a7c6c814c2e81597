#!/usr/bin/env bash
# Times what a member waits for at the command line, from the start of the
# process to its end: the first page of a statement with 10 million entries,
# and a payment. Run `make build` first. The arguments go to `tallyline-lab run`.
set -euo pipefail

scratch=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$scratch"' EXIT

bin/tallyline-lab run workloads/long-statement.json "$@" --keep --dir "$scratch" 2>&1 | grep -E '^(all|p99|tallyline-lab:)'
run=$(dirname "$(find "$scratch" -name charter.json -not -path '*/nodes/*')")
for node in "$run"/nodes/*; do
	bin/tallyline-node run --dir "$node" 2>>"$node/node.log" &
done
for node in "$run"/nodes/*; do
	admin=$(sed -n 's/.*"admin": "\(.*\)".*/\1/p' "$node/config.json")
	until curl -sf "$admin/readyz" >/dev/null; do sleep 0.1; done
done

# timed WHAT ARGUMENTS... runs tallyline 100 times.
timed() {
	for _ in {1..100}; do
		began=$EPOCHREALTIME
		bin/tallyline "${@:2}" >/dev/null
		echo "$began $EPOCHREALTIME"
	done | awk '{ print ($2 - $1) * 1000, NR }' | sort -n | awk -v what="$1" '
		{ ms[NR] = $1 } $2 == 1 { first = $1 }
		END { printf "%s: first %.1f ms, median %.1f, slowest %.1f\n", what, first, ms[50], ms[100] }'
}

charter=(--charter "$run/charter.json")
steward=("${charter[@]}" --key "$run/steward.key")
read -r vendor _ _ income _ < <(bin/tallyline account list "${steward[@]}" "member 0" | sed -n 2p)
echo "the vendor has been paid $income"
statement=(statement "${steward[@]}" --account "$vendor")
timed "statement, newest 100" "${statement[@]}" --newest --limit 100
timed "statement, oldest 100" "${statement[@]}" --limit 100
timed "statement, newest 2,000" "${statement[@]}" --newest --limit 2000
timed "statement, oldest 2,000" "${statement[@]}" --limit 2000

phone=(--device "$scratch/phone")
{
	bin/tallyline account open "${steward[@]}" --name Ada --limit 1000 --recovery "$scratch/ada.key"
	bin/tallyline device add "${charter[@]}" --recovery "$scratch/ada.key" "${phone[@]}"
	bin/tallyline sync "${phone[@]}"
} >/dev/null
timed pay pay "${phone[@]}" "$vendor" 1.00
timed "help, for comparison" --help
