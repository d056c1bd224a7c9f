# What a whole deal costs its two members

**The problem.** One 32-core machine should make 7,500 whole deals a second, and [made about 2,000](whole-deals-with-a-push.md) without IFMA. The members' clients took half of it.

All figures are from a shared Xeon at 2.8 GHz with IFMA, at load averages of 100 to 350, so each core's sibling was always busy. They count CPU, and are about twice those of [an idle EPYC](one-trade.md).
The runs are `deals` at 500 a second for 24 s, with 64 dealers and 600 real clients. "Without IFMA" is the same processor with AVX-512 turned off, at 350 a second. The old build is 7510a8f8, and the two ran in turn.

| Microseconds of the clients' CPU for a deal | Before | After | The dealers' CPU in the same runs, which shows the noise |
|---|---|---|---|
| With IFMA | 5,957, 6,468, 6,342 | 4,419, 4,875, 4,916 | 11,128, 13,315, 13,139 before, and 13,316, 13,515, 15,263 after |
| Without | 10,757, 9,834 | 8,593, 6,518 | 18,001 and 17,702 before, and 28,451 and 19,963 after. The first run after was starved |

That includes the workload's reads and the lab's own settlement. **The target's rate was not run,** since the machine was never free. Every one of these runs missed its p99.

A bare trade had cost a member a fifth more than at d4cfc1f8. In two pairs of `peak` at 300 a second, both badly starved, d4cfc1f8 took 3,866 and 3,789 µs, and the new build 3,833 and 3,787.

## Where the time goes

These are profiles of the second pair, in microseconds for a deal. The floor counts only the products, square roots and hashes of the present design, each at its time in these profiles.

| Part | Before | After | Floor | What the floor is |
|---|---|---|---|---|
| The maker signs its offer | 170 | 180 | 160 | Signing twice and verifying, against faults |
| The taker checks the offer, and the lab does again | 170 | 160 | 85 | One signature |
| The draft | 300 | 180 | 170 | Five products, and signing twice |
| The split | 610 | 620 | 500 | 64 pads, seven other products, coding and hashing |
| Its check | 570 | 400 | 350 | Twelve products, one signature, coding and hashing |
| The receipt | 730 | 340 | 290 | 43 signatures |
| The push, in both parties | 1,580 | 810 | 750 | For the counterparty alone: 43 signatures, and opening the trade |
| The outbox's file | 250 | 250 | 100 | A write, a sync and an erasure |
| Reads, look-ups and settlement | 610 | 560 | | |
| Sockets, scheduling, collecting and the lab | 1,100 | 1,130 | 200 | Four calls to the kernel |
| **All** | **6,090** | **4,630** | | |

## Each change

The lab is too noisy for changes of a few percent, so these come from the profiles, or from `BenchmarkTrade` with three builds running at once on one core.

| Change | Gain |
|---|---|
| [A short receipt](short-receipts.md) | 390 µs, and 5.6 KB in the receipt and in each push |
| An author does not open its own trade again. It keeps the verdict of its check until the push comes, and goes by that only for the same commitment | About 400 µs |
| Nor does it check the office's seal of a block for which it has just checked a receipt | 80 µs here, where two gateways often had the same seal. It is up to 290 with many |
| A party does not verify the offer again in the push | 120 µs |
| A draft's signature is verified by the split's check alone, and is still computed twice | 27% of a draft, or 20% without IFMA |
| The products for tags and wraps share one pass over the lanes | 18% of an opening with IFMA. Without, it lost 4 to 13% until the next change |
| AVX2 leaves four idle lanes alone, and two products with one base take its comb | 29% of an opening and 8% of a split, without IFMA |
| A table's 32 entries share one inversion, and openers share the generator's tables | A first opening takes 30% of its time, or 24% without IFMA. The dealers' tables take half, or three quarters |
| A proof of absence is one batch | It was 7% of an overloaded run's profile. It was not measured again |
| A save's goroutines grow their stacks once | At most 1%, which was not measured by itself |
| A gateway does not verify the acks in a receipt that it relays, since the seal covers them | Half of that check, by arithmetic. The check was 5% of a gateway on the grid |

Nothing here is shared between members. The lab's clients do share the generator's tables, which each real one builds once at its start.
They have also always shared the tables of the dealers' signing keys, which a real one builds in each epoch after two seals. That flatters them for their first few deals after a handover.

## Not built

| Option | Why |
|---|---|
| Computing the wraps' products in the draft, beside r times the counterparty's key | By the primitives' times it gains nothing, with IFMA or without. |
| Ed25519 in the lanes, with a comb for the member's own key | About 3%, for [an implementation of our own](one-trade.md#what-lost). |
| Weights of 80 bits in a batch of signatures | About 2.5%, for a weaker bound. |
| One descriptor for the outbox's lock and its file | Under 1%. |
| Pooling a split's buffers | Allocation is 6% in all, and no site has over 0.5%. |

## What stands in the way

The members' arithmetic is about 2.3 ms here, within a fifth of its floor, and about half of that on an idle core. The rest of the gap lies in the design. Each party checks 43 signatures, which only an aggregate signature would spare.
Each trade takes a key agreement with 64 dealers, and is opened twice in full, once against faults and once by its counterparty.
At 7,500 a second a deal may take 4.3 ms in all roles together, and on these busy cores the members alone take that.

## A gateway

`make test-gateway-scale` gives one gateway a roster of 200,000, and 13,334 members that each keep a connection and together send 1,334 trades a second. That is its share when 5 of 20 are lost.
With four dealers it had 268 MB at its start, and at most **728 MB and 13,364 open files**. On the grid, with 64 dealers, 10,000 members each and an overload, the largest had 1,563 MB and 13,231 files. A quarter of the gateways were not lost there.

A member's call is a quarter of a gateway's CPU, of which checking the split is a quarter. On the grid the collector was 22%, and one gateway had allocated 20 GB for 72,000 trades of its own.
The largest sources in a small profile were the deliveries, which are built once for each dealer and copied again to be sent, and not members' calls. They were left alone, since a buffer cannot be used again while a link may still be writing it.
