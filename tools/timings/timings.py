#!/usr/bin/env python3
"""Times each feature through each of its interfaces, on a new cluster. Prints the median of each, in milliseconds.

  timings.py BIN FOLDER DEALERS MEMBERS TRADES BYTES

BIN has sealed, sealed-agent and timings (go build -o BIN/ ./cmd/... ./internal/lab/timings), and FOLDER is new.
Build clients/typescript first. MEMBERS are admitted and TRADES are saved, and then single trades have BYTES.
"""

import json
import os
import shutil
import statistics
import subprocess
import sys
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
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

Agent = Callable[[str, Optional[bytes]], bytes]


def sealed(args: str, stdin: bytes = b"") -> bytes:
    done = subprocess.run([programs / "sealed", *args.split()], cwd=folder, input=stdin, capture_output=True)
    if done.returncode != 0:
        raise RuntimeError(f"sealed {args}: {done.stderr.decode()}")
    return done.stdout


def go(step: str, n: int) -> bytes:
    return subprocess.check_output([programs / "timings", folder, step, str(n)])


def timed(feature: str, interface: str, run: Callable[[], bytes], runs: int = 5) -> bytes:
    times = []
    for _ in range(runs):
        began = time.monotonic()
        result = run()
        times.append(time.monotonic() - began)
    print(f"{feature}\t{interface}\t{statistics.median(times) * 1000:.1f}", flush=True)
    return result


def command(feature: str, args: str, stdin: bytes = b"", runs: int = 5) -> bytes:
    return timed(feature, "command", lambda: sealed(args, stdin), runs)


def admit(feature: str, cards: bytes) -> None:
    (folder / "cards").write_bytes(cards)
    command(f"{feature}: propose", f"authority propose admit-member {LEDGER} --out proposal cards", runs=1)
    command(f"{feature}: sign", f"authority sign {LEDGER} --key authority/key0 proposal", runs=1)
    sealed(f"authority sign {LEDGER} --key authority/key1 proposal")
    command(f"{feature}: apply", f"authority apply {LEDGER} proposal", runs=1)
    (folder / "proposal").unlink()


def commands() -> None:
    receipt = command("submit", "submit --profile members/m0 --to m1 -", body)
    trade = json.loads(receipt)["id"]
    assert command("read", f"read --profile members/m1 {trade}") == body
    assert json.loads(command("lookup", f"lookup --profile members/m0 {trade}"))["id"] == trade
    command("verify", "verify --genesis genesis.json -", receipt)
    command("prove", f"prove --profile members/m0 {trade}")
    offer = "deal offer --profile members/m0 --to m1 --sell --wh 5 --price 7 --start 2027-06-01T12:00:00Z --minutes 60"
    timed("deal", "command", lambda: sealed("deal accept --profile members/m1 -", sealed(offer)))
    assert command("find", "find --profile members/m2", runs=3).count(b"\n") == deals
    assert command("settle", "settle --profile members/settlement", runs=3).count(b"\n") >= trades
    assert command("inbox", "inbox --profile members/m2 --json", runs=3).count(b"\n") == deals
    assert b"\nm2," in command("statement", "statement --profile members/settlement --month 2027-06 --zone UTC", runs=3)
    command("decrees", "decrees --genesis genesis.json", runs=3)
    command("audit", "audit --genesis genesis.json --node n0", runs=3)


@contextmanager
def agent(name: str) -> Iterator[Agent]:
    profile = folder / "members" / name
    with subprocess.Popen([programs / "sealed-agent", "--profile", profile, "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            address = process.stdout.readline().strip().split("//")[1]
            token = (profile / "agent.token").read_text().strip()

            def call(path: str, data: Optional[bytes]) -> bytes:
                headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": str(uuid.uuid4())}
                with closing(HTTPConnection(address)) as connection:
                    connection.request("GET" if data is None else "POST", f"/v1/{path}", data, headers)
                    response = connection.getresponse()
                    answer = response.read()
                assert response.status == 200, answer
                return answer

            yield call
        finally:
            process.terminate()


def whole_inbox(party: Agent) -> bytes:
    after, more, items = 0, True, []
    while more:
        page = json.loads(party(f"inbox?after={after}", None))
        after, more = page["cursor"], page["more"]
        items += [item["id"] for item in page["items"]]
    return " ".join(items).encode()


def agents() -> None:
    with agent("m0") as author, agent("m1") as reader, agent("m2") as party:
        trade = json.loads(timed("submit", "agent", lambda: author("trades?to=m1", body)))["id"]
        assert timed("read", "agent", lambda: reader(f"trades/{trade}", None)) == body
        timed("lookup", "agent", lambda: author(f"trades/{trade}/receipt", None))
        disclosure = timed("prove", "agent", lambda: author(f"trades/{trade}/disclosure", None))
        timed("verify", "agent", lambda: reader("verify", disclosure))
        start, end = (time.strftime("%Y-%m-%dT%H:00:00Z", time.gmtime(time.time() + hours * 3600)) for hours in (1, 2))
        offer = dict(to="m1", side="sell", amount_wh=5, price_millionths_per_kwh=7, start=start, end=end)
        timed("deal", "agent", lambda: reader("deals", author("offers", json.dumps(offer).encode())))
        assert len(timed("inbox", "agent", lambda: whole_inbox(party), 3).split()) == deals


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
        subprocess.run(["node", Path(__file__).with_name("once.mjs"), folder, str(size)], check=True)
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
