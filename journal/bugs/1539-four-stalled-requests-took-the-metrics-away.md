# 1539. Four stalled requests took a node's metrics away

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Four requests for `/metrics` announced a body and sent none. Every scrape then got 503, for as long as those sockets stayed open.

**Cause.** A scrape held one of four places until its answer was written, and Go's server waits for the body before it writes. Only the header had a deadline.

**Fix.** A scrape holds its place only while the metrics are read, and others wait their turn. Deadlines alone would have let a caller take the places again and again. The monitor and the console now have deadlines for reading and writing, as the gateway had.

**Cost.** Up to 64 answers can be in memory at once, one for each connection.

**Tests.** `TestCallersThatStallKeepNoScrapeOut`.
