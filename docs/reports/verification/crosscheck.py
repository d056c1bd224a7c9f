#!/usr/bin/env python3
"""A second check of a lab run, which shares no code with the lab: it uses only the `sealed` command.

  crosscheck.py submit SEALED CLUSTER WORK START WORKLOAD   beside the load
  crosscheck.py logs   SEALED CLUSTER HOST > WORK/HOST.logs on each machine, after the load
  crosscheck.py check  SEALED CLUSTER WORK                  with every machine's data and logs in CLUSTER
"""
import collections, glob, hashlib, json, os, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor

step, sealed, cluster, *rest = sys.argv[1:]
genesis = f"{cluster}/genesis.json"
processes = json.load(open(f"{cluster}/cluster.json"))["processes"]
MARK = "price-and-amount-in-the-clear"


def run(*args, stdin=None):
    return subprocess.run([sealed, *args], input=stdin, capture_output=True)


def profile(member):
    return f"--profile={cluster}/members/{member}"


def each(do, items):
    with ThreadPoolExecutor(6) as pool:
        return list(pool.map(do, items))


def submit(work, start, workload):
    start = int(start)
    end = start + sum(p["seconds"] for p in json.load(open(workload))["phases"])

    def member(m):
        time.sleep(max(0, start + 2 + m / 2 - time.time()))  # after the lab's first trade
        trades = []
        while time.time() < end:
            t = dict(author=f"m{m}", to=f"m{m + 4}", body=(MARK + os.urandom(16).hex()) * 33, tries=0)
            while "receipt" not in t and time.time() < end + 30:
                t["tries"] += 1  # a short timeout, so that many are left in doubt and sent again
                r = run("submit", profile(t["author"]), "--to", t["to"], "--ref", str(len(trades)), "--timeout=4s", "-", stdin=t["body"].encode())
                if r.returncode == 0:
                    t["receipt"] = r.stdout.decode()
            trades.append(t)
            time.sleep(2)
        return trades

    json.dump(sum(each(member, range(4)), []), open(f"{work}/trades.json", "w"))


def logs(host):
    def node(p):
        log = run("log", "--genesis", genesis, "--node", p["address"])
        found = dict(node=p["name"], lines=log.stdout.count(b"\n"), sha256=hashlib.sha256(log.stdout).hexdigest(), error=log.stderr.decode()[:200])
        if int(p["name"][1:]) < 32:
            audit = run("audit", "--genesis", genesis, "--node", p["address"])
            found["audit"] = "ok" if audit.returncode == 0 else audit.stderr.decode()[:200]
        return found

    print(json.dumps(each(node, [p for p in processes if p["host"] == host and p["seat"] >= 0])))


def check(work):
    trades = json.load(open(f"{work}/trades.json"))
    nodes = [n for f in glob.glob(f"{work}/*.logs") for n in json.load(open(f))]
    usual, agreeing = collections.Counter(n["sha256"] for n in nodes).most_common(1)[0]
    for name in (n["node"] for n in nodes if n["sha256"] == usual):
        log = run("log", "--genesis", genesis, "--node", next(p["address"] for p in processes if p["name"] == name)).stdout
        if hashlib.sha256(log).hexdigest() == usual:
            break
    order = dict(line.split()[:2] for line in log.decode().splitlines())

    def trade(t):
        receipt = json.loads(t["receipt"])
        read = lambda member: run("read", profile(member), receipt["id"])
        stranger = read(f"m{(int(t['author'][1:]) + 1) % 4}")
        return dict(
            receipts_verified=run("verify", "--genesis", genesis, "-", stdin=t["receipt"].encode()).returncode == 0,
            at_their_position=order.get(str(receipt["position"])) == receipt["id"],
            read_by_author=read(t["author"]).stdout.decode() == t["body"],
            read_by_counterparty=read(t["to"]).stdout.decode() == t["body"],
            refused_to_a_stranger=not stranger.stdout and b"not_authorized" in stranger.stderr)

    results = each(trade, [t for t in trades if "receipt" in t])
    grep = lambda *args: subprocess.run(["grep", "-rl", *args], capture_output=True, text=True, env={"LC_ALL": "C", "PATH": os.environ["PATH"]}).stdout.split()
    printed = glob.glob(f"{cluster}/processes/*/log")
    print(json.dumps(dict(
        trades=len(trades), sent_more_than_once=sum(t["tries"] > 1 for t in trades), receipts=len(results),
        **{k: sum(r[k] for r in results) for k in results[0]},
        positions=len(order), distinct_ids=len(set(order.values())),
        logs=len(nodes), logs_identical=agreeing, other_logs=[n for n in nodes if n["sha256"] != usual],
        audits_passed=sum(n.get("audit") == "ok" for n in nodes), audits_failed={n["node"]: n["audit"] for n in nodes if n.get("audit", "ok") != "ok"},
        files_with_a_trades_text=grep("-F", MARK, f"{cluster}/data/", *printed), control_found_the_text=bool(grep("-F", MARK, f"{work}/trades.json")),
        logs_with_a_panic=grep("-E", "^(panic|fatal error): ", *printed)), indent=1))


dict(submit=submit, logs=logs, check=check)[step](*rest)
