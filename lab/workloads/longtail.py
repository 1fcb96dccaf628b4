#!/usr/bin/env python3
"""A shop's long tail, clips and riders' uploads, on disks that never fill. Usage: longtail.py SEED OUT_DIR [WARMUP_S]

From cold a quarter of the reads leave their site, so no affordable prefetching brings that under a hundredth.
"""
import itertools
import math
import random
import sys

from tables import write_tables

rng = random.Random(int(sys.argv[1]))
WARMUP_S = int(sys.argv[3]) if len(sys.argv) > 3 else 25
END_S, SITES, VISITS_A_SECOND, UPLOADS_A_SECOND, RANGE_BYTES = WARMUP_S + 50, 10, 260, 4, 400_000
sites = [(f"s{i}", rng.choice([2, 2, 3]), rng.choice([150, 300, 500]) if i else 1000, 1000, 600) for i in range(SITES)]
places = [(rng.random(), rng.random()) for _ in sites]
sizes, uploads = {}, []
events = [(0, "phase", "", "", "", "warmup"), (WARMUP_S * 1000, "phase", "", "", "", "day")]


def invent(folder, median, spread):
    name = f"{folder}/{rng.getrandbits(32):08x}"
    sizes[name] = int(min(2e7, max(300, rng.lognormvariate(math.log(median), spread))))
    return name


def group(folder, count, median, spread, zipf):
    names = [invent(folder, median, spread) for _ in range(count)]
    weights = list(itertools.accumulate((i + 2) ** -zipf for i in range(count)))
    return lambda: rng.choices(names, cum_weights=weights)[0]


def arrivals(rate):
    at = 0
    while (at := at + rng.expovariate(rate)) < END_S:
        yield at


def get(at, client, box, name, span=""):
    if at < END_S:
        events.append((int(at * 1000) + 1, "get", client, box, name, span))


def play(at, client, box, name):
    for n, first in enumerate(range(0, min(sizes[name], 8 * RANGE_BYTES), RANGE_BYTES)):
        get(at + 1.5 * n, client, box, name, f"{first}-{min(sizes[name], first + RANGE_BYTES) - 1}")
        if rng.random() < (0.2 if n else 0.45):
            return


image, page, clip = group("shop/img", 9000, 30e3, 1, 0.95), group("shop/p", 3000, 8e3, 0.8, 1), group("video/c", 400, 2e6, 0.7, 0.9)
local = [group(f"local/{site[0]}", 300, 40e3, 0.9, 0.9) for site in sites]
objects = [(name, size, "s0") for name, size in sizes.items()]
for client, at in enumerate(arrivals(UPLOADS_A_SECOND), 10**6):
    name = invent("riders/v", 1.2e6, 0.6) if rng.random() < 0.25 else invent("riders/i", 60e3, 0.6)
    events.append((int(at * 1000) + 1, "put", client, f"s{rng.randrange(3)}-0", name, sizes[name]))
    uploads.append((at + 1.5, name, rng.paretovariate(1.2)))
for client, at in enumerate(arrivals(VISITS_A_SECOND)):
    site = min(rng.randrange(SITES), rng.randrange(SITES + 2))
    box, kind = f"s{site}-{rng.randrange(sites[site][1])}", rng.random()
    if kind < 0.4:
        get(at, client, box, page())
        for _ in range(rng.randint(1, 4)):
            get(at + 0.1, client, box, image())
    elif kind < 0.8:
        get(at, client, box, local[site if rng.random() < 0.85 else rng.randrange(SITES)]())
    elif kind < 0.86:
        play(at, client, box, clip())
    elif recent := [u for u in uploads if at - 30 < u[0] < at]:
        play(at, client, box, rng.choices(recent, [appeal * math.exp((linked - at) / 15) for linked, _, appeal in recent])[0][1])

write_tables(sys.argv[2], {
    "sites": ("site,boxes,uplink_mbit,box_mbit,disk_mb", sites),
    "rtt": ("a,b,rtt_ms", [(f"s{a}", f"s{b}", 2 if a == b else round(5 + 55 * math.dist(places[a], places[b])))
                           for a in range(SITES) for b in range(a, SITES)]),
    "objects": ("name,bytes,site", objects),
    "events": ("ms,op,client,box,object,arg", sorted(events, key=lambda event: event[0])),
})
