# Testing salvage and invoices again

A model that wrote none of them attacked [the deposit](deposit.md), and tried the neighbours of the fixes that came from [the first tests of it](testing-the-deposit.md) and [of invoices](testing-invoices.md).
All runs were on real processes, on three shared cores, and each was made once.

## What broke

| Bug | The assumption that failed |
|---|---|
| [1380](bugs/1380-an-unquoted-comma-still-cut-a-reading.md) | A number that a comma has cut is two runs of plain digits, in a row that is wider than the header. |
| [1381](bugs/1381-an-empty-file-passed-for-salvaged-books.md) | A file that exists and opens is the books. |
| [1382](bugs/1382-salvage-missed-votes-beside-a-history.md) | Whoever salvages names each node's whole folder. |
| [1383](bugs/1383-a-rotten-deposit-passed-its-check.md) | Somebody reads what a check prints. |
| [1384](bugs/1384-a-lost-ledgers-deal-passed-for-lapsed.md) | An office that has no acceptance of an offer has seen every ledger that could have one. |

None is in the arithmetic. Two are earlier fixes that covered the case which had been shown, and not its kind.

## The deposit held

The lab's liars tell no lie about the deposit, so false dealings were planted in dealers' folders, as the drill does. The drill spoils one sub-share of each. These five opened for nobody:
random sub-shares, sub-shares in reverse, a false commitment, and two false points, one of them the identity. The ledger had 16 seats.

| Fault | Result |
|---|---|
| The 5 liars and 5 honest dealers run, which is one short of a quorum | `status` said that no deposit was usable. |
| A sixth honest dealer starts, and four dealers are killed and started at random moments | The deposit became usable, with all five lies among its 11 dealings. |
| Three new audit keys. As each epoch began, 5, 5 and then 11 dealers were killed, and a handover followed. | Each epoch had a usable deposit after its handover. |
| For each of those four deposits, 100 random sets of 6 seats, and 100 of 5 with one part given twice | Every set of 6 gave the vault key, and no set of 5 did. |
| Pools are listed under new operators' keys, one at a time | `status` called the deposit usable down to 11 seats, and not at 10. |
| Salvage from each of the four, with 6 operators and 6 pools | It printed `settle`'s bytes. With 5 of either it printed nothing, and failed. |
| 85 altered files of 4 seats: cut, lengthened, with a bit flipped or a sector zeroed | 32 gave `settle`'s bytes, and 53 were refused before any line. |

The same run then passed at 64 seats with 21 liars, in 545 s, with kills of 21, 21 and 43 dealers and with 10 sets of each size. The deposit was usable down to 43 seats.
From the one with all 21 lies, salvage printed `settle`'s bytes with 22 operators and 22 pools, and nothing with 21 of either.

A file that is cut by a single byte is refused whole, though most of its dealings are sound. That was left, since every node has a copy.

## The rest that held

| Tried | Result |
|---|---|
| A true fork, made by restoring every node from one backup and trading on | One folder of the other branch stopped salvage, with `--from` and `--to` as well. So did a receipt of the other branch. |
| A bulk void of deals in 1970 and 9999, at a price of zero, of 1 Wh over a year, accepted twice, and with a cancellation on offer | All 8 were voided, and the member's statement was empty. |
| Offers that expire in 2038, in the last second that an ID holds, and in the next | The first two were saved and voided, and the third was refused. |
| Two files of readings, rewritten in 116 ways | 96 gave the same adjustments, and none gave others. 18 had lost their energy on purpose. Two group the thousands of Wh, and are asked for `--decimal`. |
| `tools/market_day.py` with 100 houses and seed 1380 | 9,597 deals in as many trades, through 153 kills. 234 of 2,385 deliveries were short. Two offices printed the same bytes, and all invoices were right. |
| Three changes of the audit key, a late grant and a replaced office key, while TypeScript saved 118 trades and the command 32 | No save failed. Both grantees settled all 150 in Go, and read a sample of 51 in TypeScript. The office's old key was refused. |

## What was not tried

- The agent's limits (bug 1180) and the lost row (bug 1182) were only read again. The WebSocket (bug 1313) and the watch's repeats (bug 1314) were not looked at.
- No dealer lied from a running process, as by giving different nodes different dealings.
- `sealed statement --books` takes books that `--to` has cut short, and an office's own database that is behind. It names the position that they reach, and cannot know of more.
