# Each feature through each interface

## The problem

All tuning had been on saving and settling trades of 2 KB through the Go SDK. Nobody had put the other features and interfaces side by side, so a slow one could go unseen.

## The first table

    go build -o bin/ ./cmd/... ./internal/lab/timings
    (cd clients/typescript && npm ci && npm run build)
    tools/timings/timings.py bin small 4 10 50 37
    tools/timings/timings.py bin large 16 50000 60000 61000

| Input | Dealers | Members admitted | Trades on the ledger | Deals in the inbox | Bytes of a single trade |
|---|---|---|---|---|---|
| Small | 4 | 10 | 50 | 5 | 37 |
| Large | 16 | 50,000 | 60,000, of 1 to 3,000 bytes | 6,000 | 61,000 |

Each cell has milliseconds for the small input and then the large, at 32c2ad79, after the fixes below. It is the median of five calls, or of three for those that cover the ledger. Admitting and mending ran once.
The script checks bodies, IDs, positions and counts, and of the other answers only that the call succeeded. The whole cluster had five cores of a busy EPYC with AVX-512 IFMA, so only factors of two mean anything.
An empty cell is a feature that the interface lacks, except that every command opens its profile anew. The agent's `verify` takes a disclosure. `mend` finds a twentieth of one log zeroed.

| Feature | Command | Go | TypeScript | Agent |
|---|---|---|---|---|
| Submit | 101; 269 | 101; 97 | 144; 199 | 99; 100 |
| Open and submit |  |  | 99; 884 |  |
| Read | 65; 203 | 37; 39 | 64; 99 | 38; 39 |
| Lookup | 28; 179 | 0.5; 0.3 | 4.2; 6.7 | 1.7; 1.5 |
| Verify | 22; 24 | 0.3; 0.5 | 5.8; 15 | 2.1; 3.6 |
| Prove | 65; 214 | 37; 38 |  | 38; 39 |
| Deal | 97; 500 | 99; 99 |  | 101; 96 |
| Find | 30; 453 | 49; 250 |  |  |
| Settle | 67; 2,338 | 51; 1,538 |  |  |
| Inbox | 174; 5,831 | 152; 5,693 |  | 114; 17,730 |
| Statement | 186; 319 | 204; 127 |  |  |
| Decrees | 57; 74 |  |  |  |
| Audit | 90; 377 |  |  |  |
| Mend | 44; 317 |  |  |  |
| Admit all: propose | 278; 2,342 |  |  |  |
| Admit all: sign | 249; 1,973 |  |  |  |
| Admit all: apply | 1,679; 2,657 |  |  |  |
| Admit one more: propose | 251; 427 |  |  |  |
| Admit one more: sign | 197; 205 |  |  |  |
| Admit one more: apply | 1,027; 910 |  |  |  |

Not timed: 64 dealers, a ledger of many epochs or decrees, archived history, PostgreSQL, and a browser.

## The three worst gaps

**An inbox took eleven times as long as settling the whole ledger,** which has ten times the trades. It read eight trades at once, and each read waits a third of a beat at the gateway for others to join it.
The waves now double up to 64, and fall back to eight after one that took over 500 ms. So a slow ledger is asked no more than before.
Reading by batch, as settlement does, would be quicker here. It was not built, because a real member has at most one trade in a batch.

**`find` and `member recover` tried one trade at a time,** and so left the lanes idle. They now try 128 together. On one core a trade takes 8.5 µs in place of 37 with IFMA, 43 in place of 53 with AVX2, and 106 either way in pure Go (`BenchmarkScan128` and `BenchmarkTrade/scan`, three runs each).
So a small ARM controller gains nothing.

**New members' cards were checked on one core,** by the proposer, by each holder and by `apply`. They now use every core. Checking the proofs in one sum was not built, since the first roster is made once.

These three pairs alternated, on a third input: 7 dealers, 30,000 members and 8,000 trades. Other work slowed the first run, and the large run before the fixes, as the unchanged last row shows.

| Milliseconds | eb1716c4 | 32c2ad79 | Large, before | After |
|---|---|---|---|---|
| Inbox, by command | 7,328; 4,042; 4,058 | 1,018; 962; 880 | 38,395 | 5,831 |
| Inbox, by Go | 13,888; 3,964; 3,868 | 765; 795; 724 | 35,388 | 5,693 |
| Inbox, by agent | 15,445; 5,025; 4,795 | 2,387; 2,469; 2,108 | 40,087 | 17,730 |
| Find, by command | 212; 215; 218 | 170; 184; 174 | 4,295 | 453 |
| Find, by Go | 69; 84; 73 | 40; 43; 34 | 2,467 | 250 |
| Admit all: propose, by command | 2,977; 2,640; 2,790 | 1,620; 1,522; 1,328 | 4,241 | 2,342 |
| Admit all: sign, by command | 2,610; 2,462; 2,326 | 1,265; 1,307; 1,089 | 4,236 | 1,973 |
| Admit all: apply, by command | 2,905; 2,725; 2,913 | 1,714; 1,844; 1,449 | 4,931 | 2,657 |
| Settle, by Go | 564; 156; 145 | 201; 212; 159 | 3,214 | 1,538 |

## What is left

| Gap | Cause |
|---|---|
| The agent's inbox is three times as slow as Go's | Each page of 100 asks the office again, and starts with a wave of eight. `limit=500` makes fewer pages. |
| A command takes 180 ms among 50,000 members, where its work takes 1 | It parses 10 MB of roster, writes it again to compare, and hashes it. That is 63% of its CPU. TypeScript pays about 500 ms. A program or the agent pays once. |
| A lone read takes 37 ms, where a look-up takes under 1 | The same wait at the gateway. Without it, reads cost busy dealers several times as much. |
| A statement or a short inbox takes up to 200 ms | Not traced. |
| A command takes 20 ms to start | Half is packages' initialisation and the parser of flags, in equal parts. |

## At 0.4.0

The script now times deals under dated keys, hearing, catching up by a watch, and a member's own statement. Each call follows a random pause, since calls in a row each took one whole beat of 100 ms.

    tools/timings/timings.py bin small 16 2000 200 2048
    tools/timings/timings.py bin large 16 200000 20000 2048

Each ran three times at 70ed7ab0, on seven or eight cores of its own, side by side on one machine of 32 EPYC cores. A cell is the median of the three runs' medians, which are of seven calls, or of three for what covers the ledger.
Admitting, mending, and catching up by the agent and by TypeScript ran once in each. One trade in ten is a deal of one member's, so a statement has only four lines. Saves varied by about 40 ms between runs, and the figures over a second by under a fifth.

| Feature | Command | Agent | Go | TypeScript |
|---|---|---|---|---|
| Save a plain trade of 2 KB | 151; 1,072 | 58; 61 | 81; 78 | 157; 157 |
| Read it | 89; 1,007 | 39; 39 | 38; 38 | 108; 103 |
| Offer and accept a deal | 178; 2,047 | 86; 88 | 59; 69 | 179; 166 |
| The same, until its maker has heard | 180; 1,905 | 97; 91 | 91; 60 | 195; 181 |
| Catch up on 20 deals, or on 2,000 | 116; 1,411 | 65; 350 | 66; 284 | 651; 43,735 |
| A member's statement for a month | 146; 1,064 | 108; 100 | 107; 134 | Not offered |
| Look up | 44; 952 | 2.0; 1.8 | 0.7; 0.6 | 6.1; 6.3 |
| Verify | 31; 30 | 4.7; 4.3 | 1.2; 0.9 | 17; 17 |
| Prove | 83; 1,006 | 39; 39 | 39; 38 | |
| Open a profile and save | | | | 217; 2,833 |
| The inbox, by reads | 264; 3,170 | 217; 6,175 | 192; 2,043 | |
| Everybody's statement | 241; 1,129 | | 209; 209 | |
| Find | 68; 1,072 | | 20; 151 | |
| Settle | 138; 2,222 | | 77; 810 | |
| Decrees | 80; 68 | | | |
| Audit | 150; 267 | | | |
| Mend | 107; 154 | | | |
| Admit all: propose, sign, apply | 200, 135, 546; 12,097, 8,721, 12,456 | | | |
| Admit one more: the same | 99, 48, 463; 2,249, 1,390, 4,213 | | | |

Neither of the two worst gaps is fixed.

- **TypeScript catches up 150 times more slowly than Go:** 42.4 to 43.8 s for 2,000 deals, against 0.28 to 0.29 s. It was not profiled. It takes 17 ms to verify one receipt, which is most of the 22 ms for a deal.
- **A command takes 0.9 s more among 200,000 members,** so `sealed submit` takes 1.06 to 1.12 s where the target was 300 ms. Its profile still has the whole roster, of 41 MB. A deal is two commands, and pays twice.
