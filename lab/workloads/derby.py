"""A football derby in two stands, a fan zone, a station and two malls, with one goal.

Fans follow live cameras, whose segments are new every 2 s, swipe through archive clips,
scroll a growing photo feed, order food, show tickets and page through the programme by range.
The goal's replay is published at 30 s and announced by a push message to everyone.
Usage: python3 derby.py SEED OUTDIR
"""
import csv
import itertools
import os
import random
import sys

rng = random.Random(int(sys.argv[1]))
TIMED, REPLAY, END = 15000, 30000, 45000
# Site: boxes, uplink in Mbit/s, disk in MB, ms of round trip to the exchange, share of home fans.
SITES = {"north": (5, 2000, 2000, 2, 0.95), "south": (4, 1000, 2000, 3, 0.6), "fanzone": (3, 600, 800, 6, 0.8),
         "station": (2, 400, 600, 9, 0.6), "mall": (2, 400, 1000, 18, 0.8), "awaymall": (2, 300, 500, 56, 0.05)}
LIVE = {"low": 90000, "mid": 220000, "high": 520000}
objects, events, clients = {}, [], itertools.count(10)


def size(median, sigma, cap=1500000):
    return max(1000, min(cap, int(median * rng.lognormvariate(0, sigma))))


def add(name, length, site="mall"):
    objects[name] = (length, site)
    return name


def put(ms, publisher, name, length):
    """Publish a file. Those from before the run belong to the initial objects."""
    if ms <= 0:
        add(name, length, "north")
    elif ms < END:
        events.append((ms, "put", publisher, ("north-0", "north-1", "mall-0")[publisher - 1], name, length))
    return name


def zipf(items, skew):
    return rng.choices(items, [(rank + 1) ** -skew for rank in range(len(items))])[0]


clips, albums = {"home": [], "away": []}, {}
for team, i in itertools.product(clips, range(110)):
    segments = [add(f"clips/{team}/{i}/seg{j}.m4s", size(150000, 0.45)) for j in range(min(20, int(3 * rng.paretovariate(1.7))))]
    clips[team].append([add(f"clips/{team}/{i}/poster.jpg", size(16000, 0.5))] + segments)
for team in clips:
    albums[team] = [[add(f"photos/{team}/{i}/thumb{j}.webp", size(13000, 0.9)) for j in range(8)] for i in range(160)]
menus = {s: [[add(f"food/{s}/{i}/item{j}.webp", size(20000, 0.8)) for j in range(6)] for i in range(12)] for s in SITES}
tickets = {s: [add(f"tickets/{s}/{i}.pkpass", size(22000, 0.3)) for i in range(1200)] for s in ("north", "south")}
programme = add("downloads/derby/programme.pdf", 24000000)
downloads = [add(f"downloads/derby/pack{i}.zip", size(5000000, 0.7, 15000000)) for i in range(8)]
score = add("scores/derby/live.json", 3000, "north")
for ms in range(500, END, 1000):
    put(ms, 3, score, size(3000, 0.1))
for camera, n in itertools.product(range(3), range(-4, 23)):
    for quality, median in LIVE.items():
        put(2000 * n + 600 * camera, 1, f"live/cam{camera}/{quality}/seg{n + 100}.m4s", size(median, 0.2))
    put(2000 * n + 600 * camera + 100, 1, f"live/cam{camera}/index.m3u8", 1200)
feed = [(ms, put(ms, 2, f"photos/feed/{i}.webp", size(40000, 0.8))) for i, ms in enumerate(range(-30000, END, 300))]
replay = [put(REPLAY + 100 * i, 2, f"clips/goal/seg{i}.m4s", size(300000, 0.2)) for i in range(5)]


def session(ms, site):
    """Yield one fan's reads as (ms, object, range)."""
    team = "home" if rng.random() < SITES[site][4] else "away"
    weights = (7, 22, 17, 14, 14, 22, 3.7, 0.3) if site in tickets else (18, 28, 26, 12, 10, 0, 3, 0.3)
    kind = rng.choices(("live", "clips", "album", "feed", "food", "ticket", "programme", "download"), weights)[0]
    yield from ((ms + 4000 * i, score, "") for i in range(rng.choice((0, 1, 1, 4))))
    if kind == "live":
        camera = zipf(range(3), 1.5)
        quality = zipf(list(LIVE), 1.2)
        lag = rng.randint(2100, 4000)
        for now in (ms + 2000 * i for i in range(rng.randint(2, 12))):
            yield now, f"live/cam{camera}/index.m3u8", ""
            yield now + 40, f"live/cam{camera}/{quality}/seg{int(now - lag - 600 * camera) // 2000 + 100}.m4s", ""
    elif kind == "clips":
        for _ in range(rng.randint(1, 3)):
            for i, name in enumerate(zipf(clips[team], 0.9)[:1 + int(rng.paretovariate(1.1))]):
                yield ms, name, ""
                ms += 2000 if i else 150
    elif kind == "album":
        yield from ((ms + 900 * (i // 4) + rng.uniform(0, 90), name, "") for i, name in enumerate(zipf(albums[team], 0.7)))
    elif kind == "feed":
        newest = [name for born, name in reversed(feed) if born <= ms - 2000]
        yield from ((ms + 500 * i, name, "") for i, name in enumerate(newest[:min(25, int(3 * rng.paretovariate(1.5)))]))
    elif kind == "food":
        yield from ((ms + rng.uniform(0, 300), name, "") for name in zipf(menus[site], 1.0))
    elif kind == "ticket":
        yield ms, rng.choice(tickets[site]), ""
    elif kind == "programme":
        yield ms, programme, "23934464-23999999"
        for i in range(rng.randint(1, 4)):
            page = zipf(range(80), 0.8)
            yield ms + 200 + 4000 * i, programme, f"{page * 295000}-{(page + 1) * 295000 - 1}"
    else:
        yield ms, zipf(downloads, 1.0), ""


def goal(ms, site):
    yield ms, score, ""
    yield from ((ms + 100 + 1800 * i, name, "") for i, name in enumerate(replay[:rng.choice((1, 3, 5, 5))]))


def fill(site, box, count, start, behaviour):
    """Add sessions at a box until `count` of their reads fall inside the run."""
    while count > 0:
        client = next(clients)
        reads = [(int(ms), "get", client, box, name, arg) for ms, name, arg in behaviour(start(), site) if 0 < ms < END]
        events.extend(reads)
        count -= len(reads)


def write(name, header, rows):
    with open(os.path.join(sys.argv[2], name), "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header.split(","), *rows])


for site, (boxes, _, _, _, home) in SITES.items():
    for box in (f"{site}-{i}" for i in range(boxes)):
        fill(site, box, 45 * rng.uniform(72, 78), lambda: rng.uniform(-25000, END), session)
        fill(site, box, 80 + 300 * home, lambda: REPLAY + 2000 + rng.gammavariate(1.5, 1800), goal)
events += [(0, "phase", "", "", "", "warmup"), (TIMED, "phase", "", "", "", "timed"), (END, "get", 9, "north-2", score, "")]
events.sort(key=lambda event: (event[0], event[1] != "phase"))
os.makedirs(sys.argv[2], exist_ok=True)
write("sites.csv", "site,boxes,uplink_mbit,box_mbit,disk_mb", [(s, v[0], v[1], 1000, v[2]) for s, v in SITES.items()])
pairs = itertools.combinations_with_replacement(SITES, 2)
write("rtt.csv", "a,b,rtt_ms", [(a, b, 2 if a == b else SITES[a][3] + SITES[b][3]) for a, b in pairs])
write("objects.csv", "name,bytes,site", [(name, *rest) for name, rest in objects.items()])
write("events.csv", "ms,op,client,box,object,arg", events)

sizes = {name: length for name, (length, _) in objects.items()}
print(f"{len(sizes)} objects, {sum(sizes.values()) / 1e6:.1f} MB, {sum(e[1] == 'put' for e in events)} puts")
seen, timed = set(), []
for ms, op, _, box, name, arg in events:
    if op == "put":
        sizes[name] = arg
    elif op == "get":
        first, last = map(int, arg.split("-")) if arg else (0, sizes[name] - 1)
        if ms >= TIMED:
            timed.append(((box.split("-")[0], name) not in seen, last - first + 1))
        seen.add((box.split("-")[0], name))
cold, total = map(sum, zip(*timed))
print(f"{sum(e[1] == 'get' for e in events)} reads, {len(timed)} timed ({total / 1e6:.0f} MB)")
print(f"timed: {cold / len(timed):.1%} first at their site, mean read {total / len(timed) / 1e3:.1f} KB")
