# Whole deals with a push, against polls

**The question.** [The push](the-office-pushes.md), [votes to all](votes-to-all.md), [the gateway's own queue](own-queue.md) and [the audit key](audit-key.md) were each measured alone, on a few shared cores. What do they give together, on the path that users take, and what binds next?

The build before them is b63f25ea, whose members poll their inboxes. The two builds ran in turn, three times each, on an idle machine with 32 EPYC cores and **no AVX-512 IFMA**. Every run had 64 dealers and 4,000 real clients, saved and heard every deal, and had no violation.
Waits are the p99 of the worst 10 s. These runs do not separate the four changes.

## At one site

This is `deals` on 64 nodes, with ec4d55b2 as the new build. Each run raised the rate until it missed a limit.

| Build | Deals a second | To the receipt, ms | To hearing, ms | From the block to hearing, ms | Calls for a deal | The load was late by, ms |
|---|---|---|---|---|---|---|
| Polls | 500 | 666, 471, 417 | **6,808, 5,778, 3,956** | | 9.1, 9.5, 10.6 | 137, 49, 28 |
| Push | 500 | 193, 195, 184 | 279, 273, 260 | 144, 138, 128 | 1.004, 1.005, 1.004 | 6, 5, 5 |
| Push | 2,000 | **1,484**, 836, **1,131** | **2,395**, 1,176, 1,690 | 1,266, 562, 756 | 1.061, 1.022, 1.042 | 547, 122, 261 |
| Push, one run | 4,000 | **16,447** | **17,073** | 4,075 | 1.095 | 15,504 |

| Microseconds of CPU for a deal | Dealers | Gateways | Clients | Office |
|---|---|---|---|---|
| Polls, at 500 | 21,257 to 24,782 | 3,862 to 4,110 | 23,715 to 25,496 | 4,724 to 5,327 |
| Push, at 500 | 23,140 to 24,654 | 1,945 to 2,127 | 9,040 to 9,556 | 1,052 to 1,155 |
| Push, at 2,000 | 5,466 to 5,728 | 678 to 748 | 6,711 to 7,220 | 636 to 735 |

So 500 a second now holds with room, where polls missed the limit on hearing by two or three times. 2,000 is the edge of this machine, and held once in three.

## Across four sites

This is `crest` at 3% of its rate, which is 600 deals a second through a handover, on 128 nodes. The new build is 32a4e7c5.

| Build | Median, ms | To the receipt, ms | To hearing, ms | Calls for a deal | The load was late by, ms |
|---|---|---|---|---|---|
| Polls | 2,518, 1,207, 1,837 | 10,099, 7,293, 7,243 | 91,252, 68,443, 85,932 | 7.5, 8.0, 7.7 | 2,024, 753, 933 |
| Push | 635, 562, 586 | **2,208, 1,589, 1,440** | **2,711, 2,266**, 1,801 | 1.20, 1.19, 1.19 | 277, 91, 109 |

**The limit of 1 s is still missed in every run.** The worst seconds are those of the handover, in which over 2,100 trades are refused with `stale_epoch`. Single seconds outside it also pass 1 s.

## With a site lost

This is `site_outage` at the same 600 deals a second, on 128 nodes. One site of four is cut off for 35 s. The new build is 4e191c5d.

| Build | Median, ms | To the receipt, ms | To hearing, ms | The lost office's members heard again after, s | The load was late by, ms |
|---|---|---|---|---|---|
| Polls | 1,242, 774, 822 | 6,741, 4,574, 5,048 | 74,567, 61,641, 64,739 | 75, 66, 74 | 3,006, 1,461, 985 |
| Push | 578, 552, 526 | **4,669, 4,274, 4,457** | **4,940, 4,519, 4,721** | 41, 41, 38 | 1,397, 1,900, 317 |

**The limits of 2 s and 4 s are missed in every run.** Two of the new build's runs had a late load, but the third did not, and missed as widely.
Single seconds have a p99 of about 4.5 s for the first five after the cut, mostly 2 to 3 s for as long as it lasts, and 3 to 4.7 s at the return. Before and after, they have 0.5 to 1.3 s. The longest gap between blocks was 0.7 s, so ordering does not stall.
The cause was not traced. The first guess is the wait of the lost gateways' members before they turn to another.

## In an overload

The same two builds played three scenes of `make test-collapse`, in turn. Each figure is the worst 10 s, as a share of the capacity, and the limit is 80%.

| Scene | Before | 4e191c5d |
|---|---|---|
| `twice` | 85, 87, 88% | 95, 95, 97% |
| `fivefold` | **56, 79**, 83% | 88, 89, 85% |
| `stall` | 94, 103, 103% | 105, 100, 99% |

`cpu` played beside them, and was cut short before it had a result. In one run of its own on 32 cores, `twice-no-roster` had 71%, against 55 to 57% before, so [bug 834](bugs/834-a-change-of-roster-in-an-overload.md) stays open.

## What binds

- **The clients, which take half of the machine.** At 2,000 a second the two parties of a deal cost about 7 ms, against 5.6 for all the dealers. The lab has 4,000 of them share the cores with the ledger, so the load runs late before the ledger does.
  One profile of the load, on a crowded machine with IFMA and with no hearing, gave splitting and its check 31%, the receipt 22%, the draft 8% and signing 8%. About half of the receipt's part is its certificate, which a short receipt would leave out.
- **The dealers' fixed costs.** They take 11 to 12 cores at 500 a second and at 2,000, and 15 in `crest`. That is for blocks and batches as such, so a figure for each deal says little until the machine is full.
- **Why a handover is slow at this small rate was not traced.** Each of the 4,000 clients must fetch and verify the new committee, and build its tables, within the same few seconds. That is a guess.
