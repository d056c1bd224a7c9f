# 182. The TypeScript client could not reach a far gateway, or one behind a proxy

**Status: fixed.**

**Found by.** A model's review of 8315baf, on real processes.

**How it showed.** With a TCP handshake of one second and a name with two addresses, of which the second was unusable, `submit` ended in `[g0: unavailable: ]`. With one address it saved. Behind a proxy that routes by the TLS server name, Go saved and TypeScript did not.

**Cause.** The client left dialling to Node's defaults. Node 20 aborts the attempt on each address but the last after 250 ms, and reports the failures as an `AggregateError` with no message. `tls.connect` sends no server name unless it is given one.

**Fix.** `dial.ts` follows the Go package `pin`. It looks the name up, gives each address a head start of 250 ms without aborting it, takes the first connection or else the first error, and sends the server name. A longer `autoSelectFamilyAttemptTimeout` would have been one line, but then a silent first address costs that whole time at every dial.

**Tests.** `test/dial.test.ts`. Without the fix four of its six cases fail: the slow address, the missing reason, and both server names.

**Cost.** A far gateway with several addresses sees a TCP connection on each, of which all but one are closed before TLS begins.

**Attempts to break it.** The review's relay, whose handshakes take a second, now passes with one address and with two. Nobody else has tried.
