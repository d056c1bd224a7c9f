"""HTTP for the market's programs. Every request that they make is safe to repeat, so this repeats it until it is answered."""

import json
import random
import time
from collections.abc import Iterator
from contextlib import closing
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any, Optional
from urllib.parse import urlsplit


class Refused(Exception):
    """An answer that a repeat would not change."""

    def __init__(self, answer: bytes) -> None:
        super().__init__(answer.decode().strip())
        self.code: str = json.loads(answer)["code"]


class Server:
    def __init__(self, url: str, token: str) -> None:
        self.url, self.token = urlsplit(url), token

    def call(self, path: str, body: Any = None, key: Optional[str] = None) -> Any:
        """Posts the body as JSON, or gets the path if there is none. It waits out 202, which means not yet, and any outage."""
        headers = {"Authorization": f"Bearer {self.token}"} | ({"Idempotency-Key": key} if key else {})
        connect = HTTPSConnection if self.url.scheme == "https" else HTTPConnection
        pause = 0.2
        while True:
            try:
                with closing(connect(self.url.netloc, timeout=120)) as connection:
                    connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
                    response = connection.getresponse()
                    status, answer = response.status, response.read()
                if status == 200:
                    return json.loads(answer)
                if status not in (202, 409, 502, 503, 504):
                    raise Refused(answer)
            except (OSError, HTTPException, json.JSONDecodeError):  # the last is an answer that was cut short
                pass
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, 5)


class Agent(Server):
    def __init__(self, url: str, token_file: str) -> None:
        super().__init__(url, Path(token_file).read_text().strip())
        self.name: str = self.call("/v1/member")["name"]

    def letters(self, after: int) -> Iterator[dict[str, Any]]:
        """Yields the plain trades that other members have sent since a position, and waits for more."""
        while True:
            page = self.call(f"/v1/inbox?after={after}&wait=60&read_expired=true")
            yield from (item for item in page["items"] if item["kind"] == "other" and item["author_name"] != self.name)
            after = page["cursor"]
