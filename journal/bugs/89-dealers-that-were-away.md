# 89. Dealers that were away when a trade was saved cannot serve it

**Status: open.**

**How it showed.** With no liar, 21 dealers were down for ten blocks, and came back just after 22 of the others went down. Although 42 honest dealers were in reach, no trade of those blocks could be read, and settlement stopped at the first. It shows on real processes at 7, 16 and 64 dealers. Nothing is lost, and reading resumes when more holders return.

**Cause.** A receipt needs 43 holders, each keeps one column of the ciphertext, and a rebuild needs 22 columns. Any 22 honest dealers may include only one holder. The others repair their columns within seconds, but only while 22 holders are in reach.

**Fix.** Not yet built. The design is a **cover**: a dealer acknowledges a batch only if it has, for each other seat, either that seat's signature that its column is durable, or the column itself. A prototype passed the failing case. It costs 1.4 times the gateways' bytes with all seats up, and over four times with 21 absent. It is not safe as it stands, because silent liars could make the spare columns fill every disk, and because its first trip is hidden from the gateway's control of overload. It needs a cap on the spares, and runs under load before and after.

**Tests.** `TestAThresholdThatWasAwayWhenATradeWasSavedServesIt` is expected to fail, with `3 honest dealers are in reach, and cannot serve a saved trade`. Its control is `TestAThresholdThatHadTimeToRepairServesATrade`.

**Cost.** None so far.

**Attempts to break it.** There is no fix to break. An independent review ran the test 12 times on a busy machine. Each run failed with this symptom, and the control passed.
