#!/usr/bin/env python3
"""reasons.py LOG... says why targets of `make test` failed, in at most 30 lines. Each log is named for its target."""

import re
import sys
from collections import defaultdict
from pathlib import Path

LINES, WIDTH = 30, 400
TEST = re.compile(r"\s*(?:=== (?:RUN|CONT|NAME)|--- (PASS|SKIP|FAIL):) +(\S+)")
MESSAGE = re.compile(r"\s+\w+\.go:\d+:")
CRASH = re.compile(r"(panic|fatal error): ")
NOISE = re.compile(r"make(\[\d+\])?: |ok\s|\?\s|FAIL$|\s*$")


def failures(log: Path) -> dict[str, list[str]]:
    """Returns what each failed Go test said, and the start of any crash. With neither, it returns the log's end."""
    lines = [line for line in log.read_text(errors="replace").splitlines() if not NOISE.match(line)]
    said: dict[str, list[str]] = defaultdict(list)
    failed: dict[str, list[str]] = {}
    test = ""
    for i, line in enumerate(lines):
        if header := TEST.match(line):
            test = header[2]
            if header[1] == "FAIL":
                failed[test] = said[test]  # its messages come before this line with -v, and otherwise after
        elif MESSAGE.match(line):
            said[test].append(line.strip())
        elif line.startswith(" ") and said[test] and MESSAGE.match(lines[i - 1]):
            said[test][-1] += " | " + line.strip()
        elif CRASH.match(line):
            failed.setdefault("crashed", lines[i : i + 6])
    return {f"{log.name} {name}": why for name, why in failed.items() if why} or {" ".join([log.name, *failed]): lines[-LINES:]}


def main() -> None:
    found = {name: why for log in sys.argv[1:] for name, why in failures(Path(log)).items()}
    for name, why in list(found.items())[: LINES // 2]:
        room = max(LINES // len(found) - 1, 1)
        if len(why) > room:
            name += f" ({room} of {len(why)} lines)"
            why = why[: room // 2] + why[room // 2 - room :]
        print(f"FAILED {name}"[:WIDTH], *(f"    {line}"[:WIDTH] for line in why), sep="\n")


if __name__ == "__main__":
    main()
