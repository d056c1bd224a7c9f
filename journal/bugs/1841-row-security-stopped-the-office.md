# 1841. Row security stopped the office at its first backlog

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** With row security on `deals`, and a policy that allowed the office everything, single deals were taken. With 300 waiting, the office exited at every start.

**Cause.** From 64 rows on the office uses `COPY`, which PostgreSQL refuses for such a table.

**Fix.** A transaction asks whether row security applies to it before its first `COPY`, and if so uses plain statements.

**Cost.** One more round trip in each commit of 64 trades or more. Tables with row security take their rows more slowly.

**Test.** `TestTablesWithRowSecurityTakeABacklog`.
