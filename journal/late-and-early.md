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

In the first form a voter allowed a step as long as it had itself had the last block, and a proposer took half of that. [That failed under load](#attacked-independently).
The half speed starts only beyond a lead of 20 s, so a liar's ordinary 10 s leave honest proposals as they were.

What is left: a year's error takes two years to wear off, with rounds of 30 minutes and receipts that carry the ledger's time. An alert says so.

## Attacked independently

**The half speed held only on a quiet ledger.** It counted the time from getting a block to proposing the next. On a busy ledger work is always waiting, so that time is almost nil, and the rest goes on sealing.
With proposals 1 ms after the last block and 150 ms to seal, a minute advanced the ledger's time by 0 ms, so handovers were frozen as before (`TestABusyLedgerDatedAheadAdvancesAtHalfSpeed`).

Each dealer now keeps two slow clocks that run on from block to block: one at half speed for its proposals, and one at nine tenths as the limit of its votes.
Liars can so make an error last ten times its size in place of twice. Three simpler forms were dropped on paper, and a fourth by a test.

| Option | Why not |
|---|---|
| A limit at full speed, as before | Once it runs on between blocks, liars can date each of theirs at the limit, and the lead never wears off. |
| No bound on how far the limit gets ahead of the blocks | Liars save up minutes, and spend them at 2 s a block to run a handover's 45 s out in seconds. |
| No bound on how far a dealer's own date gets ahead | A dealer that restarts after an hour's stall refuses all others' blocks for two hours (`TestARestartedDealerFallsInStepWithALedgerDatedAhead`). |
| A limit at three quarters | Too little margin for a voter that gets a block 400 ms late: `TestHandoversGoOnAfterABlockDatedFarAhead` failed. |

Two limits remain, both only on a ledger that is dated ahead. A dealer that restarts in a quiet spell refuses the others' long step. If 21 liars are silent too, rounds fail until its own turn, which can be 63 rounds away.
And a liar that proposes after a quiet spell can leave that spell uncounted, so on a ledger with no honest trades liars can still put a draw off.

**The retry held,** by reading. It keeps the seed and the winners, so it is no second throw. Its keys, re-sharings and accepts are bound to the new attempt's number, and the flag is in the snapshot.
The re-sharings of a lapsed attempt vouch for the sitting committee and not for the winners, so they prove nothing false. Its 45 s are counted in ticks, which liars can hurry by the 10 s that a block may be dated ahead:
a veto takes holding an honest winner back for 35 s, and not quite the 45 s claimed above.
