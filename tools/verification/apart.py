#!/usr/bin/env python3
"""One machine's share of a run on separate machines. Give each step to all of them at once, by whatever reaches them.

  prepare   lays a ledger out and starts it
  begin     starts the load, which begins LEAD seconds later
  boot      starts a machine again after its loss of power
  finish    gathers the evidence on the last machine, which judges it and exits with 1 if the run failed
  schedule  prints what must be done to the machines from outside, in seconds after `begin`; a slow disk has 10 operations a second for each node

For apart-sites, --hosts names five machines. Each of the first four is a site, with a quarter of the pools, two gateways and an office.
For the other runs it names twelve: eight for the nodes, two for the gateways, and one for a bucket.
The last machine always has the clients and the checks. It needs up to 35 GB for the evidence, in c/data under --home.
Each machine of nodes is one operator, and archives to a folder on its own disk. If there is a bucket, the last of them archives to that.
The layout, with every key, and the evidence cross the network in the clear, so use a private one. rehearse.py tries all this on one machine.
"""
import argparse, contextlib, glob, json, os, re, shutil, signal, socket, subprocess, sys, tempfile, time, urllib.request
from collections.abc import Callable
from typing import Any, NamedTuple

sys.dont_write_bytecode = True
import steps
from machine import sh, write
from steps import HERE, T, each, load

LEAD = 25  # seconds, in which the watches connect
FROZEN = 3  # seconds from stopping a machine's processes to cutting its power, in which it puts the evidence aside
REFILL = 180  # seconds in which a lost archive must be whole again, as a wiped dealer must in the promise check
LAYOUT_PORT, EVIDENCE_PORT, BUCKET_PORT = 8095, 8096, 8097
BUCKET_KEY = "only-for-this-run"
# The lab syncs none of these, which are its evidence and no part of a node.
UNSYNCED = ["d/*.tap/*/record", "d/*.tap/*/found/secret*", "d/*.tap/*/found/history/base*", "d/*.tap/*/found/history/catalogue*", "c/processes/*/orders.json", "c/processes/*/effect.json"]


def patiently(do: Callable[[], T]) -> T:
    """Tries for up to ten minutes, since the machines reach each step at different times."""
    for _ in range(3000):
        with contextlib.suppress(OSError):
            return do()
        time.sleep(0.2)
    return do()


class Places(NamedTuple):
    nodes: list[str]
    gateways: list[str]
    bucket: list[str]  # one machine, or none


def count_hosts(run: str) -> int:
    return 5 if "sites" in load(f"{HERE}/runs/{run}.workload.json") else 12


def places(hosts: list[str]) -> Places:
    return Places(hosts[:4], hosts[:4], []) if len(hosts) == 5 else Places(hosts[:8], hosts[8:10], hosts[10:11])


def victims(fault: Any, hosts: list[str]) -> list[str]:
    nodes, gateways, bucket = places(hosts)
    by_kind = dict(blackout=[h for h in hosts if h in nodes + gateways], gateway_loses_power=gateways[:1], archive_lost=bucket)
    return by_kind.get(fault["kind"]) or [hosts[i] for i in fault.get("machines", [])]


def sides(fault: Any, hosts: list[str]) -> tuple[list[str], list[str]]:
    """Returns the two sides of a partition. Only that of a site cuts the clients off from anything."""
    nodes, gateways, _ = places(hosts)
    if fault["kind"] == "site_partition":
        site = victims(fault, hosts)
        return site, [h for h in hosts if h not in site]
    split = fault.get("gateways_split", False)
    return nodes[0:2] + nodes[4:6] + gateways[:1] * split, nodes[2:4] + nodes[6:8] + gateways[1:] * split


def cuts_power(fault: Any) -> bool:
    return fault["kind"] in ("power_loss", "blackout", "gateway_loses_power", "archive_lost")


def schedule(timetable: Any, hosts: list[str]) -> list[dict[str, Any]]:
    acts: list[dict[str, Any]] = []
    for f in timetable["faults"]:
        kind, at, whom = f["kind"], f["at_s"], dict(hosts=victims(f, hosts))
        if kind.endswith("partition"):
            kind, whom = kind.removeprefix("site_"), dict(zip(("hosts", "others"), sides(f, hosts)))
        do, undo = ("cut_power", "boot") if cuts_power(f) else (kind, dict(pause="resume", slow_disk="quick_disk").get(kind, "heal"))
        acts += [dict(at_s=LEAD + at + FROZEN * cuts_power(f), act=do, **whom), dict(at_s=LEAD + at + f["for_s"], act=undo, **whom)]
    return sorted(acts, key=lambda act: act["at_s"])


class Share:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.host, self.hosts, self.home, self.disk = options, options.host, options.hosts, options.home, options.disk
        self.sealed, self.lab, self.work, self.cluster = f"{options.bin}/sealed", f"{options.bin}/sealed-lab", f"{self.home}/work", f"{self.disk}/c"
        self.nodes, self.gateways, bucket = places(self.hosts)
        self.bucket, self.chief = next(iter(bucket), None), self.hosts[-1]
        os.makedirs(self.work, exist_ok=True)

    def spawn(self, command: str) -> subprocess.Popen[bytes]:
        with open(f"{self.work}/{self.host}.errors", "a") as errors:
            return subprocess.Popen(command, shell=True, stdin=subprocess.DEVNULL, stdout=errors, stderr=errors, start_new_session=True)

    def spawn_step(self, step: str) -> None:
        self.spawn(f"exec python3 {HERE}/apart.py {step} --host {self.host} --hosts {','.join(self.hosts)} --bin {self.options.bin} --home {self.home} --disk {self.disk}")

    def publish(self, name: str, files: str) -> None:
        sh(f"tar -cf {name} {files} && mv {name} public/", cwd=self.home)

    def download(self, name: str, to: str) -> None:
        subprocess.run(["tar", "-xC", to], input=patiently(lambda: urllib.request.urlopen(f"http://{self.chief}:{LAYOUT_PORT}/{name}").read()), check=True)

    def local(self) -> list[str]:
        layout = load(f"{self.cluster}/cluster.json")
        everyone = layout["processes"] + [layout.get("office")] + (layout.get("other_offices") or [])
        return [p["name"] for p in everyone if p and p["host"] == self.host]

    def now(self) -> float:
        return time.monotonic() - float(load(f"{self.home}/zero"))

    def wait(self, until: float) -> None:
        time.sleep(max(0, until - self.now()))

    def prepare(self) -> None:
        o = self.options
        assert len(self.hosts) == count_hosts(o.run), f"{o.run} takes {count_hosts(o.run)} machines"
        timetable = steps.write_run(self.work, o.run, o.dealers, len(self.nodes), o.seed, o.rate)[1]
        if self.host == self.chief:
            self.lay_out(timetable["gateways"])
        self.download("layout.tar", self.disk)
        for name in self.local():  # logs stay off the disk that loses power, so that no alarm vanishes
            os.makedirs(f"{self.home}/c/processes/{name}")
            os.symlink(f"{self.home}/c/processes/{name}/log", f"{self.cluster}/processes/{name}/log")
        self.start()
        sh(f"sync -f {self.disk}")
        if self.host == self.chief:
            sh(f"{self.lab} wait --dir {self.cluster} --timeout 120s")
            steps.admit(self.sealed, self.cluster)
            shutil.copy(f"{self.cluster}/roster.json", f"{self.home}/c")

    def lay_out(self, gateways: int) -> None:
        dealers, rate = self.options.dealers, load(f"{self.work}/workload.json")["phases"][0]["rate"]
        sh(f"""mkdir public unused; {self.lab} layout --dir c --dealers {dealers} --nodes {2 * dealers} --gateways {gateways} --whole-pools \
            --workload {self.work}/workload.json --operators {len(self.nodes)} \
            --hosts {','.join(self.nodes)} --gateway-hosts {','.join(self.gateways)} --archive $PWD/unused --volume-trades {5 * rate} --hot-volumes 2""", cwd=self.home)
        write(f"{self.home}/c/s3", f"[default]\naws_access_key_id = owner\naws_secret_access_key = {BUCKET_KEY}\n")
        os.chmod(f"{self.home}/c/s3", 0o600)
        for p in load(f"{self.home}/c/cluster.json")["processes"]:
            path = f"{self.home}/c/processes/{p['name']}/config.toml"
            place = f"s3://sealed?endpoint=http://{self.bucket}:{BUCKET_PORT}&credentials={self.cluster}/s3" if self.bucket and p["host"] == self.nodes[-1] else f"../../data/archive-{p['host']}"
            write(path, re.sub(r"(?m)^archives = .*", f'archives = ["{place}"]\narchive_key_may_delete = true', open(path).read()))
        self.publish("layout.tar", "c")
        self.spawn(f"exec python3 -m http.server --bind {self.chief} --directory {self.home}/public {LAYOUT_PORT}")

    def start(self) -> None:
        if self.host == self.bucket:
            self.start_bucket()
        elif self.host != self.chief:
            sh(f"install -D /dev/null {self.disk}/d/archive-{self.host}/sealed-archive")
            steps.boot(self.spawn, self.lab, self.cluster, self.host, f"{self.disk}/d", load(f"{self.work}/workload.json"))

    def start_bucket(self) -> None:
        """It always starts empty."""
        store = f"{self.disk}/store"
        sh(f"rm -rf {store}; mkdir -p {store}/buckets {store}/versions {store}/attributes")
        self.spawn(f"exec {self.options.bin}/versitygw --quiet --port {socket.gethostbyname(self.host)}:{BUCKET_PORT} --access owner --secret {BUCKET_KEY} "
                   f"posix --versioning-dir {store}/versions --sidecar {store}/attributes {store}/buckets")
        for query, body in ("", ""), ("?versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"):
            sh(f"curl -sf --retry 10 --retry-connrefused -X PUT --aws-sigv4 aws:amz:us-east-1:s3 -u owner:{BUCKET_KEY} -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "
               f"'http://{self.host}:{BUCKET_PORT}/sealed{query}' --data-binary '{body}'")

    def in_bucket(self) -> list[str]:
        return glob.glob("*/*/*/0", root_dir=f"{self.disk}/store/buckets/sealed")

    def missing(self) -> list[str]:
        """Returns the files that the bucket lost, and still lacks."""
        return sorted(set(load(glob.glob(f"{self.work}/*.struck")[0])["in_bucket"]) - set(self.in_bucket()))

    def await_refill(self, lost: int) -> dict[str, Any]:
        began = self.now()
        while (missing := self.missing()) and self.now() < began + REFILL:
            time.sleep(1)
        return dict(files_lost=lost, still_missing=missing, within_s=round(self.now() - began))

    def begin(self) -> None:
        if self.host == self.chief:
            write(f"{self.home}/c/start", round(time.time() + LEAD))
            self.publish("start.tar", "c/start c/roster.json")
        else:
            self.download("start.tar", self.home)
            sh(f"cp {self.home}/c/roster.json new; sync new; mv new roster.json", cwd=self.cluster)
        write(f"{self.home}/zero", time.monotonic() + load(f"{self.home}/c/start") - time.time())
        self.spawn_step("play")
        self.watch()

    def play(self) -> None:
        start = load(f"{self.home}/c/start")
        director = f"{self.lab} fault --dir {self.cluster} --workload {self.work}/short.json --start {start} --host {self.host} > {self.work}/{self.host}.record && sync -f {self.disk} && date +synced=%T.%3N"
        commands = steps.load_commands(self.options.bin, self.cluster, self.work, start, self.host) if self.host == self.chief else [director] * bool(self.local())
        write(f"{self.home}/played", [p.wait() for p in list(map(self.spawn, commands))])

    def watch(self) -> None:
        if self.host in self.nodes:
            self.spawn(f"exec python3 {HERE}/watch.py live {self.cluster} {self.host} {load(f'{self.home}/zero')} >> {self.work}/{self.host}.seen")
        self.spawn_step("freeze")

    def freeze(self) -> None:
        """Stops the processes when this machine's next loss of power is due, and puts aside what must outlast it."""
        due = [f for f in load(f"{self.work}/timetable.json")["faults"] if cuts_power(f) and self.host in victims(f, self.hosts) and f["at_s"] > self.now()]
        if not due:
            return
        f = due[0]
        self.wait(f.get("frozen_from_s", f["at_s"]) - 5)
        self.put_aside()  # most of it, so that the rest is quick
        self.wait(f.get("frozen_from_s", f["at_s"]))
        steps.await_resharing(glob.glob(f"{self.home}/c/processes/n*/log"), f["at_s"] - self.now())
        for name in self.local():
            os.kill(load(f"{self.cluster}/processes/{name}/pid"), signal.SIGSTOP)
        frozen = self.now()
        self.put_aside()
        self.wait(f["at_s"])
        write(f"{self.disk}/unsynced{f['at_s']}", "lost")
        write(f"{self.home}/frozen", json.dumps(dict(kind=f["kind"], at_s=f["at_s"], frozen_s=round(frozen, 1), sizes=self.sizes())))

    def put_aside(self) -> None:
        for path in (path for pattern in UNSYNCED for path in glob.glob(pattern, root_dir=self.disk)):
            os.makedirs(os.path.dirname(f"{self.home}/aside/{path}"), exist_ok=True)
            with open(f"{self.disk}/{path}", "rb") as original, open(f"{self.home}/aside/{path}", "ab" if path.endswith("/record") else "wb") as copy:
                original.seek(copy.tell())
                shutil.copyfileobj(original, copy)

    def sizes(self) -> dict[str, int]:
        return {f: os.path.getsize(f) for f in glob.glob(f"{self.disk}/d/n*[0-9]/**", recursive=True) if os.path.isfile(f)}

    def boot(self) -> None:
        struck, after = load(f"{self.home}/frozen"), self.sizes()
        os.remove(f"{self.home}/frozen")
        unsynced = f"{self.disk}/unsynced{struck['at_s']}"
        lost = sum(max(0, size - after.get(f, 0)) for f, size in struck.pop("sizes").items())
        struck.update(bytes_lost=lost, vanished=not (os.path.exists(unsynced) and open(unsynced).read() == "lost"), in_bucket=self.in_bucket())
        if self.local():
            sh(f"cp -r . {self.disk} && find . -type f | (cd {self.disk}; xargs sync)", cwd=f"{self.home}/aside")
        self.start()
        write(f"{self.work}/{self.host}.{struck['at_s']}.struck", json.dumps(dict(struck, until=round(self.now(), 1))))
        self.watch()
        if self.host == self.bucket:
            write(f"{self.work}/{self.host}.bucket", json.dumps(self.await_refill(len(struck["in_bucket"]))))

    def finish(self) -> int:
        assert not any(patiently(lambda: load(f"{self.home}/played"))), "a load or a director failed"
        if self.host == self.chief:
            return self.check()
        with patiently(lambda: socket.create_connection((self.chief, EVIDENCE_PORT))) as chief:  # it listens once the ledger is at rest
            files = ""
            if self.local():
                sh(f"python3 {HERE}/watch.py end {self.cluster} {self.host} {self.sealed} {self.work}/{self.host}.seen > {self.work}/{self.host}.end")
                keys = [path for name in self.local() for path in glob.glob(f"c/processes/{name}/*key*", root_dir=self.disk)]
                files = f"c/processes -C {self.disk} d {' '.join(keys)}"
            else:
                write(f"{self.work}/{self.host}.at-rest", json.dumps(self.missing()))
                patiently(lambda: load(f"{self.work}/{self.host}.bucket"))
            sent = subprocess.run(f"tar -cS --transform 's,^d,c/data,' work/{self.host}.* {files}", shell=True, cwd=self.home, stdout=chief.fileno())
        return int(sent.returncode > 1)  # 1 means that a file grew meanwhile, as the logs do

    def check(self) -> int:
        print("quiet at epoch and height", steps.await_rest(self.sealed, self.cluster), round(self.now()), flush=True)
        sh(f"rm {self.home}/c/processes/*/*key*")  # the layout's keys, which no node has used or erased
        ask = self.spawn(f"python3 {HERE}/crosscheck.py ask {self.sealed} {self.cluster} {self.work}")
        with socket.create_server((self.chief, EVIDENCE_PORT)) as server:
            server.settimeout(60)
            each(lambda peer: sh("tar -x", cwd=self.home, stdin=peer), [server.accept()[0] for _ in self.hosts[1:]])
        ask.wait()
        print("the cross-check has its evidence", round(self.now()), flush=True)
        self.spawn(steps.check_command(self.lab, f"{self.home}/c", self.work)).wait()
        print("the lab has checked", round(self.now()), flush=True)
        write(f"{self.work}/struck.json", json.dumps([self.struck(f) for f in load(f"{self.work}/timetable.json")["faults"]]))
        return steps.judge(self.work)

    def struck(self, f: Any) -> dict[str, Any]:
        seen = dict(kind=f["kind"], at_s=f["at_s"])
        if cuts_power(f):
            machines = [load(f"{self.work}/{host}.{f['at_s']}.struck") for host in victims(f, self.hosts)]
            seen.update({k: [m[k] for m in machines] for k in ("bytes_lost", "vanished", "frozen_s", "until")})
        if f["kind"] == "archive_lost":
            seen.update(refill=load(f"{self.work}/{self.bucket}.bucket"), missing_at_rest=load(f"{self.work}/{self.bucket}.at-rest"))
        return seen


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", metavar="STEP", choices=["prepare", "begin", "boot", "finish", "schedule", "play", "freeze"])
    parser.add_argument("--hosts", required=True, type=lambda text: text.split(","), help="all five or twelve, with commas")
    parser.add_argument("--host", help="this machine")
    parser.add_argument("--bin", help="the folder of sealed, sealed-lab and, for a bucket, versitygw")
    parser.add_argument("--disk", help="an empty folder on the disk that loses power, with the same path on every machine")
    parser.add_argument("--home", help="a new folder on a disk that keeps everything; the results go to work/ in it")
    parser.add_argument("--run", help="for prepare and schedule: apart-sites, apart-during or apart-between")
    parser.add_argument("--dealers", type=int, default=64, help="16 or 32 for a small trial")
    parser.add_argument("--rate", type=int, help="trades a second, for a trial")
    parser.add_argument("--seed", type=int)
    options = parser.parse_args()
    if options.step == "schedule":
        with tempfile.TemporaryDirectory() as work:
            timetable = steps.write_run(work, options.run, options.dealers, len(places(options.hosts).nodes), None, None)[1]
        print(*map(json.dumps, schedule(timetable, options.hosts)), sep="\n")
        return 0
    return getattr(Share(options), options.step)() or 0


if __name__ == "__main__":
    sys.exit(main())
