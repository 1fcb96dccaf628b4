#!/usr/bin/env python3
"""Small reads that hop inside a site, while its boxes pass each other large downloads. Usage: downloads.py OUT_DIR"""
import random
import sys
from pathlib import Path

BOXES, SECONDS, PAGES_A_SECOND, DOWNLOADS_A_SECOND = 6, 20, 400, 1
PAGES, BUNDLES = 4000, 20

rng, out = random.Random(1), Path(sys.argv[1])
out.mkdir(parents=True, exist_ok=True)


def write(name, header, rows):
    (out / name).write_text(header + "\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))


def read(name):
    return rng.randrange(SECONDS * 1000), "get", rng.randrange(10**6), f"hall-{rng.randrange(BOXES)}", name, ""


# With two sites, every object has a floor copy in each.
write("sites.csv", "site,boxes,uplink_mbit,box_mbit,disk_mb", [("hall", BOXES, 1000, 500, 1000), ("depot", 1, 1000, 500, 4000)])
write("rtt.csv", "a,b,rtt_ms", [("hall", "hall", 2), ("depot", "depot", 2), ("hall", "depot", 20)])
write("objects.csv", "name,bytes,site",
      [(f"o/page/{i}", 10_000, "hall") for i in range(PAGES)] + [(f"o/bundle/{i}", 10_000_000, "hall") for i in range(BUNDLES)])
pages = [read(f"o/page/{rng.randrange(PAGES)}") for _ in range(SECONDS * PAGES_A_SECOND)]
downloads = [read(f"o/bundle/{i % BUNDLES}") for i in range(SECONDS * DOWNLOADS_A_SECOND)]
write("events.csv", "ms,op,client,box,object,arg", [(0, "phase", "", "", "", "day")] + sorted(pages + downloads))
