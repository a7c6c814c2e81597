#!/bin/sh
# Draws finished load against offered load, as curve.svg and curve.txt in a folder. Each point is the same
# 20,000 devices of reconnect.json, coming back in a shorter time. Each node gets one core, so that
# on a machine of 32 it is the nodes that run out, and not the lab. It takes a quarter of an hour.
#
#   bench/curve.sh dist/bench
#   RATES='500 4000' bench/curve.sh dist/bench
set -eu
out=$1 status=0
mkdir -p "$out"
: >"$out/curve.txt"
for rate in ${RATES:-333 667 1000 1500 2500 5000 12000}; do
	# shellcheck disable=SC2086 # LABFLAGS is a list of words
	GOMAXPROCS=1 bin/tallyline-lab run workloads/reconnect.json --scale 0.1 --time-scale "$(awk "BEGIN { print 20000 / $rate / 600 }")" \
		${LABFLAGS:-} >"$out/curve-$rate.txt" 2>"$out/curve-$rate.log" || status=1
	awk '/^Syncs a second/ { printf "%6d offered %6d finished  ", $4, $6 } /^p99/ { print }' "$out/curve-$rate.txt" | tee -a "$out/curve.txt"
done
awk '{ x[NR] = $1; y[NR] = $3; if ($1 > wide) wide = $1; if ($3 > high) high = $3 }
END {
	print "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 720 340\" font-family=\"sans-serif\" font-size=\"11\" style=\"background:white\">"
	print "<text x=\"40\" y=\"20\">Syncs finished in a second, against those offered (on a logarithmic scale)</text><path d=\"M40 40V300H700\" fill=\"none\" stroke=\"gray\"/>"
	for (i = 1; i <= NR; i++) {
		px = 70 + 600 * log(x[i] / x[1]) / log(1.001 * wide / x[1]); py = 300 - 240 * y[i] / high; line = line " " px "," py
		printf "<g text-anchor=\"middle\"><circle cx=\"%f\" cy=\"%f\" r=\"3\"/><text x=\"%f\" y=\"%f\">%d</text><text x=\"%f\" y=\"318\">%d</text></g>\n", px, py, px, py - 8, y[i], px, x[i]
	}
	print "<polyline fill=\"none\" stroke=\"black\" points=\"" line "\"/></svg>"
}' "$out/curve.txt" >"$out/curve.svg"
exit $status
