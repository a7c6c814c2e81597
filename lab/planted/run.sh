#!/usr/bin/env bash
# Shows that the checker can fail. Each patch here plants one bug in a copy of
# the real system, and names the promise that it breaks. The copy is built and
# run under workload.json (or under corners/hardships.json or in a market, if the
# patch's name says so), and the checker must report that very promise.
#
#   lab/planted/run.sh                        # no bug, then every bug
#   lab/planted/run.sh expiry-frees-escrow    # only those named
#
# JOBS (default 2) is how many committees run at once.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
root=$(git -C "$here" rev-parse --show-toplevel)

# trial NAME prints one line, and fails unless the verdict is the expected one.
trial() {
	local name=$1 patch=$here/$1.patch promise= workload=$here/workload.json broken
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	git -C "$root" ls-files -z | tar -C "$root" --null -T - -cf - | tar -C "$work" -xf -
	cd "$work"
	if [[ $name != none ]]; then
		promise=$(sed -n 's/^Breaks: //p' "$patch")
		git apply "$patch" || { echo "STALE   $name: the code has changed; plant it afresh"; return 1; }
	fi
	go build -trimpath -o bin/ ./cmd/tallyline-node ./cmd/tallyline-lab ./cmd/tallyline-lab-worker
	[[ $name == hardship-* ]] && workload=workloads/corners/hardships.json
	if [[ $name == market-* ]]; then
		bin/tallyline-lab market --dir "$work" --json >report.json 2>log || true
	else
		bin/tallyline-lab run "$workload" --dir "$work" --report report.json >log 2>&1 || true
	fi
	[[ -s report.json ]] || { echo "FAILED  $name: $(tail -n 1 log)"; return 1; }

	broken=$(grep -oE '"[a-z_]+, broken' report.json | tr -d '",' | cut -d ' ' -f 1 | xargs || true)
	if [[ $name == none && -z $broken ]]; then
		echo "clean   with no bug planted"
	elif [[ $name != none && " $broken " == *" $promise "* ]]; then
		echo "caught  $name: $broken"
	else
		echo "WRONG   $name: expected ${promise:-nothing}, got ${broken:-nothing}"
		return 1
	fi
}

if (($# == 1)); then
	trial "$1"
	exit
fi
if (($# == 0)); then
	set -- none $(basename -s .patch "$here"/*.patch)
fi
printf '%s\n' "$@" | xargs -n 1 -P "${JOBS:-2}" "$here/run.sh"
