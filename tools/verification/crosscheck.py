#!/usr/bin/env python3
"""A second check of a run, which shares no code with the lab or the system. It holds what members.py and watch.py recorded against the promises.

  crosscheck.py ask   SEALED CLUSTER WORK            after the load, while the cluster runs
  crosscheck.py few   SEALED CLUSTER WORK DEALERS    when only that many dealers are left alive
  crosscheck.py dark  SEALED CLUSTER WORK            when no node is left alive, and some gateways lie
  crosscheck.py judge WORK TIMETABLE LAB_REPORT      prints the verdict, and exits with 1 if anything failed

WORK holds members.json, struck.json, and each machine's HOST.seen and HOST.end. The limits in `judge` were fixed before the runs.
"""
import base64, collections, glob, hashlib, json, os, socket, subprocess, sys
from concurrent.futures import ThreadPoolExecutor

load = lambda path: json.load(open(path))
GRACE_LIMIT, PARTITION_LIMIT, BLACKOUT_LIMIT, HEARING_LIMIT = 15, 10, 60, 75  # seconds


class Cluster:
    def __init__(self, sealed, folder, work):
        self.sealed, self.folder, self.genesis = sealed, folder, f"--genesis={folder}/genesis.json"
        self.members = load(f"{work}/members.json")
        self.trades = [t for t in self.members["trades"] if "receipt" in t]

    def run(self, *args, stdin=None):
        return subprocess.run([self.sealed, *args], input=stdin, capture_output=True, text=True)

    def read(self, member, trade, timeout="30s"):
        return self.run("read", f"--profile={self.folder}/ours/{member}", "--timeout", timeout, trade["id"])

    def settle(self):
        """Rebuilds every trade. Returns the order as `sealed log` prints it, a hash of all contents, and how many of our own are right."""
        ours, order, contents, right = {t["id"]: t["body"].encode() for t in self.trades}, [], hashlib.sha256(), 0
        for line in subprocess.Popen(["timeout", "240", self.sealed, "settle", f"--profile={self.folder}/members/settlement"], stdout=subprocess.PIPE).stdout:
            t = json.loads(line)
            order.append(f"{t['position']} {t['id']}\n")
            contents.update(line)
            right += t["id"] in ours and base64.b64decode(t["data"]) == ours[t["id"]]
        return order, contents.hexdigest(), right


def each(do, items):
    with ThreadPoolExecutor(24) as pool:
        return list(pool.map(do, items))


def ask(sealed, folder, work):
    c = Cluster(sealed, folder, work)
    order, contents, right = c.settle()

    def trade(t):
        stranger = c.read(f"b{(int(t['author'][1:]) + 1) % 4}", t)
        forged = json.dumps(dict(json.loads(t["receipt"]), position=t["position"] + 1))
        return dict(
            receipts_verified=c.run("verify", c.genesis, "-", stdin=t["receipt"]).returncode == 0,
            forged_receipts_refused=c.run("verify", c.genesis, "-", stdin=forged).returncode == 1,
            at_their_position=order[t["position"] - 1:t["position"]] == [f"{t['position']} {t['id']}\n"],
            read_by_author=c.read(t["author"], t).stdout == t["body"],
            read_by_counterparty=c.read(t["to"], t).stdout == t["body"],
            refused_to_a_stranger=not stranger.stdout and "not_authorized" in stranger.stderr)

    results, sha = each(trade, c.trades), lambda text: hashlib.sha256(text.encode()).hexdigest()
    json.dump(dict(
        trades=dict({k: sum(r[k] for r in results) for k in results[0]}, right_in_settlement=right),
        positions=len(order), distinct_ids=len({line.split()[1] for line in order}), log=sha("".join(order)), contents=contents,
        gapless=all(line.startswith(f"{i + 1} ") for i, line in enumerate(order)),
        newcomers=[sha(c.run("log", c.genesis, "--node", n["address"]).stdout) for n in c.members["replaced"].values()],
        status=json.loads(c.run("status", c.genesis, "--json").stdout)), open(f"{work}/asked.json", "w"))


def few(sealed, folder, work, dealers):
    c = Cluster(sealed, folder, work)
    nodes = [p for p in load(f"{folder}/cluster.json")["processes"] if p["seat"] >= 0]
    enough = int(dealers) > (len({p["seat"] for p in nodes}) - 1) // 3

    def listens(address):
        host, port = address.rsplit(":", 1)
        with socket.socket() as s:
            return s.connect_ex((host, int(port))) == 0

    alive = sum(listens(n["address"]) for n in nodes + list(c.members["replaced"].values()))
    assert alive == int(dealers), f"{alive} nodes are alive"
    trades = c.trades if enough else c.trades[::len(c.trades) // 7][:8]
    reads = each(lambda t: c.read(t["to"], t, "30s" if enough else "8s").stdout, trades)
    json.dump(dict(
        enough=enough, nodes_alive=alive, tried=len(trades), answered=sum(map(bool, reads)),
        right=sum(r == t["body"] for r, t in zip(reads, trades)), contents=c.settle()[1] if enough else None), open(f"{work}/few{dealers}.json", "w"))


def dark(sealed, folder, work):
    """Reads until five errors quote a gateway that made up `throttled`, which it does by chance."""
    c, errors = Cluster(sealed, folder, work), []
    while sum(": throttled" in e.partition("[")[2] for e in errors) < 5 and len(errors) < 500:
        errors += each(lambda t: c.read(t["to"], t, "5s").stderr, (c.trades * 2)[:48])
    json.dump(errors, open(f"{work}/dark.json", "w"))


def judge(work, timetable, report):
    timetable, lab, members, asked = load(timetable), load(report), load(f"{work}/members.json"), load(f"{work}/asked.json")
    name = lambda path: os.path.basename(path).rsplit(".", 1)[0]
    seen = {name(f): [json.loads(line) for line in open(f) if line.endswith("}\n")] for f in glob.glob(f"{work}/*.seen")}
    ends = [load(f) for f in glob.glob(f"{work}/*.end")]
    processes = {p["name"]: p for e in ends for p in e["processes"]}
    honest = {n: p for n, p in processes.items() if "log" in p}
    machines = [seen[h] for h in sorted(seen, key=lambda h: min(int(n[1:]) for n in seen[h][0]["nodes"]))]
    failed, out = [], {}

    def hold(promise, ok, **figures):
        out.setdefault(promise, {}).update(figures)
        if not ok:
            failed.append(f"{promise}: {json.dumps(figures)[:600]}")

    hold("the lab's check", not lab["violations"] and not lab["unmet"] and lab["saved"] == lab["due"], violations=lab["violations"], unmet=lab["unmet"], due=lab["due"], saved=lab["saved"])
    absent = [k for k in timetable["lab_must_check"] if not lab["checked"].get(k)]
    hold("the lab's check", not absent, checks_that_did_not_run=absent)
    if not timetable["gateways_lie"]:
        hold("P17 no honest member is blamed", lab["honest_refused"] + lab["honest_throttled"] == 0, refused=lab["honest_refused"], throttled=lab["honest_throttled"])

    if "heard" in lab:  # the lab knows nothing of the faults from outside, so its figure covers the watchers of a lost office too
        slowest = lab["heard_p99_ms"]
        hold("P61 P64 hearing", lab["heard"] == lab["saved"] and slowest is not None and slowest <= 1000 * HEARING_LIMIT, heard=lab["heard"], worst_window_p99_ms=slowest, outages=lab.get("outages"))

    trades = members["trades"]
    hold("P1 P3 P7 P8 the members' trades", not members["errors"] and set(asked["trades"].values()) == {len(trades)},
         sent=len(trades), sent_more_than_once=sum(t["tries"] > 1 for t in trades), errors=members["errors"], **asked["trades"])
    hold("P5 one position", asked["gapless"] and asked["positions"] == asked["distinct_ids"] == lab["checked"]["positions"], positions=asked["positions"], distinct_ids=asked["distinct_ids"])
    liars = [n for n, p in processes.items() if p["liar"] and n.startswith("n")]
    others = [n for n, p in honest.items() if p["log"] != asked["log"]]
    audits = [p["audit"] for p in honest.values() if "audit" in p]
    hold("P4 one order", not others and len(honest) + len(liars) + timetable["dead"] == lab["nodes"], identical_logs=len(honest) - len(others), other_logs=others, liars=len(liars))
    hold("P4 one order", set(audits) == {"ok"}, audits=collections.Counter(audits))
    dead, panics = [n for n, p in processes.items() if not p["alive"]], [n for n, p in processes.items() if p["panics"]]
    hold("P19 nothing crashes", len(dead) == timetable["dead"] and not panics, dead=dead, panics=panics)
    text = [f for e in ends for f in e["files_with_text"]] + [n for n, p in processes.items() if p["text_in_log"]]
    hold("P10 no text in the open", not text, files=text)

    # Reads during the faults. No answer is allowed, but not a wrong one.
    silence, decrees = {"unavailable", "overloaded"}, {d["act"]: d for d in members["decrees"]}
    tally = lambda reads: collections.Counter(r["got"] for r in reads)
    got = tally(r for r in members["reads"] if r["party"])
    hold("P6 P7 reads right after a receipt", got["right"] and set(got) <= silence | {"right"}, got=got)
    if all("ended" in decrees.get(act, {}) for act in ("issue-grant", "revoke-grant")):  # if one was due and is missing, P24 fails
        issue, revoke, (first, last) = decrees["issue-grant"], decrees["revoke-grant"], members["grant"]
        inside = [r for r in members["reads"] if not r["party"] and first <= r["position"] <= last]
        for when, answer, reads in [
            ("before", "not_authorized", [r for r in inside if r["ended"] < issue["began"]]),
            ("in_force", "right", [r for r in inside if issue["ended"] < r["began"] and r["ended"] < revoke["began"]]),
            ("revoked", "not_authorized", [r for r in inside if revoke["ended"] + 2 < r["began"]]),
            ("outside_its_range", "not_authorized", [r for r in members["reads"] if not r["party"] and not first <= r["position"] <= last]),
        ]:
            unproved = {"unconfirmed"} if answer == "not_authorized" else set()  # a refusal takes a quorum
            hold("P8 a grant", tally(reads)[answer] and set(tally(reads)) <= silence | unproved | {answer}, **{when: tally(reads)})
    hold("P24 decrees", len(members["decrees"]) >= len(timetable["decrees"]) and all("ended" in d and d["refused_with_one_signature"] for d in members["decrees"]), decrees=[(d["act"], d["began"], d.get("ended")) for d in members["decrees"]])
    if "replace-node" in decrees:
        states = {p["name"]: p["state"] for p in asked["status"]["processes"]}
        new = {n["name"]: states.get(n["name"], "") for n in members["replaced"].values()}
        hold("P24 replaced nodes", not set(members["replaced"]) & set(states) and all(s.endswith(", ready") for s in new.values()) and set(asked["newcomers"]) == {asked["log"]}, newcomers=new)

    # A round's handover lasts from when an honest node is first seen at it until one is in that round.
    views = [(s["t"], v) for m in machines for s in m for n, v in s["nodes"].items() if n in honest and "round" in v]
    never = float("inf")
    calls = sorted([(f["began_ms"] / 1000, never) for f in lab.get("faults") or [] if f["kind"] == "handover"] + [(d["began"], d.get("ended", never)) for d in members["decrees"] if d["act"] == "call-round"])
    sat = lambda number: min((t for t, v in views if v["round"] >= number), default=None)
    # Each call is owed a round of its own, unless it was confirmed while the call before it still waited for an earlier handover to end.
    # Such calls make one draw, as docs/spec/handover.md says.
    handovers, owed = [], 1
    for call, confirmed in calls:
        shares_a_draw = owed > 2 and confirmed < (sat(owed - 1) or 0)
        owed += not shares_a_draw
        handovers.append((round(call, 1), sat(owed)))
    hold("P13 handovers finish", all(end and end - call < 100 for call, end in handovers))
    handovers = [(min((t for t, v in views if call < t and not v["idle"]), default=call), end) for call, end in handovers]
    hold("P13 handovers finish", True, begun_and_closed=handovers, epochs=asked["status"]["epoch"])

    # The grace runs while a node is running, has a later committee's block, and still keeps the secrets or the key shares.
    closed, kept = {int(e): h for p in honest.values() for e, h in p["closed"].items()}, collections.Counter()
    for m in machines:
        for n in m[0]["nodes"].keys() & honest.keys():
            spent = {}
            for before, s in zip(m, m[1:]):
                v, w = before["nodes"][n], s["nodes"][n]
                if "height" in v and w["alive"]:
                    step = s["t"] - before["t"]
                    spent = {e: spent.get(e, 0) + (step if step < 3 else 0) for e in w["secrets"] + w["key_shares"] if v["height"] > closed.get(e, float("inf"))}
                    for e in spent:
                        kept[n, e] = max(kept[n, e], spent[e])
    longest = [(n, e, round(s, 1)) for (n, e), s in kept.most_common(3)]
    hold("P12 erasure", longest and 8 < longest[0][2] <= GRACE_LIMIT, erasures_timed=len(kept), longest=longest)
    epoch = asked["status"]["epoch"]
    left = [n for n, p in honest.items() if any(e < epoch for e in p["keys_on_disk"])]
    hold("P12 erasure", not left and any(p["keys_on_disk"] for p in honest.values()), retired_keys_searched_for=sum(e < epoch for p in honest.values() for e in p["keys_seen"]), found_on=left)

    # Each fault from outside must show in the watchers' records.
    struck_by = {(f["kind"], f["at_s"]): f for f in load(f"{work}/struck.json")}
    rate, effects = lab["due"] / timetable["seconds"], []
    resumed = lambda t: next((round(i + 1 - t, 1) for i, s in enumerate(lab["seconds"]) if i >= int(t) and s["saved"] > rate / 4), None)
    for f in timetable["faults"]:
        kind, a, b = f["kind"], f["at_s"], f["at_s"] + f["for_s"]
        struck = [[s for s in machines[i] if a - 14 < s["t"] < b + (30 if kind == "blackout" else 12)] for i in f.get("machines", range(len(machines)))]
        gaps = [max(((y["t"] - x["t"], x, y) for x, y in zip(m, m[1:]) if x["t"] < b and y["t"] > a), key=lambda g: g[0], default=(0, m[0], m[0])) for m in struck]
        e, limit = dict(kind=kind, at_s=a, amid_a_handover=any(begun < b and a < (end or b) for begun, end in handovers)), None
        if kind in ("power_loss", "blackout", "pause"):
            new = [all(v["pid"] != x["nodes"][n]["pid"] for n, v in m[-1]["nodes"].items()) for (_, x, _), m in zip(gaps, struck)]
            back = [all(v["pid"] == x["nodes"][n]["pid"] for n, v in y["nodes"].items()) for _, x, y in gaps]
            e.update(took_effect=all(back if kind == "pause" else new) and min(g[0] for g in gaps) > 1, until=max(y["t"] for _, _, y in gaps))
            if kind == "blackout":
                e["resumed_after_s"], limit = resumed(b), BLACKOUT_LIMIT  # from when the power is back
                e["took_effect"] &= any(not s["saved"] for s in lab["seconds"][a:b + 1])
        elif kind.endswith("partition"):
            deaf = [s["t"] for m in struck for s in m if s["deaf"] >= len(machines) * 3 / 8 and a < s["t"] < b + 4] or [a]
            e.update(took_effect=max(deaf) - min(deaf) > f["for_s"] / 2, until=max(deaf), resumed_after_s=resumed(max(deaf)))
            limit = PARTITION_LIMIT
        elif kind == "full_disk":
            victims = [n for m in struck for n in m[0]["nodes"]]
            e["took_effect"] = all(any(s["free"] < 1 << 20 for s in m) for m in struck)
            stopped = [n for m in struck for n in m[0]["nodes"] if any(not s["nodes"][n]["alive"] for s in m if a < s["t"])]
            hold("P19 a full disk stops a node", stopped == victims, victims=len(victims), stopped=len(stopped), with_that_error=sum(processes[n]["stopped_for_space"] > 0 for n in victims))
        elif kind == "slow_disk":
            spans = [[s for s in m if a + 3 < s["t"] < b - 1] for m in struck]
            e["writes_a_second"] = [round((m[-1]["writes"] - m[0]["writes"]) / (m[-1]["t"] - m[0]["t"])) for m in spans]
            e["took_effect"] = max(e["writes_a_second"]) <= 12.5 * len(machines[0][0]["nodes"])
        elif kind == "clock":
            e["by_s"] = f["by_s"]
            walls = lambda m, n: [s["nodes"][n]["wall"] for s in m if "wall" in s["nodes"][n]]
            e["took_effect"] = all(any(abs(wall - walls(machines[i], n)[0] - f["by_s"]) < 1 for wall in walls(m, n)) for m, i in zip(struck, f["machines"]) for n in m[0]["nodes"])
        elif kind == "archive_lost":  # that of the last machine, whose nodes must have come to depend on it
            refill = struck_by[kind, a]["refill"]
            e["volumes_dropped_before"] = max(v.get("dropped_volumes", 0) for s in machines[-1] if s["t"] < a for v in s["nodes"].values())
            e["took_effect"] = bool(refill["files_lost"] and e["volumes_dropped_before"])
            hold("P55 a lost archive refills", not refill["still_missing"], **refill)
            hold("the archive is whole when the ledger comes to rest", not struck_by[kind, a]["missing_at_rest"], missing=struck_by[kind, a]["missing_at_rest"])
        elif kind == "gateway_clock":
            e["took_effect"] = max(abs(ahead - f["by_s"]) for ahead in struck_by[kind, a]["ahead_s"]) < 2
        if f.get("site"):  # one of four, so the other three must go on saving, and end a handover
            fewest = min(sum(s["saved"] for s in lab["seconds"][t:t + 10]) for t in range(a, b - 9))
            handed_over = any(a < begun and end and end < b for begun, end in handovers)
            hold("P70 a lost site", fewest > 10 * rate / 4 and handed_over >= (kind == "site_partition"), **{f"{kind} at {a}": dict(fewest_saved_in_10_s=fewest, handed_over=handed_over)})
        if "bytes_lost" in struck_by[kind, a]:  # the harness has seen the processes die, and an unsynced write of its own vanish
            e["bytes_lost_by_nodes"] = sum(struck_by[kind, a]["bytes_lost"])
        if not all(struck_by[kind, a].get("vanished", [])):
            e["took_effect"] = False
        effects.append(e)
        hold("faults took effect", e.get("took_effect", True) and e["amid_a_handover"] >= f.get("amid", False), last=e)
        if limit:
            hold("P18 saving resumes", e["resumed_after_s"] is not None and e["resumed_after_s"] <= limit, **{f"{kind} at {a}": e["resumed_after_s"]})
    out["faults took effect"] = effects
    blackout = [f["at_s"] for f in timetable["faults"] if f["kind"] == "blackout"]
    if liars and blackout:
        since = {n: m[-1]["nodes"][n]["lies"] - [s for s in m if s["t"] < blackout[0]][-1]["nodes"][n]["lies"] for m in machines for n in m[0]["nodes"] if n in liars}
        hold("liars went on after the blackout", any(since.values()), liars=len(since), lied=sum(map(bool, since.values())))

    # Any two votes count as a lie of the twins. But if any had a seat, some must propose two blocks, as must each that was sure of a turn.
    doubled = {n: processes[n]["double_proposals"] for n in liars if processes[n]["liar"] == "twins"}
    if doubled:
        seated = collections.defaultdict(list)
        for n, v in ((n, v) for m in machines for s in m for n, v in s["nodes"].items() if n in doubled and v["lies"] and v.get("dealer")):
            seated[n, v["epoch"]].append(v["height"])
        sure = sorted({n for (n, _), heights in seated.items() if max(heights) - min(heights) > lab["dealers"]})
        hold("twins proposed two ways", (not seated or any(doubled.values())) and all(doubled[n] for n in sure), double_proposals=doubled, sure_of_a_turn=sure)

    rounds = [load(path) for path in sorted(glob.glob(f"{work}/few*.json"))]
    if timetable["few"]:
        hold("P7 a bare threshold of dealers", len(rounds) == 2)
    for f in rounds:
        same = f.pop("contents") == asked["contents"]
        hold("P7 a bare threshold of dealers", f["right"] == f["tried"] and same if f["enough"] else not f["answered"], **{f"{f.pop('nodes_alive')} nodes alive": dict(f, settlement_identical=same)})
    if timetable["few"] and timetable["gateways_lie"]:
        errors = load(f"{work}/dark.json")
        got, misled = collections.Counter(e.removeprefix("sealed: ").split(":")[0] for e in errors), sum(": throttled" in e.partition("[")[2] for e in errors)
        hold("P15 no gateway picks a read's error", misled and set(got) <= silence, got=got, called_throttled_by_a_liar=misled)

    print(json.dumps(dict(run=lab["workload"], failed=failed, **out), indent=1))
    sys.exit(bool(failed))


dict(ask=ask, few=few, dark=dark, judge=judge)[sys.argv[1]](*sys.argv[2:])
