# CPU a trade: a second pass

## The problem

On the grid nodes and gateways used 4.4 to 4.6 ms of CPU a trade, against a target of 2.5. One machine held 1.22 times the rate of 8315baf, against 1.75.
**Both targets are still missed.** On one machine the changes below took 2 to 4% off a trade, and [the rate held did not rise](one-machine.md#after-the-second-pass). We had expected 8% from the profiles. They were not measured on the grid.

## Where it goes

These are shares of Go's CPU profiles from the grid, taken for 8 s from second 11 of `dead_third`, before the changes: 43 dealers, 30 standbys and four gateways, all with AVX-512 IFMA.
Heaps were still growing then, so copying includes the first touch of each page. Dealers were already handling some spares.

| A dealer | % | A standby | % | A gateway | % |
|---|---|---|---|---|---|
| y·R | 21 | Hashing manifests, columns and IDs | 18 | Members' calls and their connections | 48 |
| The Schnorr sum, and decoding R and T | 14 | Writing to the page cache | 17 | Collecting garbage | 14 |
| Spares | 12 | Receiving | 12 | Building and sending batches | 17 |
| Checking and storing its column | 7 | Serving the next standby | 13 | | |
| Reads | 6 | Fingerprints | 9 | | |
| Batches of signatures | 5 | Seals | 4 | | |
| Votes, and composing and adding blocks | 5 | Syncs | 3 | | |

No row is large but the curve's, and that runs near its floor: an eight-lane doubling is about 670 vector instructions, of which 290 are the multiplier's.

## Each change's own gain

Microbenchmarks ran on one core of a shared EPYC with IFMA, and "AVX2" is the same processor with AVX-512 turned off. The last column is arithmetic from profile shares, unless it says measured.

| Change | Before | After | Cost | Of a role |
|---|---|---|---|---|
| Tables for the keys that sign again and again: 43 signatures | 221 µs; 592 on AVX2 | 153 µs; 436 | 5 KB a key, so 330 KB in a controller. No new assembly | 1.5% of a dealer on the grid, and 3.5% with small batches. 140 µs of a real controller's receipt |
| An old trade's section is read, and not its whole batch of 1,024 | 46 µs an answer | 12 µs | Up to 8 MB in a dealer | Gathering answers fell from 10.3 to 7.7% of a dealer, measured with uniform reads and batches of 250 |
| Key shares are decrypted in a buffer that is used again | 62 µs, 74 KB | 57 µs, 33 KB | | Under 1% |
| A call's stack is grown once | 11.4% of a gateway, 3.0% of a client, 1.6% of a dealer | 4.3, 1.6 and 0.6% | 16 KB for a call that needed less | Measured, with 7 dealers. The grid's gateways had less to gain |
| SHA-256's lanes without gathers: 64 messages of 64 bytes | 4.0, 4.3 µs | 3.5, 3.7 µs | 25 lines of assembly | 1.5% of a standby |
| Two messages at once by the SHA extensions, where the lanes are lacking or few are busy | 9.6 µs | 4.1 µs | 70 lines of assembly, which handles secrets | About 4% of a machine without AVX-512 |
| A full block does not wait for the beat | 65,536 trades in 300 ms at best | In the time of a block | A pass over the agenda | Nothing below 160,000 a second. Not run at that rate |

Three paired runs had the build before all of these and the build after, with others' changes too, at once on seven crowded cores: 7 dealers, 7 standbys and uniform reads at 2,000 a second.

| µs a trade | Before | After |
|---|---|---|
| Dealers | 218, 261, 288 | 209, 231, 290 |
| Standbys | 47, 58, 41 | 48, 48, 39 |
| Gateways | 180, 181, 194 | 170, 172, 185 |
| Clients | 669, 663, 647 | 658, 627, 618 |

Only the gateways' 5% is clear of the noise. Seven dealers have few signatures to check.

- **The tables** are built at a key's third batch, so a program that checks one receipt builds none. They belong to the process. The lab's real clients therefore share them, warm in the cache, where each controller would build its own once an epoch, for about the price of one check.
- **The sections' checksums** stay in memory, and are made by a batch's first read from the disk. So they help where a batch is read often, as in `siege`. Reads spread thinly over years gain nothing, and pay about 10 µs. Putting them in the index would cost all 600 nodes at every write, for what only dealers use.
  A read no longer notices damage elsewhere in its record. The scrub does.

## The beat, when CPU is short

We guessed that blocks had become so cheap with IBFT that a beat of 400 ms now wasted the wait. It does not. The commit "Fix the beat by the environment", which the next one reverts, ran 30 s of `peak` after its ramp on an idle 32-core EPYC without IFMA, in turns.
Each cell has the worst p99 of two runs, in ms. The first run of all, on a cold machine, is the 10,624.

| Beat | 4,800 a second | 5,200 |
|---|---|---|
| Fixed at 200 ms | 10,624; 2,687 | 1,552; 5,371 |
| Fixed at 300 ms | 1,069; 1,771 | 1,378; 2,896 |
| **Adaptive, which reaches 400 ms** | **919; 950** | **1,117; 2,021** |

At 5,200 the machine is 88% busy, and 80% is user code. So CPU binds, and neither the disk nor the rule does.

## What lost, or was not built

| Idea | Why |
|---|---|
| Larger tables for keys, with eight teeth | By count a tenth quicker, for 1.3 MB in a controller. |
| MACs beside a cover's signatures | The cover need convince only its dealer, so that would save its 2%. It needs pairwise keys and a new format, and the signatures stay for when a MAC is false. |
| A Montgomery ladder for y·R | By count 5M + 4S a bit against 6M + 3S, and R must be decoded for the Schnorr sum anyway. |
| An addition chain for the fixed y | A seventh of y·R, but its timing would depend on the key. |
| The controller sends 2¹²⁸·R | It halves the doublings, and checking it costs as much. |
| A field multiplication for AVX2 from floating-point FMA | By count 175 instructions against 265, or about 14% of such a machine. The proof of limb bounds knows no floating point. It is the largest gain left without IFMA. |
| Readers use the splitter's tables of the dealers' keys | By the AVX2 profile 3% of a client. |
| Reading one key share without the rest of its batch | It would seek in GCM's key stream, and trust a checksum in place of the tag. |
| Standbys write past the page cache | Up to 17% of a standby, but the log's records would have to be aligned. |

### Cheaters and the reserve

Cheaters who reach half of a gateway's batches still switch its reserve off. That is 64 seats unsealing in place of 46, or about 15% more for dealers. A gateway cannot tell a cheater's trade from an honest one that four liars refuse, so either must be put to more seats.

| Option | Why not |
|---|---|
| Put the doubted trades in a small batch of their own | A batch costs a dealer 1.5 ms or more however small. Over 64 seats that exceeds what 18 spend unsealing 333 trades. |
| Hold them for an unreserved batch that comes once a second | Four liars could then add a second to any trade that they chose. |
| Hold only the trades of members under suspicion | Dealers would see the same commitment come again, and learn that it is a suspect's. |
| The reserve unseals only the doubted trades, and refuses the rest | The most promising. But an ack's refusals are complaints today, readers take every acknowledger for a holder, and a dealer takes a second delivery with other refusals for a lie. It needs a second bitmap in the ack. |

## The roofline, and what was reached

| µs a trade | Floor, with IFMA on a quiet thread | The grid, before these changes | One machine without IFMA, at 5,040 a second |
|---|---|---|---|
| Dealers | About 450 | 2,000 | 3,120 |
| Standbys | 640 | 1,860 | None |
| Gateways | 90 | 610 | 390 |
| Clients | 305 for the split | 2,350, with real clients | 1,900 |

The floors assume a core to a thread. A grid dealer's y·R took about twice what it takes here, and the grid's virtual cores are threads that share their vector units.
Without IFMA a share's curve arithmetic is about 3,100 field multiplications, of which 2,340 are y·R. The 44 dealers' come to about 2 ms on a full machine. With the split's 1.2 ms, that is 3.2 of the 5.1 ms that 1.75 times allows, before any byte is moved.

## What 200,000 a second would take

All of this is arithmetic from the grid's figures, and nothing has run above 43,000.

| Part | At 200,000 | So |
|---|---|---|
| A dealer | At most 31 µs a trade, or 6 cores, and less with full batches. It receives 0.8 Gbit/s, passes on 0.4, and writes 50 MB/s | A 16-core machine of its own, with IFMA |
| A standby | 0.7 of a core, 0.4 Gbit/s each way, and 50 MB/s, which is 4.3 TB a day | No longer eight to a dealer's machine. Disks fill before anything else binds |
| Gateways | 120 cores, and about 80 Gbit/s to dealers | 35 to 40 of eight cores |
| Blocks | 20,000 trades at the shortest beat, and 80,000 at the longest | A full block goes early, so the limit binds only if blocks take over 330 ms |
| Settlement | 5 Gbit/s, and 600 MB/s of lines | Five or more [shards](shards.md). One merge did 170,000 a second, so readers should take the shards' files as they are |
