"""The steps of a run that are the same on one machine and on many."""
import glob, json, os, subprocess, time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from machine import sh, write

HERE, PARTS = os.path.dirname(os.path.abspath(__file__)), 3
T = TypeVar("T")
U = TypeVar("U")


def load(path: str) -> Any:
    with open(path) as f:
        return json.load(f)


def each(do: Callable[[T], U], items: Iterable[T]) -> list[U]:
    items = list(items)
    with ThreadPoolExecutor(max(1, len(items))) as pool:
        return list(pool.map(do, items))


def write_run(work: str, name: str, dealers: int, machines: int, seed: int | None, rate: int | None) -> tuple[Any, Any]:
    """Fits a run of runs/, whose counts are for 64 dealers on 32 machines, to a size. Returns its workload and its timetable."""
    workload, timetable = (load(f"{HERE}/runs/{name}.{part}.json") for part in ("workload", "timetable"))
    phase, third = workload["phases"][0], (dealers - 1) // 3
    workload["seed"], phase["rate"] = seed or workload["seed"], rate or phase["rate"]
    for f in workload["faults"]:
        if "count" in f and f["who"] != "gateways":
            f["count"] = max(1, f["count"] * dealers // 64)
    workload["bad_clients"]["victims"] = [1, third, third + 1, dealers]
    timetable["dead"] = timetable["dead"] * dealers // 64
    for f in timetable["faults"]:
        if "machines" in f:
            f["machines"] = sorted({i * machines // 32 for i in f["machines"]})
    # The lab's own faults must be over before the first loss of power, which would end their director.
    short = dict(workload, phases=[dict(phase, seconds=timetable["lab_faults_s"])])
    os.makedirs(work, exist_ok=True)
    for part, content in dict(workload=workload, timetable=timetable, short=short).items():
        write(f"{work}/{part}.json", json.dumps(content))
    return workload, timetable


def admit(sealed: str, cluster: str) -> None:
    """Admits the members of members.py. That is a decree, so the ledger must be running."""
    ledger = "--genesis genesis.json --roster roster.json"
    sh(f"""set -e; mkdir ours
        for m in b0 b1 b2 b3 b4 b5 b6 b7 regulator; do
            {sealed} member init --profile ours/$m; cp members/m0/profile.toml ours/$m/; {sealed} member card --profile ours/$m --name $m > $m.card
        done
        {sealed} authority propose admit-member {ledger} --out p.json *.card
        for k in 0 1; do {sealed} authority sign {ledger} --key authority/key$k p.json; done
        {sealed} authority apply {ledger} p.json; rm *.card p.json
        for m in ours/*; do cp roster.json $m/; done""", cwd=cluster)


def boot(spawn: Callable[[str], subprocess.Popen[bytes]], lab: str, cluster: str, host: str, data: str, workload: Any) -> None:
    """Starting clears a process's orders, so a liar's are put back."""
    liars = {path: o for path in glob.glob(f"{cluster}/processes/*/orders.json") if (o := load(path)).get("liar")}
    phase = workload["phases"][0]
    assert not spawn(f"{lab} start --dir {cluster} --host {host} --data {data} --tap-every {max(1, phase['seconds'] * phase['rate'] // 1000)}").wait()
    for path, o in liars.items():
        write(path + ".tmp", json.dumps(dict(o, serial=o["serial"] + 10)))
        os.rename(path + ".tmp", path)


def load_commands(programs: str, cluster: str, work: str, start: int, host: str) -> list[str]:
    """The parts of the lab's load, of which the last follows settlement, and members.py."""
    common = f"--dir {cluster} --workload {work}/workload.json --start {start} --parts {PARTS}"
    parts = [f"{programs}/sealed-lab load {common} --part {k} --{'no-' * (k < PARTS)}settle > {work}/{k}.record" for k in range(PARTS + 1)]
    return parts + [f"python3 {HERE}/members.py {programs}/sealed {cluster} {work} {start} {work}/timetable.json {host}"]


def await_resharing(logs: list[str], seconds: float) -> None:
    """Returns 0.1 s after the first of these logs says that a re-sharing has begun, or once the time is up."""
    until, files = time.monotonic() + seconds, [open(path) for path in logs]
    for log in files:
        log.seek(0, os.SEEK_END)
    while time.monotonic() < until and not any('"dealing: ' in log.read() for log in files):
        time.sleep(0.01)
    time.sleep(0.1)


def status(sealed: str, cluster: str) -> Any:
    return json.loads(subprocess.run([sealed, "status", f"--genesis={cluster}/genesis.json", "--json"], capture_output=True).stdout)


def await_rest(sealed: str, cluster: str) -> list[int]:
    """Waits until the committee has stood still for longer than the grace, and returns the epoch and the height."""
    last: list[int] = []
    since = began = time.monotonic()
    while time.monotonic() - since < 17 and time.monotonic() - began < 150:
        now = status(sealed, cluster)
        if (tip := [now["epoch"], now["height"]]) != last:
            last, since = tip, time.monotonic()
        time.sleep(1)
    return last


def check_command(lab: str, cluster: str, work: str) -> str:
    """Lists the trades of members.py for the lab, and returns the command of its check."""
    write(f"{work}/outside", "".join(t["id"] + "\n" for t in load(f"{work}/members.json")["trades"] if "id" in t))
    return f"GOMAXPROCS=$(nproc) {lab} check --dir {cluster} --workload {work}/workload.json --outside {work}/outside --unmetered --json {work}/*.record > {work}/lab.json"


def judge(work: str) -> int:
    """Has crosscheck.py judge, prints its verdict, and returns 1 if the run failed."""
    with open(f"{work}/crosscheck.json", "w") as verdict:
        failed = subprocess.run(["python3", f"{HERE}/crosscheck.py", "judge", work, f"{work}/timetable.json", f"{work}/lab.json"], stdout=verdict).returncode
    lab = load(f"{work}/lab.json")
    print(f"{lab['saved']} of {lab['due']} saved")
    for what, figure in ("keys", "slowest_secrets_ms"), ("key shares, with their 10 s of grace", "slowest_ms"):
        print(f"slowest erasures of {what}, in ms:", *(e[figure] for e in lab.get("erasures") or []))
    print(*load(f"{work}/crosscheck.json")["failed"], "FAILED" if failed else "PASSED", sep="\n")
    return failed
