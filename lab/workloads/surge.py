#!/usr/bin/env python3
"""Plays a workload at rates that change in steps, with all boxes on one core, and shows what each rate does to the waits.

    surge.py 0:0.2,40:1,70:0.2 tidewater-lab run WORKLOAD --out RUN

From each second that is given, only that share of the workload's reads is made. The lab keeps the other cores.
"""
import csv
import gzip
import os
import random
import shutil
import subprocess
import sys
import tempfile

import squeeze


def parse(steps):
    return [tuple(map(float, step.split(":"))) for step in steps.split(",")]


def share_at(second, steps):
    return [share for start, share in steps if start <= second][-1]


def thin(source, target, steps):
    shutil.copytree(source, target, dirs_exist_ok=True)
    draws = random.Random(1)
    with gzip.open(source + "/events.csv.gz", "rt") as old, gzip.open(target + "/events.csv.gz", "wt", compresslevel=1) as new:
        rows = csv.reader(old)
        out = csv.writer(new, lineterminator="\n")
        out.writerow(next(rows))
        for row in rows:
            if row[1] != "get" or draws.random() < share_at(float(row[0]) / 1000, steps):
                out.writerow(row)


def innermost(lab):
    """With packet links the lab starts itself again, in a network of its own."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        fields = squeeze.stat(pid)
        if fields and int(fields[1]) == lab and squeeze.boxes(int(pid)):
            return int(pid)
    return lab


def play(command):
    lab = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    for line in lab.stderr:
        if line.strip() == "playing":
            cores = sorted(os.sched_getaffinity(0))
            player = innermost(lab.pid)
            squeeze.confine(squeeze.boxes(player), cores[:1])
            squeeze.confine([player], cores[1:])
    return lab.wait()


if __name__ == "__main__":
    command = sys.argv[2:]
    workload = command.index("run") + 1
    with tempfile.TemporaryDirectory() as thinned:
        thin(command[workload], thinned, parse(sys.argv[1]))
        command[workload] = thinned
        status = play(command)
    squeeze.report(command[command.index("--out") + 1])
    print("the lab's exit status:", status)
    sys.exit(status)
