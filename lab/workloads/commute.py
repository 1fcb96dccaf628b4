#!/usr/bin/env python3
"""Two days of commuting, with other assumptions than `tidewater-lab generate`'s, to show up a rule that was fitted to those.

Lines share a trunk, each hop takes its own time, trains run late, and a rider makes one trip and gets off. Ranges are
aligned, and all large objects share one folder. Usage: commute.py SEED OUT_DIR [SECONDS]
"""
import bisect
import itertools
import math
import random
import sys
from pathlib import Path

rng, out = random.Random(int(sys.argv[1])), Path(sys.argv[2])
END_S = int(sys.argv[3]) if len(sys.argv) > 3 else 540
HOUR_S = END_S / 42
RANGE_BYTES = rng.choice([500_000, 1 << 19, 1_000_000, 1 << 20])
RANGE_GAP_S = rng.uniform(0.5, 1.2)
TILE_BYTES = rng.choice([32_768, 65_536])
SEEK_SHARE, DROP_SHARE = rng.uniform(0.08, 0.2), rng.uniform(0.12, 0.25)
# For each kind: how many there are, their median size and its spread, their Zipf exponent, and their share of visits.
PAGE, IMAGE, CLIP, MAP = range(4)
COUNTS = [int(n * END_S / 540) for n in (600, 700, 260, 16)]
MEDIANS, SPREADS, EXPONENTS, SHARES = [17e3, 10e3, 8e6, 16e6], [1.1, 1.3, 0.9, 0.5], [0.95, 0.8, 0.75, 1.0], [49, 49, 1.3, 0.6]
PEAK_TRIPS, VISITS_PER_TRIP = 110, 30


def write(name, header, rows):
    out.mkdir(parents=True, exist_ok=True)
    (out / name).write_text(header + "\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))


def size(kind):
    return int(min(50e6, max(1e3, MEDIANS[kind] * math.exp(rng.gauss(0, SPREADS[kind])))))


def zipf(n, exponent):
    return list(itertools.accumulate((i + 1) ** -exponent for i in range(n)))


def draw(ranks):
    return bisect.bisect(ranks, rng.random() * ranks[-1])


# Two lines run together through three stations, and then part.
LINES = [[0, 1, 2, 3, 4, 5, 6, 7, 8], [9, 10, 3, 4, 5, 11, 12, 13]]
places = {s: (2.0 * i, 0) for i, s in enumerate(LINES[0])}
places.update({9: (3, 4), 10: (4.5, 2), 11: (11.5, -2), 12: (13, -4), 13: (14.5, -6)})
boxes = [rng.choice([6, 8] if s in (3, 4, 5) else [2, 3, 3, 4]) for s in range(14)]
sites = [(f"s{s}", boxes[s], rng.choice([1000] if s in (3, 4, 5) else [100, 200, 500, 500])) for s in range(14)]
sites += [(f"f{i}", 4, 5000) for i in range(3)]
places.update({14 + i: (40 + 9 * i, 12 * i) for i in range(3)})
hop_s = {s: rng.uniform(2, 6) for s in range(14)}

shelves = [[(f"o/{'small' if kind < CLIP else 'large'}/{kind}-{i}", size(kind)) for i in range(n)] for kind, n in enumerate(COUNTS)]
ranks = [zipf(n, exponent) for n, exponent in zip(COUNTS, EXPONENTS)]
disk_mb = sum(bytes_ for shelf in shelves for _, bytes_ in shelf) * 0.02 / 1e6
write("sites.csv", "site,boxes,uplink_mbit,box_mbit,disk_mb", [(*site, 1000, int(disk_mb * (80 if site[0][0] == "f" else 1))) for site in sites])
write("rtt.csv", "a,b,rtt_ms", [(sites[a][0], sites[b][0], 2 if a == b else round(4 + math.dist(places[a], places[b]), 1))
                                for a in range(len(sites)) for b in range(a, len(sites))])
write("objects.csv", "name,bytes,site", [(*title, "f0") for shelf in shelves for title in shelf])
(out / "compression.txt").write_text(f"{3600 / HOUR_S:.0f}\n")

# A train is the times at which it reaches each stop.
trains = []
for stops in LINES + [line[::-1] for line in LINES]:
    departs = -40.0
    while departs < END_S + 40:
        departs += rng.uniform(6, 12)
        trains.append(list(zip(itertools.accumulate((hop_s[s] * rng.uniform(0.85, 1.25) for s in stops), initial=departs), stops)))
calls = {s: sorted((at, n, i) for n, train in enumerate(trains) for i, (at, stop) in enumerate(train[:-1]) if stop == s) for s in range(14)}


def trip(now):
    """Wait on a platform, ride some stops and linger: where the rider is from each time on, and when it leaves."""
    start = rng.choices(range(14), boxes)[0]
    _, n, i = calls[start][bisect.bisect(calls[start], (now,))]
    ride = trains[n][i + 1:i + 2 + rng.randrange(6)]
    return [(now, start)] + ride, ride[-1][0] + rng.expovariate(1 / 3)


def ranges(kind, bytes_, station):
    """One visit's reads, each with the pause after it."""
    if kind == CLIP:
        count, i = math.ceil(bytes_ / RANGE_BYTES), 0
        while i < count:
            yield f"{i * RANGE_BYTES}-{min(bytes_, (i + 1) * RANGE_BYTES) - 1}", RANGE_GAP_S
            if rng.random() < (2 * DROP_SHARE if i == 0 else DROP_SHARE):
                return
            i = rng.randrange(count) if rng.random() < SEEK_SHARE else i + 1
    elif kind == MAP:
        count = max(1, bytes_ // TILE_BYTES)
        for _ in range(rng.randint(2, 8)):
            i = int((station / 14 + rng.gauss(0, 0.04)) * count) % count
            yield f"{i * TILE_BYTES}-{(i + 1) * TILE_BYTES - 1}", 0.1
    else:
        yield "", 0


events = [(0, "phase", "", "", "", "warmup"), (int(24 * HOUR_S * 1000), "phase", "", "", "", "day2")]
now, client, next_change, unlinked = 0, 1, 0, []
while now < END_S:
    hour = (5 + now / HOUR_S) % 24
    now += rng.expovariate(PEAK_TRIPS * (0.03 + (math.sin((hour - 5) / 18 * math.pi) ** 0.5 if 5 < hour < 23 else 0)))
    client += 1
    while unlinked and unlinked[0][0] < now:
        _, kind, i, title = unlinked.pop(0)
        shelves[kind][i] = title
    if now > next_change:  # a tenth of the titles is replaced each day
        next_change += 24 * HOUR_S / (0.1 * sum(COUNTS))
        kind = rng.choices(range(4), COUNTS)[0]
        i = rng.randrange(COUNTS[kind])
        title = (f"{shelves[kind][i][0].rsplit('/', 1)[0]}/n{client}", size(kind))
        events.append((int(now * 1000), "put", 1, "f0-0", *title))
        unlinked.append((now + 6, kind, i, title))
    way, leaves = trip(now)
    seats = {s: f"s{s}-{rng.randrange(boxes[s])}" for _, s in way}

    def where(t):
        return way[bisect.bisect(way, (t, 99)) - 1][1]

    for kind in rng.choices(range(4), SHARES, k=VISITS_PER_TRIP):
        at = rng.uniform(now, leaves)
        name, bytes_ = shelves[kind][draw(ranks[kind])]
        for span, pause in ranges(kind, bytes_, where(at)):
            if at < END_S:
                events.append((int(at * 1000), "get", client, seats[where(at)], name, span))
            at += pause * rng.uniform(0.9, 1.1)
write("events.csv", "ms,op,client,box,object,arg", sorted(events, key=lambda event: event[0]))
