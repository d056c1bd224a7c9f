#!/usr/bin/env python3
"""Plays bare trades across four sites while the nodes freeze now and then, as on a crowded host.

Usage: stalling-dealers.py BIN DEALERS GATEWAYS RATE SECONDS STOLEN
See ../spares-from-next-door.md.
"""
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

MEAN_STALL = 0.06
SHARES = [2.6, 0.6, 0.6, 1.3, 0.6, 1.3, 0.6, 0.6, 0.6, 1.3]


def nodes_of(lab: int) -> list[int]:
    """Returns the lab's own children that are nodes."""
    children = [int(pid) for task in Path(f"/proc/{lab}/task").iterdir() for pid in (task / "children").read_text().split()]
    return sorted(pid for pid in children if b"node" in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"))


def stall(pid: int, index: int, stolen: float, over: threading.Event) -> None:
    dice, share, handle = random.Random(index), stolen * SHARES[index % 10], os.pidfd_open(pid)
    try:
        while not over.wait(dice.expovariate(share / (1 - share) / MEAN_STALL)):
            signal.pidfd_send_signal(handle, signal.SIGSTOP)
            time.sleep(dice.expovariate(1 / MEAN_STALL))
            signal.pidfd_send_signal(handle, signal.SIGCONT)
    except ProcessLookupError:
        pass


def main() -> None:
    programs, dealers, gateways, rate, seconds, stolen = sys.argv[1:]
    with tempfile.TemporaryDirectory() as folder:
        workload, report = Path(folder, "workload.json"), Path(folder, "report.json")
        workload.write_text(json.dumps({
            "name": "stalls", "seed": 1, "controllers": 2000, "sender_skew": 1.0, "recipient_skew": 1.0,
            "sizes": [{"bytes": 2048, "weight": 0.9}, {"bytes": 1000, "weight": 0.08}, {"bytes": 8000, "weight": 0.02}],
            "sites": {"count": 4, "rtt_ms": 30}, "expect": {"saved_fraction": 1},
            "phases": [{"seconds": int(seconds), "rate": int(rate), "arrivals": "poisson"}],
        }))
        with report.open("w") as out:
            lab = subprocess.Popen([f"{programs}/sealed-lab", "run", "--workload", workload, "--dealers", dealers,
                                    "--gateways", gateways, "--no-taps", "--json"], stdout=out, stderr=subprocess.DEVNULL)
        while lab.poll() is None and len(nodes_of(lab.pid)) < int(dealers):
            time.sleep(0.5)
        over = threading.Event()
        for index, pid in enumerate(nodes_of(lab.pid) if float(stolen) else []):
            threading.Thread(target=stall, args=(pid, index, float(stolen), over)).start()
        lab.wait()
        over.set()
        r = json.loads(report.read_text())
    print({k: r.get(k) for k in "due saved p50_ms p99_ms worst_window_p99_ms late_p99_ms violations cpu_us_per_trade sent_bytes_per_trade".split()})
    print({s["name"]: s["median_ms"] for s in r["time"]["stages"]})
    sys.exit(lab.returncode)


main()
