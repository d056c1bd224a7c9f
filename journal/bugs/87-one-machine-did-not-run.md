# 87. The documented `one_machine.py` did not run

**Status: fixed.**

**Found by.** The check of the promises on real processes, at 1724c7b.

**How it showed.** A review tried the commands in [verification.md](../../docs/verification.md). They ended with a traceback before any load. Past that point the script raised false alarms, and `watch.py` searched the disks for no key at all.

**Cause.** Nothing ran the script, and the system had moved on in five ways. A member's card needs genesis. Admitting a member is a decree, which needs a running ledger. The lab's check reads the key files, and was given the layout's, which no node had used or erased. It also wants `--unmetered` where no meter ran. And the files of secrets are in version 2, while `watch.py` knew version 1.

**Fix.** The script starts the ledger, then admits its members, and gives each machine the new roster. For the lab it collects each process's own key files, with the watermark and any founding key that is left, and it passes `--unmetered`. `watch.py` reads version 2. The review's own mend of that parser took each vault share from four bytes too early, so it would have missed one that was left on a disk. No limit, timetable, workload or seed has changed.

**Tests.** `make test-one-machine` plays `erasure` with 16 dealers at 300 trades a second. Without the fix that run ended in `CalledProcessError`, while it made the members. With it, the run goes to its end: all 23,954 trades were saved, both faults took effect, and the disks were searched for 176 retired keys. **Its verdict is `FAILED`,** on one count, which is a true finding: [bug 106](106-erasure-waits-for-the-closing-block.md). The other four runs and the full size were not repeated with this fix.

`TestTheWatcherFindsTheKeysInANodesSecrets` is part of `make test`, where Python 3 is installed. It has `watch.py` read files that the keyring wrote. With the old parser it printed `watch.py found map[]`, and it fails with the review's parser too.

**Cost.** None to the system.

**Attempts to break it.** An independent review ran `TestTheWatcherFindsTheKeysInANodesSecrets`, which passed, and otherwise only read the change. It did not run `one_machine.py`. It found no hole. No limit, timetable, workload or seed is changed, and `--unmetered` excuses only the missing costs of nodes and gateways. The layout's key files are replaced by all of each process's own, so a founding key that is left still reaches the lab. If the parser falls behind again, the cross-check fails, since it must find some key on the disks. `make test` covers only that parser, so the rest of the script can go stale unnoticed, as it did before.
