# 43. Liars could raise the version past the honest dealers

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of what clients and gateways believe confirmed it there.

**How it showed.** A review computed the next version for 21 lying winners and one honest winner on the old build, after the authority's decree. It rose, and 42 honest dealers could vote in it. Ordering would stop when the liars fell silent.

**Cause.** The version rose with 43 offers, of which 21 may be the liars'.

**Fix.** It rises only when all 64 winners have offered it. No smaller number leaves 43 honest dealers that can vote.

**Tests.** Without the fix, `TestLiarsCannotRaiseTheVersionBeyondTheHonest` printed `with 1 honest winners on the old build, the version becomes 2, in which 42 honest dealers can vote`.

Two tests demanded the old rule, and were replaced. `TestTheVersionRisesOnlyByDecreeAndEveryOffer` has the old rows with the boundary moved to 64, and more. `TestARollingUpgradeLosesNoTrade` had a dealer on the old build sit in the first committee of version 2, which is this bug. It now requires that three offers of four raise nothing. Its old node hands over to version 2 and stops, fetches its way up to the rise on an empty folder, and wins its seat again while it is down.

**Cost.** One winner that is late, lags or lies puts a rise off until a later handover. A liar can do so whenever it is drawn, until the authority replaces it. Saving goes on meanwhile. Only the winners of that handover are known to support the version, so operators must still upgrade the standbys first.

**Attempts to break it.** An independent review read the rule and the two replaced tests, and found no way round it. The table keeps each old case, or its like at the new boundary. The rolling upgrade keeps its limit and its checks of trades, and passed three times. It no longer covers an old build that stops while it holds the keys of a new seat, which now takes a downgrade in the middle of a handover, and its old node returns on a folder that it has refilled.
