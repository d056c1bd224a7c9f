#!/usr/bin/env python3
"""Plays a small copy of `peak`, with real clients, through gateways whose uplinks and open files are cut in proportion.

It needs root, iproute2 and util-linux. Each scene takes eight cores, a network namespace of its own and under three
minutes, and as many play at once as there are cores for. The trouble begins at second 10.

Where it is a lasting overload, receipts must stay at 80% of capacity in every 10 s. In any other scene, receipts must
be back at the load by second 30, every trade must be saved, and those of the last five seconds must be prompt.
"""
import argparse
import json
import os
import queue
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import stalling_disk

BEGIN, END = 10, 20  # the seconds between which passing trouble lasts
RECOVERY_S = 10
STALL_S = 5
PROMPT_MS = 3000
SHARE_OF_CAPACITY = 0.8
CORES = 8  # with fewer, the clients fall behind their schedule, and never overload the gateways
HUB = "192.0.2.1"

Phase = dict[str, float]


@dataclass(frozen=True)
class Scene:
    story: str
    load: float = 1  # times --rate
    burst: float = 1  # times the load, from BEGIN to END
    overload: float = 0  # times the capacity, from BEGIN on
    dip: bool = False
    slow_gateway: bool = False
    dead_gateway: bool = False
    silent_dealers: bool = False
    stall: bool = False  # the dealers' disk stands still for STALL_S from BEGIN, and an overload is judged from END on
    one_core: bool = False  # wide links, and one core for all nodes and gateways
    no_roster: bool = False  # at BEGIN the roster changes, so all clients lack the one in force, and newcomers keep fetching all of it
    aged: bool = False  # clients turn a minute old at about second 15, when their background checks fall due
    known_bug: int = 0  # the open bug in journal/bugs by which this overload misses its limit before END


SCENES = {
    "cpu": Scene("CPU binds, and the load is twice the capacity", overload=2, one_core=True),
    "twice-no-roster": Scene("twice the capacity, while aged clients and newcomers lack the roster", overload=2, no_roster=True, aged=True, known_bug=834),
    "calm-no-roster": Scene("aged clients and newcomers lack the roster, and there is no other trouble", no_roster=True, aged=True),
    "fivefold": Scene("five times the capacity", overload=5),
    "twice": Scene("twice the capacity", overload=2),
    "stall": Scene("twice the capacity, and the dealers' disk stands still for 5 s", overload=2, stall=True),
    "dip-no-roster": Scene("a dip, while clients and newcomers lack the roster", dip=True, no_roster=True),
    "dip": Scene("every uplink has a third of its rate for 10 s", dip=True),
    "flood": Scene("the load is tripled for 10 s", burst=3),
    "silent": Scene("a third of the dealers stand still", silent_dealers=True),
    "dead": Scene("one gateway stands still", dead_gateway=True, load=0.75),
    "slow": Scene("one gateway's uplink has a tenth of its rate", slow_gateway=True, load=0.75),
    "calm": Scene("nothing happens"),
}


def sh(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


class Gateway:
    """It has a namespace of its own, whose one link carries all that it sends, to members and dealers alike."""

    def __init__(self, number: int) -> None:
        self.name, self.host = f"g{number}", f"192.0.2.{10 + number}"
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout
        self.holder.stdout.readline()
        self.inside = f"nsenter --net --target {self.holder.pid}"
        sh(f"ip link add name to-{self.name} mtu 9000 type veth peer name uplink mtu 9000 netns {self.holder.pid}")
        sh(f"ip link set to-{self.name} master hub up")
        sh(f"{self.inside} sh -c 'ip link set lo up && ip address add {self.host}/24 dev uplink && ip link set uplink up'")

    def limit(self, mbit: float) -> None:
        sh(f"{self.inside} tc qdisc replace dev uplink root tbf rate {mbit}mbit burst 128k latency 100ms")

    def accepted(self) -> int:
        lines = Path(f"/proc/{self.holder.pid}/net/snmp").read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith("Tcp:"))
        return int(values[names.index("PassiveOpens")])

    def sent(self) -> int:
        return int(json.loads(sh(f"{self.inside} tc -s -j qdisc show dev uplink"))[0]["bytes"])


@dataclass
class Outcome:
    report: dict[str, Any]  # the lab's
    metrics: str  # of all gateways
    connections: int  # accepted since the load began
    sent: int  # bytes, by all gateways
    sent_in_calm: int  # the same, from the load's start until BEGIN

    def rate(self, begin: int, end: int) -> int:
        """Receipts a second."""
        return int(sum(second["saved"] for second in self.report["seconds"][begin:end]) / (end - begin))

    def total(self, metric: str) -> float:
        return sum(map(float, re.findall(f"^sealed_{metric} (.*)", self.metrics, re.M)))


class Run:
    """One load on a fresh ledger."""

    def __init__(self, args: argparse.Namespace, scene: Scene, gateways: list[Gateway], folder: Path) -> None:
        self.args, self.scene, self.gateways, self.folder = args, scene, gateways, folder
        self.cluster = folder / "cluster"
        self.flags = f"--dir {self.cluster} --workload {folder}/workload.json"
        self.stopped = ["g0"] * scene.dead_gateway + [f"n{3 * i}" for i in range((args.dealers - 1) // 3)] * scene.silent_dealers

    def limit(self, times: float) -> None:
        for gateway in self.gateways:
            gateway.limit(self.args.mbit * times)

    def sent(self) -> int:
        return sum(gateway.sent() for gateway in self.gateways)

    def accepted(self) -> int:
        return sum(gateway.accepted() for gateway in self.gateways)

    def signal_stopped(self, number: int) -> None:
        for name in self.stopped:
            os.kill(int((self.cluster / "processes" / name / "pid").read_text()), number)

    def start(self) -> None:
        lab, clients = self.args.lab, self.args.clients
        pinned = f"taskset -c {min(os.sched_getaffinity(0))}" if self.scene.one_core else ""
        self.limit(100 if self.scene.one_core else 1)
        hosts = ",".join(gateway.host for gateway in self.gateways)
        sh(f"{lab} layout --dir {self.cluster} --dealers {self.args.dealers} --members {clients} --hosts {HUB} --gateway-hosts {hosts}")
        sh(f"{pinned} {lab} start --dir {self.cluster} --host {HUB}")
        for g in self.gateways:  # As on the grid, each has files for about half of the clients.
            sh(f"GOMAXPROCS=1 {pinned} {g.inside} prlimit --nofile={clients // 2 + 1024} {lab} start --dir {self.cluster} --host {g.host}")
        sh(f"{lab} wait --dir {self.cluster}")

    def start_load(self, phases: list[Phase], start: int) -> "subprocess.Popen[bytes]":
        workload = json.loads((Path(__file__).parent.parent / "workloads/peak.json").read_text())
        workload.update(phases=phases, controllers=self.args.clients, expect={})
        workload["reads"]["settlement"] = self.args.settle
        if self.scene.no_roster and len(phases) > 1:  # the one phase that measures the capacity stays calm
            workload["faults"] = [dict(at_s=BEGIN, kind="roster")]
        (self.folder / "workload.json").write_text(json.dumps(workload))
        cores = sorted(os.sched_getaffinity(0))
        cores = cores[self.scene.one_core:] or cores
        clients = "--real-clients" + " --no-roster" * self.scene.no_roster
        command = f"exec taskset -c {','.join(map(str, cores))} {self.args.lab} load {self.flags} {clients} --start {start}"
        return subprocess.Popen(f"{command} > {self.folder}/record 2> {self.folder}/load.log", shell=True, start_new_session=True)

    def start_faults(self, start: int) -> "subprocess.Popen[bytes]":
        command = f"exec {self.args.lab} fault {self.flags} --host {HUB} --start {start}"
        return subprocess.Popen(f"{command} > {self.folder}/faults 2> {self.folder}/faults.log", shell=True, start_new_session=True)

    def play(self, phases: list[Phase]) -> Outcome:
        start = int(time.time()) + max(3 + self.args.clients * self.args.dealers // 1300, 47 * self.scene.aged)
        load = self.start_load(phases, start)
        faults = self.start_faults(start)

        def until(second: int) -> None:
            time.sleep(max(0, start + second - time.time()))

        try:
            until(0)
            accepted, sent = self.accepted(), self.sent()
            until(BEGIN)
            sent_in_calm = self.sent() - sent
            self.signal_stopped(signal.SIGSTOP)
            if self.scene.slow_gateway:
                self.gateways[0].limit(self.args.mbit / 10)
            if self.scene.stall:
                sh(f"fsfreeze --freeze {self.folder} && trap 'fsfreeze --unfreeze {self.folder}' EXIT INT && sleep {STALL_S}")
            if self.scene.dip:
                self.limit(1 / 3)
                until(END)
                self.limit(1)
            if load.wait() != 0:
                sys.exit((self.folder / "load.log").read_text())
            if faults.wait() != 0:
                sys.exit((self.folder / "faults.log").read_text())
        finally:
            load.kill()
            faults.kill()
            self.signal_stopped(signal.SIGCONT)
        accepted, sent = self.accepted() - accepted, self.sent() - sent
        self.limit(100)
        metrics = self.metrics()
        return Outcome(self.check(), metrics, accepted, sent, sent_in_calm)

    def metrics(self) -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        monitors = {p["name"]: p["monitor"] for p in json.loads((self.cluster / "cluster.json").read_text())["processes"]}
        return "".join(opener.open(f"http://{monitors[g.name]}/metrics", timeout=20).read().decode() for g in self.gateways)

    def check(self) -> dict[str, Any]:
        command = f"{self.args.lab} check {self.flags} --json --unmetered --settle-once {self.folder}/record {self.folder}/faults"
        check = subprocess.run(command, shell=True, capture_output=True, text=True)
        if not check.stdout:
            sys.exit(check.stderr)
        return dict(json.loads(check.stdout))


def run(args: argparse.Namespace, name: str, gateways: list[Gateway], phases: list[Phase]) -> Outcome:
    with tempfile.TemporaryDirectory() as top, stalling_disk.disk(Path(top), "8G") if SCENES[name].stall else nullcontext(Path(top)) as folder:
        r = Run(args, SCENES[name], gateways, folder)
        try:
            r.start()
            outcome = r.play(phases)
        finally:
            subprocess.run([args.lab, "stop", "--dir", r.cluster])
        if args.keep:
            shutil.copytree(r.cluster / "processes", args.keep / name, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*key*"))
            (args.keep / name / "report.json").write_text(json.dumps(outcome.report))
            shutil.copy(folder / "load.log", args.keep / name)
            (args.keep / name / "metrics").write_text(outcome.metrics)
        return outcome


def describe(o: Outcome, seconds: int) -> None:
    r, dealt = o.report, o.total("gateway_batch_trades_sum")
    calls = ", ".join(f"{method} {o.total('gateway_calls_total{.*method=.%s.}' % method):.0f}" for method in ("Submit", "Read", "Tip", "Roster"))
    print("  receipts a second, for each 5 s:", *(o.rate(i, i + 5) for i in range(0, seconds, 5)))
    print(f"  {100 * r['saved'] / r['due']:.1f}% saved; p50 {r['p50_ms']} ms, worst p99 {r['worst_window_p99_ms']} ms; {r['failed_reads']} of {r['reads']} reads failed")
    print(f"  for each receipt, gateways dealt {dealt / r['saved']:.2f} trades and sent {o.sent / r['saved'] / 1e3:.1f} KB")
    print(f"  {o.connections} new connections; calls: {calls}; the load's own p99 of lateness: {r['late_p99_ms']} ms")


def misses_under_overload(o: Outcome, begin: int, seconds: int, capacity: float) -> list[str]:
    worst = min(o.rate(i, i + 10) for i in range(begin, seconds - 9))
    print(f"  the capacity is {capacity:.0f} a second, and the worst 10 s had {100 * worst / capacity:.0f}% of it")
    return [f"receipts fell to {worst} a second"] if worst < SHARE_OF_CAPACITY * capacity else []


def misses_beyond_known_bug(o: Outcome, bug: int, seconds: int, capacity: float) -> list[str]:
    """The bug's symptom is a dip that has passed by END. Anything worse is another fault."""
    later = o.rate(END, seconds)
    print(f"  EXPECTED TO FAIL by bug {bug}; from second {END} on it had {100 * later / capacity:.0f}% of the capacity")
    return [f"receipts stayed at {later} a second"] if later < SHARE_OF_CAPACITY * capacity else []


def misses_in_recovery(o: Outcome, seconds: int, load: float) -> list[str]:
    misses = []
    # Arrivals are random, so with no backlog the receipts can be a little under the load.
    if o.rate(END + RECOVERY_S - 3, END + RECOVERY_S + 3) < 0.95 * load:
        misses.append(f"receipts were under the load at second {END + RECOVERY_S}")
    if o.report["saved"] < o.report["due"]:
        misses.append(f"{o.report['due'] - o.report['saved']} trades were not saved")
    if any(second["p99_ms"] is None or second["p99_ms"] > PROMPT_MS for second in o.report["seconds"][seconds - 5:seconds]):
        misses.append(f"the last trades waited over {PROMPT_MS} ms")
    return misses


def capacity_of(args: argparse.Namespace, name: str, gateways: list[Gateway]) -> float:
    """Where links bind, it is what they carry at a calm trade's cost. Where CPU binds, it is the best 5 s of a rising load."""
    if SCENES[name].one_core:
        ramp = run(args, name, gateways, [dict(seconds=25, rate=args.rate, ramp_to=6 * args.rate)])
        return max(ramp.rate(i, i + 5) for i in range(25))
    calm = run(args, name, gateways, [dict(seconds=BEGIN, rate=args.rate)])
    return float(args.gateways * args.mbit * 1e6 / 8 / (calm.sent_in_calm / calm.report["saved"]))


def play_scene(args: argparse.Namespace, name: str) -> bool:
    scene = SCENES[name]
    print(f"{name}: {scene.story}")
    if "DOWN" not in sh("ip -brief link show lo"):
        sys.exit("--isolated needs a new network namespace")
    sh(f"ip link set lo up && ip link add name hub mtu 9000 type bridge && ip address add {HUB}/24 dev hub && ip link set hub up")
    gateways = [Gateway(i) for i in range(args.gateways)]
    load = args.rate * scene.load
    capacity = capacity_of(args, name, gateways) if scene.overload else 0
    overload = scene.overload * capacity
    rates = [(BEGIN, load), (END - BEGIN, overload or load * scene.burst), (args.seconds - END, overload or load)]
    outcome = run(args, name, gateways, [dict(seconds=seconds, rate=rate) for seconds, rate in rates])
    describe(outcome, args.seconds)
    misses = misses_under_overload(outcome, END if scene.stall else BEGIN, args.seconds, capacity) if overload else misses_in_recovery(outcome, args.seconds, load)
    if misses and scene.known_bug and args.known_bugs:
        misses = misses_beyond_known_bug(outcome, scene.known_bug, args.seconds, capacity)
    misses += (outcome.report["violations"] or []) + [unmet for unmet in outcome.report["unmet"] if unmet.startswith("fault")]
    print("  FAILED: " + "; ".join(misses) if misses else "  ok")
    return not misses


def play_all(names: list[str]) -> bool:
    """Runs this program again for each scene, in a namespace and on cores of its own."""
    cores = sorted(os.sched_getaffinity(0))
    lanes = max(1, min(len(cores) // CORES, len(names)))
    free: queue.SimpleQueue[list[int]] = queue.SimpleQueue()
    for lane in range(lanes):
        free.put(cores[lane * len(cores) // lanes:(lane + 1) * len(cores) // lanes])

    def play(name: str) -> bool:
        mine = free.get()
        command = ["taskset", "-c", ",".join(map(str, mine)), "unshare", "--net", sys.executable, *sys.argv, "--isolated", name]
        scene = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        free.put(mine)
        print(scene.stdout, end="", flush=True)
        return scene.returncode == 0

    with ThreadPoolExecutor(lanes) as pool:
        return all(list(pool.map(play, names)))


def main() -> None:
    scenes = "\n".join(f"  {name:17}{scene.story}" for name, scene in SCENES.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog="scenes:\n" + scenes, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("lab", help="the program sealed-lab")
    parser.add_argument("scenes", nargs="*", help="the default is all")
    for option, default in dict(dealers=7, gateways=4, clients=3000, rate=800, mbit=40, seconds=45).items():
        parser.add_argument("--" + option, type=int, default=default)
    # --settle shows whether settlement gets through. It is off because the follower's reads then fill one
    # gateway's uplink, which hides the capacity. Turn it on after changing how reads are admitted (journal/collapse.md).
    parser.add_argument("--settle", action="store_true", help="settlement follows the load")
    parser.add_argument("--known-bugs", action="store_true", help="a scene may miss its limit in the way that its open bug does")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="a folder for each scene's report, metrics and logs")
    parser.add_argument("--isolated", help=argparse.SUPPRESS)
    args = parser.parse_args()
    for unknown in set(args.scenes) - set(SCENES):
        parser.error(f"there is no scene {unknown}; choose from {', '.join(SCENES)}")
    passed = play_scene(args, args.isolated) if args.isolated else play_all(args.scenes or list(SCENES))
    sys.exit(not passed)


if __name__ == "__main__":
    main()
