# A late winner, and a block dated far ahead

An independent review of 55a26c1 found two ways to stop handovers that forge nothing. It saw the first in a scaled simulation, and the second by reading.

## One late winner gave the liars a veto

Keying ends 7 s after the 43rd offer. If 21 liars offer and one honest winner is later than that, only 42 honest winners can accept, and the liars
void the draw by withholding their own accepts. They have seen the winners by then, so they keep the draws that they like.

The review could not make a winner late at 64 seats in 19 tries. But the rule does not depend on the size, and a winner that is fetching
columns, restarting or cut off for 8 s is late with no help from anyone. We took it as real.

| Option | Why not, or why |
|---|---|
| Wait 45 s for every winner | One dead standby in 600 wins a seat in about one draw of nine, and a liar can always stay away. Handovers would often take 45 s, and so would refreshes. |
| Take late offers, and deal again within the attempt (the review's lead) | Every re-sharing, complaint and accept would need a second counter beside the attempt's, or an accept of the first dealing could be replayed in the second. |
| Retry with the same winners and the same 7 s | An attacker on the network needs two delays of 8 s in place of one. |
| **Retry once with the same winners, and wait the whole 45 s for each** | It is a new attempt, so all keys and signatures are already kept apart. It makes the specification's limit true: a veto takes holding an honest winner back for 45 s. |

Only the last was built. It costs nothing unless Dealing lapses, and then the handover ends about a minute late while the sitting committee serves. The retry counts as a lapse,
so it raises the alert. `TestOneLateWinnerGivesLiarsNoVeto` holds one winner back for 40 s in each attempt, and fails without the retry.

## A block dated far ahead froze handovers and decrees

Block time never runs backwards. With 21 liars and 22 wrong clocks, as from one bad time server, a block can be dated a year ahead. The ledger's time then stood still
for that year: no draw or tick fell due, and every new decree had already expired.

| Option | Why not, or why |
|---|---|
| Let time step back when a quorum's clocks say so | Then 22 slow clocks revive a decree that `apply` has proven expired. That trades a halt for a wrong answer. |
| Bound each block's step | Ten blocks a second pass any bound that an idle ledger or an outage can live with. |
| A second, raw clock in the header for the handover alone | It works, but adds a field to every receipt and a second notion of time. |
| **Advance at half speed while ahead** | No format changes and time stays monotonic. True time catches up by itself. |

A voter allows a step as long as it has itself had the last block, so liars cannot add to the lead. A proposer takes half of that, and the other half covers voters
that got the last block later. The half speed starts only beyond a lead of 20 s, so a liar's ordinary 10 s leave honest proposals as they were.
A dealer that has just restarted may refuse a long step. That fails a few rounds at most, since its own step passes every check.

What is left: a year's error takes two years to wear off, with rounds of 30 minutes and receipts that carry the ledger's time. An alert says so.
