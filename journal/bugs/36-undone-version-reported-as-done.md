# 36. `apply` reported an undone `allow-version` as done

**Status: fixed.**

**Found by.** An independent review of what clients and gateways believe, at 1724c7b.

**How it showed.** The authority allowed version 2, withdrew that, allowed it again, and then applied its old withdrawal. The command said that the decree was on the ledger and exited with 0, while version 2 stayed allowed. A rise cannot be undone.

**Cause.** `authority.inForce` looked only at the registry, which does not hold the version that is allowed, and assumed that nothing undoes this act.

**Fix.** The command already follows the links back through every later decree. It now compares the last `allow-version` among them, and fails with `replayed` if that differs.

**Tests.** `undone-version.txt` in `TestTranscripts`, on real processes. Without the fix it printed `exit code 0`.

**Cost.** None.

**Attempts to break it.** An independent review read the check for each act, and found no other whose undoing it misses. It ran no attack.
