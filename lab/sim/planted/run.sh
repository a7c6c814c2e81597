#!/usr/bin/env bash
# Shows that the simulation can fail. Each patch here plants one bug in a copy of the real system,
# and names the kinds of failure that it must cause. Seeds are run in order until one fails so, and
# that seed must pass without the bug. Seeds that lack what the patch says it needs are passed over.
#
#   lab/sim/planted/run.sh                  # every bug
#   lab/sim/planted/run.sh lock-forgotten   # only those named
#
# SEEDS (default 2000) is when to give up, and JOBS (default 4) how many run at once.
# With ALL=1 every seed is run, which shows how often each bug is found.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
root=$(git -C "$here" rev-parse --show-toplevel)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
git -C "$root" ls-files -z | tar -C "$root" --null -T - -cf - | tar -C "$work" -xf -
cd "$work"

simulate() { (cd lab/sim && go test -v -timeout 0 -run WhateverASeed -jobs "${JOBS:-4}" "$@"); }

# trial NAME prints one line, and fails unless the verdict is the expected one.
trial() {
	local name=$1 patch=lab/sim/planted/$1.patch kinds seed failure stop rate
	kinds=$(sed -n 's/^Breaks: //p' "$patch")
	git apply "$patch" || { echo "STALE   $name: the code has changed; plant it afresh"; return 1; }
	# ALL is off since one failing seed is proof enough, and far quicker. Set it to judge a
	# change to the simulation: journal/simulation.md has how many of 200 seeds found each bug.
	[[ -n ${ALL:-} ]] || stop=$kinds
	simulate -needs "$(sed -n 's/^Needs: //p' "$patch")" -stop "${stop:-}" -seeds "${SEEDS:-2000}" >log || true
	git apply -R "$patch"
	read -r seed failure < <(sed -nE "s/.*: seed ([0-9]+): (${kinds// /|}):/\1 \2:/p" log | sort -n) || true
	rate="$(grep -cE ": seed [0-9]+: (${kinds// /|}):" log || true) of $(sed -nE 's/.*: ([0-9]+) seeds from.*/\1/p' log) seeds"
	if [[ -z $seed ]]; then
		echo "MISSED  $name: $(grep 'seeds from' log || tail -n 1 log)"
	elif ! simulate -first "$seed" -seeds 1 >log; then
		echo "WRONG   $name: seed $seed fails without the bug too"
	else
		echo "caught  $name, by $rate, first $seed: $failure"
		return
	fi
	return 1
}

(($# > 0)) || set -- $(basename -s .patch "$here"/*.patch)
status=0
for name; do
	trial "$name" || status=1
done
exit $status
