# An office on eight cores

**The problem.** On the grid an office of eight cores held 17,000 to 19,700 deals a second beside 50,000 watchers, and so fell behind. [An office at the crest](an-office-at-the-crest.md) counts where its time went.
It took 257 µs a deal, and left 1.2 cores idle while it was behind. Eight cores are the most that the grid's machines have, so the aim was 25,000 a second on those, with the same checks on every trade.

**That rate has not been shown.** Everything below ran on four cores of a Xeon with IFMA, whose load average was mostly 70 to 160. Only figures that were taken in turn compare.

## The real process

A ledger of 64 dealers, one gateway and 40,000 members saved 31,700 deals. Each build of `sealed office` then took them into an empty SQLite file, with no watchers, and its own CPU time was read.
A run lasts 3 s and includes the stream's slow start. The dealers shared the four cores, so it says nothing about the rate.

| µs a deal, in three turns | | | | KB allocated |
|---|---|---|---|---|
| 5ec85734, beside the next two rows | 269 | 269 | 267 | 76 |
| With the first six changes below | 243 | 231 | 243 | 56 |
| With the multiplications too | 225 | 221 | 223 | 54 |
| 5ec85734, in a later set of turns | 318 | 213 | 231 | 76 |
| With all the changes, beside that | 212 | 186 | 188 | 54 |

So a deal takes **about 17% less.** The first pair of the later set shows the noise, and not a gain.

| Change | Before and after it, in each turn | Verdict |
|---|---|---|
| Rounds are judged side by side, and their proofs are written by a stage of its own | 264 and 271; 281 and 254; 281 and 287 | No change in CPU. Kept for the idle cores, as below. |
| No more entries are opened at once than there are cores | 271 and 274; 254 and 267; 287 and 295 | No gain in CPU, and perhaps a small cost. Kept, as below. |
| Sixteen trades are split again together, in one pass of the erasure code and in the same memory | 309 and 296; 332 and 311; 300 and 280 | 4 to 7%, and 12 KB. |
| Hashes of one size have their label and padding laid out once | 296 and 282; 311 and 314; 280 and 236 | About 3%. Run side by side on the same cores they gave 315 and 298, 291 and 282, and 333 and 336. |
| The digits of eight scalars are read at once | 282 and 286; 314 and 307; 236 and 235 | Within the noise. The profile lost 6 µs and gained about 2. The next multiplications need its layout. |
| Large answers reuse their buffers, are decrypted in place, and are decoded without a copy | 286 and 293; 307 and 300; 235 and 238 | 9 KB less, and no gain in CPU shown. |
| The multiplications, of the next table | 243 and 225; 231 and 221; 243 and 223 | 4 to 8%. |

| µs for one product, in `BenchmarkProducts` | Before | After |
|---|---|---|
| Of a fixed point, of which a deal has eight | 3.29, 3.18, 3.09 | 2.39, 2.14, 2.11 |
| Of a party's key, of which it has four | 10.52, 10.56, 8.72 | 8.31, 6.90, 7.22 |

- **A fixed point's table** repeated each entry in all lanes, so choosing among eight read 7.5 KB. Now each lane holds another entry, and one permutation chooses among sixteen. That takes 52 additions and 3 doublings, where it took 64 and 15. AVX2 has no such permutation, and keeps the old table.
- **A party's key** is multiplied by r and by u. [The earlier prototype](prototypes/shared-doublings.patch) shared the doublings through four tables, of 40 KB together, and gained almost nothing. One comb of 10 KB shares as many, and gains a fifth, also on AVX2. My guess is that the four tables left the first cache.

## The idle cores

On the grid the judges' queue was full at every round. A round had to be judged, and its proofs written, before the next began, so any wait for a core or for the disk stopped the stream.
Now up to 64 rounds and 32 MB of bodies are under way. This replaces [the larger rounds](prototypes/larger-rounds.patch), which would have kept the turns.

A stream that is behind has up to 256 entries ready, and Go shared the cores evenly between those and the one goroutine that commits. They now wait in order for one of as many places as there are cores. A single read never waits there.

**Neither could be measured here,** since the dealers and not the office bound a run. A test shows only that reading goes on while the disk stalls.

## How far behind a healthy office runs

`BenchmarkFollow -rate 20000` judges, commits and reads back 80 entries a second, and times each deal from its arrival to its news. It opens no trade.

| Change | µs a deal | Median, ms | p99, ms |
|---|---|---|---|
| Commits as fast as entries come, 80,000 deals | 84, 100, 100 | 18, 48, 37 | 451, 127, 357 |
| **Commits at least 50 ms apart** | 74, 85, 81 | 70, 82, 82 | 104, 142, 159 |
| That, and [each query parsed once in a transaction](prototypes/parse-queries-once.patch) | 83, 83, 82 | 83, 87, 83 | 154, 190, 149 |
| Commits 50 ms apart, 300,000 deals, once | 79 | 73 | 477 |
| **That, and SQLite's log copied beside the commits,** once | 81 | 74 | 147 |

- **Spacing the commits** saves 10 to 19 µs, and costs the typical deal about 45 ms. A commit and its news have a fixed cost, and both loops take whatever has come. So with small rounds they would use a core each, whatever the rate. A lone trade does not wait.
- **The p99 was one commit in every nine seconds,** which found 256 MB in SQLite's log and took 383 ms to sync and copy it. On a slower disk that would be seconds. The log is now copied after every 16,384 positions, by another connection.
- **Parsing once gained nothing** here or in the real process, though parsing was 4 µs in the profile. It is a patch.

## A worker

[A test](prototypes/time-a-push.patch) gave one real worker 8,000 watchers, the news of 20,000 deals a second, and 2,500 pushes a second. It took 97 µs a push, as on the grid.

| Part of its profile | Share |
|---|---|
| The collector, which scans every connection | 31% |
| Writing to the sockets, with TLS | 23% |
| Opening and reading the files of proofs | 20% |
| Finding each entry's watchers | 8% |
| Decoding all the news | 6% |

I had expected the decoding to matter, and it does only through its garbage. A worker kept 15% of its heap in garbage. It now keeps 50% while the news has over 4,000 trades a second, which took a push from **94, 92 and 123 µs to 79, 76 and 90.** That costs a busy worker about 5 KB for each watcher, by arithmetic.

Sending each worker only its own members' entries would save perhaps a fifth more. It was not built, since a member who joins between the filtering of some news and its arrival would miss a deal, unless joining waited for that news.

## What eight cores should hold

This is arithmetic. The grid's 257 µs, less the 9% that the earlier entry's two changes gained and the 17% here, is about 195.

| Cores at 25,000 deals a second, with 50,000 watchers | |
|---|---|
| The first process | 4.9 |
| The workers | 1.0 |
| The grid's tunnel | 1.4 |
| Left | 0.7 |

So it takes a quiet host, and all of its cores in use. At 20,000 a second the office would have a quarter to spare, for catching up after a handover.

## What stands in the way

- Opening a trade is still over half of the process, and nearly all of that is in the vector kernels and hashes.
- The commit is one thread, and took 30 µs a deal on this machine and 18 on the grid. It binds between 33,000 and 55,000 a second.
- Each commit is still read back for its news, at 12 µs a deal, and again for the totals.
- An office that is over ten seconds behind at a handover still reads its backlog through the vault, at 95 µs more for each deal.
