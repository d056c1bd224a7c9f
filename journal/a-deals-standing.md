# A deal's standing

## The problem

A void or an adjustment is two trades, one to each party, and a member can read only its own. It was left to work out the rest.
A watch had been patched for voids alone. So a listed void never counted ([1700](bugs/1700-a-listed-void-never-counted.md)), half an adjustment
passed for billed ([1701](bugs/1701-half-an-adjustment-passed-for-billed.md)), and a party that was sent no half heard nothing ([1702](bugs/1702-a-readmitted-member-never-heard-of-a-void.md)).

## The design

Each entry has the adjustment in force, from `standingOf`, which also makes the bills. When a trade to one party changes that function's
result, the other party gets its own half again, or the deal's acceptance. A listing and a watch are made of the same entries and amendments.

| Question | Options | Choice |
|---|---|---|
| How to find a deal's halves | Read the delivery's whole list, which proves an absence. Or go by the index. | The index. Every deal may be adjusted, so by an estimate one member's day would read all 7.7 million halves of 40,000 members. The whole list is read only for a half that seems to be alone, and not for the latest commits, where first halves are usual. |
| Where `ended_by` comes from | `standingOf`, or the table `endings`. | Still the table. Its lists are short, so it proves at little cost that a deal has not ended. At first its rows followed from a second rule, which the tests held to the same model. Since 0.4.2 `standingOf` makes them too. |
| How a member that catches up finds its amendments | Each reads all changes, as each read all voids. Or the office works them out once for each run of 65,536 positions, and keeps them. | The second. No member's list has the other party's trade. |
| How a watch carries it | Longer records, or a frame of its own. | A frame of its own, which a plain deal does not have. A member of 0.4.0 refuses either, so ALPN chooses `sealed-watch/2`. |
| How a listing carries amendments | As items, behind a new field of the query, or in the answer's end. | In the end. A member of 0.4.0 refuses an item behind its cursor, and an office of 0.4.0 refuses an unknown field. |

The clients still bring earlier items of one news or one feed up to date, since the office's word is as of when it was sent. In Go that is now one function, `Item.After`.

## Costs

`BenchmarkPush` reads from 100,000 plain deals. These are milliseconds in three runs of each build in turn, on five cores of a busy machine.

| Read | Before | After |
|---|---|---|
| The news of 1,000 deals, PostgreSQL | 6.4 to 7.5 | 6.0 to 6.6 |
| The same, SQLite | 4.9 to 5.1 | 4.2 to 4.7 |
| One member's page of a few deals, PostgreSQL | 1.0 | 1.7 to 1.9 |
| The same, SQLite | 0.12 to 0.13 | 0.18 to 0.26 |

News of plain deals makes no further query, and their frames are the same bytes. Catching up takes two more queries for each page.
Books with many adjustments were not timed. A start from an old cursor reads every change since then once, for all members.

## What went wrong on the way

- The first build called every void `pending` while an office was checking the rows of an earlier schema, since those have no delivery. The test of a held-up migration showed it.
- An amendment was first judged by the halves alone, and so would have told of a void that a cancellation had forestalled.
- A watch's time was to stop at the first written-off trade that its office lacks. One write-off would then have frozen every agent's time for good.
  It stops only if one of that agent's own offers was open then ([1648](bugs/1648-a-watch-does-not-know-what-its-office-lacks.md)).
