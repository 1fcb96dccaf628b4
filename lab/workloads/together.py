#!/usr/bin/env python3
"""Play several runs at once, each on its own share of the cores, and print a line for each.

    lab/workloads/together.py 'rush --system nginx' 'rush --system varnish'

Each argument is what `tidewater-lab run` takes, less --out. The runs' folders are temporary.
It is quicker than `tidewater-lab compare`, but the runs share a disk and the memory's bandwidth.
"""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

LAB = Path(__file__).resolve().parents[2] / "bin" / "tidewater-lab"
LIMIT_S = int(os.environ.get("LIMIT_S", 420))  # a run of the default size takes under half of this


def start(args, cores, out):
    # --keep, so that no run deletes its disks while another is still being timed.
    command = ["timeout", "-k", "10", str(LIMIT_S), "taskset", "-c", ",".join(map(str, cores)),
               LAB, "run", *args.split(), "--out", out, "--keep", "--quiet"]
    with open(f"{out}.log", "w") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def ms(value):
    return "inf" if value is None else f"{value:.{2 if value < 10 else 1}f}"


def mb(count):
    return f"{count / 1e6:.0f}"


def figures(report):
    total, lab = report["total"], report["lab"]
    yield f"p99 {ms(total['live_wait_ms']['p99'])} p50 {ms(total['live_wait_ms']['p50'])}"
    yield f"finish {ms(total['finish_ms']['p99'])} site {ms(total['worst_site_p99_ms'])}"
    yield f"failed {total['failed']}/{total['reads']} stale {total['stale']} MB {mb(total['intersite_bytes'])}"
    yield f"served {mb(total['served_bytes'])} visible {ms(total['visible_ms']['p99'])}"
    yield f"cpu {total['cpu_s']:.0f} rss {total['peak_rss_mb']:.0f}"
    yield f"late {ms(lab['late_ms']['p99'])}/{ms(lab['relay_late_p99_ms'])}{' STRAINED' * lab['bottleneck']}"
    yield f"lab cpu {lab['cpu_s']:.0f} busy {lab['machine_busy']:.0%}"
    violations = report["violations"] or []
    yield f"violations {len(violations)}" + "".join(f" ({v[:70]})" for v in violations[:1])
    yield "| p99/MB/stale"
    for name in report["phase_order"]:
        phase = report["phases"][name]
        yield f"{name.removeprefix('period-')[:4]} {ms(phase['live_wait_ms']['p99'])}/{mb(phase['intersite_bytes'])}/{phase['stale']}"


def placement(report):
    def count(name):
        return sum(value for series, value in report["counters"].items() if series.startswith("tidewater_" + name))

    yield f"| ahead MB {mb(count('placement_ahead_bytes_total'))} read {mb(count('placement_ahead_read_bytes_total'))}"
    yield "hedges %d moves %d adopted %d" % (
        count("fetch_hedges_total"), count('placement_decisions_total{rule="migrate"}'), count("floor_adopted_total"))
    yield f"warmup served {mb(report['phases'].get('warmup', {}).get('served_bytes', 0))} | sent MB"
    for name, value in report["counters"].items():
        if "peer_part_bytes" in name and value >= 1e6:
            yield f"""{name.split('"')[1]} {mb(value)}"""
    yield "| slowest " + ", ".join(f"{g['source']} {g['size']} {g['reads']}" for g in report["total"]["slowest"][:5])


def flash_crowd(out):
    """The row of the flash-crowd table in report.md, if there is one."""
    _, found, rest = (out / "report.md").read_text().partition("Flash crowd on")
    if found:
        row = [line for line in rest.splitlines() if line.startswith("|")][2]
        yield "| flash " + "; ".join(cell.strip() for cell in row.split("|")[2:-1])


def summary(out):
    words = []
    try:
        report = json.loads((out / "report.json").read_text())
        words += figures(report)
        if report["system"] == "tidewater":
            words += placement(report)
        words += flash_crowd(out)
    except Exception as error:  # one failed run must not hide the others
        words += [repr(error)[:80], Path(f"{out}.log").read_text()[-250:]]
    return " ".join(words)


def main(runs):
    cores = sorted(os.sched_getaffinity(0))
    share = len(cores) // len(runs)
    with tempfile.TemporaryDirectory() as scratch:
        os.chmod(scratch, 0o755)  # the caches' workers run as another user
        outs = [Path(scratch, str(i)) for i in range(len(runs))]
        started = [start(args, cores[i * share:(i + 1) * share], outs[i]) for i, args in enumerate(runs)]
        statuses = [process.wait() for process in started]
        for args, status, out in zip(runs, statuses, outs):
            print(f"{args.replace(' --system', '')}: exit {status} {summary(out)}", flush=True)


if __name__ == "__main__":
    main(sys.argv[1:] or sys.exit(__doc__))
