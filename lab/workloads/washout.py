"""Morning rush on a seven-station railway, where a flood closes the line at 24 s.

Riders open the app, poll republished departure boards, pan maps near home, read news,
stream podcasts by range and sometimes download an offline map. After the closure, a new
notice and the once obscure maps and timetables around the flood are wanted everywhere.
Usage: python3 washout.py SEED OUTDIR
"""
import csv
import itertools
import os
import random
import sys

rng = random.Random(int(sys.argv[1]))
TIMED, FLOOD, END = 15000, 24000, 45000
# Station: boxes, uplink in Mbit/s, disk in MB, position along the line in ms of round trip.
SITES = {"airport": (3, 500, 1000, 0), "museum": (3, 400, 1000, 9), "central": (5, 2000, 2000, 13),
         "junction": (4, 1000, 1500, 19), "college": (3, 300, 1000, 28),
         "riverside": (2, 200, 500, 41), "coast": (2, 150, 500, 62)}
objects, events, clients = {}, [], itertools.count(10)


def size(median, sigma, cap):
    return max(1000, min(cap, int(median * rng.lognormvariate(0, sigma))))


def add(name, length, site="central"):
    objects[name] = (length, site)
    return name


def zipf(items, skew):
    return rng.choices(items, [(rank + 1) ** -skew for rank in range(len(items))])[0]


shell = [add(f"app/v82/chunk{i}.js", size(14000, 1.2, 500000)) for i in range(40)]
boards = {s: [add(f"live/{s}/platform{i}.json", size(4000, 0.4, 20000), "junction") for i in range(8)] for s in SITES}
status = add("live/network/status.json", 6000, "junction")
tables = {s: [add(f"timetable/{s}/route{i}.json", size(20000, 0.8, 300000)) for i in range(60)] for s in SITES}
for s, x, y in itertools.product(SITES, range(21), range(21)):
    add(f"maps/{s}/{x}/{y}.pbf", size(42000 / (1 + (abs(x - 10) + abs(y - 10)) / 5), 0.7, 400000))
stories = []
for i in range(700):
    images = [add(f"news/{i}/photo{j}.webp", size(32000, 1.1, 2000000)) for j in range(rng.randint(1, 5))]
    stories.append([add(f"news/{i}/index.html", size(18000, 0.5, 150000))] + images)
local_stories = {s: rng.sample(stories, 120) for s in SITES}
podcasts = [add(f"audio/shows/episode{i}.mp3", size(8000000, 0.5, 14000000)) for i in range(14)]
packs = {s: add(f"offline/{s}/map.zip", rng.randint(3000000, 9000000)) for s in SITES}
notice = {"alerts/flood/index.html": 21000, "alerts/flood/diversion.png": 240000, "alerts/flood/buses.json": 9000}

for name in itertools.chain([status], *boards.values()):
    period = 2000 if name == status else rng.randint(3000, 9000)
    for ms in range(rng.randrange(1, period), END, period):
        events.append((ms, "put", 1, "junction-0", name, int(objects[name][0] * rng.uniform(0.9, 1.1))))
for ms in range(700, END, 1500):
    page = zipf(stories, 1.0)[0]
    events.append((ms, "put", 2, "central-0", page, objects[page][0] + rng.randrange(900)))
events += [(FLOOD, "put", 2, "central-0", name, length) for name, length in notice.items()]
events += [(ms, "put", 2, "central-0", "alerts/flood/buses.json", 9400) for ms in range(FLOOD + 5000, END, 5000)]


def burst(ms, names):
    """A page, then what it embeds, nearly at once."""
    return [(ms + (rng.uniform(40, 260) if i else 0), name, "") for i, name in enumerate(names)]


def pan(ms, area, spread):
    x, y = (round(rng.gauss(10, spread)) for _ in range(2))
    for _ in range(rng.randint(1, 3)):
        view = [f"maps/{area}/{x + dx}/{y + dy}.pbf" for dx in (0, 1) for dy in (-1, 0, 1)]
        yield from burst(ms, [name for name in view if name in objects])
        x += rng.choice((-2, 2))
        ms += rng.uniform(700, 3000)


def session(ms, site):
    """Yield one rider's reads as (ms, object, range)."""
    if rng.random() < 0.25:
        yield from burst(ms, shell[:4] + rng.sample(shell[4:], 4))
    area = site if rng.random() < 0.7 else rng.choices(list(SITES), [v[0] for v in SITES.values()])[0]
    kind = rng.choices(("board", "map", "news", "audio", "pack"), (46, 17, 32, 4.6, 0.4))[0]
    if kind == "board":
        board = zipf(boards[area], 0.8)
        yield from burst(ms + 300, [status, zipf(tables[area], 1.0)])
        yield from ((ms + 350 + 5000 * i, board, "") for i in range(rng.randint(1, 5)))
    elif kind == "map":
        yield from pan(ms + 300, area, 4)
    elif kind == "news":
        for _ in range(min(5, int(rng.paretovariate(1.4)))):
            yield from burst(ms + 300, zipf(local_stories[site] if rng.random() < 0.3 else stories, 0.9))
            ms += rng.uniform(2000, 6000)
    elif kind == "audio":
        name = zipf(podcasts, 1.1)
        length = objects[name][0]
        start = 0 if rng.random() < 0.5 else rng.randrange(length)
        for i, first in enumerate(range(start, length, 262144)[:rng.randint(2, 6)]):
            yield ms + 4000 * i, name, f"{first}-{min(length, first + 262144) - 1}"
    else:
        yield ms + 300, packs[area], ""


def stranded(ms, site):
    yield from burst(ms, list(notice))
    yield ms + 1500, zipf(tables["riverside"][::-1], 1.3), ""
    if rng.random() < 0.4:
        yield from pan(ms + 2500, "riverside", 2)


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


for site, (boxes, _, _, position) in SITES.items():
    for box in (f"{site}-{i}" for i in range(boxes)):
        fill(site, box, 45 * rng.uniform(74, 78), lambda: rng.uniform(-25000, END), session)
        fill(site, box, 440 - 6 * abs(position - 41), lambda: FLOOD + 2000 + rng.gammavariate(2, 3000), stranded)
events += [(0, "phase", "", "", "", "warmup"), (TIMED, "phase", "", "", "", "timed"), (END, "get", 9, "central-1", status, "")]
events.sort(key=lambda event: (event[0], event[1] != "phase"))
os.makedirs(sys.argv[2], exist_ok=True)
write("sites.csv", "site,boxes,uplink_mbit,box_mbit,disk_mb", [(s, v[0], v[1], 1000, v[2]) for s, v in SITES.items()])
pairs = itertools.combinations_with_replacement(SITES, 2)
write("rtt.csv", "a,b,rtt_ms", [(a, b, 1 if a == b else 3 + abs(SITES[a][3] - SITES[b][3])) for a, b in pairs])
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
