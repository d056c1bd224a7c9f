# The speed of a batch's path

## The problem

Profiles of the peak showed five costs between a gateway's cut and its certificate: each batch was written twice, both trips synced both of the store's logs,
one cheat switched off the reserve for 5 s, the dealer's check allocated 1.1 KB a share, and unsealing waited for the first trip.
[Sending each column once](spares-from-dealers.md) came first, and also ended the second check of each column.

## Each change's own gain

Other work kept the machine at a load of 100 to 170 on 32 cores. So each cluster figure is one *paired* run, in which both builds ran at once on the same four cores and one disk:
7 dealers, 2 gateways, and 600 trades a second for 25 s. Runs of three clusters at once starved, with medians of 2 s and more, and are left out. Nothing here was measured with 64 real dealers at the peak.

| Change | Measure | Without | With |
|---|---|---|---|
| A batch is written once, on credit | MB written by the whole cluster | 311 | 227 |
| | Dealers' µs a trade; median wait in ms | 1,124; 146 | 1,119; 145 |
| A dealer syncs only the batch that it answers for | Syncs for each block | 63.1 | 63.1 |
| | Median and worst p99, in ms | 115, 231 | 114, 207 |
| Both of those | MB written; dealers' µs a trade | 323; 1,252 | 244; 1,225 |
| A cheat costs two batches their reserve, not 5 s | Seats of 64 that unseal a batch, with a cheat every 2 s, simulated | 62.6 | 48.7 |
| The gateway checks a first trip's signatures together | ms for a batch at 64 seats (`BenchmarkStored`) | 2.44 | 0.34 |
| The Schnorr check reuses its memory | Bytes allocated for a share (`BenchmarkOpen`, 256 trades) | 1,098 | 648 |
| | µs a share, in three pairs | 10.8, 10.7, 10.1 | 9.5, 9.4, 10.5 |

By arithmetic, at 64 seats and 333 trades a batch, credit saves 13 KB of writes a trade, the reserve 130 µs under such cheating, and the signatures 6 µs.

## What they cost

- **Credit** lets a lying gateway leave junk in the history, up to a sixteenth of what it has had ordered. It could always have junk ordered, which costs every node as much.
  A block's sync also shares its log with batches now, and may wait for one. The worst p99 of that pair was 1,079 ms against 928, and of the next pair 845 against 923.
- **The reserve** is called up more often: five times in 100 batches, against two. The slowest trade took 361 ms either way.
  Cheaters who reach half of a gateway's batches still switch its reserve off, because each of those batches needs all seats.
  Keeping suspects' trades in batches of their own would prevent that, but would tell dealers whose trades those are.

## Wrong guesses, and what was not built

- **Syncing only one batch saved no sync in calm.** A log with nothing new was already not synced, and with two gateways on one beat there is seldom anything new by the second trip.
  It stays, because it spares an ack the wait for a block or another gateway's batch when they do overlap. A trace of one dealer shows the floor: one sync for a batch's column, and one for its key shares.
- **Unsealing during the first trip** would take the key shares' sync and about 3 ms of unsealing off the serial path. To bound the first part, an unsafe build did not wait for that sync.
  Its median was 126 ms against 129, and its worst p99 478 against 521. The real thing needs the reserve to be chosen before anyone has signed, so seats that fall silent waste private parts,
  and it needs work on a dealer that the gateway can no longer cancel. Both add load when things are slow, so it was not built. On disks whose syncs take tens of ms it would gain one sync.
- **More pooling** has little left to gain. Three quarters of the dealer's check is the multiplication, the sum of the Schnorr equations and the decoding of points.
  A gateway still allocates about 23 KB to prepare a trade and 33 KB to lay it out, most of which is the bytes that it sends.
