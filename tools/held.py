#!/usr/bin/env python3
"""Makes one run in the search for the rate that a build holds on this machine, and prints all its runs so far.

  held.py RECORD FIRST_RATE STEP [FLAG...]

Run it again and again in a checkout that has bin/sealed-lab, by turns with another build. It keeps its runs in the
file RECORD, and gives the FLAGs to the lab. The rate rises by STEP until a run misses, and falls by STEP after each
miss. The search is over once a rate has held in three runs of three.
"""

import json
import subprocess
import sys
from pathlib import Path


def steal_and_total() -> tuple[int, int]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[7], sum(ticks)


def run(rate: int, flags: list[str]) -> str:
    before = steal_and_total()
    lab = ["bin/sealed-lab", "run", "--workload", "workloads/peak.json", "--nodes", "64", "--scale", str(rate / 20000), "--json"]
    done = subprocess.run(lab + flags, capture_output=True, text=True)
    if not done.stdout:
        sys.exit(done.stderr)
    r, after = json.loads(done.stdout), steal_and_total()
    right = r["saved"] == r["due"] <= r["settled"] and not r["violations"] and not r["failed_reads"]
    cpu = " ".join(f"{r['cpu_us_per_trade'][role]:.0f}" for role in ("dealers", "gateways", "clients"))
    return (
        f"{'held' if right and not r.get('unmet') else 'missed'} {rate} saved {r['saved']}/{r['due']} {'right' if right else 'NOT RIGHT'}"
        f" violations {len(r['violations'])} p50 {r['p50_ms']} worst {r['worst_window_p99_ms']} lag {r['settlement_lag_ms']}"
        f" cpu {cpu} steal {100 * (after[0] - before[0]) / (after[1] - before[1]):.1f}%"
    )


def main(record: Path, first: int, step: int, flags: list[str]) -> None:
    lines = record.read_text().splitlines() if record.exists() else []
    held, missed = ([int(line.split()[1]) for line in lines if line.startswith(verdict)] for verdict in ("held", "missed"))
    rate = min(missed) - step if missed else first + step * len(held)
    if rate > 0 and held.count(rate) < 3:
        lines.append(run(rate, flags))
        record.write_text("\n".join(lines))
    print(*lines, sep="\n")


if len(sys.argv) < 4:
    sys.exit(__doc__)
main(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:])
