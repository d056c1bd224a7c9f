# 890. An office answers nothing while the ledger has no quorum

**Status: a limit.**

**Found by.** A model that used the system as a biller would.

**How it showed.** A month was closed by its position, and then three of seven dealers were stopped. Trades could still be read, and the office held every row. `sealed statement --as-of` failed all the same, and so did `sealed inbox`.

**Cause.** The member checks the office's key, and the office checks the member's key and grants, against the roster and the registry that are in force. Only a quorum's answer to a fresh challenge says which those are.
A caller that cannot reach a quorum cannot tell stopped dealers from a cut that hides a working ledger, on which a key or a grant has since been retired.

**The limit.** Each way round that was considered breaks P47 for somebody.

| Option | Why not |
|---|---|
| The member goes by the roster at hand | A thief of the office's retired key, who can cut the member off from its gateways, gives it false statements. Ending such an answer with `unconfirmed` would cure this half. |
| The office goes by the last roster that it proved | Whoever can cut the office off from its gateways keeps a revoked grant, or a stolen and retired key, for as long as the cut lasts. No error takes back what was shown. |
| The same, but only for positions up to the last proven tip | The key's owner could have had that answer earlier. A thief who got the key later could not. |
| The same, but only for a caller with the office's own key | When that key is retired, gateways refuse the office, which looks to it like a lack of quorum. So it would serve the thief just then. |
| Fewer dealers attest the tip | Of the five that seal a retirement among seven, two may lie. It takes five answers to be sure of meeting one of the other three. |

A closed month also depends on what has been written off since, which only the ledger can say.

**What to do.** Keep the statement that closed the month. The office's operator can read [its tables](../../docs/spec/office.md#tables) with SQL, and `sealed settle` prints every trade with only 22 dealers.
A watch that is already open stays open through such an outage, and its pongs say how stale the office is.

**Tests.** `TestAClosedPeriodIsRepeatedWithoutAQuorum` is expected to fail. `TestAKeyThatIsRetiredLosesItsWatchWhetherOrNotATradeFollows` shows what the proof is for.
