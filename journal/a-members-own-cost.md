# A member's own cost

**The problem.** One member's statement, inbox or page should cost the office by that member's trades. Testers showed three ways in which it cost by everybody's: withdrawals ([1769](bugs/1769-every-statement-reads-every-withdrawal.md)),
far dates ([1774](bugs/1774-far-dates-slow-every-statement.md)) and recovered trades ([1775](bugs/1775-a-recovery-slows-every-inbox.md)). The first and the last have one cause. The office does not believe its database,
so it proves that a row is absent by reading a whole list and checking its sum, and these lists have rows of all members.

**The floor** is the member's own rows, and a few more that prove the tables' head.

## The options

| Option | Verdict |
|---|---|
| New tables or lists by member | The first answer after a start would be cheap too. But it takes a version 5 of the tables, a migration that reads every such row, and more sums in each commit. Not built. |
| Look the member's rows up by index, and trust an absence | A damaged index would then give a wrong bill. Rejected. |
| The writer keeps each summary up to date in memory | No reader would ever pay. But every path that writes, with migrations and rewrites, would have to be right, and nothing would check it. Not built. |
| **Readers keep what a sum has proven, and read only the later rows** | Chosen. A mistake in it shows as a sum that does not add up, the tables keep their version, and an earlier release can still open them. |

A summary stays true while the tables only grow at their end. That time is an **era**, which ends when a written-off trade returns or a doubt is corrected. A view that overlaps such a rewrite uses no summary by position, and leaves none.
No lock is held during those queries, so several readers may each read a list at a start.

| What an answer read | What it reads now |
|---|---|
| Every refused trade | The refused and written-off trades since anybody last asked. A member's refusals are counted among its own trades. |
| Every void and adjustment that went to one party alone | Those since anybody last asked, and its own deals'. |
| Every row of `days` | None, for one member. It had used none of them. |
| Every recovered trade, and every void in a written-off span | Its own, from an index in memory. |
| All changes of a run of 65,536 positions, whenever that run had grown | Those since anybody last asked. |
| All voids of a delivery, to learn whether the member was told | Its own deal's. Only an absence takes the whole list. |

## Measured

`TestEachCallCostsTheSameBesideTenTimesAsManyTradesOfOthers` counts queries and rows for a member with three deals. Its neighbours save rounds of junk, far dates, repeats, cancellations, voids and adjustments in the same delivery, half of which were lost and have returned.
Each call is measured after one more round. The counts are the same on both databases, and beside 4 and 40 rounds.

| Call | Queries | Rows |
|---|---|---|
| Statement | 15 | 42 |
| Items | 18 | 48 |
| Corrections | 16 | 45 |
| An inbox's page, its amended entries, its losses and its gap | 9, 13, 3 and 2 | 28, 30, 6 and 5 |
| A watch's page, and what has returned | 18 and 2 | 53 and 5 |
| Acceptances, and their endings | 16 and 9 | 22 and 12 |

The test found the last row of the table before this one, which no tester had. Rows do not show what a database passes over, so we also read SQLite's plan for each of those queries. Only `returns` is scanned, once in each era.

On real processes, in one run each: an answer took 1.6 ms of CPU after 86,000 withdrawals, where a tester had 57. An empty inbox took 3 ms after a recovery, where it had taken 50. A statement beside 14,000 far dates took 0.14 s, where it had taken 2.8.

**A wrong guess.** We expected to mend the watches that a bulk void had slowed in 0.4.0. But 0.4.1 already caught 4,000 of them up in 3 s.

## What stands in the way

- **The shared work is done once, but somebody waits for it.** The first caller after a start or a recovery reads each list whole, and the first page over a run reads everybody's changes in it. Those of about two million positions are kept, so a member who catches up on a month of adjustments reads them all. Only a table of amendments by member would cure that.
- **An absence still takes a delivery's whole list** where one half of a void or an adjustment has no other, or where no trade has accepted its deal. Only the office can save those.
- **A statement takes one look-up for each stretch** of 2²⁰ positions, whether the member traded in it or not.
