#!/usr/bin/env python3
"""Plays a small copy of `peak`, with real clients, through gateways whose uplinks and open files are cut in proportion.
It fails unless every trade is saved, and those of the load's last five seconds are prompt again.

  unshare --net collapse.py SEALED_LAB SCENE

Run it as root, on four cores. It takes under two minutes. Each scene begins at second 10:

  calm    nothing happens
  dip     every uplink has a third of its rate for 10 s
  flood   the load is tripled for 10 s
  over    the load is doubled for good, so only the receipts a second count
  dead    one gateway stands still for good
  slow    one gateway's uplink has a tenth of its rate for good
  silent  f dealers stand still for good
"""
import argparse, json, os, re, shutil, signal, subprocess, sys, tempfile, time, urllib.request

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("lab")
parser.add_argument("scene", choices="calm dip flood over dead slow silent".split())
for name, default in dict(dealers=7, gateways=4, clients=3000, rate=800, mbit=40, seconds=45).items():
    parser.add_argument("--" + name, type=int, default=default)
parser.add_argument("--rostered", action="store_true", help="clients start with the roster in force")
parser.add_argument("--aged", action="store_true", help="clients turn a minute old at about second 15, and so check the roster")
parser.add_argument("--keep", metavar="DIR", help="a folder for the report, and the gateways' metrics and logs")
a = parser.parse_args()

BEGIN, END, HUB = 10, 20, "192.0.2.1"
sh = lambda command: subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout
assert "DOWN" in sh("ip -brief link show lo"), "this needs a new network namespace"


class Gateway:
    """It has a namespace of its own, whose one link carries all that it sends, to members and dealers alike."""

    def __init__(self, number):
        self.name, self.host = f"g{number}", f"192.0.2.{10 + number}"
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.inside = f"nsenter --net --target {self.holder.pid}"
        sh(f"ip link add name to-{self.name} mtu 9000 type veth peer name uplink mtu 9000 netns {self.holder.pid}")
        sh(f"ip link set to-{self.name} master hub up")
        sh(f"{self.inside} sh -c 'ip link set lo up && ip address add {self.host}/24 dev uplink && ip link set uplink up'")
        self.limit(a.mbit)

    def limit(self, mbit):
        sh(f"{self.inside} tc qdisc replace dev uplink root tbf rate {mbit}mbit burst 128k latency 100ms")

    def accepted(self):
        names, values = (line.split() for line in open(f"/proc/{self.holder.pid}/net/snmp") if line.startswith("Tcp:"))
        return int(values[names.index("PassiveOpens")])

    def sent(self):
        return json.loads(sh(f"{self.inside} tc -s -j qdisc show dev uplink"))[0]["bytes"]

    def metrics(self):
        monitor = next(p["monitor"] for p in json.load(open(f"{cluster}/cluster.json"))["processes"] if p["name"] == self.name)
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{monitor}/metrics", timeout=20).read().decode()


def workload():
    w = json.load(open(os.path.dirname(os.path.abspath(__file__)) + "/../workloads/peak.json"))
    during, after = {"flood": (3, 1), "over": (2, 2)}.get(a.scene, (1, 1))
    w["phases"] = [dict(seconds=s, rate=a.rate * times) for s, times in [(BEGIN, 1), (END - BEGIN, during), (a.seconds - END, after)]]
    w["controllers"], w["reads"]["settlement"], w["expect"] = a.clients, False, {}
    return w


def tell(names, what):
    for name in names:
        os.kill(int(open(f"{cluster}/processes/{name}/pid").read()), what)


def play():
    sh(f"{a.lab} layout --dir {cluster} --dealers {a.dealers} --members {a.clients} --hosts {HUB} --gateway-hosts {','.join(g.host for g in gateways)}")
    sh(f"{a.lab} start --dir {cluster} --host {HUB}")
    for g in gateways:  # as on the grid, each has files for about half of the clients
        sh(f"GOMAXPROCS=1 {g.inside} prlimit --nofile={a.clients // 2 + 1024} {a.lab} start --dir {cluster} --host {g.host}")
    sh(f"{a.lab} wait --dir {cluster}")
    json.dump(workload(), open(f"{folder}/workload.json", "w"))
    flags = f"--dir {cluster} --workload {folder}/workload.json"
    start = int(time.time()) + max(3 + a.clients * a.dealers // 2000, 47 * a.aged)
    clients = "--real-clients" + " --rostered" * a.rostered
    load = subprocess.Popen(f"exec {a.lab} load {flags} {clients} --start {start} > {folder}/record 2> {folder}/load.log", shell=True)
    until = lambda second: time.sleep(max(0, start + second - time.time()))
    stopped = {"dead": ["g0"], "silent": [f"n{3 * i}" for i in range((a.dealers - 1) // 3)]}.get(a.scene, [])
    try:
        until(0)
        warm = sum(g.accepted() for g in gateways)
        until(BEGIN)
        tell(stopped, signal.SIGSTOP)
        if a.scene == "slow":
            gateways[0].limit(a.mbit / 10)
        if a.scene == "dip":
            for second, mbit in (BEGIN, a.mbit / 3), (END, a.mbit):
                until(second)
                for g in gateways:
                    g.limit(mbit)
        assert load.wait() == 0, open(f"{folder}/load.log").read()
    finally:
        load.kill()
        tell(stopped, signal.SIGCONT)
    accepted, sent = sum(g.accepted() for g in gateways) - warm, sum(g.sent() for g in gateways)
    for g in gateways:
        g.limit(100 * a.mbit)
    metrics = "".join(g.metrics() for g in gateways)
    report = sh(f"{a.lab} check {flags} --json --unmetered --settle-once {folder}/record 2> {folder}/check.log || true")
    if a.keep:
        shutil.copytree(f"{cluster}/processes", a.keep, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*key*"))
        open(f"{a.keep}/report.json", "w").write(report)
        open(f"{a.keep}/metrics", "w").write(metrics)
    assert report, open(f"{folder}/check.log").read()
    return json.loads(report), metrics, accepted, sent


sh(f"ip link set lo up && ip link add name hub mtu 9000 type bridge && ip address add {HUB}/24 dev hub && ip link set hub up")
gateways, folder = [Gateway(i) for i in range(a.gateways)], tempfile.mkdtemp()
cluster = f"{folder}/cluster"
try:
    r, metrics, accepted, sent = play()
finally:
    subprocess.run([a.lab, "stop", "--dir", cluster])
    shutil.rmtree(folder)

total = lambda name: sum(map(float, re.findall(f"^sealed_{name} (.*)", metrics, re.M)))
seconds, dealt = r["seconds"][:a.seconds], total("gateway_batch_trades_sum")
rate = lambda begin, end: sum(s["saved"] for s in seconds[begin:end]) // (end - begin)
prompt = max((i + 1 for i, s in enumerate(seconds) if s["p99_ms"] is None or s["p99_ms"] > 3000), default=0)
dealing = total('peer_sent_bytes_total{method="(?:deliver[a-z_]*|store)"}')
print(f"{a.scene}: receipts a second, for each 5 s:", *(rate(i, i + 5) for i in range(0, a.seconds, 5)))
print(f"  {rate(END, a.seconds)} a second from second {END} on; {100 * r['saved'] / r['due']:.1f}% saved; {r['failed_reads']} of {r['reads']} reads failed")
print(f"  p50 {r['p50_ms']} ms, worst p99 {r['worst_window_p99_ms']} ms; p99 under 3 s", f"from second {prompt} on" if prompt < a.seconds else "never again")
print(f"  dealt {dealt / r['saved']:.2f} trades for each receipt, at {dealing / dealt / 1e3:.1f} KB each, which is {100 * dealing / sent:.0f}% of {sent / 1e6:.0f} MB sent")
print(f"  the load's own p99 of lateness was {r['late_p99_ms']} ms")
print(f"  {accepted} new connections; calls:", *(f"{m} {total('gateway_calls_total{.*method=.%s.}' % m):.0f}" for m in ("Submit", "Read", "Tip", "Roster")))
for violation in r["violations"] or []:
    print("  violation:", violation)
sys.exit(bool(r["violations"]) or (rate(END, a.seconds) < a.rate if a.scene == "over" else r["saved"] < r["due"] or prompt > a.seconds - 5))
