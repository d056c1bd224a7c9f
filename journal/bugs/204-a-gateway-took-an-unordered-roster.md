# 204. A gateway took from another a roster that was never ordered

**Status: fixed.**

**Found by.** A model that had not written the code, by reading it. No release had the fault.

**How it showed.** A gateway that had missed roster 2 asked a liar, which served a roster 3 that the holders had signed and the ledger had never ordered. The gateway then refused a member in force, served a stranger, and did not keep the roster in force.

**Cause.** `fetchRoster` said that a later roster would not do, but did not set the download's `Exact`.

**Fix.** It sets it.

**Tests.** `TestAGatewayTakesNoRosterFromAnotherThatWasNeverOrdered`. It also holds the gateway to one question a second for the liar.
