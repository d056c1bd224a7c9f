# 4. A winner that missed its handover never learned that it sits

**Status: fixed.**

**Found by.** An independent seeded search over whole nodes, and an independent review of links and catch-up, both at 1724c7b.

**How it showed.** A review's seeded search found it, in 2 of about 120 trials that left no honest standby. A standby is cut off while it wins a seat. The new committee signs its first block, the last one leaves, and f new dealers fall silent. On a perfect network nothing was then saved again: `n0 sits in epoch 2, and believes that it is a standby in epoch 1`.

**Cause.** Once a node had caught up, it asked only the dealers that it knew, and never again its seeds or other nodes. The new dealers could not tell it either, because their offers had replaced their keys, so it took them for strangers.

**Fix.** While its tip is stale, a node now asks its seeds, a random node, and each node in whose name a stranger calls it. Whoever claims a later epoch must prove that committee, and the node then fetches from its dealers ([the rules](../../docs/spec/fetching.md#finding-a-later-committee)).

Two earlier attempts were dropped. Asking other nodes after eight silent witnesses fails, because former dealers can answer with an old height. Pulling from one random node after every eight audits without a new block works, but takes minutes beside 536 faulty standbys, and by reading liars could put it off by handing out one old block every few seconds.

**Tests.** `TestAWinnerThatMissedItsHandoverFindsOutThatItSits` runs whole nodes in simulated time. Without the fix both its cases printed `with one faulty dealer of four, nothing is saved in 2 minutes`. With it, in 16 runs, the winner had its epoch within 1.3 s of the partition's end, and a trade was saved within 10.4 s. `TestANodeThatHasCaughtUpOnceAsksItsSeedsAgain` printed `n3 has heard from nobody for 30 s, and has not asked its seed`.

`TestALookoutFindsAnHonestDealerAmongFaultyNodes` tries the rule alone, among 600 nodes of which 42 are honest, on 100 seeds. An honest dealer is asked after 1 s. If all the liars call too, that takes 2 s on average and at worst 9 s, and if they also drip old blocks, 6 s and 36 s. A standby that nobody calls, and so nobody needs, takes 3 minutes on average. `TestALookoutAsksLittle` bounds the questions.

**Cost.** None on a busy ledger. On an idle one, each node asks its seeds and one random node every 15 s, which by arithmetic keeps about 20 more links open in each direction. A seed answers with a whole proof of 24 KB, so one that 600 nodes share sends about 1 MB/s while the ledger is idle. Strangers that call in the names of nodes can raise that to eight questions a second, while the tip is stale.

**Attempts to break it.** An independent review ran the tests of whole nodes three more times, and read the rules as a liar would. It found no way to keep a winner from its committee. It found that liars can use the new questions to flood a narrow link, which is [bug 104](104-lying-callers-flood-a-narrow-link.md), and whose fix lengthens the times above beside liars. It also noted, by reading, that a thief of old shares of the chain key ([bug 95](95-chain-key-fools-newcomers.md), beyond the fault model) can now give a node with a stale tip false sources from any node, and not only from a seed. That costs time, since every piece proves itself and all nodes remain as a fallback.
