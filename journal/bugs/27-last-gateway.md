# 27. A lost last gateway could never be replaced

**Status: fixed.**

**Found by.** An independent review of what an operator runs, at 1724c7b.

**How it showed.** A review killed the only gateway of a real cluster, and had the authority admit another, as the runbook says. `apply` printed `unconfirmed: whether decree 1 is or will be ordered is unknown`. With every node and the whole authority well, no trade could be saved or read again.

**Cause.** The authority posted decrees only through the gateways that the ledger lists. Gateways that were all taken over could likewise drop the decree that removes them.

**Fix.** Dealers have a public method, `decree`, and `apply` sends each decree to every sitting dealer as well as to the gateways. A decree carries its own signatures, and only one that could go in the next block is kept.

That lets anyone have a dealer check signatures, which the review's fix did not ration. A limit that refuses would let a flood of forgeries crowd out the authority's decree, so the ration is a queue: one check at a time, 2 ms apart, in order of arrival. Strangers have 32 links with one decree in hand on each, so a decree waits behind at most 32. Callers that have standing are refused, because standbys could make the queue thousands long. A flood of links from many addresses can still put the authority out like any stranger, which is [bug 69](69-one-host-crowds-links.md). It would have to do so at every honest dealer.

**Tests.** `TestTranscripts/lost-gateway` kills the only gateway of real processes, admits another, removes the old one, and reads and saves again. Without the fix it printed the line above. `TestForgedDecreesAreRationedAndStarveNoTrueOne` has 160 forgers at work in simulated time, and the true decree is kept within half a second. Without the pause it printed `5159 forgeries were checked in a second`.

**Cost.** The protocol has one more method. Strangers can have a dealer check up to 500 decrees a second.

**Attempts to break it.** An independent review found a way round the bound on the queue, which was then 160. A standby could make four calls as a stranger and then prove its key, so that its link left the strangers' 32 places while the calls went on waiting. By arithmetic, 536 standbys could so delay each decree by over half a minute. With 64 links, `TestProvingAKeyLeavesNoStrangersMessageWaiting` printed `256 requests of strangers are waiting`. A link now reads nothing more until a stranger's decree has been handled. A second reader found no hole in the mend, by reading: `decree` is the only method that it affects, a link that is put out gives up its place in the queue, and one that waits is kept alive. The test passed 17 times of 17 under the race detector on a busy machine. The review then had 24 strangers flood each of seven real dealers with false decrees, with the gateway dead, and `apply` took 0.4 s.
