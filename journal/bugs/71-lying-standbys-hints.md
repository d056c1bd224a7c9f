# 71. Lying standbys kept a restarted dealer behind

**Status: fixed.**

**Found by.** An independent review of links and catch-up, at 1724c7b.

**Last fix.** Liars that claimed one block more kept the node to one range at a time. The ranges now reach as far as over f dealers have said, and are at most twice as long as a reply has been. `TestShortRepliesDoNotKeepADealerBehind` passes with its limit and seeds unchanged. [The journal](../fetcher-traces.md) has the figures. The rest of this page is from before that.

**How it showed.** In the simulator of catch-up, a review restarted a dealer five minutes behind, on a link without limit, beside 21 lying dealers and 536 standbys that claim a later epoch and then stall. It took 17 to 85 s to be level, where F3 allows 10 s.

**Cause.** The node drew evenly among all who claimed to be ahead, so the stallers had nine turns in ten. And one lying dealer's low height, told beside a true range, ended the ranges and put the node back at that draw.

**Fix.** Every other turn goes to the hints of the latest dealers that the node knows, and a reply to a range cannot lower the goal. That still falls once f + 1 dealers have nothing more, or none has a range.

**Tests.** `TestLyingStandbysCannotKeepADealerBehind` runs eight seeds in each case. With replies of up to 256 blocks, as real nodes send, it allows 10 s: without the fix it printed `seed 6: after 37.4s the dealer is at block 1687 of 1688`, and with it no seed takes over 2 s. The review's own case cuts every reply to 16 blocks, so that a range takes several round trips. There the fix brings 17 to 85 s down to 5 to 11 s, against 2 to 12 s with no lying standby. A limit of 10 s was tried for that case and missed by 2 runs of 16, one of them with no lying standby. It allows 15 s; the review had allowed a minute.

`TestLiarsCannotRaiseThePatienceFarOrForLong` succeeds the test that liars cannot raise the lag, which commit 182f9ab deleted with the mechanism that it tested. It passes with and without this fix, and it is weaker than its forerunner. That one showed that f dealers and every standby could not lengthen a wait at all. They can raise the fetcher's patience from 250 ms to 1 s, because a node on a narrow link times too few dealers to wait for f + 1. The new test shows that a vote's wait does not change, and that three prompt dealers undo it once they are asked.

**Cost.** None.

**Attempts to break it.** An independent review found that a part of the bug remains. Liars that stall, trickle or drip, beside 536 stalling standbys, cost at most 7.8 s on 100 seeds each. But dealers and standbys that send true blocks after 0.9 s kept the dealer behind for over 10 s on 4 seeds of 40, and for 51 s at worst; lying dealers alone did so on 1 seed. By reading, those that answer first raise the patience and become the peers that have lately served the node, which it draws 256 times as often as others, so it seldom asks the honest dealers that would undo both. So the heir of the deleted test is weaker in a way that matters. `TestLiarsThatAnswerJustInTimeCannotKeepADealerBehind` showed that.

The review tried three ways of drawing the sources of ranges evenly: one time in four, every other time while the patience is raised, and always. They brought the worst seed to 23, 19 and 11 s, but each made `TestANodeReturnsOverANarrowLinkThatDropsPackets` fail, so none was kept.

It also judged the limit of 15 s to be looser than F3, and it had been set after 10 s was missed. `TestShortRepliesDoNotKeepADealerBehind` now holds that case to 10 s, and is expected to fail. The check at 15 s stays beside it, with its seeds. The lying dealers of the passing case send more than they are asked for, which helps the node, so a case was added in which they do not.

A second reader compared the rewritten test with the old one. It keeps every case, seed and limit, and these tests gave the same result in four runs of four.

That part has since been narrowed. While the node takes in next to nothing, a search for blocks no longer favours a peer whose last answer was slow. `TestLiarsThatAnswerJustInTimeCannotKeepADealerBehind` now passes, where 4 of its 64 seeds took over 10 s and the worst 51 s. With answers after 0.7 s, the worst seed fell from 20 s to 7 s. But 3 of the next 128 seeds still take 17 to 21 s, for a reason that was not found, so `TestLiarsThatAnswerJustInTimeNeverKeepADealerBehind` is expected to fail. By reading, liars that deliver just over 64 KiB a second escape the rule too. Without that condition the first 64 seeds took 4.4 s at most, but the test of a narrow link failed again. The rule can cost a node on a very slow link more handshakes. No real process was run with it.

An independent review tried liars that answer after 0.24, 0.4, 0.74 and 0.9 s, two of which are just inside the rule's limits, on 40 new seeds each. Without the rule 6 of the 160 runs took over 10 s, and the worst 58 s. With it none did. It did not try liars that deliver just over 64 KiB a second, or explain the 3 seeds.

The work on [bug 115](115-long-round-trips.md) explained those seeds. The liars' answers raised the patience to 1 s, so they were in time and were favoured, and together they delivered just over 64 KiB a second. A search for blocks now looks beyond a peer that took over 750 ms at higher rates too. Between 64 and 512 KiB a second it does so only if that peer was never quicker and the dealers' median is as slow, because four simpler conditions each let 1 to 4 more seeds of 48 fail on a narrow link that drops packets. None of 384 seeds now takes over 6 s, where 6 took over 10 s, and `TestLiarsThatAnswerJustInTimeNeverKeepADealerBehind` passes. Liars that vary their delay to escape that condition were not tried. The case of short replies is unchanged and stays open: 4 seeds of 64 take up to 16 s.
