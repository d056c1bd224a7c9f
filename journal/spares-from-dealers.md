# Each column once, and spares from other dealers

## The problem

The cover, which cured [bug 89](bugs/89-dealers-that-were-away.md), made a gateway send more whenever dealers were slow. Each seat that signed late
cost its column 46 times over, and each acknowledger was sent its own column in both trips. With 600 nodes, gateways sent dealers 32 KB a trade before
the cover, 55 KB with it at half the peak, and 81 KB at the peak, where saving collapsed. More bytes made more signatures late.

## The options

These are KB from a gateway to 64 dealers for a trade of 2 KB, in a batch of 333. The last row is measured by `TestSlowOrSilentDealersCostAGatewayNoMoreBytes`.
The others are arithmetic, with 1.6 KB for the headers.

| Design | Calm | 7 silent | 21 silent |
|---|---|---|---|
| As it was | 38.9 | 72.4 | 131 |
| Each column once, alone | 29.4 | 62.9 | 122 |
| Spares from dealers, alone | 38.9 | 40.4 | 37.3 |
| One dealer fans each batch out | 7.2 | 7.2 | 7.2 |
| **Columns once, and spares from dealers** | **29.5** | **30.9** | **28.2** |

A dealer that fans out could spoil shares and have members blamed, so that was not built.

- **Fetching only from signers** needs no relays. But one dead dealer, which is the usual state of a grid, would have each other fetch and write 21 columns in place of one.
- **Relays for any number of unsigned seats** would cost 4.2 KB at 20, and so pass 32 KB. With a third of them lying, some column would nearly always lose both its relays. So they served up to seven seats, and [now serve 16](siege.md).
- **Sending the whole delivery again** to a dealer that says it has lost its column would let 21 liars double their bytes. Such a dealer counts as failed for that batch.
- **The fetcher of history** was not used. It paces a backlog behind one window, and an ack cannot wait there.

## What it costs

- A batch with an unsigned seat takes one more round trip, between dealers. That runs beside the unsealing, but its sync comes after.
- With 8 to 20 seats unsigned, a dealer writes 21 spares where it wrote 8 to 20. It could compute and keep only those that are needed. That was not built.
- Dealers dial each other on one more lane, once they first need a spare.
- A lying gateway can now make dealers send each other f columns without sending them itself. Its quota bounds how many batches, and a repeat fetches nothing.

## What went wrong on the way

- **Distrust fed on slowness.** At first any relay that was overdue when a search ended was passed over for 30 s. With every dealer taking 0.5 to 1 s after a quick first trip,
  relays were soon all distrusted, and later searches fetched 21 columns at no charge: 1,755 extra requests in a minute, where the budget allows 1,180.
  The test for growth found it. Now a request counts against its source only if another was answered in a third of the time.
- **A slow seat would still have had its column twice,** once as a public part and once in a whole delivery. Its delivery now waits for its signature. That is also why 21 silent seats cost less than calm.
- **Refusals multiplied bytes too.** A dealer that answered `overloaded` was sent its part about seven times, until 2 s after the quorum. Those repeats now come from a budget.

## On real processes

The first two runs had four cores of a machine that other work shared, and their data in memory.

- `make test-collapse SCENE=silent` saved every trade at 800 a second, with a worst p99 of 328 ms. An earlier cure, which only waited longer for late seats, had 3.2 s in a like scene.
- `dead_third` with 16 dealers, five of them killed, and 1,000 trades a second saved all 65,849, with a worst p99 of 349 ms and no violation.
- `dead_third` with 64 dealers, 21 of them killed, and 400 trades a second saved all 26,218, but **missed its limit**: the worst p99 was 4.9 s against 2 s, and the median 401 ms.
  Saving dipped 10 to 20 s after the kill, when the shared machine had a run queue of over 200. Starvation is the likely cause, but no run on a quiet machine has shown that.

To separate the two, that run was repeated beside a build whose gateway sends the spares of 21 silent seats itself. Both starved before the kill, with a worst p99 of 57 and 53 s, so the pair
says nothing about waits. Both saved every trade, and it shows where the cost has moved. The gateway's bytes include its members'.

| For each trade | The gateway sends | Dealers send | The gateway's µs | Dealers' µs |
|---|---|---|---|---|
| Spares from the gateway | 128 KB | 11 KB | 634 | 4,288 |
| Spares from dealers | 40 KB | 104 KB | 470 | 4,688 |

## The bytes that a gateway sends

With 64 seats and a batch of 333 trades of 2 KB, a gateway sends all dealers together these bytes for each trade
(`go test ./internal/gateway -run NoMoreBytes -v`):

| Calm | 7 seats silent | 14 silent | 21 silent | 21 slow | 21 refusing |
|---|---|---|---|---|---|
| 29,460 | 30,866 | 31,641 | 28,244 | 29,263 | 29,878 |
