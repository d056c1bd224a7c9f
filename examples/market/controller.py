#!/usr/bin/env python3
"""A household's controller, which trades one day of its forecast with a market that it knows only by name.

Usage: controller.py AGENT_URL TOKEN_FILE MARKET DAY FORECAST

FORECAST is a JSON list of the Wh that the house has over, or lacks if negative, in each quarter of an hour from midnight UTC of DAY.
The controller may be killed at any moment and started again, even with another forecast, and makes one deal at most for each quarter.
It notes its progress in FORECAST.DAY, only to save time, so that file may be lost.
"""

import base64
import json
import sys
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

from calls import Agent, Refused, Server

QUARTER = timedelta(minutes=15)

# What the house would get from the grid and pay to it, in millionths for a kWh. It takes no deal that is worse.
FEED_IN, RETAIL = 80_000, 320_000


def find(agent: Agent, market: str) -> Server:
    """Asks the market on the ledger where it takes bids. The answer is the market's own, and only this house can read its token."""
    asked = agent.call(f"/v1/trades?to={market}", "join", key=f"{market}/join")
    welcome = next(letter for letter in agent.letters(after=asked["position"]) if letter["author_name"] == market)
    return Server(**json.loads(base64.b64decode(welcome["data"])))


def is_wanted(offer: dict[str, Any], house: str, market: str, forecast: dict[datetime, int]) -> bool:
    """The house trusts the market for nothing, so it holds each offer against its own forecast and prices."""
    start, price = datetime.fromisoformat(offer["start"]), offer["price_millionths_per_kwh"]
    if offer["kind"] != "deal" or offer["maker"] != market or datetime.fromisoformat(offer["end"]) != start + QUARTER:
        return False
    if offer["seller"] == house:
        return bool(offer["amount_wh"] <= forecast.get(start, 0) and price >= FEED_IN)
    return bool(offer["amount_wh"] <= -forecast.get(start, 0) and price <= RETAIL)


def key_for(start: datetime) -> str:
    """Names the quarter's one deal. The ledger saves one trade for a key, so not even a second offer can sell the same surplus twice.

    The key must follow from the quarter alone. It is dated two days before, and the market takes no bid until later than that.
    """
    return f"at:{start - timedelta(days=2):%Y-%m-%dT%H:%M:%SZ}/quarter"


def note(progress: Path, left: list[Any]) -> None:
    draft = progress.with_name(progress.name + ".new")
    draft.write_text(json.dumps(left))
    draft.replace(progress)


def main(agent_url: str, token_file: str, market: str, day: str, forecast_file: str) -> int:
    agent, amounts = Agent(agent_url, token_file), json.loads(Path(forecast_file).read_text())
    midnight, progress = datetime.fromisoformat(day + "T00:00:00Z"), Path(f"{forecast_file}.{day}")
    forecast = {midnight + i * QUARTER: wh for i, wh in enumerate(amounts)}
    try:
        left = json.loads(progress.read_text())
    except (FileNotFoundError, ValueError):
        desk = find(agent, market)
        try:
            desk.call(f"/days/{day}/bid", amounts)
        except Refused as refusal:
            print(f"the market has refused the bid of {agent.name}: {refusal}", file=sys.stderr)
            return 1
        left = desk.call(f"/days/{day}/offers")  # this waits until the day is closed
        note(progress, left)
    for offer in list(left):
        try:
            if is_wanted(offer, agent.name, market, forecast):
                agent.call("/v1/deals", offer, key=key_for(datetime.fromisoformat(offer["start"])))
            else:
                print(f"{agent.name} declines the offer for {offer['start']}", file=sys.stderr)
        except Refused as refusal:
            print(f"{agent.name} could not accept the offer for {offer['start']}: {refusal}", file=sys.stderr)
            continue
        left.remove(offer)
        note(progress, left)
    return 1 if left else 0


if __name__ == "__main__":
    if len(sys.argv) != 6:
        sys.exit(__doc__)
    sys.exit(main(*sys.argv[1:]))
