# 1507. A deposit that lacked one byte was refused whole

**Status: fixed.**

**Found by.** It was known from [an earlier test of salvage](../testing-salvage-and-invoices-again.md), by a model.

**How it showed.** A flipped bit cost one dealing, but a file that was cut short, or had a damaged length, gave none.

**Cause.** The list of dealings was decoded as a whole before any dealing was checked.

**Fix.** All dealings of a committee have one size and prove themselves, so the reader tries every offset after the committee, and needs no length.

**Cost.** A sound file takes four failed tries between two dealings. Damage to the committee in front of the list still spoils the file, and every node has another copy.

**Test.** `TestADamagedFileLosesOnlyTheDealingThatWasHit` now also drops bytes.
