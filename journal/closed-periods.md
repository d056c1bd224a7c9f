# Repeating a closed period when trades return

A month is closed at a position. The same command must give the same statement later, and its corrections must lead to today's deals.
A written-off trade that returns has an old position, so it broke both ([446](bugs/446-as-of-did-not-repeat.md)). The ledger does not record a return.

| Option | Why not, or why |
|---|---|
| Never post such a trade, as e4252846 | It stays unbilled for ever. |
| Count it from the next position | On an idle ledger it is not billed until somebody trades. |
| Have the office save a marker trade | It shows in every settlement, and needs a reader to write. |
| Put a count of returns into the position | The result is no position, and `settle --to` cannot take it. |
| **Record the office's position at each return, and break a tie by `--lost`** | A statement that lacked trades exits with 0 only with `--lost`, so whoever closed it has that number. |

Only the last was built. A trade that returned before the office reached the position counts, and one that returned after it had moved on is a correction.
Of those that returned at that very position, the latest are left out until as many are lost as `--lost` says. Corrections with no `--lost` cannot tell, and fail until they get one, which may be 0.

Each record also has the positions at which its deal was accepted and ended until then. The tables keep only a deal's first acceptance and ending, so they could not show that later.

**What is left.** In a tie, a `--lost` above the one that closed the period leaves out returns that the closed statement had. Standard error counts them.
An office that is filled again has no records, so it [refuses](bugs/447-a-refilled-office-forgets-a-return.md) to pass its statement for the closed one.

## The closing names its positions

All of the above was replaced. The record of returns was the one part of the tables that was no function of the ledger, and six bugs came of it or of the count that broke its ties
([447](bugs/447-a-refilled-office-forgets-a-return.md), [579](bugs/579-an-old-count-hid-new-write-offs.md), [684](bugs/684-a-restored-office-billed-a-deal-again.md),
[689](bugs/689-a-refilled-office-takes-an-old-count.md), [826](bugs/826-the-advised-count-billed-a-deal-twice.md), [1020](bugs/1020-a-count-of-lost-trades-could-stand-for-others.md)).

| Option | Why not, or why |
|---|---|
| Give each row the positions at which it was posted and replaced, so that "as of" is a condition | This was the plan. But the ledger does not record a return, so "posted at" is still one database's history. A new office posts the trade at its own position, and a restored one at another. Only the code would have been simpler. |
| Have the office save a marker trade at each return | Several offices recover a trade at different times, and one that still lacks it could not follow the marker. |
| Keep the count, and add a hash of the positions | It detects a swap, but a new office still cannot repeat the month. |
| **A closing is a position and the set of positions that it leaves out** | The caller already had to account for each of those trades. Any office that has the rest gives the same bytes, and needs no history. |

The tables kept only a deal's first acceptance and first ending, which cannot say what is owed once those are left out. So `changes` has every other trade about a deal, and one pure function,
`standingOf`, judges a deal from the trades that count. It replaced `undo`, `closedDeal`, `reviewComebacks` and the tie. Adjustments needed the same table.

Corrections became the difference between two closings. That gave them an end that can be repeated (`--through`), without which the chain from month to month would miss or double
whatever was saved between two commands. The same comparison keeps [the totals](totals-by-day.md).

**The flag is new** because an old job's `--lost 24` would have been read as position 24.

**`--without` is required with `--as-of`** once the ledger has written anything off up to there, even if the office has it all. Otherwise a caller who forgot it would get another statement with exit 0.

**A wrong guess.** A correction first named the acceptance that counted just before its own step. With two acceptances that were both taken out, that was the second, while the items had named the first.
The test that compares two offices with the rules, over random pairs of closings, found it. It now names the acceptance of the first closing, or else of the second.

**What is left.** A trade that is written off after a month was closed with it can be repeated only by an office that has it. Version 2 did not record whether a void that came after a deal's ending
would have ended it alone, so the migration says that it would not. That matters only if a party had left, and the first ending is one that a closing leaves out.
