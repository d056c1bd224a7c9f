# 971. A watch took another member's or ledger's cursor

**Status: fixed.**

**Found by.** A tester, a model, who had not written the code, on real processes.

**How it showed.** With the cursor of a cluster that had been made again, a follower skipped five deals in silence. With another member's file it skipped one.

**Cause.** A cursor was only a position and a committee. The committee was not checked until a handover needed it.

**Fix.** A cursor holds a short hash of the ledger's ID and the member's name, and a watch refuses any other with `bad_config`. It goes by the name, so it outlasts a replaced key.

**What is left.** A bare position names nobody. It is refused only if it lies past the ledger's end.

**Tests.** `TestACursorIsGoodForOneMemberOfOneLedger`, and the transcript `follow.txt`.
