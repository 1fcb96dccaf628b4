#!/usr/bin/env python3
"""Overloads every box of a lab run for a while, and shows how soon the network is itself again.

    squeeze.py FACTOR tidewater-lab run WORKLOAD --out RUN

From the 20th second of the play to the 50th, the boxes are held to 1/FACTOR of the cores that they used in the ten seconds before.
"""
import collections
import csv
import gzip
import os
import subprocess
import sys
import time

MEASURE_AT, SQUEEZE_AT, RELEASE_AT, ROW_SECONDS = 10, 20, 50, 5


def stat(pid):
    try:
        with open(f"/proc/{pid}/stat") as f:
            return f.read().rsplit(")", 1)[1].split()
    except OSError:
        return None


def boxes(lab):
    def is_box(pid):
        fields = stat(pid)
        return fields and int(fields[1]) == lab and os.readlink(f"/proc/{pid}/exe") != os.readlink(f"/proc/{lab}/exe")

    return [pid for pid in filter(str.isdigit, os.listdir("/proc")) if is_box(pid)]


def cpu_seconds(pids):
    return sum(int(s[11]) + int(s[12]) for s in map(stat, pids) if s) / os.sysconf("SC_CLK_TCK")


def confine(pids, cores):
    for pid in pids:
        for thread in os.listdir(f"/proc/{pid}/task"):
            try:
                os.sched_setaffinity(int(thread), cores)
            except ProcessLookupError:
                pass


def play(factor, command):
    lab = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    for line in lab.stderr:
        if line.strip() != "playing":
            continue
        pids, cores = boxes(lab.pid), sorted(os.sched_getaffinity(0))
        time.sleep(MEASURE_AT)
        before = cpu_seconds(pids)
        time.sleep(SQUEEZE_AT - MEASURE_AT)
        used = (cpu_seconds(pids) - before) / (SQUEEZE_AT - MEASURE_AT)
        left = max(1, round(used / factor))
        print(f"{len(pids)} boxes used {used:.1f} cores, and are held to {left}")
        confine(pids, cores[:left])
        time.sleep(RELEASE_AT - SQUEEZE_AT)
        confine(pids, cores)
    return lab.wait()


def report(folder):
    spans = collections.defaultdict(list)
    with gzip.open(folder + "/details.csv.gz", "rt") as f:
        for r in csv.DictReader(f):
            spans[int(float(r["due_ms"]) / 1000 // ROW_SECONDS * ROW_SECONDS)].append(r)
    print("second reads failed stale p99_ms publishes_failed")
    for second, rows in sorted(spans.items()):
        reads = [r for r in rows if r["op"] == "get" and r["outcome"] != "unscored"]
        waits = sorted(float(r["wait_ms"]) for r in reads if r["outcome"] == "ok") or [0]
        print(second, len(reads), sum(r["outcome"] != "ok" for r in reads), sum(r["marked_stale"] == "1" for r in reads),
              round(waits[len(waits) * 99 // 100]), sum(r["op"] == "put" and r["outcome"] != "ok" for r in rows))


if __name__ == "__main__":
    status = play(float(sys.argv[1]), sys.argv[2:])
    report(sys.argv[sys.argv.index("--out") + 1])
    print("the lab's exit status:", status)
    sys.exit(status)
