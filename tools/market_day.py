#!/usr/bin/env python3
"""Trades a generated day through examples/market while its processes are killed, bills it with a tenth of the deliveries short, and checks both.

Usage: market_day.py BIN FOLDER [HOUSES [SEED]]

BIN has sealed and sealed-agent, and FOLDER is new. It is kept, with every process's log and the invoices. It needs Linux.
The checks work from the generated day, and use none of the example's code.
"""

import csv
import io
import json
import math
import os
import random
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from fractions import Fraction
from pathlib import Path

if not 3 <= len(sys.argv) <= 5:
    sys.exit(__doc__)
programs, folder = (Path(arg).resolve() for arg in sys.argv[1:3])
house_count, seed = map(int, sys.argv[3:] + ["100", "1"][len(sys.argv) - 3 :])
example = Path(__file__).resolve().parent.parent / "examples" / "market"
houses = [f"house-{i}" for i in range(house_count)]
midnight = datetime.now(timezone.utc).replace(hour=0, minute=0, second=0, microsecond=0) + timedelta(days=1)
DAY, LEDGER = f"{midnight:%Y-%m-%d}", "--genesis genesis.json --roster roster.json"
STARTS = [f"{midnight + timedelta(minutes=15 * i):%Y-%m-%dT%H:%M:%SZ}" for i in range(96)]
MEAN_KILL_GAP_S, PATIENCE_S = 0.5, 1800
draws, faults = random.Random(seed), random.Random(seed)

Slot = tuple[str, str]  # a house, and the start of a quarter


def run(*command: object) -> str:
    done = subprocess.run([str(word) for word in command], cwd=folder, capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def sealed(args: str) -> str:
    return run(programs / "sealed", *args.split())


def require(holds: bool, failure: str) -> None:
    if not holds:
        raise AssertionError(failure)


def address(i: int, port: int) -> str:
    """Gives each process a loopback address of its own, so that it finds its port free after a kill."""
    return f"127.{1 + os.getpid() % 250}.{i // 250}.{1 + i % 250}:{port}"


def generate_day() -> list[int]:
    """Returns a house's surplus in each quarter. It has a base load, two peaks and appliances, and three in five have panels under passing clouds."""
    panels_w, base_w, clearness = draws.choice([0, 0, 3000, 6000, 12000]), draws.uniform(80, 400), draws.random()
    surplus = []
    for hour in (i / 4 for i in range(96)):
        clearness = min(1, max(0.1, clearness + draws.gauss(0, 0.1)))
        solar_w = panels_w * clearness * max(0, math.sin(math.pi * (hour - 5) / 15)) ** 2
        load_w = base_w + 500 * math.exp(-((hour - 7) ** 2)) + 900 * math.exp(-((hour - 19) ** 2) / 4) + (2000 if draws.random() < 0.05 else 0)
        surplus.append(round((solar_w - load_w) / 4))
    return surplus


def enroll(names: list[str]) -> None:
    (folder / "cards").mkdir()
    for name in names:
        profile = folder / "members" / name
        run(programs / "sealed-agent", "init", "--profile", profile, "--genesis", "genesis.json", "--roster", "roster.json")
        (folder / "cards" / f"{name}.card").write_text(run(programs / "sealed-agent", "card", "--profile", profile, "--name", name))
        (profile / "agent.token").write_text(os.urandom(16).hex())
    sealed(f"authority propose admit-member {LEDGER} --out proposal cards")
    for key in ("key0", "key1"):
        sealed(f"authority sign {LEDGER} --key authority/{key} proposal")
    sealed(f"authority apply {LEDGER} proposal")


class Fleet:
    """The processes that this script runs. A controller that has succeeded stays down, and any other exit but a kill is a failure."""

    def __init__(self) -> None:
        self.commands: dict[str, list[str]] = {}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.kills: Counter[str] = Counter()

    def start(self, name: str, *command: object) -> None:
        self.commands.setdefault(name, [str(word) for word in command])
        with open(folder / "logs" / f"{name}.log", "ab") as log:
            self.running[name] = subprocess.Popen(self.commands[name], cwd=folder, stdout=log, stderr=log, env=os.environ | {"PYTHONDONTWRITEBYTECODE": "1"})

    def stop(self, name: str) -> None:
        process = self.running.pop(name)
        process.kill()
        process.wait()

    def controllers(self) -> list[str]:
        for name, process in list(self.running.items()):
            if process.poll() is not None:
                require(process.returncode == 0 and name.startswith("controller"), f"{name} exited with {process.returncode}; see its log")
                del self.running[name]
        return [name for name in self.running if name.startswith("controller")]

    def kill_until(self, done: Callable[[], bool]) -> None:
        """Kills a working controller or its agent, or now and then the market, its agent or the office, and starts it again."""
        deadline = time.monotonic() + PATIENCE_S
        while not done():
            require(time.monotonic() < deadline, "the day did not end in time")
            time.sleep(faults.expovariate(1 / MEAN_KILL_GAP_S))
            working = self.controllers()
            if not working:
                continue
            controller = faults.choice(working)
            victim = faults.choices([controller, controller.replace("controller", "agent"), "market", "agent-market", "office"], [44, 44, 3, 3, 6])[0]
            self.stop(victim)
            self.start(victim)
            self.kills[victim.partition("-house")[0]] += 1


def start_office(fleet: Fleet, name: str, listen: str) -> None:
    """Runs an office of the cluster's member settlement on a database of its own."""
    shutil.copytree(folder / "members/settlement", folder / "members" / name)
    (folder / "members" / name / "office.toml").write_text(f'address = "{listen}"\n')
    (folder / f"{name}.toml").write_text(f'profile = "members/{name}"\ndatabase = "{name}.db"\nlisten = "{listen}"\n')
    fleet.start(name, programs / "sealed", "office", "--config", f"{name}.toml")


def trade(fleet: Fleet, forecasts: dict[str, list[int]]) -> None:
    (folder / "members/market/limits.toml").write_text(f"max_wh_per_quarter = {10_000 * house_count}\n")
    start_office(fleet, "office", address(0, 7440))
    for i, name in enumerate(["market", *houses]):
        shutil.copy(folder / "members/office/office.toml", folder / "members" / name)
        fleet.start(f"agent-{name}", programs / "sealed-agent", "--profile", f"members/{name}", "--listen", address(i, 7450))
        agent = (f"http://{address(i, 7450)}", f"members/{name}/agent.token")
        if name == "market":
            fleet.start(name, sys.executable, example / "market.py", "market.db", "serve", *agent, address(0, 7460), f"http://{address(0, 7460)}")
        else:
            (folder / "members" / name / "forecast.json").write_text(json.dumps(forecasts[name]))
            fleet.start(f"controller-{name}", sys.executable, example / "controller.py", *agent, "market", DAY, f"members/{name}/forecast.json")
    fleet.kill_until(lambda: int(run(sys.executable, "-B", example / "market.py", "market.db", "bids", DAY)) == house_count)
    run(sys.executable, "-B", example / "market.py", "market.db", "close", DAY)
    fleet.kill_until(lambda: not fleet.controllers())
    for name in [name for name in fleet.running if name != "office"]:
        fleet.stop(name)


def check_deals(surplus: dict[Slot, int]) -> dict[Slot, int]:
    """Reads the whole ledger with no office, and returns the price of each deal."""
    records = [json.loads(line) for line in sealed("settle --profile members/settlement").splitlines()]
    deals = [record["deal"] for record in records if record["kind"] == "deal"]
    pledges = sum(record["kind"] == "refused" for record in records)  # the market's agent saves one for each offer, which binds nobody
    require(pledges == len(deals), f"{len(deals)} offers took {pledges} pledges")
    others = Counter((record["kind"], record["author_name"], record["to_name"]) for record in records if record["kind"] not in ("deal", "refused"))
    greetings = Counter(pair for house in houses for pair in (("other", house, "market"), ("other", "market", house)))
    require(others == greetings, f"besides the deals and one greeting each way, the ledger has {others - greetings}, and lacks {greetings - others}")
    sold, prices = {}, {}
    for deal in deals:
        house, sign = (deal["seller"], 1) if deal["buyer"] == "market" else (deal["buyer"], -1)
        require((house, deal["start"]) not in sold, f"{house} has two trades for {deal['start']}")
        sold[house, deal["start"]], prices[house, deal["start"]] = sign * deal["amount_wh"], deal["price_millionths_per_kwh"]
    require(sold == {slot: wh for slot, wh in surplus.items() if wh}, "some house has traded more or less than its forecast")
    print(f"{len(deals)} deals in as many trades, with a pledge each, and {others.total()} trades to join. No house sold more than its surplus.", flush=True)
    return prices


def meter(surplus: dict[Slot, int]) -> dict[Slot, int]:
    """Writes the readings as a German spreadsheet would, and returns what each house is to be billed for. Some deliver more than they sold."""
    billed, lines = {}, ["Member;Start;Delivered (kWh)"]
    for (house, start), wh in surplus.items():
        fed_in = 0 if wh <= 0 else draws.randrange(wh) if draws.random() < 0.1 else wh + draws.choice([0, 0, 7])
        billed[house, start] = min(wh, fed_in)
        lines.append(f"{house};{datetime.fromisoformat(start):%d.%m.%Y %H:%M};{fed_in // 1000},{fed_in % 1000:03}")
    (folder / "readings.csv").write_text("\ufeff" + "\r\n".join(lines) + "\r\n")
    return billed


def adjust(fleet: Fleet) -> None:
    """Kills the command ever later, until it gets to its end."""
    args, wait_s = "deal adjust --profile members/office --zone UTC --interval 15m readings.csv", 0.2
    while True:
        fleet.start("adjust", programs / "sealed", *args.split())
        try:
            require(fleet.running["adjust"].wait(wait_s) == 0, "the adjustment failed; see its log")
            break
        except subprocess.TimeoutExpired:
            fleet.kills["adjust"] += 1
            wait_s *= 1.3
        finally:
            fleet.stop("adjust")
    require(len(sealed(args).splitlines()) == 1, "a repeat of the adjustment changes some deal")


def await_office(name: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            sealed(f"statement --profile members/{name} --day {DAY} --zone UTC")
            return
        except RuntimeError:
            require(time.monotonic() < deadline, f"{name} gives no statement")
            time.sleep(0.5)


def check_invoices(fleet: Fleet, surplus: dict[Slot, int], billed: dict[Slot, int], prices: dict[Slot, int]) -> None:
    records = [json.loads(line) for line in sealed("settle --profile members/settlement").splitlines()]
    short = sum(billed[slot] < surplus[slot] for slot in surplus)
    adjustments = sum(record["kind"] == "adjust" for record in records)
    require(adjustments == 2 * short, f"{short} short deliveries took {adjustments} trades")
    start_office(fleet, "second-office", address(0, 7441))
    await_office("second-office")
    for name, flags in (("statement", ""), ("items", "--items")):
        first, second = (sealed(f"statement --profile members/{office} --day {DAY} --zone UTC --as-of {len(records)} {flags}") for office in ("office", "second-office"))
        require(first == second, f"the two offices differ in the {name}")
        (folder / f"{name}.csv").write_text(first)
    run(sys.executable, "-B", example / "invoice.py", "statement.csv", "items.csv", "invoices")
    lines = {line["member"]: line for line in csv.DictReader(io.StringIO((folder / "statement.csv").read_text()))}
    for house in houses:
        values = [(billed[slot] > 0, abs(billed[slot]) * prices[slot]) for slot in prices if slot[0] == house]
        sold, bought = (Fraction(sum(value for sells, value in values if sells == side), 10**9) for side in (True, False))
        require((sold, bought) == tuple(Fraction(lines[house][column]) for column in ("sold_value", "bought_value")), f"the line of {house} is wrong")
        sold_cents, bought_cents = (math.floor(100 * value + Fraction(1, 2)) for value in (sold, bought))
        to_pay = bought_cents + (19 * bought_cents + 50) // 100 - sold_cents
        require(Decimal((folder / "invoices" / f"{house}.txt").read_text().split()[-1]) * 100 == to_pay, f"the invoice of {house} is wrong")
    print(f"{short} of {sum(wh > 0 for wh in surplus.values())} deliveries were short. Two offices print the same bytes, and all {house_count} invoices are right.")


def main() -> None:
    forecasts = {house: generate_day() for house in houses}
    surplus = {(house, start): wh for house in houses for start, wh in zip(STARTS, forecasts[house])}
    folder.mkdir()
    fleet = Fleet()
    try:
        sealed(f"dev up --dir {folder} --dealers 4 --round 1m")
        (folder / "logs").mkdir(exist_ok=True)
        enroll(["market", *houses])
        began = time.monotonic()
        trade(fleet, forecasts)
        print(f"Trading took {time.monotonic() - began:.0f} s.", flush=True)
        prices = check_deals(surplus)
        billed = meter(surplus)
        await_office("office")
        adjust(fleet)
        check_invoices(fleet, surplus, billed, prices)
    finally:
        print("Kills:", dict(fleet.kills))
        for name in list(fleet.running):
            fleet.stop(name)
        sealed(f"dev down --dir {folder}")


main()
