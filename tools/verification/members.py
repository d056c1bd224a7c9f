#!/usr/bin/env python3
"""Members and an authority that use only the `sealed` command, beside the lab's load. It records all that they send and get.

  members.py SEALED CLUSTER WORK START TIMETABLE HOST

CLUSTER/ours has the profiles of members that the lab does not know: b0 to b7, and a regulator. Nodes that replace others run on HOST.
"""
import json, os, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor

sealed, cluster, work, start, timetable, host = sys.argv[1:]
timetable = json.load(open(timetable))
now = lambda: round(time.time() - int(start), 2)
wait = lambda t: time.sleep(max(0, t - now()))
END, DRAIN, MARK = timetable["seconds"], 30, "price-and-amount-in-the-clear"
LEDGER = ["--genesis", f"{cluster}/genesis.json", "--roster", f"{cluster}/roster.json"]
record = dict(trades=[], reads=[], decrees=[], grant=None, replaced={}, errors=[])


def run(*args, stdin=None):
    return subprocess.run([sealed, *map(str, args)], input=stdin, capture_output=True, text=True)


def must(*args):
    r = run(*args)
    assert r.returncode == 0, (args, r.stderr)
    return r.stdout


def read(reader, trade):
    began = now()
    r = run("read", f"--profile={cluster}/ours/{reader}", "--timeout=6s", trade["id"])
    got = "right" if r.stdout == trade["body"] else "wrong" if r.stdout or r.returncode == 0 else r.stderr.removeprefix("sealed: ").split(":")[0]
    record["reads"].append(dict(reader=reader, party=reader in (trade["author"], trade["to"]), position=trade["position"], began=began, ended=now(), got=got, error=r.stderr[:600]))


def saved():
    return sorted((t for t in record["trades"] if "position" in t), key=lambda t: t["position"])


def trader(m):
    wait(1 + m / 4)
    while now() <= END:
        ref = must("key").strip()
        t = dict(author=f"b{m}", to=f"b{m + 4}", body=(MARK + os.urandom(16).hex()) * 33, tries=0, sent=now())
        record["trades"].append(t)
        while "receipt" not in t and now() < END + DRAIN:
            t["tries"] += 1  # a short timeout, so that many are left in doubt and sent again
            r = run("submit", f"--profile={cluster}/ours/b{m}", "--to", t["to"], "--ref", ref, "--timeout=4s", "-", stdin=t["body"])
            if r.returncode == 0:
                receipt = json.loads(r.stdout)
                t.update(receipt=r.stdout, id=receipt["id"], position=receipt["position"])
                read(t["to"], t)
        time.sleep(1)


def regulator(keen):
    """Tries the first twelve trades over and over. The grant is for the middle four, and the keen one tries only those."""
    wait(12)
    for turn in range(10**6):
        if now() > END:
            return
        if len(first := saved()[:12]) == 12:
            read("regulator", first[4 + turn % 4 if keen else turn * 5 % 12])
        time.sleep(0.3)


def decree(at, act, *args):
    wait(at - 5)
    proposal = f"{work}/proposal{len(record['decrees'])}.json"
    while (r := run("authority", "propose", act, *LEDGER, "--out", proposal, *args)).returncode:  # that fails the run, but the rest of it is still played
        record["errors"].append(f"proposing {act} at {now()}: {r.stderr[:300]}")
        assert now() < END
        time.sleep(1)
    for key in range(2):
        if key == 1:  # one holder is too few
            short = run("authority", "apply", *LEDGER, "--timeout=1s", proposal).returncode
        must("authority", "sign", *LEDGER, "--key", f"{cluster}/authority/key{key}", proposal)
    wait(at)
    entry = dict(act=act, began=now(), refused_with_one_signature=short != 0)
    record["decrees"].append(entry)
    must("authority", "apply", *LEDGER, proposal)
    entry["ended"] = now()


def replace(at):
    """Three dead nodes make way for new ones, which start on empty disks."""
    wait(at)
    status = json.loads(run("status", "--genesis", f"{cluster}/genesis.json", "--json").stdout)
    dead = [p["name"] for p in status["processes"] if "seat" in p and "silent" in p["state"]][:3]
    must("operator", "init", "--dir", f"{work}/newcomer", "--name", "newcomer")
    subprocess.run(["cp", f"{cluster}/genesis.json", f"{work}/newcomer/"], check=True)
    for i, old in enumerate(dead):
        new, address = f"new{i}", f"{host}:{9000 + i}"
        must("operator", "add-node", "--dir", f"{work}/newcomer", "--name", new, "--address", address)
        in_memory = "allow_folders_in_memory = true\n"  # which a cluster has if it was founded there
        if in_memory in open(f"{cluster}/processes/n0/config.toml").read():
            with open(f"{work}/newcomer/{new}/config.toml", "a") as config:
                config.write(in_memory)
        decree(0, "replace-node", "--descriptor", f"{work}/newcomer/descriptor.json", old, new)
        node = subprocess.Popen([sealed, "node", "--config", f"{work}/newcomer/{new}/config.toml"], stdout=subprocess.DEVNULL, stderr=open(f"{work}/{new}.log", "w"))
        record["replaced"][old] = dict(name=new, address=address, pid=node.pid)


def authority(_):
    key = must("member", "grant-key", f"--profile={cluster}/ours/regulator").strip()
    for d in timetable["decrees"]:
        if d["act"] == "issue-grant":
            wait(d["at_s"] - 5)
            record["grant"] = [saved()[4]["position"], saved()[7]["position"]]
            decree(d["at_s"], d["act"], "--from", record["grant"][0], "--to", record["grant"][1], key)
        elif d["act"] == "replace-node":
            replace(d["at_s"])
        else:
            decree(d["at_s"], d["act"], *[key] * (d["act"] == "revoke-grant"))


with ThreadPoolExecutor(7) as pool:
    jobs = [pool.submit(trader, m) for m in range(4)] + [pool.submit(regulator, i) for i in range(2)] + [pool.submit(authority, 0)]
record["errors"] += [repr(j.exception())[:400] for j in jobs if j.exception()]
json.dump(record, open(f"{work}/members.json", "w"))
