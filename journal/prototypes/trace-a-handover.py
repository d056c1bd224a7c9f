"""Runs sealed-lab on a workload with one handover, and prints each second around it.

    trace-a-handover.py BIN_DIR OUT_DIR [--profile] ARGUMENTS_OF_RUN...
"""
import json, os, re, subprocess, sys, threading, time, urllib.request
from collections import Counter, defaultdict
from typing import TypedDict


class Process(TypedDict):
    name: str
    monitor: str


bin_dir, out, *args = sys.argv[1:]
profile = args[0] == "--profile"
args = args[profile:]
os.makedirs(out)
called = int(json.load(open(args[args.index("--workload") + 1]))["faults"][0]["at_s"])
lab = subprocess.Popen([f"{bin_dir}/sealed-lab", "run", "--json", "--no-taps", "--dir", f"{out}/c", *args],
                       stdout=open(f"{out}/report.json", "w"), stderr=subprocess.PIPE, text=True)
assert lab.stderr
progress = lab.stderr
log = open(f"{out}/log", "w")
for line in progress:
    log.write(line)
    if " at=5s " in line:
        break
start = time.time() - 5
threading.Thread(target=lambda: log.writelines(progress), daemon=True).start()
processes: list[Process] = json.load(open(f"{out}/c/cluster.json"))["processes"]
gateways = [p for p in processes if p["name"][0] == "g"]
nodes = [p for p in processes if p["name"][0] == "n"]


def get(p: Process, path: str) -> bytes:
    try:
        return bytes(urllib.request.urlopen(f"http://{p['monitor']}{path}", timeout=30).read())
    except OSError:
        return b""


def take_profile(p: Process, name: str, at: int) -> None:
    time.sleep(max(0, start + at - time.time()))
    if data := get(p, "/debug/pprof/profile?seconds=9"):
        open(f"{out}/{name}-{p['name']}.prof", "wb").write(data)


if profile:
    for p in nodes[::max(1, len(nodes) // 14)]:
        for name, at in (("calm", called - 11), ("handover", called)):
            threading.Thread(target=take_profile, args=(p, name, at)).start()

roles: dict[str, str] = {}
for pid in filter(str.isdigit, os.listdir("/proc")):
    try:
        command = open(f"/proc/{pid}/cmdline").read() + os.readlink(f"/proc/{pid}/cwd")
    except OSError:
        continue
    if f"{out}/c" in command and int(pid) != os.getpid():
        role = re.search(r"processes/([ngo])", command)
        roles[pid] = role[1] if role else "c"


def sample() -> tuple[dict[str, float], str]:
    sums: dict[str, float] = defaultdict(float)
    for pid, role in roles.items():
        try:
            fields = open(f"/proc/{pid}/stat").read().rsplit(")")[-1].split()
        except OSError:
            continue
        sums[role] += (int(fields[11]) + int(fields[12])) / 100
    fields = open("/proc/stat").readline().split()
    sums["idle"], sums["disk"], sums["steal"] = (int(fields[i]) / 100 for i in (4, 5, 8))
    beats: Counter[str] = Counter()
    for g in gateways:
        text = get(g, "/metrics").decode()
        for beat in re.findall(r"^sealed_gateway_beat_seconds 0\.(\d)", text, re.M):
            beats[beat] += 1
        sums["blocks"] = max([sums["blocks"], *map(float, re.findall(r"^sealed_gateway_height (\S+)", text, re.M))])
        for kind, stage, value in re.findall(r'^sealed_gateway_stage_seconds_(sum|count)\{stage="(\w+)"\} (\S+)', text, re.M):
            sums[stage + kind] += float(value)
    return sums, "/".join(str(beats[b]) for b in "124")


rows: dict[int, str] = {}
last: dict[str, float] = {}
for second in range(called - 2, called + int(os.environ.get("AFTER", 16))):
    time.sleep(max(0, start + second - time.time()))
    sums, beats = sample()
    if last:
        d = {k: sums[k] - last[k] for k in sums}
        stages = [1000 * d.get(s + "sum", 0) / max(1, d.get(s + "count", 0)) for s in ("signatures", "acks", "block")]
        rows[second - 1] = (f"{beats} {d['blocks']:.0f} " + " ".join(f"{x:.0f}" for x in stages) + "|"
                            + " ".join(f"{d.get(k, 0):.0f}" for k in ("n", "g", "o", "c", "idle", "disk", "steal")))
    last = sums
lab.wait()
r = json.load(open(f"{out}/report.json"))
print("s p50 p99 late|beats blocks sig acks block|cores:n g o c idle disk steal")
for second, row in rows.items():
    s = r["seconds"][min(second, len(r["seconds"]) - 1)]
    print(f"{second} {s['p50_ms']:.0f} {s['p99_ms']:.0f} {s['late_p99_ms']:.0f}|{row}")
print(f"worst {r['worst_window_p99_ms']} heard {r.get('heard_p99_ms')} saved {r['saved']}/{r['due']} violations {len(r['violations'])}",
      [(h["at_ms"], h["pause_ms"]) for h in r["handovers"]], r.get("setbacks"),
      [round(s["slowest_mean_ms"]) for s in r["time"]["steps"]])
