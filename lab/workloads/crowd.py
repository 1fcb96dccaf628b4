#!/usr/bin/env python3
"""The harshest flash crowd: every site asks for all of a new 50 MB clip within one second.

    lab/workloads/crowd.py write DIR     write the workload
    lab/workloads/crowd.py judge OUT     summarise a `tidewater-lab run` of it

The other traffic is a few small objects, so what an uplink brings in is all but purely the clip.
"""
import csv, gzip, json, math, random, sys

from tables import write_tables

SITES, CLIP_BYTES = 40, 50_000_000
PUBLISH_MS, CROWD_MS, END_MS = 10_000, 25_000, 50_000


def write(folder):
    rng = random.Random(1)
    sites = [(f"s{i}", rng.choice([1, 1, 2]), rng.choice([100, 200, 200, 500]), rng.random(), rng.random()) for i in range(SITES)]
    boxes = [f"{name}-{b}" for name, n, *_ in sites for b in range(n)]
    menus = [f"menus/{i}" for i in range(3000)]
    events = [(0, "phase", "", "", "", "warmup"), (5000, "phase", "", "", "", "calm"), (CROWD_MS, "phase", "", "", "", "crowd"),
              (PUBLISH_MS, "put", 0, boxes[0], "clips/goal.mp4", CLIP_BYTES)]
    events += [(CROWD_MS + 1 + rng.randrange(1000), "get", 1 + i, box, "clips/goal.mp4", "") for i, box in enumerate(boxes)]
    events += [(ms, "get", 1000 + ms, rng.choice(boxes), menus[int(len(menus) * rng.random() ** 3)], "") for ms in range(1, END_MS, 2)]
    tables = {
        "sites": ("site,boxes,uplink_mbit,box_mbit,disk_mb", [(s[0], s[1], s[2], 1000, 200) for s in sites]),
        "rtt": ("a,b,rtt_ms", [(a[0], b[0], 2 if a is b else min(80, round(5 + 60 * math.dist(a[3:], b[3:])))) for i, a in enumerate(sites) for b in sites[i:]]),
        "objects": ("name,bytes,site", [(name, 3000, rng.choice(sites)[0]) for name in menus]),
        "events": ("ms,op,client,box,object,arg", sorted(events, key=lambda e: e[0])),
    }
    write_tables(folder, tables)


def judge(out):
    rows = list(csv.DictReader(gzip.open(f"{out}/history.csv.gz", "rt")))
    timeline = json.load(open(f"{out}/timeline.json"))
    clips = [r for r in rows if r["op"] == "get" and r["object"].startswith("clips/")]
    last = max(float(r["due_ms"]) + float(r["finish_ms"] or "inf") for r in clips)
    brought = [sum(s["in"].get(site, 0) for s in timeline["samples"] if s["phase"] == "crowd") for site in timeline["uplink_mbit"]]

    def p99(start, end):
        waits = sorted(float(r["wait_ms"] or "inf") for r in rows if r["object"].startswith("menus/") and start <= float(r["due_ms"]) < end)
        return waits[len(waits) * 99 // 100]

    publish = next(r["finish_ms"] for r in rows if r["op"] == "put")
    print(f"published in {float(publish) / 1000:.1f} s; everywhere in {(last - CROWD_MS) / 1000:.1f} s; {sum(r['outcome'] != 'ok' for r in clips)} failed; "
          f"at most {max(brought) / CLIP_BYTES:.2f} copies on an uplink; other reads' p99 {p99(5000, PUBLISH_MS):.0f} ms before, {p99(CROWD_MS, last):.0f} ms during")


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[1] not in ("write", "judge"):
        sys.exit(__doc__)
    {"write": write, "judge": judge}[sys.argv[1]](sys.argv[2])
