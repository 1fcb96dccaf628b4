#!/usr/bin/env python3
"""Makes the heal of a `target` workload hard, or says how a run of it went.

    heal.py add WORKLOAD     adds objects that change around the cut, and readers of them on both sides until 25 s after the heal
    heal.py margin RUN       for each second after the heal: those reads, how many were stale or tried again, and the longest wait

A read 10 s after the heal must be neither. The last second in which one was shows how much slack that promise has.
"""
import collections
import csv
import gzip
import random
import sys

BOARDS, READS_PER_SECOND, AFTER_HEAL_MS = 300, 300, 25_000
FIRST_CLIENT = 9_000_000  # clear of the workload's own


def rows(path):
    with gzip.open(path, "rt") as f:
        return list(csv.reader(f))


def add(folder):
    rng = random.Random(1)
    header, *events = rows(folder + "/events.csv.gz")
    cut, heal = (next(e for e in events if e[1] == op) for op in ("cut", "heal"))
    cut_at, heal_at, sites = int(cut[0]), int(heal[0]), cut[5].split("+")
    faulty = {e[3] for e in events if e[1] in ("kill", "wipe")}
    boxes = sorted({e[3] for e in events if e[1] == "get"} - faulty)
    behind = [b for b in boxes if b.rsplit("-", 1)[0] in sites]
    ahead = sorted(set(boxes) - set(behind))
    end = int(events[-1][0])
    # The ordinary readers go on, or the boxes would have nothing else to do.
    more = [[int(e[0]) + end, *e[1:]] for e in events if e[1] == "get" and int(e[0]) < heal_at + AFTER_HEAL_MS - end]
    for i in range(BOARDS):
        name = f"boards/{i}"
        more.append([rng.randrange(1000, 20_000), "put", 0, rng.choice(ahead), name, 500])
        # A third are last published behind the cut, just before it falls. The rest change while it stands.
        when, where = (cut_at - 3000, behind) if i % 3 == 0 else (cut_at + 2000, ahead)
        more.append([when + rng.randrange(2000), "put", 0, rng.choice(where), name, 500])
    for n in range((heal_at + AFTER_HEAL_MS - cut_at) * READS_PER_SECOND // 1000):
        box = rng.choice(behind if n % 3 else ahead)
        more.append([cut_at + n * 1000 // READS_PER_SECOND, "get", FIRST_CLIENT + n, box, f"boards/{rng.randrange(BOARDS)}", ""])
    with gzip.open(folder + "/events.csv.gz", "wt", newline="") as f:
        csv.writer(f, lineterminator="\n").writerows([header] + sorted(events + more, key=lambda e: int(e[0])))


def margin(folder):
    with gzip.open(folder + "/details.csv.gz", "rt") as f:
        reads = [r for r in csv.DictReader(f) if r["op"] == "get" and r["object"].startswith("boards/")]
    heal_at = max(float(r["due_ms"]) for r in reads) - AFTER_HEAL_MS
    seconds = collections.defaultdict(list)
    for r in reads:
        seconds[int((float(r["due_ms"]) - heal_at) // 1000)].append(r)
    print("second reads stale again failed longest_ms")
    for second, made in sorted(seconds.items()):
        stale = sum(r["marked_stale"] == "1" for r in made)
        again = sum(int(r["tries"] or 0) > 1 for r in made)
        failed = sum(r["outcome"] != "ok" for r in made)
        print(second, len(made), stale, again, failed, round(max(float(r["wait_ms"] or 0) for r in made)))


if __name__ == "__main__":
    {"add": add, "margin": margin}[sys.argv[1]](sys.argv[2])
