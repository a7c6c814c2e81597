#!/bin/sh
# Runs the one-machine benchmarks, each with the checker, and leaves a report
# and a page for each in dist/bench. Name some to run only those.
#
#   bench/run.sh                              all of them: over an hour, on 32 cores
#   bench/run.sh burst-60s crowd-60s
#   LABFLAGS='--scale 0.1 --seed 2' bench/run.sh
set -eu
cd "$(dirname "$0")/.."
out=${RESULTS:-dist/bench}
wanted=" $* "
status=0

bench() {
	name=$1 workload=$2
	shift 2
	case $wanted in "  " | *" $name "*) ;; *) return ;; esac
	# shellcheck disable=SC2086 # LABFLAGS is a list of words
	bin/tallyline-lab run "workloads/$workload.json" "$@" ${LABFLAGS:-} \
		--report "$out/$name.json" --page "$out/$name.html" >"$out/$name.txt" 2>"$out/$name.log" || status=1
	printf '%-14s %s\n' "$name" "$(grep -h -e '^p99' -e '^tallyline-lab:' "$out/$name.txt" "$out/$name.log")"
}

mkdir -p "$out"
case $wanted in "  " | *" curve "*) bench/curve.sh "$out" || status=1 ;; esac
case $wanted in "  " | *" lines "*) bench/lines.py bin "${PORT:-17000}" || status=1 ;; esac
case $wanted in "  " | *" old-till "*)
	TALLYLINE_TEST_BIN=$PWD/bin go test ./web -run '^$' -bench OldTill -benchtime 1x -timeout 0 -till-report "$(cd "$out" && pwd)/old-till.json" || status=1 ;;
esac
case $wanted in "  " | *" old-node "*) go run ./bench/oldnode -report "$out/old-node.json" || status=1 ;; esac
case $wanted in "  " | *" old-shop "*)
	TALLYLINE_TEST_BIN=$PWD/bin go test ./e2e -run YearOldOne -count 1 -timeout 0 -args -shop-sales "${SALES:-4000}" -shop-timed 1000 -shop-rounds 3 -shop-report "$(cd "$out" && pwd)/old-shop.json" || status=1 ;;
esac
case $wanted in "  " | *" books "*)
	TALLYLINE_TEST_BIN=$PWD/bin go test ./e2e -run BusyTillsBooks -v -count 1 -timeout 0 -args -book-sales $((365 * ${SALES:-4000})) >"$out/books.txt" || status=1
	grep -e CPU -e bytes "$out/books.txt" || true ;;
esac
# A tenth of the devices in a tenth of the time: the same rates, in a minute each.
bench reconnect-tenth reconnect --scale 0.1 --time-scale 0.1
bench burst-tenth burst --scale 0.1 --time-scale 0.1
bench crowd-tenth crowd --scale 0.1 --time-scale 0.1
bench faults-tenth burst-with-faults --scale 0.1 --time-scale 0.1
# A node's CPU: for 2,000 small syncs a second, and for a tenth of the region in one second.
bench small-syncs small-syncs --scale 0.04 --time-scale 0.06 --node-rtt 30ms
bench all-at-once-tenth all-at-once --scale 0.1 --node-rtt 30ms
bench burst burst
bench burst-60s burst --time-scale 0.1
bench burst-30s burst --time-scale 0.05
bench faults burst-with-faults
bench slow-liar burst-slow-liar
bench two-killed burst-two-killed
bench quorum-away burst-quorum-away
bench at-once burst-at-once
bench slow-links burst-slow-links --scale 0.1 --time-scale 0.1
bench crowd crowd
bench crowd-60s crowd --time-scale 0.2
bench hot-vendor hot-vendor --time-scale 0.1
bench one-vendor burst-one-vendor --time-scale 0.1
bench uneven uneven-devices
bench stranded stranded
bench no-reserve stranded --reserve 0
# Far nodes, slow disks and liars, at the burst's rate. Each fault lasts until the last sync is due.
fault() { printf '{"do": ["%s"], "at": 0, %s}' "$(echo "$1" | sed 's/+/", "/g')" "$2"; }
bench far-apart burst-rate --node-rtt 300ms --fault "$(fault kill '"nodes": [5, 6]')"
bench one-far burst-rate --node-rtt 300ms --far-nodes 4 --fault "$(fault kill '"nodes": [5, 6]')"
bench slow-disks burst-rate --node-rtt 30ms --fault "$(fault slow-disk '"by": 0.3')"
bench slowest-disks burst-rate --scale 0.06 --time-scale 3 --node-rtt 30ms --fault "$(fault slow-disk '"by": 2')"
for lies in lie-yes lie-split lie-junk lie-slow lie-hoard lie-flood lie-withhold lie-greedy lie-rubbish lie-empty lie-flood+lie-withhold+lie-greedy; do
	case $wanted in *" two-liars "*) wanted="$wanted$lies " ;; esac
	bench "$lies" burst-rate --node-rtt 30ms --node-mbit 100 --node-cores 2 --fault "$(fault "$lies" '"nodes": [5, 6]')"
done
exit $status
