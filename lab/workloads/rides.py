#!/usr/bin/env python3
"""A cold rush hour on two metro lines, whose riders are out of reach between stations. A site's disks can hold every start.

Usage: rides.py SEED OUT_DIR [SECONDS]
"""
import itertools
import math
import random
import sys
from pathlib import Path

rng, out = random.Random(int(sys.argv[1])), Path(sys.argv[2])
END_S = int(sys.argv[3]) if len(sys.argv) > 3 else 180
RANGE_BYTES, RANGE_GAP_S = rng.choice([500_000, 1 << 19, 750_000]), rng.uniform(1, 1.5)
TRAIN_GAP_S, BOARDERS, VIEWER_SHARE = 6, 14, 0.12
# Each kind's count, median size and its spread, and Zipf exponent.
KINDS = {"pages": (800, 17e3, 0.9, 0.9), "images": (1200, 12e3, 1.0, 0.75), "clips": (60, 9e6, 0.4, 0.7)}
LINES = [[0, 1, 2, 3, 4], [5, 6, 2, 7, 8]]
PLACES = [(-4, 0), (-2, 0), (0, 0), (2, 0), (4, 0), (0, -4), (0, -2), (0, 2), (0, 4), (22, 5), (-9, 26)]
sites = [(f"s{s}", rng.choice([2, 3]), rng.choice([200, 500, 1000]), 1000, 120) for s in range(9)]
sites += [(f"centre{c}", 2, 5000, 1000, 2000) for c in (1, 2)]


def write(name, header, rows):
    out.mkdir(parents=True, exist_ok=True)
    (out / name).write_text("\n".join([header, *(",".join(map(str, row)) for row in rows), ""]))


library, ranks, events = {}, {}, []
for kind, (count, median, spread, exponent) in KINDS.items():
    library[kind] = [(f"{kind}/{rng.getrandbits(48):x}", int(rng.lognormvariate(math.log(median), spread)) + 1) for _ in range(count)]
    ranks[kind] = list(itertools.accumulate((i + 1) ** -exponent for i in range(count)))


def choose(kind):
    return rng.choices(library[kind], cum_weights=ranks[kind])[0]


def ride(client, stops):
    """A viewer's clip goes on from the same byte at the next station. Other riders browse."""
    is_viewer, offset, size = rng.random() < VIEWER_SHARE, 0, 0
    for station, arrives, leaves in stops:
        box = f"s{station}-{rng.randrange(sites[station][1])}"
        t = arrives + rng.uniform(0, 0.5)
        while t < leaves:
            if is_viewer:
                if offset >= size:
                    (name, size), offset = choose("clips"), 0
                events.append((t, "get", client, box, name, f"{offset}-{min(offset + RANGE_BYTES, size) - 1}"))
                offset += RANGE_BYTES
                t += RANGE_GAP_S
            else:
                events.append((t, "get", client, box, choose(rng.choice(["pages", "images"]))[0], ""))
                t += rng.expovariate(1.2)


clients = itertools.count(1)
for route in LINES + [line[::-1] for line in LINES]:
    for departure in range(-60, END_S, TRAIN_GAP_S):
        t, stops = departure + rng.uniform(0, TRAIN_GAP_S), []
        for station in route:
            stops.append((station, t, t + rng.uniform(3, 4.5)))
            t = stops[-1][2] + rng.uniform(6, 12)
        for first in range(len(stops)):
            for _ in range(BOARDERS):
                ride(next(clients), stops[first:first + rng.randint(2, 5)])

events += [(0, "phase", "", "", "", "warmup"), (END_S * 0.4, "phase", "", "", "", "rush")]
write("sites.csv", "site,boxes,uplink_mbit,box_mbit,disk_mb", sites)
write("rtt.csv", "a,b,rtt_ms", [
    (sites[a][0], sites[b][0], 2 if a == b else round(3 + 2 * math.dist(PLACES[a], PLACES[b]), 1))
    for a, b in itertools.combinations_with_replacement(range(len(sites)), 2)])
write("objects.csv", "name,bytes,site", [(*item, "centre1") for items in library.values() for item in items])
write("events.csv", "ms,op,client,box,object,arg", [(int(t * 1000), *rest) for t, *rest in sorted(events, key=lambda e: e[0]) if 0 <= t < END_S])
