# 1662. A listing took a cursor past the ledger's end

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** A controller kept the position 1000 from an earlier ledger. `GET /v1/inbox` and `sealed inbox --after` succeeded with nothing, though the member had a deal.

**Cause.** Only a watch held its cursor against the end that it had proven.

**Fix.** Both use `checkWithin`.

**Test.** The transcript `follow.txt`.
