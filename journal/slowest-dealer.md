# Sparing the slowest dealers

## The problem

At c2dc0ea the grid saved 87% of `dead_third` and 89% of `siege`. The suspects were the spares' bytes, failed turns, the slowest of 43, and the pools of dead dealers.
So a run recorded every process each second, with the stages of a batch at each dealer ([all runs](grid.md)). That cluster was slower than the last, and saved 59% of `dead_third`.

**Most machines were half idle, and two were saturated.** The draw had put four live dealers on each of those. With 21 dead, every batch and every vote needs them, so the ledger ran at their pace: 8,140 trades a second.
A dealer then took 68 µs a trade, and about 27 µs more in its machine's tunnel, which costs some 4 ns a byte each way.

| What a dealer did, beside 21 dead | Share | Does the promise need it of this dealer? |
|---|---|---|
| Unsealing | 25% of its CPU | Yes |
| Checking 21 spares | 11%, half of it the fingerprint | Yes |
| Writing them | 11% | Yes |
| Serving its column to 21 others | 2.3 KB a trade | No: any 21 signers will do |
| Serving pools that rebuild their dead dealer's column | 1.3 KB a trade | No |

Ordering made it worse. Rounds took 250 to 900 ms against a wait of 220 ms, and one height took 35 rounds. [The waits](ibft-waits.md) now follow absent seats.

**`siege` fell before any dealer had failed.** Nearly every batch had a cheater's trade that needed the reserve, so the reserve stayed off and all 64 unsealed. The ten dealers on the most crowded machines then signed a second late.
Every other dealer fetched 13 spares a batch for them, which saturated the machines with two dealers as well. That loop needed no liar.

## What the promise demands

Take any 22 honest dealers. They may be the u that did not sign, 21 − u that signed and gave no ack, and one acknowledger. So that one must hold u columns beside its own, and any of the 43 may be that one.
With 21 unsigned, each of 43 dealers must receive and keep the whole ciphertext: 2.2 KB a trade, and 94 KB in all. No code does better. So `dead_third` was already at the floor in bytes received, and only the rest could go.

Below 21 there is room, if all s signers hold extra columns and not only the acknowledgers. Any 22 include s − 42 signers, so ⌈22 / (s − 42)⌉ distinct columns each are enough.

| Unsigned | Spares for each acknowledger today | Extra coded columns for each signer | KB a trade, today and coded |
|---|---|---|---|
| 7 | 7 | 1 | 33; 6 |
| 14 | 14 | 2 | 67; 10 |
| 16 | 16 | 3 | 77; 15 |
| 21 | 21 | 21 | 94; 94 |

## Options

| Option | Verdict |
|---|---|
| Coded columns from the gateway, on the first trip | Not built. The header need not change: an annex can carry their roots and a second fingerprint, which the signers' own columns tie to the first. But with 14 silent the gateway would send 37 KB a trade, where its limit is 32. A gateway that sends more when dealers are slow began [the collapse](collapse.md). Dead dealers' pools would rebuild again, at 2.3 KB a trade each. |
| Coded columns from a dealer that is sent the whole batch | Not built, and the best next step. It keeps the gateway's limit, but needs a hop before the signatures, and a way round an encoder that lies. It gains nothing at 21. |
| Existing columns, placed so that two signers share at most one | Not built. It needs no new proof, but five extra columns at 14 unsigned. |
| A dead seat's standby takes its column | **A weaker promise.** It would end the spares, but 22 honest dealers would also need honest standbys in reach, and most standbys may lie. |
| Acknowledge first, and fetch spares afterwards | **A weaker promise,** for the trades of the last moments. It would let a slow dealer lag for a while, and save no bytes. |
| Take from the slowest dealers all that others can do | **Chosen.** No format changes. |

## Each change's own gain

The grid's clusters differ too much to separate these, so each has a measure of its own.

| Change | Measure | Without | With |
|---|---|---|---|
| Spares come from the first signers | Columns a batch that one of the last 21 signers serves | 21 on average | 0 |
| A dealer attaches a dead seat's column to the blocks that it sends that pool | Calls for columns, for 20 batches at 7 seats with 2 dead | 241 | At most 10 |
| | On the grid, MB a second that a dealer sent for rebuilds | 10.3, at 8,140 trades a second | 0.02, at 20,000 |
| The fingerprint uses GFNI, and borrows its memory | µs for a column of 104 KB, before the borrowing | 112, 111 | 34, 36 |
| A batch's few doubtful trades go into a second batch | Shares that the slowest dealer unseals for 6,000 trades, of which 2% cheat | 6,000 | At most 240 |
| The last to sign are the reserve | Call-ups in ten batches, beside ten slow dealers | 8 | 0 |
| A reserve that is behind is called up later | The queue at six slow dealers after 3 s, with the slowest trade at 577 ms either way | 6.2 s | 0.87 s |
| Manifests that outgrow a reply come from the pool | Calls to dealers for 20 batches, with 16 standbys | 320 | At most 160 |
| The beat stretches no further than fills a batch | The beat at 3,300 trades a second a gateway, with slow blocks | 400 ms | 200 ms |
| Spares leave the page cache, and reuse one buffer | Not measured alone. Here a write cost 0.7 ns a byte either way, and on the grid 3 ns before | | |
| The gateway waits longer for signatures that would save seven spares, where it took eight | Not measured alone | | |

Beside 21 dead, a dealer on a crowded machine went from 68 to 41 µs a trade. That is across two clusters, and part of it is a higher rate, over which fixed costs spread.

## What they cost

- A trade that some dealers refuse waits for a second batch, in place of a call-up: 432 against 362 ms in simulation. Lying dealers can do that to a twelfth of the honest trades.
- Under late liars, a batch that needs a seat which is behind takes up to eight trips, where it took four.
- The first signers each serve a column to all the others. Liars can sign first, and are then passed over as before.
- A standby can have each dealer compute its seat's columns, once for each block and pool. One liar in a pool can use that up, and the pool then rebuilds as before.

## Wrong guesses

- **The disk.** A machine wrote 190 MB a second, and waited for it 1% of the time. Direct writes would save about 1 µs a trade here, and were not built.
- **Turns of dead proposers** cost little, since a dead link is passed over at once. It was honest turns that failed.
- **The first cap on the beat** counted the last beat's trades. Members send in bursts when blocks are slow, so the beat flapped between 100 and 400 ms. It now uses a smoothed rate.
- **Second batches for any size of batch** made more deliveries than call-ups did, and `TestAFewCheatersDoNotSwitchOffTheReserve` failed. They now begin at 128 trades.

## What is left

Both workloads now save everything, and neither meets its 2 s on the grid's layout. With one dealer a machine, `siege` had a worst p99 of 1.6 s in one run.

- **`dead_third` depends on the draw.** With at most two live dealers on a machine it kept up, with a p99 near 1.6 s once 15 s had passed. With three it saved 19,000 a second on one cluster, and 16,700 on another. On the most crowded machine a dealer now does little that the promise does not demand.
  It was not run with one dealer a machine.
- **The first seconds after 21 deaths** have a p99 of 3 s even then, while links for spares open and the waits grow.
- **In `siege` on crowded machines, ordering binds.** Seven proposers that are a second slow each use up a whole wait. Blocks then grow, rounds take longer, and the wait follows them to 0.8 s, at 1.3 blocks a second.
  A shorter wait for the proposal alone would halve that. So would less work for each trade in a round, which dealers could do when a batch is delivered. [Both came later](slow-rounds.md).
- **A full block after a handover** took 23 rounds at the least wait in one run, since a new epoch forgets the waits.
- **Dealers whose sends take a second** fetched no block for 25 s, once they had missed one ([bug 115](bugs/115-long-round-trips.md)). That has since been [cured in simulation](round-trips-over-a-second.md).
