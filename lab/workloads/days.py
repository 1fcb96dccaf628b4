#!/usr/bin/env python3
"""Two days with other assumptions than `tidewater-lab generate`'s, to show up a rule that was fitted to those.

Ranges are aligned and come in long runs, there are more objects, and the far disks are only 27 times the others,
so that the floor takes two fifths of every disk. Usage: days.py OUT_DIR
"""
import bisect
import itertools
import math
import random
import sys
from pathlib import Path

RANGE_BYTES = 1 << 19
# Pages, images, clips and films: how many, their median size and its spread, their Zipf exponent, and their share of visits.
COUNTS, MEDIANS, SPREADS = [700, 900, 250, 220], [17e3, 10e3, 6e5, 14e6], [1.1, 1.3, 1, 0.8]
EXPONENTS, SHARES, FILMS = [0.95, 0.8, 0.8, 1.0], [48, 48, 2, 2], 3
HOUR_S, DAY_S, END_S, PEAK_VISITS = 12.5, 300, 540, 2600

rng, out = random.Random(5), Path(sys.argv[1])
out.mkdir(parents=True, exist_ok=True)


def write(name, header, rows):
    (out / name).write_text(header + "\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))


def size(kind):
    return int(min(50e6, max(1e3, MEDIANS[kind] * math.exp(rng.gauss(0, SPREADS[kind])))))


near = [(f"s{i}", boxes, rng.choice([200, 500, 1000])) for i, boxes in enumerate([2, 2, 3, 3, 4, 4, 4, 4, 6, 8, 12])]
far = [(f"f{i}", 4, 5000) for i in range(3)]
places = {site[0]: (rng.random() * 14, rng.random() * 14) for site in near}
places.update({site[0]: (50 + i * 8, 10 * i) for i, site in enumerate(far)})
shelves = [[(f"o/k{kind}/{i}", size(kind)) for i in range(n)] for kind, n in enumerate(COUNTS)]
disk_mb = sum(bytes_ for shelf in shelves for _, bytes_ in shelf) * 0.02 / 1e6
names = list(places)

write("sites.csv", "site,boxes,uplink_mbit,box_mbit,disk_mb",
      [(*site, 1000, int(disk_mb * (27 if site in far else 1))) for site in near + far])
write("rtt.csv", "a,b,rtt_ms",
      [(a, b, 2 if a == b else round(5 + math.dist(places[a], places[b]), 1)) for i, a in enumerate(names) for b in names[i:]])
write("objects.csv", "name,bytes,site", [(*title, "f0") for shelf in shelves for title in shelf])
(out / "compression.txt").write_text("288\n")

ranks = [list(itertools.accumulate((i + 1) ** -z for i in range(n))) for n, z in zip(COUNTS, EXPONENTS)]
boxes = [f"{site}-{i}" for site, n, _ in near for i in range(n)]
events = [(0, "phase", "", "", "", "warmup"), (DAY_S * 1000, "phase", "", "", "", "day2")]
now, client, next_change, unlinked = 0, 0, 0, []
while now < END_S:
    hour = (6 + now / HOUR_S) % 24
    level = 0.03 + (max(0, math.sin((hour - 5) / 18 * math.pi)) if 5 < hour < 23 else 0)
    now += rng.expovariate(PEAK_VISITS * level)
    client += 1
    while unlinked and unlinked[0][0] < now:
        _, kind, i, title = unlinked.pop(0)
        shelves[kind][i] = title
    if now > next_change:  # a tenth of the titles is replaced each day, and as many change places
        next_change += DAY_S / (0.1 * sum(COUNTS))
        kind = rng.choices(range(4), COUNTS)[0]
        i = rng.randrange(COUNTS[kind])
        title = (f"o/k{kind}/n{client}", size(kind)) if rng.random() < 0.6 else shelves[kind][i]
        events.append((int(now * 1000), "put", 1, "f0-0", *title))
        unlinked.append((now + 6, kind, i, title))
        kind = rng.choices(range(4), COUNTS)[0]
        i, j = rng.randrange(COUNTS[kind]), rng.randrange(COUNTS[kind])
        shelves[kind][i], shelves[kind][j] = shelves[kind][j], shelves[kind][i]
    kind = rng.choices(range(4), SHARES)[0]
    name, bytes_ = shelves[kind][bisect.bisect(ranks[kind], rng.random() * ranks[kind][-1])]
    box = rng.choice(boxes)
    if kind != FILMS:
        events.append((int(now * 1000), "get", client, box, name, ""))
        continue
    at, i = now, 0
    while i * RANGE_BYTES < bytes_:
        events.append((int(at * 1000), "get", client, box, name, f"{i * RANGE_BYTES}-{min(bytes_, (i + 1) * RANGE_BYTES) - 1}"))
        at, i = at + 0.4, i + 1
        if rng.random() < 0.2:
            break
        if rng.random() < 0.05:
            i = rng.randrange(bytes_ // RANGE_BYTES + 1)
write("events.csv", "ms,op,client,box,object,arg", sorted(events, key=lambda event: event[0]))
