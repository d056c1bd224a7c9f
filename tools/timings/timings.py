#!/usr/bin/env python3
"""Times each feature through each of its interfaces, on a new cluster. Prints the median of each, in milliseconds.

  timings.py BIN FOLDER DEALERS MEMBERS TRADES BYTES

BIN has sealed, sealed-agent and timings (go build -o BIN/ ./cmd/... ./internal/lab/timings), and FOLDER is new.
Build clients/typescript first. MEMBERS are admitted and TRADES are saved, and then single trades have BYTES.
"""

import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from datetime import datetime, timezone
from http.client import HTTPConnection
from pathlib import Path
from typing import Optional

if len(sys.argv) != 7:
    sys.exit(__doc__)
programs, folder = (Path(arg).resolve() for arg in sys.argv[1:3])
dealers, members, trades, size = map(int, sys.argv[3:])
deals = (trades + 9) // 10
body = os.urandom(size)
LEDGER = "--genesis genesis.json --roster roster.json"
FEW, MANY = 3, 7  # how often a feature is timed if it covers the ledger, and if it concerns one trade
JUNE = "--month 2027-06 --zone UTC"

Agent = Callable[[str, Optional[bytes]], bytes]


def sealed(args: str, stdin: bytes = b"") -> bytes:
    done = subprocess.run([programs / "sealed", *args.split()], cwd=folder, input=stdin, capture_output=True)
    if done.returncode != 0:
        raise RuntimeError(f"sealed {args}: {done.stderr.decode()}")
    return done.stdout


def go(step: str, n: int) -> bytes:
    return subprocess.check_output([programs / "timings", folder, step, str(n)])


def dated_key() -> str:
    return f"at:{datetime.now(timezone.utc):%Y-%m-%dT%H:%M:%SZ}/{uuid.uuid4()}"


def timed(feature: str, interface: str, run: Callable[[], bytes], runs: int = MANY) -> bytes:
    times = []
    for _ in range(runs):
        time.sleep(random.uniform(0, 0.1))  # so that the calls do not fall in step with the ledger's beat
        began = time.monotonic()
        result = run()
        times.append(time.monotonic() - began)
    print(f"{feature}\t{interface}\t{statistics.median(times) * 1000:.1f}", flush=True)
    return result


def command(feature: str, args: str, stdin: bytes = b"", runs: int = MANY) -> bytes:
    return timed(feature, "command", lambda: sealed(args, stdin), runs)


@contextmanager
def running(program: str, *args: str) -> Iterator[Iterator[bytes]]:
    """Gives the lines that a program prints, and ends it afterwards."""
    with subprocess.Popen([programs / program, *args], cwd=folder, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            yield process.stdout
        finally:
            process.terminate()


def admit(feature: str, cards: bytes) -> None:
    (folder / "cards").write_bytes(cards)
    command(f"{feature}: propose", f"authority propose admit-member {LEDGER} --out proposal cards", runs=1)
    command(f"{feature}: sign", f"authority sign {LEDGER} --key authority/key0 proposal", runs=1)
    sealed(f"authority sign {LEDGER} --key authority/key1 proposal")
    command(f"{feature}: apply", f"authority apply {LEDGER} proposal", runs=1)
    (folder / "proposal").unlink()


def deals_by_command() -> None:
    def deal() -> bytes:
        offer = sealed(f"deal offer --profile members/m0 --ref {dated_key()} --to m1 --sell --wh 5 --price 7 --start 2027-06-01T12:00:00Z --minutes 60")
        return sealed(f"deal accept --profile members/m1 --ref {dated_key()} -", offer)

    timed("deal", "command", deal)
    with running("sealed", *"inbox --profile members/m0 --json --follow".split()) as heard:
        def deal_and_hear() -> bytes:
            trade = json.loads(deal())["id"]
            return next(line for line in heard if json.loads(line)["id"] == trade)

        deal_and_hear()  # the watch is now open, and has caught up
        timed("deal and hear", "command", deal_and_hear)


def commands() -> None:
    receipt = command("submit", "submit --profile members/m0 --to m1 -", body)
    trade = json.loads(receipt)["id"]
    assert command("read", f"read --profile members/m1 {trade}") == body
    assert json.loads(command("lookup", f"lookup --profile members/m0 {trade}"))["id"] == trade
    command("verify", "verify --genesis genesis.json -", receipt)
    command("prove", f"prove --profile members/m0 {trade}")
    deals_by_command()
    assert command("find", "find --profile members/m2", runs=FEW).count(b"\n") == deals
    assert command("settle", "settle --profile members/settlement", runs=FEW).count(b"\n") >= trades
    assert command("inbox", "inbox --profile members/m2 --json", runs=FEW).count(b"\n") == deals
    assert command("catch up", f"inbox --profile members/m2 --json --follow --until {datetime.now(timezone.utc).isoformat()}", runs=FEW).count(b"\n") == deals
    assert b"\nm2," in command("own statement", f"statement --profile members/m2 --member m2 {JUNE}")
    assert b"\nm2," in command("statement", f"statement --profile members/settlement {JUNE}")
    command("decrees", "decrees --genesis genesis.json", runs=FEW)
    command("audit", "audit --genesis genesis.json --node n0", runs=FEW)


@contextmanager
def agent(name: str) -> Iterator[Agent]:
    profile = folder / "members" / name
    with running("sealed-agent", "--profile", str(profile), "--listen", "127.0.0.1:0") as printed:
        address = next(printed).decode().strip().split("//")[1]
        token = (profile / "agent.token").read_text().strip()

        def call(path: str, data: Optional[bytes]) -> bytes:
            headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": dated_key()}
            with closing(HTTPConnection(address)) as connection:
                connection.request("GET" if data is None else "POST", f"/v1/{path}", data, headers)
                response = connection.getresponse()
                answer = response.read()
            assert response.status == 200, answer
            return answer

        yield call


def whole_inbox(party: Agent, options: str = "") -> bytes:
    after, more, items = 0, True, []
    while more:
        page = json.loads(party(f"inbox?after={after}{options}", None))
        after, more = page["cursor"], page["more"]
        items += [item["id"] for item in page["items"]]
    return " ".join(items).encode()


def deals_by_agent(maker: Agent, taker: Agent) -> None:
    start, end = (time.strftime("%Y-%m-%dT%H:00:00Z", time.gmtime(time.time() + hours * 3600)) for hours in (1, 2))
    offer = dict(to="m1", side="sell", amount_wh=5, price_millionths_per_kwh=7, start=start, end=end)
    cursor = 0

    def deal() -> bytes:
        return taker("deals", maker("offers", json.dumps(offer).encode()))

    def deal_and_hear() -> bytes:
        nonlocal cursor
        trade = json.loads(deal())["id"]
        while True:
            page = json.loads(maker(f"inbox?after={cursor}&wait=60", None))
            cursor = page["cursor"]
            if any(item["id"] == trade for item in page["items"]):
                return b""

    timed("deal", "agent", deal)
    deal_and_hear()  # the watch is now open, and has caught up
    timed("deal and hear", "agent", deal_and_hear)


def agents() -> None:
    with agent("m0") as author, agent("m1") as reader:
        trade = json.loads(timed("submit", "agent", lambda: author("trades?to=m1", body)))["id"]
        assert timed("read", "agent", lambda: reader(f"trades/{trade}", None)) == body
        timed("lookup", "agent", lambda: author(f"trades/{trade}/receipt", None))
        disclosure = timed("prove", "agent", lambda: author(f"trades/{trade}/disclosure", None))
        timed("verify", "agent", lambda: reader("verify", disclosure))
        deals_by_agent(author, reader)
    with agent("m2") as party:
        assert len(timed("inbox", "agent", lambda: whole_inbox(party), FEW).split()) == deals
        assert len(timed("catch up", "agent", lambda: whole_inbox(party, "&wait=60"), 1).split()) == deals  # once, since the agent then holds them
        assert b'"m2"' in timed("own statement", "agent", lambda: party("statement?from=2027-06-01T00:00:00Z&to=2027-07-01T00:00:00Z", None))


def main() -> None:
    folder.mkdir()
    try:
        sealed(f"dev up --dir {folder} --dealers {dealers} --round 24h")
        *many, last = go("cards", members + 1).splitlines()
        admit("admit all", b"\n".join(many))
        admit("admit one more", last)
        timed("fill", "Go", lambda: go("fill", trades), 1)
        commands()
        print((go("once", size) + go("scan", trades)).decode(), end="", flush=True)
        subprocess.run(["node", Path(__file__).with_name("once.mjs"), folder, str(size), str(deals)], check=True)
        agents()
    finally:
        sealed(f"dev down --dir {folder}")
    mend()
    shutil.rmtree(folder)


def mend() -> None:
    with max((folder / "data/n0/history/log").glob("*.seg"), key=lambda path: path.stat().st_size).open("r+b") as segment:
        length = segment.seek(0, os.SEEK_END)
        segment.seek(length // 2)
        segment.write(bytes(length // 20))
    assert b"Mended" in command("mend", "mend --genesis genesis.json data/n0 data/n1 data/n2", runs=1)


main()
