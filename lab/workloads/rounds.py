#!/usr/bin/env python3
"""Play a plan of runs, those of one round side by side on cores of their own, and print each run's figures.

    lab/workloads/rounds.py PLAN [ROUND]

A line of the plan is `round | cores | label | workload | flags for run`. The workload is what `generate` takes,
a folder, or one of the generators here and its seed. A line that begins with # is a comment.

    1 | 0-15  | old   | weekday --seed 101 | --links packets --binary ./old
    1 | 16-23 | nginx | weekday --seed 101 | --links packets --system nginx
    2 | 0-15  | new   | fog.py 1           | --links packets

The boxes' disks are in memory. The runs' folders are kept only if OUT names a folder for them.
"""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from together import LAB, mb, ms

LIMIT_S = int(os.environ.get("LIMIT_S", 840))  # a warm workload of the default size takes about 11 minutes


def generate(args, folder):
    if Path(args).is_dir():
        return args
    workload = folder / "".join(args.split())
    name, *rest = args.split()
    if name.endswith(".py"):
        command = [sys.executable, Path(__file__).parent / name, *rest, workload]
    else:
        command = [LAB, "generate", name, *rest, "--out", workload]
    if not workload.exists():
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return workload


def start(cores, workload, flags, out, disks):
    # --keep, so that no run deletes its disks while another is still being timed.
    command = ["timeout", "-k", "10", str(LIMIT_S), "taskset", "-c", cores,
               LAB, "run", workload, *flags.split(), "--out", out, "--scratch", disks, "--keep", "--quiet"]
    disks.mkdir()
    with open(f"{out}.log", "w") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def counted(report, family):
    return sum(value for series, value in report.get("counters", {}).items() if series.startswith(family))


def figures(report):
    total, lab, violations = report["total"], report["lab"], report["violations"] or []
    warmup = report["phases"].get("warmup", {}).get("intersite_bytes", 0)
    yield " ".join(f"{p} {ms(total['live_wait_ms'][p])}" for p in ("mean", "p50", "p99", "p999"))
    yield f"site {ms(total['worst_site_p99_ms'])} finish {ms(total['finish_ms']['p99'])}"
    yield f"MB {mb(total['intersite_bytes'] - warmup)}+{mb(warmup)} served {mb(total['served_bytes'])}"
    yield f"failed {total['failed']}/{total['reads']} stale {total['stale']}"
    yield f"publish {ms(total['publish_ms']['p99'])} failed {total['publishes_failed']}/{total['publishes']}"
    ahead = counted(report, "tidewater_placement_ahead_bytes_total")
    if ahead:
        yield f"ahead {mb(ahead)} read {counted(report, 'tidewater_placement_ahead_read_bytes_total') / ahead:.0%}"
    yield f"cpu {total['cpu_s']:.0f} rss {total['peak_rss_mb']:.0f}"
    yield f"remote {(total.get('sources') or {}).get('remote', 0) / max(1, total['reads']):.2%}"
    yield f"late {ms(lab['late_ms']['p99'])}/{ms(lab['relay_late_p99_ms'])}"
    yield f"violations {len(violations)}" + "".join(f" ({v[:120]})" for v in violations[:1])
    if lab["bottleneck"]:
        yield f"SPOILED ({'; '.join(lab['reasons'])[:160]})"
    yield "\n  p99/MB: " + ", ".join(
        f"{name} {ms(report['phases'][name]['live_wait_ms']['p99'])}/{mb(report['phases'][name]['intersite_bytes'])}"
        for name in report["phase_order"])
    yield "\n  slowest 1% (reads@ms): " + ", ".join(
        f"{c['cause']} {c['reads']}@{ms(c['median_wait_ms'])}" for c in total["causes"] or [])
    for u in (total["uplinks"] or [])[:1]:
        yield f"\n  fullest uplink: {u['site']} in {u['in_mbit']:.0f} out {u['out_mbit']:.0f} of {u['cap_mbit']:.0f}"
    for name, bound in (report.get("bounds") or {}).items():
        yield f"| {name} {ms(bound['p99_ms'])}"


def summary(out):
    words = []
    try:
        for word in figures(json.loads((out / "report.json").read_text())):
            words.append(word)
    except Exception as error:  # one failed run must not hide the others
        words += [repr(error)[:80], Path(f"{out}.log").read_text()[-300:]]
    return " ".join(words)


def play(name, runs):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        os.chmod(scratch, 0o755)  # the caches' workers run as another user
        scratch = Path(scratch)
        folder = Path(os.environ.get("OUT", scratch))
        folder.mkdir(exist_ok=True)
        workloads = [generate(args, scratch) for _, _, args, _ in runs]
        outs = [folder / f"{name}-{i}" for i in range(len(runs))]
        started = [start(cores, workloads[i], flags, outs[i], scratch / f"disks-{i}")
                   for i, (cores, _, _, flags) in enumerate(runs)]
        statuses = [process.wait() for process in started]
        for (cores, label, args, _), status, out in zip(runs, statuses, outs):
            print(f"{label}, {args}, cores {cores}: exit {status} {summary(out)}", flush=True)


def main(plan, only=None):
    rounds = {}
    for line in filter(str.strip, Path(plan).read_text().splitlines()):
        if line.startswith("#"):
            continue
        name, *run = (field.strip() for field in line.split("|"))
        rounds.setdefault(name, []).append(run)
    for name, runs in rounds.items():
        if only in (None, name):
            play(name, runs)


if __name__ == "__main__":
    main(*sys.argv[1:] or sys.exit(__doc__))
