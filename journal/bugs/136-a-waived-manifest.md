# 136. A lost manifest was never fetched again if its batch gave out no position

**Status: fixed.**

**Found by.** An independent tester of the fix of bug 130, on real processes at a62f84e.

**How it showed.** In each of four rounds, one of four nodes lost an old log file. Each mended itself and said `ready`, but lacked 8 or 9 manifests of batches that held only resent trades. After the fourth no node had them. Settlement gave no trade, an audit stopped, and a node with an empty folder never caught up.

**Cause.** A node stops looking for a batch after one failed search if no trade needs its columns. The search failed at once, because the block that certifies the manifest was damaged too. But whoever reads a block needs the manifest of every entry. Only the scrub's next pass would have looked again. The same could happen to a batch that was written off.

**Fix.** Each retry of the suspects opens the gap of a lost manifest again. It is still waived after each failed search, so one that is lost everywhere holds up a new committee no longer than that search.

**Tests.** Without the fix, `TestALostManifestIsSoughtAgainAfterItsGapWasWaived` printed `with a record of kind m lost, the batch is sought again: false`. The tester's script was played again on real processes: no node lacked a manifest, and settlement gave every trade.

**Cost.** A manifest that no node has is searched for once a minute, and not once a week.

**Attempts to break it.** An independent tester played the first case twice more on real processes at b7d2950. Each node fetched every manifest again, every trade was settled, the audit passed, and a node on an empty folder caught up. A manifest that no node has was not tried.

An independent tester then tried manifests that no node has, on real processes at b7d2950 with four dealers: two of batches without positions, and in another run one that was written off. All eight draws of each run ended. They took about a second, or 17 to 21 s with one node paused, where they took 17 s with nothing lost. An idle node read under 30 KB in 20 s. Four nodes that each lost a file, started cut off and were killed twice got every manifest back. The fix held, but two things can mislead an operator. While such a manifest is on no node, `sealed status` says `ready` and `damaged_records` is 0, so only the log shows the loss. And `stocked` falls to 0 during each search.

A suspect manifest now counts in `damaged_records` even while its gap is waived, so such a node is not ready. Before that change, `TestALostManifestCountsAsDamageEvenIfItsBatchIsWaived` printed `once it is waived, the node counts 0 damaged records`. On real processes, with one manifest zeroed on all four nodes and then written off, they said `ready` before and say `mending 1 damaged records` now. A draw and a trade still went through.

An independent tester played that case again at f77fbaa and saw the same. In twelve more turns a node had manifests damaged and started cut off from the others, in eight of them with its index removed. It fetched every manifest again.
