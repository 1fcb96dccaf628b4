#!/usr/bin/env python3
"""Publishing through a station with a 100 Mbit/s uplink, on eight boxes.

    lab/workloads/publish.py clip DIR     a 50 MB clip, while the station's riders read objects that it lacks
    lab/workloads/publish.py fast DIR     the same with 1 Gbit/s everywhere
    lab/workloads/publish.py pauses DIR   small publishes, while one box after another is paused
    lab/workloads/publish.py faults DIR   a 9 MB clip every second, while boxes are paused and killed
    lab/workloads/publish.py judge OUT    summarise a `tidewater-lab run` of any of them
"""
import csv, gzip, json, sys

from tables import write_tables

SITES, CLIP_BYTES, PUBLISH_MS, END_MS = 8, 50_000_000, 4000, 20_000


def write(kind, folder):
    uplinks = [1000] * SITES if kind == "fast" else [100] + [200] * (SITES - 1)
    events = [(0, "phase", "", "", "", "warmup"), (2000, "phase", "", "", "", "publish")]
    events += [(1 + 40 * i, "get", 1000 + i, "s0-0", f"menus/{i}", "") for i in range(END_MS // 40)]
    if kind == "pauses":
        events += [(ms, "put", ms, "s0-0", f"news/{ms}", 20_000) for ms in range(PUBLISH_MS, END_MS, 100)]
        for turn, ms in enumerate(range(PUBLISH_MS, END_MS, 4000)):
            events += [(ms, "pause", "", f"s{2 + turn}-0", "", ""), (ms + 3000, "resume", "", f"s{2 + turn}-0", "", "")]
    elif kind == "faults":
        events += [(ms, "put", ms, "s0-0", f"clips/{ms}", 9_000_000) for ms in range(PUBLISH_MS, END_MS, 1000)]
        for turn, ms in enumerate(range(PUBLISH_MS + 500, END_MS, 4000)):
            fail, mend = [("pause", "resume"), ("kill", "start")][turn % 2]
            events += [(ms, fail, "", f"s{2 + turn}-0", "", ""), (ms + 3000, mend, "", f"s{2 + turn}-0", "", "")]
    else:
        events.append((PUBLISH_MS, "put", 0, "s0-0", "clips/goal.mp4", CLIP_BYTES))
    tables = {
        # The station's own disk is too small for the clip, so all three holders are elsewhere.
        "sites": ("site,boxes,uplink_mbit,box_mbit,disk_mb", [(f"s{i}", 1, uplinks[i], 1000, 200 if i else 8 if kind == "faults" else 40) for i in range(SITES)]),
        "rtt": ("a,b,rtt_ms", [(f"s{a}", f"s{b}", 2 if a == b else 15 + 8 * (b - a)) for a in range(SITES) for b in range(a, SITES)]),
        "objects": ("name,bytes,site", [(f"menus/{i}", 3000, f"s{i % SITES}") for i in range(END_MS // 40)]),
        "events": ("ms,op,client,box,object,arg", sorted(events, key=lambda e: e[0])),
    }
    write_tables(folder, tables)


def judge(out):
    rows = list(csv.DictReader(gzip.open(f"{out}/history.csv.gz", "rt")))
    puts = sorted(float(r["finish_ms"] or "inf") for r in rows if r["op"] == "put")
    end = max(float(r["due_ms"]) + float(r["finish_ms"] or "inf") for r in rows if r["op"] == "put")
    waits = sorted(float(r["wait_ms"] or "inf") for r in rows if r["op"] == "get" and PUBLISH_MS <= float(r["due_ms"]) < end)
    sent = sum(s["out"].get("s0", 0) for s in json.load(open(f"{out}/timeline.json"))["samples"])
    print(f"publishes: median {puts[len(puts) // 2]:.0f} ms, p90 {puts[len(puts) * 9 // 10]:.0f}, slowest {puts[-1]:.0f}, "
          f"{sum(r['outcome'] != 'ok' for r in rows if r['op'] == 'put')} failed; {sent / 1e6:.0f} MB left the station; "
          f"its reads meanwhile: median {waits[len(waits) // 2]:.0f} ms, slowest {waits[-1]:.0f}")


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[1] not in ("clip", "fast", "pauses", "faults", "judge"):
        sys.exit(__doc__)
    judge(sys.argv[2]) if sys.argv[1] == "judge" else write(*sys.argv[1:])
