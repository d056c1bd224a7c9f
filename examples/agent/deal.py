#!/usr/bin/env python3
"""Makes a deal between two members' agents, and waits until the seller hears of it.

Usage: deal.py SELLER_URL SELLER_PROFILE BUYER_NAME BUYER_URL BUYER_PROFILE

It needs only Python's standard library. Each request that signs or saves has a dated key, so a second run makes no second deal.
"""

import json
import os
import sys
from collections.abc import Iterator
from contextlib import closing
from datetime import datetime, timedelta, timezone
from http.client import HTTPConnection
from pathlib import Path
from typing import Literal, Optional, TypedDict, cast
from urllib.parse import urlencode, urlsplit


class Proposal(TypedDict):
    to: str
    side: Literal["sell", "buy"]
    amount_wh: int
    price_millionths_per_kwh: int
    start: str
    end: str


class Receipt(TypedDict):
    id: str
    position: int


class Deal(TypedDict):
    seller: str
    buyer: str
    amount_wh: int


class Item(Receipt, total=False):
    deal: Deal


class AgentError(Exception):
    """An error with its stable code. After a status of 503, repeat the request under the same key."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.status, self.code = status, code


class Queued(Exception):
    """The trade is not saved yet. The agent keeps trying, and a repeat under the same key gets the receipt."""


class Agent:
    def __init__(self, url: str, profile: str) -> None:
        self.address = urlsplit(url).netloc
        self.token = Path(profile, "agent.token").read_text().strip()

    def save(self, key: str, to: str, body: bytes, wait_s: int = 120) -> Receipt:
        query = urlencode({"to": to, "wait": wait_s})
        return cast(Receipt, json.loads(self._call(f"/v1/trades?{query}", key, body)))

    def read(self, trade_id: str) -> bytes:
        return self._call(f"/v1/trades/{trade_id}")

    def offer(self, key: str, proposal: Proposal) -> bytes:
        """Returns a signed offer, to hand to the other party as it is."""
        return self._call("/v1/offers", key, json.dumps(proposal).encode())

    def accept(self, key: str, offer: bytes, wait_s: int = 120) -> Receipt:
        return cast(Receipt, json.loads(self._call(f"/v1/deals?wait={wait_s}", key, offer)))

    def inbox(self, after: int = 0, wait_s: int = 60) -> Iterator[Item]:
        """Yields the member's trades after a position, and then each new one as it is saved."""
        while True:
            page = json.loads(self._call(f"/v1/inbox?after={after}&wait={wait_s}"))
            yield from page["items"]
            after = page["cursor"]

    def _call(self, path: str, key: Optional[str] = None, body: Optional[bytes] = None) -> bytes:
        headers = {"Authorization": f"Bearer {self.token}"}
        if key is not None:
            headers["Idempotency-Key"] = key
        # Unlike urllib, this never hands the token to a proxy that the environment names.
        with closing(HTTPConnection(self.address, timeout=360)) as connection:
            connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
            answer = response.read()
        if response.status == 202:
            raise Queued(f"{key} is waiting in the outbox")
        if response.status != 200:
            problem = json.loads(answer)
            raise AgentError(response.status, problem["code"], problem["message"])
        return answer


def key_prefix(path: Path) -> str:
    """Returns the beginning of a dated key. Its time is stored before the first attempt, so that every retry has the same key."""
    if not path.exists() or path.stat().st_size == 0:
        with path.open("w") as file:
            file.write(datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ"))
            file.flush()
            os.fsync(file.fileno())
    return f"at:{path.read_text()}/"


def main(seller_url: str, seller_profile: str, buyer_name: str, buyer_url: str, buyer_profile: str) -> None:
    seller, buyer = Agent(seller_url, seller_profile), Agent(buyer_url, buyer_profile)
    made = key_prefix(Path(seller_profile, "example-deal.made"))

    reading = seller.save(made + "reading-3", buyer_name, b"the meter stands at 1204 kWh")
    print(buyer.read(reading["id"]).decode())

    # Delivery goes by the key's time too, so that a retry has the same terms.
    start = datetime.strptime(made, "at:%Y-%m-%dT%H:%M:%S%z/").replace(minute=0, second=0) + timedelta(hours=3)
    proposal = Proposal(
        to=buyer_name, side="sell", amount_wh=5000, price_millionths_per_kwh=-1500,
        start=start.isoformat(), end=(start + timedelta(minutes=15)).isoformat(),
    )
    receipt = buyer.accept(made + "auction-10", seller.offer(made + "auction-10", proposal))
    for item in seller.inbox(after=reading["position"]):
        if item["id"] == receipt["id"]:
            deal = item["deal"]
            print(f"{deal['seller']} sold {deal['buyer']} {deal['amount_wh']} Wh")
            break


if __name__ == "__main__":
    if len(sys.argv) != 6:
        sys.exit(__doc__)
    main(*sys.argv[1:])
