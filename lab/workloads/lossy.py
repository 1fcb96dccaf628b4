#!/usr/bin/env python3
"""Publishes of 50 KB to 3 MB from six of twenty sites, while two others lose packets. Run it with --links packets.

    lab/workloads/lossy.py LOSS_PCT DIR   write the workload; with 0 it is the one to compare with
    lab/workloads/lossy.py judge OUT      summarise a `tidewater-lab run` of it
"""
import csv, gzip, random, sys

from tables import write_tables

SITES, PUBLISHERS, LOSSY, START_MS, END_MS = 20, range(1, 19, 3), (5, 14), 3000, 33_000


def write(loss, folder):
    draw = random.Random(1)
    events = [(0, "phase", "", "", "", "warmup"), (START_MS - 1, "phase", "", "", "", "publish")]
    events += [(ms, "get", ms, f"s{ms // 200 % SITES}-0", "menus/today", "") for ms in range(200, END_MS, 200)]
    for ms in range(START_MS, END_MS, 125):
        size = draw.choices([50_000, 500_000, 3_000_000], [6, 3, 1])[0]
        events.append((ms, "put", 1_000_000 + ms, f"s{draw.choice(PUBLISHERS)}-0", f"news/{ms}", size))
    tables = {
        "sites": ("site,boxes,uplink_mbit,box_mbit,disk_mb,loss_pct,jitter_ms,rival_flows",
                  [(f"s{i}", 1, 500, 1000, 500, loss if i in LOSSY else 0, 0, 0) for i in range(SITES)]),
        "rtt": ("a,b,rtt_ms", [(f"s{a}", f"s{b}", 2 if a == b else 15 + 3 * (b - a)) for a in range(SITES) for b in range(a, SITES)]),
        "objects": ("name,bytes,site", [("menus/today", 3000, "s0")]),
        "events": ("ms,op,client,box,object,arg", sorted(events, key=lambda e: e[0])),
    }
    write_tables(folder, tables)


def judge(out):
    rows = [r for r in csv.DictReader(gzip.open(f"{out}/history.csv.gz", "rt")) if r["op"] == "put" and r["object"].startswith("news/")]
    ms = sorted(float(r["finish_ms"] or "inf") for r in rows)
    print(f"{len(ms)} publishes: median {ms[len(ms) // 2]:.0f} ms, p90 {ms[len(ms) * 9 // 10]:.0f}, p99 {ms[len(ms) * 99 // 100]:.0f}; "
          f"{sum(r['outcome'] != 'ok' for r in rows)} failed")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    judge(sys.argv[2]) if sys.argv[1] == "judge" else write(*sys.argv[1:])
