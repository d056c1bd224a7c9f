#!/usr/bin/env python3
"""Watches one machine's nodes from outside while the faults strike, and sums the machine up afterwards.

  watch.py live CLUSTER HOST ZERO >> HOST.seen   ZERO is the load's start on this machine's monotonic clock
  watch.py end  CLUSTER HOST SEALED HOST.seen > HOST.end
  watch.py keys CLUSTER HOST                     prints the keys that it finds now, for a test

It only records. crosscheck.py judges. Start `live` again after a power loss, and keep its output off the nodes' disk.
"""
import glob, hashlib, json, os, re, socket, struct, subprocess, sys, time, urllib.request
from concurrent.futures import ThreadPoolExecutor
from email.utils import parsedate_to_datetime

step, cluster, host, *rest = sys.argv[1:]
everyone = json.load(open(f"{cluster}/cluster.json"))["processes"]
local = [p for p in everyone if p["host"] == host]
nodes = [p for p in local if p["seat"] >= 0]
MARK = "price-and-amount-in-the-clear"
TICK, PORT = 0.25, 8098


def read(path):
    try:
        return open(path, "rb").read()
    except OSError:
        return b""


def own(p, name):
    return read(f"{cluster}/processes/{p['name']}/{name}")


def secrets(p):
    """The epochs in a node's files of secrets, each with its storage key and vault share."""
    found = {}
    for path in glob.glob(f"{cluster}/data/{p['name']}/secrets*") + glob.glob(f"{cluster}/processes/{p['name']}/key.secrets*"):
        data, at = read(path), 81
        if len(data) < at or data[4] != 2:  # it is gone, overwritten, or not yet written
            continue
        for _ in range(struct.unpack_from(">I", data, 77)[0]):
            epoch, has_shares = struct.unpack_from(">Q", data, at)[0], data[at + 166]
            found.setdefault(epoch, []).extend([data[at + 70:at + 102].hex()] + [data[at + 171:at + 203].hex()] * has_shares)
            at += 167 + 68 * has_shares
    return found


def look(p):
    seen = dict(pid=own(p, "pid").decode().strip(), secrets=secrets(p))
    seen["key_shares"] = [int(path.rsplit("-", 1)[1]) for path in glob.glob(f"{cluster}/data/{p['name']}/keyshares/epoch-*")]
    seen["alive"] = bool(seen["pid"] and read(f"/proc/{seen['pid']}/cmdline"))
    seen["lies"] = json.loads(own(p, "effect.json") or "{}").get("lies", 0)
    try:
        reply = urllib.request.urlopen(f"http://{p['monitor']}/metrics", timeout=2)
        seen["wall"] = round(parsedate_to_datetime(reply.headers["Date"]).timestamp() - time.monotonic(), 1)  # the node's clock, against one that nobody sets
        text = reply.read().decode()
        seen.update({k: int(float(v)) for k, v in re.findall(r"^sealed_(?:node|archive)_(height|epoch|round|dealer|vault_share|dropped_volumes) (\S+)", text, re.M)})
        seen["idle"] = 'phase="idle"} 1' in text
    except Exception:
        pass
    return seen


def live(zero):
    peers = sorted({socket.gethostbyname(p["host"]) for p in everyone if p["seat"] >= 0})
    beat, heard, known = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), {}, set()
    beat.bind((socket.gethostbyname(host), PORT))
    beat.setblocking(False)
    pool, device = ThreadPoolExecutor(len(nodes)), os.stat(f"{cluster}/data/").st_dev
    drive = f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat"
    while True:
        seen = dict(zip((p["name"] for p in nodes), pool.map(look, nodes)))
        now = time.monotonic() - float(zero)
        try:
            for peer in peers:
                beat.sendto(b".", (peer, PORT))
            while True:
                heard[beat.recvfrom(1)[1][0]] = now
        except OSError:
            pass
        for s in seen.values():  # each key is written down once
            keys = {k for ks in s["secrets"].values() for k in ks} - known
            s["keys"] = {k: e for e, ks in s["secrets"].items() for k in ks if k in keys}
            s["secrets"] = list(s["secrets"])
            known |= keys
        disk = os.statvfs(f"{cluster}/data/")
        print(json.dumps(dict(t=round(now, 2), free=disk.f_bavail * disk.f_frsize, writes=int(read(drive).split()[4]),
                              deaf=sum(now - heard.get(peer, now) > 1 for peer in peers), nodes=seen)), flush=True)
        time.sleep(TICK)


def end(sealed, record):
    run = lambda *args: subprocess.run(args, capture_output=True, env=dict(os.environ, LC_ALL="C"))
    samples = [json.loads(line) for line in read(record).splitlines() if line.endswith(b"}")]

    def process(p):
        log = own(p, "log").decode(errors="replace")
        found = dict(name=p["name"], liar=json.loads(own(p, "orders.json") or "{}").get("liar"), alive=look(p)["alive"],
                     panics=len(re.findall(r"^(panic|fatal error): ", log, re.M)), text_in_log=MARK in log,
                     double_proposals=json.loads(own(p, "effect.json") or "{}").get("double_proposals", 0),
                     stopped_for_space=len(re.findall(r"^(?!the tap).*no space left", log, re.M)),
                     closed={int(e) - 1: int(h) for e, h in re.findall(r'"a new committee sits","epoch":(\d+),"round":\d+,"height":(\d+)', log)})
        if p["seat"] < 0 or found["liar"] or not found["alive"]:
            return found
        ask = ["--genesis", f"{cluster}/genesis.json", "--node", p["address"]]
        order = run(sealed, "log", *ask)
        found.update(log=hashlib.sha256(order.stdout).hexdigest(), error=order.stderr.decode()[:200])
        if p is nodes[-1]:
            audit = run(sealed, "audit", *ask)
            found["audit"] = "ok" if audit.returncode == 0 else audit.stderr.decode()[:200]
        keys = {k: e for s in samples for k, e in s["nodes"][p["name"]]["keys"].items() if k != "00" * 32}
        found["keys_seen"], found["keys_on_disk"] = sorted(keys.values()), [0] * bool(own(p, "founding.key"))
        for path in glob.glob(f"{cluster}/data/{p['name']}/**", recursive=True):
            data = read(path)
            found["keys_on_disk"] += [e for k, e in keys.items() if bytes.fromhex(k) in data]
        return found

    with ThreadPoolExecutor(2) as pool:
        processes = list(pool.map(process, local))
    print(json.dumps(dict(processes=processes, files_with_text=run("grep", "-rlF", MARK, f"{cluster}/data/").stdout.decode().split())))


def keys():
    print(json.dumps({p["name"]: secrets(p) for p in nodes}))


dict(live=live, end=end, keys=keys)[step](*rest)
