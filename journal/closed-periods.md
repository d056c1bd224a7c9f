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
