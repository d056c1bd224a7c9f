# Spares beside 21 dead dealers

## The problem

On the small grid, whose pools have one core each, the death of 21 dealers at 6,000 deals a second halved the capacity, and the median wait stayed between 2 and 9 s.
A batch then needs the ack of every dealer that is left, and each of those must first hold the whole ciphertext. In their busiest 10 s most pools had no idle time: the dealer took 30 to 40% of the core,
the host took 20%, and most of the rest was the machines' network tunnel.

## The count, and the floor

These are means for one dealer and one batch, with 64 real dealers and one gateway on four cores, on c989c740. They come from the processes' metrics and the kernel's counters, over 14 s of one run each.
Batches were few, so the segments and system calls include much that goes by time, such as pings, and the segments include the gateway's and the load's.

| | Calm | 16 dead | 21 dead | Floor at 21 |
|---|---|---|---|---|
| Trades in a batch | 130 | 280 | 215 | |
| KB taken in: public part and delivery | 71 | 185 | 134 | As it is |
| KB of spares taken in, and as many sent | 10 | 630 | 516 | 516, by [the bound](slowest-dealer.md) |
| KB of votes and certificates taken in | 14 | 18 | 15 | |
| KB sent to readers | 8 | 23 | 18 | |
| Calls for spares | 1.1 | 19 | 21.2 | 1 |
| TCP segments sent | 81 | 213 | 188 | |
| Reads and writes, as system calls | 133 | 318 | 276 | |
| Dials | 0.1 | 7 | 8 | |
| KB written to the disk | 145 | 869 | 720 | About 600 |
| CPU in ms, and the kernel's part | 9.9, 2.1 | 22.1, 4.5 | 18.8, 4.3 | |
| The gateway: MB sent to dealers | 4.8 | 9.1 | 6.0 | |
| The gateway: system calls, and CPU in ms | 995, 51 | 1,148, 89 | 1,013, 65 | |

By reading, a dealer syncs three times for such a batch: its column, its key shares and its spares. It writes each spare once, and reads none back.
By the profile, unsealing is 21% of its CPU, writing to and reading from links 12% or more, checking spares 6%, writing them 3%, and dialling the dead 3%.

**Spares are three quarters of the bytes, and those bytes are the floor.** No code makes them fewer, so the capacity beside 21 dead cannot come near that of calm. What was above the floor showed in the grid's own metrics:

- **The slowest dealer served as much as the others.** One pool's batches waited 845 ms to be unsealed, where another's waited 167. Yet it sent 336 MB of spares, beside the 405 MB that it took in.
  Dealers asked those that had signed first, and a signature waits in no queue, so it says nothing of a backlog.
- **That dealer withdrew 14% of its requests for spares,** and the other 5%. Those are hedges, or requests that a hedge overtook. Its answers were late because it was slow to read them.
- **A batch took 903 calls.** Fitting the kernel's share in two of the grid's runs gives the tunnel roughly 35 µs for a packet and 8 ns for a byte. Both the packets and the fit are estimates.

## What was changed

1. **Gatherers.** Beside more than 16 unsigned seats, the gateway names a sixth of the signers as relays, at each site. They fetch 21 columns singly, as all did before. Every other dealer asks one of them for all 21 in one call,
   and checks them together. A gatherer never asks another, so none waits in a circle. Any failure leaves the dealer with the old search. What an ack promises is the same, and so are all formats.
2. **Those that owe the gateway the fewest answers are listed first,** so they are the gatherers and their sources.
3. **A dealer's patience grows by twice its own recent time to unseal.** No other dealer can raise that. The time that answers take would have been a better measure, but 21 liars could have raised it to its cap.

| Change | Measure | Without | With |
|---|---|---|---|
| 1 | Calls for a batch among 43 dealers, on real processes | 910 | 177 |
| 1 | One dealer's reads and writes a second, on real processes | 900 | 625 |
| 1 | Its TCP segments a second | 612 | 482 |
| 2 | Of 20 batches, those for which a dealer gathers that signs first and acknowledges last, in simulated time | 20 | At most 2 |
| 3 | Requests for 21 columns by a dealer that lags by 400 ms, in simulated time | 42 | 21 |

The runs for the first change had 3.3 and 2.5 batches a second, at the same rate of trades, which flatters it.

All three together were timed on a quiet machine of 32 cores, in turn with a build that lacked them: 64 dealers of which 21 were dead, four gateways, and 6,000 trades a second for 12 s. Every run saved all its trades, with no violation.

| Three runs each | Without | With |
|---|---|---|
| The dealers' CPU for a trade, in µs | 5,735, 4,758, 4,625 | 4,700, 4,565, 4,349 |
| A batch's wait for acks, in ms | 336, 305, 293 | 275, 287, 273 |
| KB that dealers sent for a trade | 111 | 109 |
| A trade's median wait, in s | 10.4, 6.0, 5.4 | 6.5, 6.5, 5.5 |

**So the gain is about 5% of the dealers' CPU, and 10% of the wait for acks.** The machine could not carry that load, and the median is mostly spent outside a batch's stages, which add up to 0.7 s. It has no tunnel, and no dealer that is slower than the rest.

## What it costs

- A dealer's spares make one more hop, within its site, and a gatherer sends five sets one after another. So gatherers are not used up to 16 unsigned seats, where [relays](spares-from-dealers.md) serve and the wait matters more than the CPU.
- A gateway sends seven columns more, which is 0.7 KB a trade.
- A gatherer that lies or stalls holds up its five dealers for twice the usual patience. Each then passes it over, for 30 s and up to 16 minutes. The columns that it may have wasted count against 512 KiB a second, apart from the hedges' own budget.
- A gatherer of an older build refuses at once, and counts as failed. With 25 real dealers, half of them on 1d8d69dc and eight dead, 32 large trades through an old and a new gateway took at most 0.2 s each.

## What lost, and wrong guesses

- **[Steering reads away from laggards](prototypes/reads-off-laggards.patch)** by the delay of their acks. With one dealer starved of CPU, it was already asked for hardly any reads, since it also answers those late. Two pairs of runs went opposite ways.
- **I expected the calls to be most of the kernel's work.** At the grid's batches of 400 to 1,000 trades, a column is one or two packets of its own, and the bytes cost more. A starved dealer that served nobody still took 85 µs a trade, with or without gatherers.
- **One gatherer, sent everything by the gateway, at the root of a tree** would need no single fetches at all. It takes three hops, and one liar near the root would stall everybody. It was not built.
- **A dealer cannot tell from a cover whether it signed early,** since its own signature is left out. So the gateway names the gatherers, by the field that names relays.
- Pings and redials are about a quarter of the segments here, and by arithmetic under 3% of a core at any rate. They were left.

## What stands in the way now

Each dealer takes in 2.4 KB for every trade, checks it and writes it, and the average dealer sends as much. At 6,000 a second that is 29 MB a second through the tunnel, or about a quarter of a core by the fit above, before any unsealing.
Only fewer dead seats end that. So the next gain is an early draw, and a quicker handover, which took 32 s in that run. None of these changes had run on the grid when this was written.
