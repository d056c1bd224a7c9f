# 46. The index's tables grow without end

**Status: open.**

**How it showed.** A review measured 630 bytes of live heap for each table of the index. At the peak a checkpoint adds one every 13 s, which is 1.5 GB of memory for each year of unbroken peak.

**Cause.** Tables of IDs follow one another in the order of birth, and Pebble merges only tables that overlap. Small ones are linked so that they do, and those of a busy ledger are not.

**Fix.** Not yet attempted. Raising the size up to which tables are linked, with larger files in Pebble, would slow the growth many times. It costs rewriting, which `TestABusyLedgersTablesOfIDsAreNeverRewritten` forbids today.

**Tests.** `TestABusyLedgerLeavesFewTablesOfIDs` is expected to fail, with `16 checkpoints leave 16 tables`.

**Cost.** None so far.

**Attempts to break it.** There is no fix to break. An independent review ran the test 12 times on a busy machine, twice under the race detector, and each run failed with this symptom.
