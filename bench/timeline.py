#!/usr/bin/env python3
"""Print what bench/watch.py sampled, as a table: bench/timeline.py FILE ZERO STEP [PATTERN...]

ZERO is time 0, in seconds since 1970, and a row covers STEP seconds. Each pattern is a regular expression, and makes a column.
That is the rise each second of the counters that it matches, or their last sum if the pattern begins with "=".
"""
import json
import re
import sys
from itertools import groupby, pairwise

from watch import Sample

USUAL = ["tallyline_syncs_total", "tallyline_spends_total", 'call="read"', 'call="submit"', 'code="busy"', "Tcp.PassiveOpens", "ListenOverflows",
         "process_cpu", "cpu.idle", "=process_resident", "=process_open_fds", "=tallyline_load", "=tallyline_backlog"]


def cell(pattern: str, samples: list[Sample]) -> float:
    sums = [sum(value for name, value in sample.items() if re.search(pattern.lstrip("="), name)) for sample in samples]
    if pattern.startswith("="):
        return sums[-1]
    # Counters fall when their program ends.
    return sum(max(after - before, 0) for before, after in pairwise(sums)) / (samples[-1]["at"] - samples[0]["at"])


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    zero, step, patterns = float(sys.argv[2]), float(sys.argv[3]), sys.argv[4:] or USUAL
    print("from", *patterns, sep="\t")
    with open(sys.argv[1]) as file:
        gaps = pairwise(json.loads(line) for line in file if line.endswith("}\n"))
        for _, row in groupby(gaps, lambda gap: (gap[0]["at"] - zero) // step):
            firsts, seconds = zip(*row)
            cells = [cell(pattern, [firsts[0], *seconds]) for pattern in patterns]
            print(round(firsts[0]["at"] - zero), *(round(value, 2 if value < 100 else None) for value in cells), sep="\t")
