# 50. One slow clock beside 21 silent dealers all but stopped saving

**Status: fixed.**

**How it showed.** A dealer whose clock was over 10 s slow refused every other dealer's block as dated ahead. Beside 21 dead or silent dealers its vote is needed, so only its own turn made a block, and the timeouts grew. A review saw blocks minutes apart in the simulator at 16 seats.

**Cause.** Each dealer took its own clock for the truth, whatever the others said.

**Fix.** A dealer that refuses a block for its date alone withholds its prevote, and gives it once more than half of the seats have prevoted that block. At least 12 of those are honest, and have made the whole check. The expiry of a decree is checked first, and is never overruled in this way.

Two other fixes were tried and dropped. In one, proposers dated their blocks by the half-speed clock whenever the timeouts had grown. That dated a receipt 64 s before its trade was sent, with no wrong clock at all. In the other, f+1 prevotes overruled a clock. One honest dealer with a fast clock then let the liars date the ledger as far ahead as that clock, and a ledger's time never runs backwards.

Some such trade is forced. A dealer with a slow clock cannot tell k honest prevotes from those of liars and fast clocks. So if k prevotes overrule it, 43 − k slow clocks are allowed for, and k − 22 fast ones. A majority gives 10 and 11. With 4 seats a majority is a quorum, so nothing changes there.

**Tests.** `TestSlowClocksStopNoBlock` runs the real engines beside dead, silent and late liars, with one slow clock and with as many as are allowed for. Without the fix it printed `a batch waited 9.504s, and 9 honest proposers lost their round` for one, and `a batch waited 3m3s` for two of 13. `TestLiarsAndAFewFastClocksCannotDateABlockAhead` printed `12 of the liars' blocks were sealed` with the threshold at f+1. `TestOnlyARefusalOfTheDateCanBeOverruled` holds the node's part, and `TestAnOutageDoesNotBackdateLaterReceipts` guards against the first failed fix. No real process was run with a wrong clock.

**Cost.** To date the ledger ahead, 21 liars need 12 honest dealers with fast clocks, where they needed 22. A dealer with a slow clock votes one message later than the rest. A proposer with a fast clock now uses up the wait for a proposal, 220 ms, where it was refused at once.

**Attempts to break it.** None yet.
