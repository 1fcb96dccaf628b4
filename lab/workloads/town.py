#!/usr/bin/env python3
"""Write a workload that shares no code or assumptions with `tidewater-lab generate`, to catch rules that were fitted to it.

    lab/workloads/town.py OUT --seed 11 --thin-mbit 50

Sites are scattered on a square. Each reads the whole network's favourites, its own objects, and those of another
site, which changes every 15 s. Nothing keeps the load within the links: a low --thin-mbit chokes them.
"""
import argparse
import bisect
import itertools
import math
import random
from pathlib import Path
from types import SimpleNamespace

OPTIONS = {
    "seed": (1, ""),
    "sites": (14, ""),
    "venue-boxes": (12, "in the first site; the others have 2 to 6"),
    "thin-mbit": (100.0, "the thinnest uplink"),
    "box-mbit": (1000, ""),
    "spare": (0.06, "a disk's room beyond its share of the floor, as a share of the catalogue; no disk is under 120 MB"),
    "objects": (8000, ""),
    "small-bytes": (13e3, "the median of small objects"),
    "large": (0.06, "the share of objects that are clips or bundles"),
    "ranged": (0.95, "the share of reads of objects over 1 MB that ask for a range"),
    "range-bytes": (2**20, ""),
    "zipf": (0.9, ""),
    "rate": (1800, "reads a second"),
    "publishes": (3, "a second"),
    "seconds": (100, "the first three tenths are warmup"),
}
LOCAL_SHARE = 0.4  # of reads, half for the site's own objects and half for the other site's


def size(rng, args):
    kind = rng.random()
    median, spread = (6e6, 1) if kind < args.large / 20 else (6e5, 1) if kind < args.large else (args.small_bytes, 1.2)
    return int(min(50e6, max(1000, rng.lognormvariate(math.log(median), spread))))


def zipf(rng, args, objects):
    sums = list(itertools.accumulate(rank**-args.zipf for rank in range(1, len(objects) + 1)))
    return lambda: objects[bisect.bisect(sums, rng.random() * sums[-1])]


def events(rng, args, sites, objects):
    ranked = objects[:]
    rng.shuffle(ranked)
    favourite = zipf(rng, args, ranked)
    local = [zipf(rng, args, [o for o in objects if o.home is site]) for site in sites]
    yield 0, "phase", "", "", "", "warmup"
    yield args.seconds * 300, "phase", "", "", "", "main"
    now = 0
    while now < args.seconds:
        now += rng.expovariate(args.rate)
        at, taste, span = rng.choices(range(len(sites)), [s.boxes for s in sites])[0], rng.random(), ""
        o = (local[at] if taste < LOCAL_SHARE / 2 else local[(at + int(now / 15)) % len(sites)] if taste < LOCAL_SHARE else favourite)()
        if o.bytes > 1e6 and rng.random() < args.ranged:
            first = rng.randrange(o.bytes // args.range_bytes + 1) * args.range_bytes if rng.random() < 0.5 else 0
            span = f"{first}-{min(o.bytes, first + args.range_bytes) - 1}"
        yield int(now * 1000), "get", rng.randrange(50000), f"{sites[at].name}-{rng.randrange(sites[at].boxes)}", o.name, span
    for i in range(args.seconds * args.publishes):
        if (o := favourite()).bytes < 1e6:
            yield int(i * 1000 / args.publishes + 1), "put", 1, f"{o.home.name}-0", o.name, o.bytes


def main(args):
    def write(name, header, rows):
        (args.out / f"{name}.csv").write_text(header + "\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))

    def rtt(a, b):
        return 2 if a is b else round(min(80, 5 + 65 * math.hypot(a.x - b.x, a.y - b.y)), 1)

    rng, thin = random.Random(args.seed), args.thin_mbit
    sites = [SimpleNamespace(name=f"s{i}", boxes=rng.choice([2, 2, 3, 4, 4, 6]) if i else args.venue_boxes, x=rng.random(), y=rng.random())
             for i in range(args.sites)]
    uplinks = [5000] + [rng.choice([thin, 2 * thin, 2 * thin, 5 * thin, 1000]) for _ in sites[1:]]
    objects = [SimpleNamespace(name=f"b/o{i:05d}", bytes=size(rng, args), home=sites[rng.randrange(args.sites)]) for i in range(args.objects)]
    disk_mb = int(max(120, (3 / sum(s.boxes for s in sites) + args.spare) * sum(o.bytes for o in objects) / 1e6))
    args.out.mkdir(parents=True, exist_ok=True)
    write("sites", "site,boxes,uplink_mbit,box_mbit,disk_mb", [(s.name, s.boxes, up, args.box_mbit, disk_mb) for s, up in zip(sites, uplinks)])
    write("rtt", "a,b,rtt_ms", [(a.name, b.name, rtt(a, b)) for a, b in itertools.combinations_with_replacement(sites, 2)])
    write("objects", "name,bytes,site", [(o.name, o.bytes, o.home.name) for o in objects])
    write("events", "ms,op,client,box,object,arg", sorted(events(rng, args, sites, objects), key=lambda event: event[0]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path)
    for name, (default, meaning) in OPTIONS.items():
        parser.add_argument(f"--{name}", type=type(default), default=default, help=f"{meaning} ({default:g})")
    main(parser.parse_args())
