#!/usr/bin/env python3
"""A day-ahead market. It takes bids off the ledger, and is the other party of one deal with each house for each quarter of an hour.

Usage: market.py DATABASE serve AGENT_URL TOKEN_FILE HOST:PORT PUBLIC_URL
       market.py DATABASE bids DAY
       market.py DATABASE close DAY

`bids` counts the houses that have bid for a day, and `close` ends the bidding and fixes the prices. Either may run beside `serve`,
and any of them may be killed and run again.
"""

import hmac
import json
import re
import secrets
import sqlite3
import sys
import threading
from contextlib import closing, suppress
from datetime import datetime, timedelta, timezone
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from calls import Agent, Refused

QUARTERS, QUARTER = 96, timedelta(minutes=15)
MAX_BID_WH = 10_000
OFFER_LIFE = timedelta(minutes=90)

# The grid's tariffs, in millionths for a kWh, at which the market sells what the houses have over and buys what they lack.
FEED_IN, RETAIL = 80_000, 320_000


def prices(supply: int, demand: int) -> tuple[int, int]:
    """Returns what sellers get and buyers pay in one quarter. What houses sell each other goes at the middle of the two tariffs,
    and the larger side shares the tariff for the rest. So no house does worse than with the grid, and the market breaks even."""
    middle, matched = (FEED_IN + RETAIL) // 2, min(supply, demand)
    sellers_get = (matched * middle + (supply - matched) * FEED_IN) // supply if supply else middle
    buyers_pay = -(-(matched * middle + (demand - matched) * RETAIL) // demand) if demand else middle
    return sellers_get, buyers_pay


def check_open(day: str) -> None:
    """A house dates its key for a quarter two days before that quarter, and cannot accept an offer until that time has come."""
    opens = datetime.fromisoformat(day + "T00:00:00Z") - timedelta(days=1)
    if datetime.now(timezone.utc) < opens:
        raise ValueError(f"the market for {day} opens at {stamp(opens)}")


class Book:
    """All that the market must remember."""

    def __init__(self, path: str) -> None:
        self.path = path
        self.run("CREATE TABLE IF NOT EXISTS settings (name PRIMARY KEY, value)")
        self.run("CREATE TABLE IF NOT EXISTS bids (day, house, amounts, PRIMARY KEY (day, house))")
        self.run("CREATE TABLE IF NOT EXISTS closed (day PRIMARY KEY, at)")
        self.run("CREATE TABLE IF NOT EXISTS keys (house PRIMARY KEY, key)")
        self.run("INSERT OR IGNORE INTO settings VALUES ('secret', ?), ('cursor', 0)", secrets.token_bytes())

    def run(self, statement: str, *values: Any) -> list[Any]:
        with closing(sqlite3.connect(self.path, timeout=60)) as database, database:
            return database.execute(statement, values).fetchall()

    def setting(self, name: str) -> Any:
        return self.run("SELECT value FROM settings WHERE name = ?", name)[0][0]

    def token(self, house: str) -> str:
        """Follows from the key with which the house last joined, so that an earlier holder of its name or key can bid no more."""
        key = "".join(" " + key for (key,) in self.run("SELECT key FROM keys WHERE house = ?", house))
        return house + ":" + hmac.digest(self.setting("secret"), (house + key).encode(), "sha256").hex()

    def bid(self, day: str, house: str, amounts: list[int]) -> None:
        """A house may change its bid until the day is closed. A later one is ignored, so a repeat does no harm."""
        check_open(day)
        self.run("INSERT OR REPLACE INTO bids SELECT ?, ?, ? WHERE NOT EXISTS (SELECT * FROM closed WHERE day = ?)", day, house, json.dumps(amounts), day)

    def bids(self, day: str) -> dict[str, list[int]]:
        return {house: json.loads(amounts) for house, amounts in self.run("SELECT house, amounts FROM bids WHERE day = ?", day)}

    def close(self, day: str) -> None:
        check_open(day)
        self.run("INSERT OR IGNORE INTO closed VALUES (?, ?)", day, stamp(datetime.now(timezone.utc)))


def stamp(time: datetime) -> str:
    return f"{time:%Y-%m-%dT%H:%M:%SZ}"


def offers(book: Book, agent: Agent, day: str, closed_at: str, house: str) -> list[Any]:
    """Signs a house's offers. Their keys and terms follow from the closed book, so a repeat gives the same deals."""
    bids, signed = book.bids(day), []
    for i, wh in enumerate(bids.get(house, [])):
        if wh == 0:
            continue
        column = [amounts[i] for amounts in bids.values()]
        sellers_get, buyers_pay = prices(sum(n for n in column if n > 0), -sum(n for n in column if n < 0))
        start = datetime.fromisoformat(day + "T00:00:00Z") + i * QUARTER
        proposal = {
            "to": house, "side": "buy" if wh > 0 else "sell", "amount_wh": abs(wh), "price_millionths_per_kwh": sellers_get if wh > 0 else buyers_pay,
            "start": stamp(start), "end": stamp(start + QUARTER), "expires": stamp(datetime.fromisoformat(closed_at) + OFFER_LIFE),
        }
        signed.append(agent.call("/v1/offers", proposal, key=f"at:{closed_at}/{house}/{day}/{i}"))
    return signed


def welcome(book: Book, agent: Agent, url: str) -> None:
    """Tells each member that writes to the market where to bid, and gives it a token. The ledger has shown who that member is."""
    for letter in agent.letters(after=book.setting("cursor")):
        house = letter["author_name"]
        book.run("INSERT OR REPLACE INTO keys VALUES (?, ?)", house, letter["author"])
        try:
            agent.call(f"/v1/trades?to={house}", {"url": url, "token": book.token(house)}, key=f"welcome/{house}/{letter['id']}")
        except Refused as refusal:
            print(f"{house} gets no welcome: {refusal}", file=sys.stderr)
        book.run("UPDATE settings SET value = ? WHERE name = 'cursor'", letter["position"])


def serve(book: Book, agent_url: str, token_file: str, address: str, url: str) -> None:
    agent, signing = Agent(agent_url, token_file), threading.Semaphore(8)

    class Desk(BaseHTTPRequestHandler):
        timeout = 30

        def decide(self) -> tuple[int, Any]:
            body = self.rfile.read(min(int(self.headers.get("Content-Length", 0)), 4096))
            token = self.headers.get("Authorization", "").removeprefix("Bearer ")
            house, request = token.partition(":")[0], re.fullmatch(r"(GET|POST) /days/(\d{4}-\d\d-\d\d)/(bid|offers)", f"{self.command} {self.path}")
            if not hmac.compare_digest(token.encode(), book.token(house).encode()):
                return 401, {"code": "bad_token"}
            if request is None:
                return 404, {"code": "not_found"}
            day = request[2]
            if request[3] == "bid":
                amounts = json.loads(body)
                if not isinstance(amounts, list) or len(amounts) != QUARTERS or not all(type(wh) is int and abs(wh) <= MAX_BID_WH for wh in amounts):
                    raise ValueError(f"a bid is {QUARTERS} whole numbers of at most {MAX_BID_WH} Wh")
                book.bid(day, house, amounts)
                return 200, {}
            for (closed_at,) in book.run("SELECT at FROM closed WHERE day = ?", day):
                with signing:
                    return 200, offers(book, agent, day, closed_at, house)
            return 202, {}

        def do_GET(self) -> None:
            try:
                status, answer = self.decide()
            except ValueError as error:
                status, answer = 400, {"code": "malformed", "message": str(error)}
            except Refused as refusal:
                status, answer = 422, {"code": refusal.code, "message": str(refusal)}
            with suppress(ConnectionError):  # the house will ask again
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps(answer).encode())

        do_POST = do_GET

    host, _, port = address.rpartition(":")
    ThreadingHTTPServer.request_queue_size = 256
    threading.Thread(target=ThreadingHTTPServer((host, int(port)), Desk).serve_forever, daemon=True).start()
    welcome(book, agent, url)


if __name__ == "__main__":
    match sys.argv[1:]:
        case [database, "serve", agent_url, token_file, address, url]:
            serve(Book(database), agent_url, token_file, address, url)
        case [database, "bids", day]:
            print(len(Book(database).bids(day)))
        case [database, "close", day]:
            try:
                Book(database).close(day)
            except ValueError as error:
                sys.exit(str(error))
        case _:
            sys.exit(__doc__)
