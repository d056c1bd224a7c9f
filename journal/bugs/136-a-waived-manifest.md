# 136. A lost manifest was never fetched again if its batch gave out no position

**Status: fixed.**

**Found by.** An independent tester of the fix of bug 130, on real processes at a62f84e.

**How it showed.** In each of four rounds, one of four nodes lost an old log file. Each mended itself and said `ready`, but lacked 8 or 9 manifests of batches that held only resent trades. After the fourth no node had them. Settlement gave no trade, an audit stopped, and a node with an empty folder never caught up.

**Cause.** A node stops looking for a batch after one failed search if no trade needs its columns. The search failed at once, because the block that certifies the manifest was damaged too. But whoever reads a block needs the manifest of every entry. Only the scrub's next pass would have looked again. The same could happen to a batch that was written off.

**Fix.** Each retry of the suspects opens the gap of a lost manifest again. It is still waived after each failed search, so one that is lost everywhere holds up a new committee no longer than that search.

**Tests.** Without the fix, `TestALostManifestIsSoughtAgainAfterItsGapWasWaived` printed `with a record of kind m lost, the batch is sought again: false`. RERUN

**Cost.** A manifest that no node has is searched for once a minute, and not once a week.

**Attempts to break it.** An independent tester played the first case twice more on real processes at b7d2950. Each node fetched every manifest again, every trade was settled, the audit passed, and a node on an empty folder caught up. A manifest that no node has was not tried.
