# Trying for a wrong invoice

An independent tester, a model, tried to get a wrong invoice from commands that exit with 0. It read the code behind each promise, and aimed at it on real processes with four dealers.

## What broke

| Bug | The aim |
|---|---|
| [1180](bugs/1180-a-plain-trade-passed-the-agents-limits.md) | The limits were checked in two operations, and a third saves any body. |
| [1181](bugs/1181-the-bulk-void-skipped-a-deal-of-nothing.md) | The bulk void was written in terms of amounts, and adjustments had made an amount of zero something that can be undone. |
| [1182](bugs/1182-a-lost-row-made-an-accepted-offer-lapse.md) | One answer of the office believed an index that found nothing. |
| [1183](bugs/1183-two-files-of-readings-were-misread.md) | The reader of meter readings had two kindnesses, for a repeated line and for a trailing comma. |

None was in the closings, the totals or the migration. Each lay where two features met, or where a check was relaxed.

## What held

One script ran four months against a model of its own, written from the documents. It began the ledger with d4cfc1f8, whose offices kept tables of version 2 in SQLite and PostgreSQL, and then upgraded it.
Its 72 deals crossed the ends of months and the change of the clocks. Some had negative prices, some were accepted twice, and some were cancelled or voided.

- Offices were killed as they first started on the old tables, and once in each month. Two were restored from their backups of version 2.
- Each month, three runs of `deal adjust` with wrong readings and two with the right ones were killed at random, with a member's key replaced in between. Voids were killed too, as was a bulk void. About 30 kills in a run hit a live command.
- After each closing, all statements and corrections so far added up to the model for every member and month, and the items added up to each line.
- Five offices printed the same bytes for 30 questions: one migrated, two restored and two new, on both databases and in three time zones.
- `party_deals` agreed with the model on both databases. Before the fix of bug 1181 it did not, which was the only sign of that bug in this script.

Those are the results of one seed, before and after the fixes. A second seed agreed for two months, and then ended at a fault of the script, which voided a deal again with another reason and was refused.

Other trials wrote off a deal and half of two adjustments, replaced the key of `settlement` between adjustments, and removed a buyer and admitted it again. Each answer was right or was refused.

**An office of an earlier release cannot bill an adjusted deal in full.** An adjustment needs version 4 of the protocol. The office of d4cfc1f8 stopped with `too_old` when that version came in, and its `statement` failed the same way against either office.

## The tests that had changed

The tests of the office's losses, closings, damage and migration were read beside their earlier forms, as were those of the command and the agent. None is weaker. Two now expect corrections to succeed where they expected a refusal, because a closing now says
which trades it counts, and they check the whole summary. `TestNoAdviceRepeatsTheCountOfAnOfficeThatMayBeRestored` no longer looks for the advice, which `TestAClosedPeriodIsNotAdvisedToLeaveOutWhatOneOfficeLacks` does.
`TestAFullMonth`, which runs only by a flag, now checks the intervals of a day and not of a month.

## What was not tried

- No ledger reached the 262,144 trades at which totals are rolled up, or the million at which members' lists are stored. That code was only read.
- The written-off batches were whole, so no real office lacked a trade.
- No spreadsheet opened the output. By reading, it holds no text of users but their names, which cannot begin a formula.

## What was left

The first three were [fixed later](testing-the-typescript-inbox.md).

- A deal's ID holds its expiry in 32 bits, so by reading, the agent may call an offer that expires after 2106 lapsed.
- By reading, a file separated by semicolons in which every Wh is written like `850.000` is taken to group thousands.
- A date such as `27/06/01` with `--dates day-first` is in 2001. Readings that meet no deal give counts of zero, and exit with 0.
- Voiding a deal that is void already, with another reason, fails and says that its void "was begun". By reading, one half-void with another reason also stops a bulk void, until it has been finished by its ID.
