# Doubts, and totals that are made anew

## The problem

Testers found six wrong answers from an office that had been upgraded or had recovered a trade: bugs 1604 to 1608. All had one cause.
The office changed its past, and then patched each structure that it had derived from it, or guessed what an old schema had not recorded.

## What an old schema did not record

Version 2 lacks two facts: whether a trade of `settlement` is an adjustment, and whether a void of a deal that had already ended would have ended it alone.
These options were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| Read the whole ledger again, as for version 1. | That sets aside every row whose trade has been written off, and an office may hold the only copy. It also stops all bills for as long as any archive is down. |
| Call the trades written off until they are read, as 0.4.0 did. | One state then has two meanings. Inboxes lost the trades, and closings named them. |
| Work out each void from the roster alone. | The tables do not say under which roster a void was saved. |
| Keep the rows, name the doubts in a table, and refuse only the answers that one can change. | Chosen. |

Nothing in the tables of version 3 says whether they began as version 2, so all get the doubts. That would have made every office with a void depend on its archives once.
Two rules prevent it. A doubted void matters only in a closing that leaves out an earlier trade. And if the other party accepted the deal first and has never left, the void was not alone, which the latest roster shows.

A doubted trade may have been written off meanwhile. A void needs no body, since its block still names its roster. A possible adjustment cannot be known, so the office lacks it in closings, as a new office does, and keeps its parties for inboxes.

The migration runs with no ledger, because salvaged books have none. For the same reason, books that no office runs ignore the doubts that version 3 raises.

## Derived data

A change to an earlier trade now drops the totals in its own transaction. The roll-up's exception for runs with lacked trades is gone. It was the patch that missed a displaced second acceptance.
The members' lists in memory cannot be kept right through a commit whose outcome is unknown, so the office exits, and builds them from the tables at its next start.

## The random test

`TestOfficesOfEveryPastAgreeWithTheRules` makes ledgers with repeats, cancellations, half and whole voids, adjustments, notices, and parties that leave and come back. Trades are lost and return.
It holds four offices against a plain model: a new one, a restored one, one from version 2, and one that version 3 has migrated wrongly, with and without archives.
Its ledgers are too short for the totals to pass over a run, and it breaks no connection, so bugs 1607 and 1608 have tests of their own.
