# Why the grid fell under siege

## The problem

With 600 nodes and 40,000 real clients, 34c71194 saved all of `peak` but 77% of `siege`, about 11,000 trades a second. It fell at seconds 6 to 10, before any dealer's fault,
and saved almost nothing from second 12 to 15. These figures are sums over the six gateways, and over the dealers that were sampled.

| | `peak` | `twice_peak` | `siege` |
|---|---|---|---|
| From a batch's build to a quorum of acks, mean | 0.13 s | 0.55 s | 0.85 s |
| From there to a block, mean | 0.10 s | 0.44 s | **6.7 s** |
| Entries in blocks for each batch | 1.0 | 1.0 | 2.0 |
| Bytes of a certificate | 3,000 | 3,000 | 7,400 |
| Times that each was offered | 1.0 | 1.1 | 3.0 |
| Bytes of spares that a dealer fetched, for each byte of its public parts | 1.3 | 3.8 | 6.0 |

So trades waited for ordering. Yet checking blocks took 1.4% of a dealer's CPU, the three dealers' machines that ran `vmstat` were about half idle at the fall, and dealers were found in rounds 2 and 3.

A trade that is spoilt for 21 seats needs the acks of all the others, and each ack has a bitmap of refusals. So cheaters made the certificates of a batch five times as large.
A proposer sent all that were waiting, up to 512 KB, to 63 dealers within a turn of 220 ms. One that failed left more for the next, and the wait grows only after 21 failed turns.
That is an inference: no profile or metric covers seconds 6 to 15. A simulation with a limited uplink stalls for 4 s as the grid did.

## Each change's own gain

The machine was shared, at a load of 60 to 270. So each measure is simulated time, a count, or CPU time.

| Change | Measure | Without | With |
|---|---|---|---|
| [A proposal names its certificates](../docs/spec/ordering.md#abridged-proposals) | Ordering 60 certificates that take 1 s to send to all, at 10 seats | 4.5 s | 0.16 s |
| | The same with `-backlog-seats 31`; bytes of votes | 4.1 s; 61 MB | 0.07 s; 0.27 MB |
| A certificate is repeated only on a sign of loss | Repeats of 40 certificates in a stall of 5 s | 58 | At most 5 |
| Members share the gateway's tolerance | Of 30,000 bad trades a minute from 2,000 cheaters, those let in, in the first minute and the second | 26,926; 18,694 | 6,140; 71 |
| Key shares stay encoded | µs of CPU to load those of a full batch (`BenchmarkOldRead`, two runs) | 204, 176 | 91, 72 |
| A single read borrows its buffers | µs of CPU to load a manifest and a column; bytes allocated | 174, 147; 225,000 | 58, 63; 3,300 |
| Old reads and reads by the vault go in lists | Not measured alone | | |
| Relays serve up to 16 unsigned seats | Spares that a dealer fetches, with 14 unsigned and one mute signer | 21 | 14.3 |
| No wait for seats that are always too late | A trade's least wait, with 7 seats dead and 7 a second late; it is 331 ms in calm | 541 ms | 331 ms |

Reads and look-ups were 34% of a dealer's CPU on the grid, and unsealing was 14%.

Both builds then played `siege` side by side, once, on real processes: 16 dealers of which 5 were faulty, 4 gateways, 4,000 controllers and 1,000 trades a second. Both saved every trade, with no violation.

| | Median | Worst p99 | Settlement's lag | Dealers sent, for each trade | Dealers' µs a trade |
|---|---|---|---|---|---|
| Before | 278 ms | 1,709 ms | 3.2 s | 26.3 KB | 1,962 |
| After | 188 ms | 1,105 ms | 1.2 s | 18.2 KB | 1,973 |

CPU did not fall there. Batches had some 25 trades, so an old read was cheap already, and the new build made 13% more blocks. That run is too small to show what the grid will do.

## What they cost

- A dealer that lacks an offer spends 10 ms and a round trip before it can vote. A lying gateway can arrange that for every block.
- During a siege, a controller with a real fault is throttled by a gateway for four minutes at its first proven offence. Cheaters who spoil no more than 21 shares are still never throttled.
- If dealers lose every certificate, saving resumes one block later than it did, since a probe goes first.
- With 12 to 16 seats unsigned, some columns have one relay. If that one lies, dealers fetch 21 spares as before. A second for each would take the gateway past 32 KB a trade.

## Wrong guesses, and what was not built

- **The reserve** looked like the main cost, since cheaters switch it off. But 18 more seats that unseal are about 4% of the dealers' CPU. Bisecting failed checks did not show in the profiles.
- **A smaller bound on a block** would have kept turns short, and capped the rate of ordering at what a proposer can send.
- **One certificate for each batch** would make honest trades wait for the slowest dealer. The second still costs every standby its bytes, and settlement a second reading of the columns.
- **Extra parity columns on the first trip** would end most fetching of spares. With two more at each signer, any 22 dealers could rebuild a batch that 14 seats lack. They need roots in the batch's header, and so a new format of receipt.
  Spares remain the largest cost of faults: about 65 KB a trade with 14 seats unsigned, and 95 KB with 17 or more, by arithmetic.
- **The gateway's collector** took 35% of its CPU under siege and 19% at the peak, much of it scanning the stacks of connections and waiting calls. More headroom would trade memory for it, and was not tried.
  Growing each call's stack is 3%, and checking tokens 4%.
