#!/usr/bin/env python3
"""stalling_disk.py COMMAND... runs a command with TMPDIR on a new disk that stalls, as in journal/unsteady-tests.md.

The disk is an image inside a second one, which is frozen again and again. So syncs wait, and cached writes do not.
It needs root, loop devices, and room in /dev/shm.
"""

import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

CALM_S, THAWED_S, FROZEN_S = 15, 0.02, (0.25, 0.75)


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True)


@contextmanager
def disk(under: Path, size: str) -> Iterator[Path]:
    image, folder = under / "image", under / "disk"
    folder.mkdir()
    run("mkfs.ext4", "-q", image, size)
    run("mount", "-o", "loop", image, folder)
    try:
        yield folder
    finally:
        run("umount", "--lazy", folder)  # the inner loop device lets go of its image only later


def main() -> int:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as top, disk(Path(top), "12G") as outer, disk(outer, "11G") as inner:
        with subprocess.Popen(sys.argv[1:], env=os.environ | {"TMPDIR": str(inner)}) as command:
            time.sleep(CALM_S)
            while command.poll() is None:
                try:
                    run("fsfreeze", "--freeze", outer)
                    time.sleep(random.uniform(*FROZEN_S))
                finally:
                    run("fsfreeze", "--unfreeze", outer)
                time.sleep(THAWED_S)
        return command.returncode


if __name__ == "__main__":
    sys.exit(main())
