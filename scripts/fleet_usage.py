#!/usr/bin/env python3
"""fleet_usage.py CSV...: sums up what `fleet.py watch` printed on each machine, in one row for every ten seconds."""

import csv
import sys
from collections import defaultdict
from statistics import median

SECONDS = 10

samples: dict[int, dict[str, dict[str, str]]] = defaultdict(dict)
for path in sys.argv[1:]:
    with open(path) as file:
        for row in csv.DictReader(file):
            samples[int(row["second"])][row["name"]] = row

print("second,machines_cores,nodes,cores_median,cores_max,threads_median,mib_median,mib_max,descriptors_median")
for second, now in sorted(samples.items()):
    before = samples.get(second - SECONDS, {})
    cores = {name: (int(now[name]["cpu_ms"]) - int(before[name]["cpu_ms"])) / 1000 / SECONDS for name in now.keys() & before}
    # A machine's row has no threads, and a node that has just restarted has used less than before.
    nodes = [name for name, used in cores.items() if now[name]["threads"] and used >= 0]
    if second % SECONDS == 0 and nodes:
        machines = sum(used for name, used in cores.items() if not now[name]["threads"])
        used = [cores[name] for name in nodes]
        threads, mib, descriptors = ([int(now[name][key]) for name in nodes] for key in ("threads", "resident_mib", "descriptors"))
        print(
            f"{second},{machines:.1f},{len(nodes)},{median(used):.3f},{max(used):.2f},"
            f"{median(threads):.0f},{median(mib):.0f},{max(mib)},{median(descriptors):.0f}"
        )
