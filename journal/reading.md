# Reading: trust nothing, but check cheaply

Figures are for 64 dealers and 2 KB trades, on one core of a 32-core Xeon that was shared with other work (load average 25
to 50, so they are on the high side). To take them again:

```
go test ./internal/protocol/read -run xxx -bench Read -cpu 1
```

## The problem

The peak workload reads one trade in ten by ID, and settlement rebuilds all 20,000 a second. Any third of the dealers may
lie, and the author may be in league with them. Proving every share and piece would be safe and simple, but a proof is
the dearest thing that a dealer can be asked for.

## A ladder, not one careful protocol

Three runs at fa9fa63, in µs a trade. "Dealers" is all 22 together.

| | Reader | Dealers |
|---|---|---|
| One trade, by key shares | 497–595 | 1,017–1,148 |
| One trade, by bare vault shares | 822–972 | 1,964–2,191 |
| One trade, meeting a new liar: the first rung, proofs, and naming it | 4,103–4,505 | 5,114–5,589 |
| 256 trades, by key shares | **64–71** | **11–12** |
| 256 trades, by bare vault shares | 135–140 | 165–170 |
| 256 trades, meeting a new liar | 392–409 | 311–319 |

So an honest read costs a sixth of one that needs proofs, and settlement keeps up with 20,000 a second on 1.4 cores. After a
handover, a backlog by the vault takes 2.8 cores at the reader and 3.4 over all dealers to go as fast.

The first rung needs no proofs because the split is deterministic: the reader redoes it and compares the commitment. A
ciphertext that decrypts and is signed looks like proof enough, and is not. An author can save junk and have one liar hand out
the pieces of a second ciphertext, or encrypt under a point of its own and have one liar steer the bare vault shares there.
Either way two readers would disagree. `TestCheatingAuthors` mounts both.

**The cheap rung needs blame after the fact.** A dealer that lies only when it gives no proof passes every check of the second
rung, and would make every read climb for ever. Once the truth is known, the reader goes back over the bare answers. Without
that step `TestLiarsAreAvoidedAndThenPardoned` fails; with it, 21 such liars are all named by one read.

## Refusals are sealed too

The first sketch had a dealer return a plain `not_authorized`. But settlement must pass over the positions that its grant does
not cover, and a gateway could then make it skip any trade in silence. A denial is now an answer like any other, which costs a
dealer one multiplication. The same seal is why a gateway cannot frame a dealer, and why queries need no signature.

## Where settlement's time goes

| Commit | Reader, µs a trade | Change |
|---|---|---|
| 556ac74 | 98, 103, 101 | one signature check for each trade, two fifths of the time |
| bac76b3 | 83, 74, 84 | the signatures of an entry in one batch (timed alternately with the row above) |
| fa9fa63 | 71, 64, 69 | with the eight-lane arithmetic of 77177c3 |

Eight lanes took the vault road from 370 to 137 µs at the reader, and from 942 to 167 at the dealers. They did little for the key
road, against our guess: r·G and r·X fill two lanes of eight, and are over a third of the profile. Eight scalars on one base
would fix that. On the vault road two fifths go to interpolation, which dealers could do for free if the query named the 22
seats. Neither was built.

One bad signature makes the library check that entry's signatures one by one, so cheaters can undo the second row.

## Silence is not a lie

At first any rung that came up short led to the next. Then a run with the cluster starved of CPU left settlement stuck, even after
the load had ended. Reading the code gave two ways for it to feed the overload. Timeouts on the key road sent whole entries to
the vault, at 14 times the dealers' cost and then 26 times; and all 64 entries in flight were retried at once. Since fa9fa63 a
reader climbs only if 22 dealers did answer, and retries four entries at a time through a gateway. Each has a test; the starved
run was not repeated for this entry.

With 42 of 64 dealers paused, one read took 7.4 s. Seats that had just let the gateway's 3 s run out were asked again before the
rest; since ce65ee4 they go last. That helped little: the first read after the pause took 6.1 s, the second 2.4 s, and the third
0.05 s, once the gateways had learned who was slow (single runs).

## When to try a second gateway

A fixed delay is wrong either way. Short, it doubles the dealers' work just when trades wait longest, as in a burst or under
overload. Long, a hung gateway costs every trade that much. A running mean of the wait lags behind a burst. None of these was
built. What tells the cases apart is whether the gateway is answering *anyone*: a call moves after 1 s if its gateway is silent
and another is not, and otherwise after 5 s. With one of two gateways paused, `sealed read` took 1.05 s in place of 0.05 s.

The price of not believing one gateway's refusal is that, with another down, reading an unknown ID lasts until the deadline.
`Lookup` gives up on the absent gateway after 5 s, and `Read` never does: a slow error is better than a wrong one.

## Do the tests notice?

We planted 17 bugs one at a time, such as no redone split, no check of r·X, bare shares trusted, proofs or columns unchecked,
suspects excluded outright, a receipt for another ID accepted, gaps between blocks allowed and the first refusal final. Each
failed a test. The test that tampers with every field of a receipt found a real one: without `successions`, a receipt passed at
a verifier that already knew the committees (66ca209).

## A refusal takes a quorum (209d736)

At first 22 denials were a refusal, since one of them is honest. But honest is not current. A grant issued for old trades is in force while 21 honest dealers may
still lack its block, and a gateway chooses whom the reader hears. `TestLaggingDealersDoNotRefuseANewGrant` had the holder told `not_authorized` by the liars and one of those.

| Option | Outcome |
|---|---|
| The query names the grant's height, or the denial the dealer's | Not built. The holder would have to be told the height, or take it from a gateway, which may lag just as the dealer does. |
| 43 denials | Not enough. Most of a block's voters have yet to commit it when it is sealed. In `TestVotersDoNotDenyAGrantThatMayBeInForce`, 3 of 4 real nodes denied a grant that was in force, with no liar among them. |
| 43 denials, each from a voter that has every block which it precommitted | Kept. It is the rule that look-ups already had. Only a reader that would be turned away waits for the vote. |

With 22 up, nothing tells a stranger from such a holder, so both now get `unconfirmed`. Three tests had demanded `not_authorized` from less than a quorum, which was the bug itself.
They now demand the new code there, and the old one with a third of the seats down.

Our first fix had settlement wait at an unconfirmed position. The test of settlement failed: with 22 honest dealers, a grant for positions 3 to 5 never got past 1. That test was
right. Those 22 do prove that no grant up to the trade's own block covers it, and later grants are in later blocks, so the stream reads ahead. It
then trusted its gateways for where the ledger ends, as it did anyway. That was a mistake, which [completeness](completeness.md) corrects.

## Revocation

An honest dealer that is cut off serves a revoked grant for ever, and with 21 liars that makes 22. We wanted a lease, and found none that keeps the promise that 22 honest
dealers can serve any reader. Take a dealer that hears from 21 others that nothing is new, and nothing from 42. Either the 21 are honest and the rest are down, and it must serve.
Or the 21 lie and the rest have revoked the grant, and it should not. It sees the same in both.

| A dealer serves grants only with recent… | Fails because |
|---|---|
| blocks, or word from a quorum | with 22 up there is neither, so settlement would stop when the lease ran out |
| word from 21 others | the liars supply it |
| word from the authority | its keys are offline, and every read would depend on them |

None was built. `TestACutOffDealerHonoursARevokedGrantUntilItHears` holds both halves, and the operators' guide says what to check after a revocation.
