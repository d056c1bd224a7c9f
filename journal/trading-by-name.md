# What it costs to trade by name

## The problem

The guide tells a controller to `Resolve` its counterparty for each trade, so that nothing is sent to keys that were retired before the call began. The lab skipped that call, and `Binds` after it.
So every figure for speed left out a quorum's proof for each trade. Real clients in the lab now make both calls, and `--no-roster` gives the old path. All the clients of a process share one parsed roster.

## Where the cost lands

`Binds` is two look-ups in a map. `Resolve` is one `Tip` call. It does not land on the dealers: a gateway puts one Merkle root of its members' challenges to them at most every 50 ms,
and a dealer signs one root of those at most every 20 ms. It lands on the gateway's uplink, on the client's CPU, and on the trade's wait.

At 64 seats a proof has 7.0 KB, and more for its Merkle paths. At 20,000 trades a second that is at least 1.1 Gbit/s over all gateways, less what calls share.
Each dealer's answer repeats the sealed header, so it also sends every gateway up to about 60 KB a second, whatever the rate of trades.

This is one run of each path, with 64 dealers, 400 real clients and 100 trades a second for 15 s. All of it shared four busy cores, so the waits are pessimistic.

| | By address | By name |
|---|---|---|
| Clients' CPU for each trade | 2.09 ms | 2.56 ms |
| Gateways' CPU for each trade | 2.59 ms | 3.02 ms |
| Dealers' CPU for each trade | 35 ms | 32 ms |
| Bytes that dealers send, for each trade | 100 KB | 166 KB |
| Median wait | 250 ms | 484 ms |
| p99 | 0.54 s | 5.0 s |

I did not find the cause of that p99; [later runs](cost-of-refusing.md#the-p99-of-trading-by-name) place it in the cold start. In the scene `dip`, with 7 dealers, gateways sent 14.1 KB for each receipt by name. By address they sent 13.7, which included some rosters.

## What was done

| Change | Its own gain |
|---|---|
| Check the 43 claims as one batch | 1.4 ms to 0.37 ms for each proof (`BenchmarkVerifyTip`, two runs each on shared cores) |
| A member's concurrent calls share a proof, at most one in 50 ms, or one a second while its trades are queued | 500 concurrent calls make at most one `Tip` call in 50 ms. A controller that trades every 2 s gains nothing |

A call joins only a batch whose challenge is yet to be drawn. `TestCallsShareOnlyAProofThatWasAskedForAfterTheyBegan` holds an older proof back, and retires a key meanwhile.

## What was not built

- **Splitting while the proof is on its way.** It hides only the split, a few milliseconds, and needs a new call in both SDKs.
- **Trusting a proof for a second or two.** It would be nearly free, but a trade could go to keys that were retired before the call began.
- **Claims that name the roster.** The proof would need no sealed header, which is about 3 KB of it and half of its signatures. It changes what dealers sign, and is the next step if uplinks bind.
- **Having dealers refuse a trade made under an old roster.** That needs no proof at all, but the trade has then been sent.
