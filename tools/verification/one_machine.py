#!/usr/bin/env python3
"""Plays one of the runs in runs/ on this machine alone, has the lab and crosscheck.py judge it, and exits with 1 if it failed.

It needs root, Go, nftables, loop devices, and at full size 32 cores and 100 GB of memory, where the disks are.
All of it happens in namespaces and cgroups of its own, and nothing stays but the folder of results.
"""
import argparse, contextlib, glob, json, os, random, shutil, signal, subprocess, sys, tempfile, time, urllib.request
from email.utils import parsedate_to_datetime

sys.dont_write_bytecode = True
import steps
from machine import Machine, build, connect, cut, sh, write
from steps import HERE, each, load


class Run:
    def __init__(self, options, root):
        self.name, self.root, self.work, self.dealers = options.run, root, f"{root}/work", options.dealers
        self.sealed, self.lab = f"{root}/bin/sealed", f"{root}/bin/sealed-lab"
        self.workload, self.timetable = steps.write_run(self.work, self.name, self.dealers, self.dealers // 2, options.seed, options.rate)
        self.slow = options.slow
        self.machines, self.struck, self.start = [], [], time.time()

    def now(self):
        return time.time() - self.start

    def wait(self, until):
        time.sleep(max(0, until - self.now()))

    def say(self, *words):
        sys.stderr.write(f"{self.now():6.1f} {' '.join(map(str, words))}\n")

    def lay_out(self):
        for cores, threads in [(3, 2)] * (self.dealers // 2) + [(6, 6)] * 4 + [(40, 8)]:
            self.machines.append(Machine(len(self.machines), f"{self.root}/m{len(self.machines)}", cores, threads))
        *self.grid, self.clients = self.machines
        self.nodes, self.gateways, self.cluster = self.grid[:-4], self.grid[-4:], f"{self.root}/c"
        connect(self.grid)
        hosts = lambda machines: ",".join(m.host for m in machines)
        sh(f"{self.lab} layout --dir {self.cluster} --dealers {self.dealers} --nodes {2 * self.dealers} --gateways {self.timetable['gateways']} --hosts {hosts(self.nodes)} --gateway-hosts {hosts(self.gateways)}")
        each(lambda m: sh(f"cp -a {self.cluster} {m.folder}/c"), self.machines)
        each(Machine.mount, self.grid)
        each(self.boot, self.grid)
        sh(f"{self.lab} wait --dir {self.cluster} --timeout 120s")
        steps.admit(self.sealed, self.cluster)
        each(lambda m: sh(f"cp -a {self.cluster}/ours {m.folder}/c/; cp {self.cluster}/roster.json {m.folder}/c/roster.new; mv {m.folder}/c/roster.new {m.folder}/c/roster.json"), self.machines)

    def boot(self, m):
        steps.boot(m.spawn, self.lab, f"{m.folder}/c", m.host, f"{m.disk}/d", self.workload)

    def watch(self, m):
        if m in self.nodes:
            m.spawn(f"exec python3 {HERE}/watch.py live {m.folder}/c {m.host} {time.monotonic() - self.now()} >> {self.work}/{m.host}.seen")

    def play(self):
        self.start = round(time.time() + 10)
        loads = [self.clients.spawn(c) for c in steps.load_commands(f"{self.root}/bin", f"{self.clients.folder}/c", self.work, self.start, self.clients.host)]
        each(self.watch, self.nodes)
        directors = [m.spawn(f"{self.lab} fault --dir {m.folder}/c --workload {self.work}/short.json --start {self.start} --host {m.host} > {self.work}/{m.host}.record"
                             + f" && sync -f {m.disk}" * any(f["kind"] == "old_disk" for f in self.workload["faults"])) for m in self.grid if self.workload["faults"]]
        each(self.strike, self.timetable["faults"])
        write(f"{self.work}/struck.json", json.dumps(self.struck))
        assert not any([p.wait() for p in loads + directors]), "a load or a director failed"
        self.say("the load is over")

    def strike(self, f):
        kind, end, seen = f["kind"], f["at_s"] + f["for_s"], {}
        victims = [self.nodes[i] for i in f.get("machines", [])]
        if kind == "blackout":
            self.freeze(f)
        self.wait(f["at_s"])
        self.say(kind)
        if kind in ("power_loss", "blackout", "gateway_loses_power"):
            victims = victims or (self.grid if kind == "blackout" else self.gateways[:1])
            with cut((victims, None), (None, victims)):  # not even the closing of a connection gets out
                each(lambda m: m.signal(signal.SIGSTOP), victims)
                seen["bytes_lost"] = each(Machine.lose_power, victims)
                self.wait(end)
            each(lambda m: (self.boot(m), self.watch(m)), victims)
        elif kind == "pause":
            each(lambda m: m.signal(signal.SIGSTOP), victims)
            self.wait(end)
            each(lambda m: m.signal(signal.SIGCONT), victims)
        elif kind.endswith("partition"):
            one = [m for i, m in enumerate(self.nodes) if i * 4 // len(self.nodes) % 2 == 0] + self.gateways[:1] * f.get("gateways_split", False)
            other = [m for m in (self.grid if f.get("gateways_split") else self.nodes) if m not in one]
            with cut(*[(one, other), (other, one)][:1 + (kind == "partition")]):
                self.wait(end)
        elif kind == "full_disk":
            each(lambda m: self.fill(m, end), victims)
        elif kind == "slow_disk":
            each(lambda m: m.limit_disk(self.slow), victims)
            self.wait(end)
            each(lambda m: m.limit_disk(0), victims)
        else:
            victims = victims or self.gateways[1:]
            each(lambda m: m.set_clock(f["by_s"]), victims)
            if kind == "gateway_clock":
                seen["ahead_s"] = each(self.ahead, victims)
            self.wait(end)
            each(lambda m: m.set_clock(0), victims)
        self.struck.append(dict(kind=kind, at_s=f["at_s"], until=round(self.now(), 1), **seen))

    def freeze(self, f):
        """Stops all nodes 0.1 s after the first sees a re-sharing begin, so that the blackout finds them there."""
        self.wait(f["frozen_from_s"])
        steps.await_resharing([path for m in self.nodes for path in glob.glob(f"{m.folder}/c/processes/n*/log")], f["at_s"] - self.now())
        for m in self.nodes:
            m.signal(signal.SIGSTOP)
        write(f"{self.work}/frozen", self.now())
        self.say("frozen")

    def fill(self, m, end):
        disk = os.statvfs(m.disk)
        sh(f"fallocate -l {disk.f_bavail * disk.f_frsize - 20_000_000} {m.disk}/fill")
        while self.now() < end:
            subprocess.run(f"cat /dev/zero >> {m.disk}/fill.rest", shell=True, stderr=subprocess.DEVNULL)
            time.sleep(0.1)
        sh(f"rm {m.disk}/fill {m.disk}/fill.rest")
        self.boot(m)

    def ahead(self, m):
        monitor = next(p["monitor"] for p in load(f"{self.cluster}/cluster.json")["processes"] if p["host"] == m.host)
        return round(parsedate_to_datetime(urllib.request.urlopen(f"http://{monitor}/healthz").headers["Date"]).timestamp() - time.time(), 1)

    def collect(self, m):
        """Copies a machine's data, logs and key files for the lab. The layout's keys must go: no node has used or erased them."""
        for p in load(f"{self.cluster}/cluster.json")["processes"]:
            if p["host"] == m.host:
                theirs, ours = (f"{cluster}/processes/{p['name']}" for cluster in (f"{m.folder}/c", self.cluster))
                for path in glob.glob(f"{ours}/*key*"):
                    os.remove(path)
                for path in glob.glob(f"{theirs}/*key*") + [f"{theirs}/log"]:
                    shutil.copy(path, ours)
        sh(f"cp -a {m.folder}/c/data/* {self.cluster}/data || true")

    def check(self):
        self.say("quiet at epoch and height", steps.await_rest(self.sealed, self.cluster))
        os.makedirs(f"{self.cluster}/data", exist_ok=True)
        each(self.collect, self.grid)
        ask = self.clients.spawn(f"python3 {HERE}/crosscheck.py ask {self.sealed} {self.clients.folder}/c {self.work}")
        each(lambda m: m.spawn(f"python3 {HERE}/watch.py end {m.folder}/c {m.host} {self.sealed} {self.work}/{m.host}.seen > {self.work}/{m.host}.end").wait(), self.grid)
        ask.wait()
        self.say("the cross-check has its evidence")
        self.clients.spawn(steps.check_command(self.lab, self.cluster, self.work)).wait()
        self.say("the lab has checked")
        if self.timetable["few"]:
            self.leave_few()
        return steps.judge(self.work)

    def leave_few(self):
        """Leaves a bare threshold of honest dealers alive, then one fewer, and then none."""
        liars = {p["name"] for path in glob.glob(f"{self.work}/*.end") for p in load(path)["processes"] if p["liar"]}
        ready = [p["name"] for p in steps.status(self.sealed, self.cluster)["processes"] if p["state"] == "dealer, ready" and p["name"] not in liars and not p["name"].startswith("new")]
        random.Random(self.workload["seed"]).shuffle(ready)
        self.clients.kill()  # the nodes that replaced others
        threshold = (self.dealers - 1) // 3 + 1
        for count in threshold, threshold - 1:
            for m in self.nodes:
                for pid in m.signal(0):
                    with contextlib.suppress(OSError):
                        config = open(f"/proc/{pid}/cmdline").read()
                        if "config.toml" in config and config.split("/")[-2] not in ready[:count]:
                            os.kill(pid, signal.SIGKILL)
            time.sleep(2)
            self.clients.spawn(f"python3 {HERE}/crosscheck.py few {self.sealed} {self.clients.folder}/c {self.work} {count}").wait()
        if self.timetable["gateways_lie"]:
            each(Machine.kill, self.nodes)
            self.clients.spawn(f"python3 {HERE}/crosscheck.py dark {self.sealed} {self.clients.folder}/c {self.work}").wait()

    def close(self, results):
        each(Machine.kill, self.machines)
        shutil.copytree(self.work, results, ignore=shutil.ignore_patterns("*.record", "newcomer"))
        for m in self.machines:
            for path in glob.glob(f"{m.folder}/c/processes/*/log") + glob.glob(f"{m.disk}/d/*.tap/vigil"):
                shutil.copy(path, f"{results}/{'.'.join(path.split('/')[-2:])}")
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(f"{m.folder}/errors", f"{results}/{m.host}.errors")
        each(Machine.remove, self.machines)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", help="during, between, heavy, third or erasure")
    parser.add_argument("results", help="a new folder")
    parser.add_argument("--source", default=f"{HERE}/../..", help="the checkout to build and test")
    parser.add_argument("--dealers", type=int, default=64, help="16 or 32 for a small trial")
    parser.add_argument("--rate", type=int, help="trades a second, for a trial")
    parser.add_argument("--seed", type=int, help="for a trial")
    parser.add_argument("--slow", type=int, default=40, help="operations a second of a slow disk, for a trial")
    options = parser.parse_args()
    assert not os.path.exists(options.results), "the folder of results must be new"
    if "ONE_MACHINE" not in os.environ:
        with tempfile.TemporaryDirectory() as root:
            return subprocess.run(["unshare", "--mount", "--net", sys.executable, *sys.argv], env=dict(os.environ, ONE_MACHINE=root)).returncode
    root = os.environ["ONE_MACHINE"]
    sh(f"mount -t tmpfs -o size=90% one-machine {root}")
    build(options.source, f"{root}/bin")
    run = Run(options, root)
    try:
        run.lay_out()
        run.play()
        return run.check()
    finally:
        run.close(options.results)


sys.exit(main())
