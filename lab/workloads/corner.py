#!/usr/bin/env python3
"""Cuts a corner out of a large workload, so that a few cores can play what each of its boxes sees.

    corner.py WHOLE OUT DISK_MB SITE...

The named sites keep their boxes and their reads, on disks of DISK_MB. Three boxes with no readers stand for the rest of
the network, and hold most of the floor. One publish in ten is kept, and no fault.
"""
import csv
import gzip
import os
import sys

FAR = ["far1", "far2", "far3"]
FAR_RTT_MS = [12, 20, 35]
PUBLISHES_PER_KEPT = 10


def rows(folder, name):
    path = os.path.join(folder, name)
    with gzip.open(path + ".gz", "rt") if os.path.exists(path + ".gz") else open(path) as f:
        yield from list(csv.reader(f))[1:]


def write(folder, name, header, table):
    with open(os.path.join(folder, name), "w") as f:
        f.write(header + "\n")
        csv.writer(f, lineterminator="\n").writerows(table)


def events_in(whole, sites, sizes):
    publishes = 0
    for ms, op, client, box, name, arg in rows(whole, "events.csv"):
        if op == "phase" and arg in ("warmup", "peak"):
            yield ms, op, client, box, name, arg
        elif op == "get" and box.rpartition("-")[0] in sites and name in sizes:
            yield ms, op, client, box, name, arg
        elif op == "put" and name in sizes:
            publishes += 1
            if publishes % PUBLISHES_PER_KEPT == 0:
                yield ms, op, client, FAR[0] + "-0", name, arg


def trimmed(sizes, events):
    """Gives each object that is used the size that its reads reach."""
    reached = {}
    for _, op, _, _, name, arg in events:
        if op != "phase":
            end = int(arg.split("-")[1]) + 1 if op == "get" and arg else int(sizes[name])
            reached[name] = min(int(sizes[name]), max(reached.get(name, 0), end))
    return reached


def main(whole, out, disk_mb, *sites):
    os.makedirs(out)
    sizes = {name: size for name, size, _ in rows(whole, "objects.csv")}
    events = list(events_in(whole, sites, sizes))
    write(out, "events.csv", "ms,op,client,box,object,arg", events)
    write(out, "objects.csv", "name,bytes,site", [(name, size, FAR[0]) for name, size in trimmed(sizes, events).items()])

    near = [row[:4] + [disk_mb] for row in rows(whole, "sites.csv") if row[0] in sites]
    write(out, "sites.csv", "site,boxes,uplink_mbit,box_mbit,disk_mb", near + [(site, 1, 5000, 1000, 50000) for site in FAR])

    trips = [row for row in rows(whole, "rtt.csv") if row[0] in sites and row[1] in sites]
    for i, (site, ms) in enumerate(zip(FAR, FAR_RTT_MS)):
        trips.append((site, site, 2))
        trips.extend((site, other, ms) for other in list(sites) + FAR[:i])
    write(out, "rtt.csv", "a,b,rtt_ms", trips)


if __name__ == "__main__":
    main(*sys.argv[1:])
