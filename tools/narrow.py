#!/usr/bin/env python3
"""Has nodes miss 20 s of trades, and then return over narrow links. Prints when each had the blocks, and the columns.
It fails unless each had both within 10 s plus three times its backlog over its link's rate, and half of the bytes that it took in were needed.

  unshare --net narrow.py BIN FOLDER TRADES_PER_S CASE...

Run it as root. BIN has sealed and sealed-lab, and FOLDER is new. A CASE is BIN,KB_PER_S,ROLE,HOW: the victim's own build,
what its link carries inwards, dealer or standby, and whether it was killed or paused. All cases share one cluster.
"""
import glob, json, os, re, signal, subprocess, sys, time, urllib.request

programs, folder, trades, *cases = sys.argv[1:]
LIMIT = 200  # seconds
sh = lambda command: subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout
status = lambda: json.loads(sh(f"{programs}/sealed dev status --dir {folder} --json"))["processes"]
assert "DOWN" in sh("ip -brief link show lo"), "this needs a new network namespace"


def metric(p, name):
    try:
        text = urllib.request.urlopen(f"http://{monitors[p['name']]}/metrics", timeout=2).read().decode()
        return float(re.search(f"^sealed_node_{re.escape(name)} (.*)", text, re.M)[1])
    except (OSError, TypeError):
        return -1


def stored(p):
    """The bytes of a node's blocks, manifests and columns, without the room that its log has set aside."""
    log = next(d for d in glob.glob(f"{folder}/**/history/log", recursive=True) if f"/{p['name']}/" in d)
    return sum(len(open(segment, "rb").read().rstrip(b"\0")) for segment in glob.glob(f"{log}/*.seg"))


class Victim:
    """It runs as a user of its own, whose connections come from an address of their own, so that tc can tell them."""

    def __init__(self, number, case, processes):
        self.case, self.number, self.blocks, self.columns = case, number, None, None
        self.programs, self.rate, role, self.how = case.split(",")
        self.p = next(p for p in processes if p["seat"] == number and p["role"] == role)
        self.command = open(f"/proc/{self.p['pid']}/cmdline").read().split("\0")[1:-1]
        os.kill(self.p["pid"], signal.SIGKILL)
        sh(f"ip route add local 127.0.0.1 dev lo src 127.0.1.{number} table {number}")
        sh(f"ip rule add pref {number} uidrange {60000 + number}-{60000 + number} to 127.0.0.1 table {number}")
        sh(f"tc class add dev lo parent 1: classid 1:{number} htb rate 10gbit quantum 1500")
        for match in f"dst 127.0.1.{number}", f"dport {self.p['address'].split(':')[1]} 0xffff":
            sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip {match} flowid 1:{number}")

    def start(self):
        user = f"setpriv --reuid {60000 + self.number} --inh-caps +dac_override --ambient-caps +dac_override".split()
        self.process = subprocess.Popen([*user, f"{self.programs}/sealed", *self.command], stderr=open(f"{folder}/victim{self.number}.log", "a"))

    def narrow(self):
        sh(f"tc class change dev lo parent 1: classid 1:{self.number} htb rate {self.rate}kbps quantum 1500")
        sh(f"tc qdisc add dev lo parent 1:{self.number} handle {self.number + 1}: bfifo limit {max(int(self.rate) * 100, 30000)}")  # 100 ms

    def allowed(self, backlog):
        return 10 + 3 * backlog * 1000 / int(self.rate)

    def megabytes(self):
        return int(re.search(r"Sent (\d+)", sh(f"tc -s qdisc show dev lo parent 1:{self.number}"))[1]) / 1e6


sh("ip link set lo up mtu 1500 gso_max_segs 1; ip rule add pref 100 table local; ip rule del pref 0; tc qdisc add dev lo root handle 1: htb")
sh(f"{programs}/sealed-lab layout --dir {folder} --nodes 192 --members 100 --hosts 127.0.0.1")
monitors = {p["name"]: p["monitor"] for p in json.load(open(f"{folder}/cluster.json"))["processes"]}
json.dump({"name": "missed", "controllers": 100, "sizes": [{"bytes": 2048, "weight": 1}], "phases": [{"seconds": 20, "rate": int(trades), "arrivals": "even"}]}, open(f"{folder}/load.json", "w"))
victims = []
try:
    sh(f"{programs}/sealed-lab start --dir {folder} --host 127.0.0.1 && {programs}/sealed-lab wait --dir {folder}")
    processes = status()
    witness = next(p for p in processes if p["seat"] == 0 and p["role"] == "dealer")
    victims = [Victim(i + 1, case, processes) for i, case in enumerate(cases)]
    time.sleep(1)
    for v in victims:
        v.start()
    time.sleep(10)
    for v in victims:
        v.process.send_signal({"killed": signal.SIGKILL, "paused": signal.SIGSTOP}[v.how])
    first, backlog = metric(witness, "height"), stored(witness)
    sh(f"{programs}/sealed-lab load --dir {folder} --workload {folder}/load.json --safety-only > /dev/null")
    tip, backlog = metric(witness, "height"), (stored(witness) - backlog) / 1e6
    for v in victims:
        v.narrow()
        v.start() if v.how == "killed" else v.process.send_signal(signal.SIGCONT)
    began = time.time()
    while time.time() - began < LIMIT and not all(v.columns for v in victims):
        time.sleep(0.5)
        for v in victims:
            now = f"{time.time() - began:.0f} s"
            if not v.blocks and metric(v.p, "height") >= tip:
                v.blocks, v.level = f"{now}, {v.megabytes():.1f} MB", time.time()
            elif v.blocks and not v.columns and time.time() - v.level > 1 and metric(v.p, "missing_columns") == 0:
                v.columns, v.took, v.taken = now, time.time() - began, v.megabytes()
    print(f"{tip - first:.0f} blocks and {backlog:.1f} MB behind\n| Case | Has the blocks | And the columns | Taken in | Copied | Rebuilt | Allowed |\n|---|---|---|---|---|---|---|")
    for v in victims:
        counts = " | ".join(f"{max(0, metric(v.p, f'fetched_total{{what={chr(34)}{what}{chr(34)}}}')):.0f}" for what in ("column", "repair"))
        blocks = v.blocks or f"no: {metric(v.p, 'height') - first:.0f} of them"
        print(f"| {v.case} | {blocks} | {v.columns or 'no'} | {v.taken if v.columns else v.megabytes():.1f} MB | {counts} | {v.allowed(backlog):.0f} s |")
    sys.exit(not all(v.columns and v.took <= v.allowed(backlog) and v.taken <= 2 * backlog for v in victims))
finally:
    for v in victims:
        v.process.kill()
    sh(f"{programs}/sealed dev down --dir {folder}")
