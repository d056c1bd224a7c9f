# 169. A host whose first name server was dead could dial no DNS name

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes.

**How it showed.** Every address was a name, and the first of two name servers stopped answering, so that the system resolved each name in 5 s. Until it returned, `sealed submit` and `sealed status` failed, and a restarted gateway did not become ready. A running ledger stopped saving at its second handover. Nothing was lost.

**Cause.** The timeout of a dial, 2 s for nodes and 3 s for gateways, covered the lookup. Each retry began again at the dead server. The TypeScript client allowed 10 s, but Node runs two lookups at once, so of four gateways that were dialled together the last two timed out.

**Fix.** The timeout begins when the lookup ends, in Go and TypeScript. That alone would leave 5 s on each new link, which is longer than `sealed status` waits. So in Go a lookup that has taken 250 ms is joined by a second, which gives each name server 500 ms. Only its success counts. No answer is remembered, so nothing prolongs [bug 167](167-link-to-the-wrong-node.md). A host none of whose name servers answers still opens no new link to a name.

**Tests.** Without the fix, the slow cases of `TestDiallingAName` printed `the dial ended after 3s with the error context deadline exceeded`, and TypeScript's `lookup.test.ts` printed `the dial ended before it connected`. `TestTheHastyLookupLeavesASilentNameServer` covers the second lookup's patience. In the tester's case a submit then took 0.9 s, `sealed status` passed, and a restarted gateway was ready in 2.8 s. The running ledger saved through four handovers, and the record of its clients checked.

**Cost.** A slow lookup is made twice. A dial can take up to 30 s to fail when no name server answers. While the first server is dead, each new link takes 750 ms longer in Go, and 5 s or more in TypeScript. No message or format changes.

**A second fix.** A tester found that the first fix passed over a first name server that was right but took 1 s, for a second that had a stale record, on every dial. Before it, that had worked. Now, if the hasty answer does not connect, the dial waits one more timeout for the system's, and tries that if it differs. That case of `TestDiallingAName` fails without this. While the first server is dead, a dial to a peer that is down takes 2 or 3 s longer to fail. A stale address at which something else listens is still taken.

**Attempts to break it.** An independent tester compared real processes with and without the first fix. The stale second server failed 2 runs of 2, and passed 2 of 2 with the second fix.

In TypeScript, calls that gave up during an outage of DNS now all connect when it ends. After 60 s at two calls a second, a member held 121 descriptors for a moment, against 40 without the fix, and recovered as quickly.

Trades were saved with both servers taking 1 s or 3 s, with the first failing, with the second denying the name, and with 30% of queries lost. `sealed status` failed when lookups took 3 s or more, and with AAAA queries dropped a submit failed in 15 s. Both did so without the fix too. After 12 partitions that also cut off DNS, a receipt came within 8.1 s. With a site and its names lost, handovers and wiped nodes got through, and commands took about 1 s longer than without the fix. With no server answering, processes stopped within a second, `--timeout` was kept, and nothing leaked.

On the second fix the tester repeated the faulty servers, four partitions, the shutdowns and the swaps of bug 167, and added three blackouts with the first server dead. Saving resumed as before. With that server, a dealer and a gateway all dead, `sealed status` took 7.5 s, against 3.9 s with the first fix. Not tried: IPv6 addresses, search lists, and the C library's resolver.
