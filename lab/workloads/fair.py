#!/usr/bin/env python3
"""fair.py SEED OUT_DIR [SECONDS]: a cold long tail, whole downloads, and riders' own clips, on unequal uplinks.

It is shaped by what went badly on other people's workloads: a tail that gives no warning, large reads that are timed to
their last byte, and publishes of megabytes that share an uplink with readers. The first third is the warmup.
"""
import csv
import itertools
import math
import os
import random
import sys

rng = random.Random(int(sys.argv[1]))
out = sys.argv[2]
END_S = int(sys.argv[3]) if len(sys.argv) > 3 else 50
READS_PER_S = 500
KB, MB = 1000, 1000000
# site: boxes, uplink in Mbit/s, and where it is, in ms from the hub
SITES = {
    "hub": (4, 2000, 0, 0), "ground": (5, 1000, 12, 4), "gate": (2, 200, 15, 7), "mall": (3, 500, -8, 9),
    "west": (2, 150, -20, 3), "pier": (3, 300, -34, -12), "beach": (2, 100, -38, -16), "hill": (2, 200, 10, -30),
    "college": (3, 400, 14, -34),
}
BY_SIZE = [site for site, (boxes, *_) in SITES.items() for _ in range(boxes)]
size, origin, events = {}, {}, []


def log_normal(median, sigma, least, most):
    return int(min(most, max(least, rng.lognormvariate(math.log(median), sigma))))


def shelf(pattern, count, site, exponent, *sizes):
    """Enters some objects, and returns a function that draws one by its popularity."""
    names = [pattern % rng.getrandbits(32) for _ in range(count)]
    for name in names:
        size[name] = log_normal(*sizes)
        origin[name] = site
    weights = list(itertools.accumulate(1 / (rank + 1) ** exponent for rank in range(count)))
    return lambda: rng.choices(names, cum_weights=weights)[0]


def get(at, site, name, span="", client=None):
    client = client or 1000 * list(SITES).index(site) + rng.randrange(1, 60)
    events.append((at, "get", client, f"{site}-{client % SITES[site][0]}", name, span))


page = shelf("app/pages/%08x.html", 500, "hub", 1.25, 14 * KB, 0.9, KB, 200 * KB)
photo = shelf("shop/photos/%08x.jpg", 2000, "hub", 1.1, 45 * KB, 1.0, 2 * KB, 900 * KB)
guide = shelf("guides/%08x.zip", 60, "hub", 1.0, 2500 * KB, 0.7, 600 * KB, 9 * MB)
film = shelf("films/%08x.mp4", 30, "ground", 1.0, 6 * MB, 0.4, 3 * MB, 12 * MB)
menu = {site: shelf(f"local/{site}/%08x.json", 120, site, 0.9, 20 * KB, 1.0, KB, 300 * KB) for site in SITES}

at = 0
while (at := at + rng.expovariate(READS_PER_S)) < END_S:
    site = rng.choice(BY_SIZE)
    kind = rng.random()
    if kind < 0.008:
        get(at, site, guide())
    elif kind < 0.012:
        name, client = film(), 1000 * list(SITES).index(site) + rng.randrange(1, 60)
        for turn, first in enumerate(range(0, size[name], MB)):
            get(at + 1.5 * turn, site, name, f"{first}-{min(first + MB, size[name]) - 1}", client=client)
            if rng.random() < 0.3:
                break
    else:
        get(at, site, page() if kind < 0.55 else photo() if kind < 0.85 else menu[site]())

at = 0
while (at := at + rng.expovariate(5)) < END_S - 2:
    site = rng.choice(["hub", "ground", "ground", "mall", "pier", "college"])
    if rng.random() < 0.15:
        name, length = f"riders/{site}/{rng.getrandbits(32):08x}.mp4", log_normal(2 * MB, 0.6, 500 * KB, 6 * MB)
        for _ in range(int(rng.paretovariate(1.1)) % 20):
            get(at + 3 + rng.expovariate(1 / 6), site if rng.random() < 0.5 else rng.choice(BY_SIZE), name)
    else:
        name = menu[site]()
        length = size[name]
    events.append((at, "put", 1, f"{site}-0", name, length))

events += [(0, "phase", "", "", "", "warmup"), (END_S / 3, "phase", "", "", "", "fair")]
os.makedirs(out, exist_ok=True)


def write(name, header, rows):
    with open(os.path.join(out, name), "w", newline="") as f:
        csv.writer(f, lineterminator="\n").writerows([header.split(","), *rows])


def rtt(a, b):
    return 2 if a == b else round(min(80, 4 + math.dist(SITES[a][2:], SITES[b][2:])))


write("sites.csv", "site,boxes,uplink_mbit,box_mbit,disk_mb", [(site, s[0], s[1], 1000, 300) for site, s in SITES.items()])
write("rtt.csv", "a,b,rtt_ms", [(a, b, rtt(a, b)) for a, b in itertools.combinations_with_replacement(SITES, 2)])
write("objects.csv", "name,bytes,site", [(name, size[name], origin[name]) for name in size])
events.sort(key=lambda e: e[0])
write("events.csv", "ms,op,client,box,object,arg", [(int(1000 * at), *rest) for at, *rest in events if at < END_S])
