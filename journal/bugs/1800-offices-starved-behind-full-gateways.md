# 1800. Behind full gateways an office read ahead, while its oldest entry waited for a minute

**Status: fixed.**

**Found by.** `crest` on the small grid, whose dealers of one core were 95% busy.

**How it showed.** Saving went on at a few thousand deals a second, yet the offices were 68% idle, and the median deal was heard after 80 s. One office stood at position 28,561 of 260,963.
By the counters of three, the gateways had then relayed about 2.8 GB of answers, which is some four times what the five streams had yielded.

**Cause.** A gateway that yields to trades serves few reads at once, and sheds those that have waited for 6 s. A stream kept 256 entries in flight regardless, so a random part of them was served.
An entry that was shed then waited behind later ones, and a stream yields in order. Each hedge that won by chance also cost the stream a gateway for a minute.
The grid recorded no read's time, so this is an inference from its counters. A simulation of such gateways then showed both causes.

**Fix.** An entry that is shed after 2.5 s goes back to the head of the stream's queue, and the number in flight halves. A gateway that has lost to a hedge is passed over for 10 s, unless it is also slow.
[The journal](../hearing-a-block.md#behind-full-gateways) has the figures. **When the grid's run was repeated, the offices were as late as before,** with a median of 88 s. So the order of reads was not that run's main cause, which stays among [the open finds](../open-finds.md).

**Cost.** None while reads are prompt. Reads still yield to trades, so an office falls behind for as long as the dealers have no room for both.

**Test.** `TestEntriesThatAFullGatewayHasShedGoFirstAndFewerAtOnce`, and the measurement `TestAStreamBehindFullGatewaysIsNotHeldUpByItsUnluckiestEntries`.
