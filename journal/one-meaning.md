# A file of readings has one meaning, or is refused

## The problem

Testers of 0.4.0 got a wrong bill with exit 0 from plain files in about fifteen ways (bugs 1560 to 1569). Four earlier fixes had each added a guess. The [first reader](meter-readings.md#reading-the-file)
took "every row parses" for "this is what was meant", and skipped whatever it could not place.

## The options

| Option | Verdict |
|---|---|
| Patch each find | That is how the reader came to be. |
| One strict form, with a flag for each departure | It deletes about 250 lines. But a title or a German spreadsheet would need three flags, and a strict form still misreads a cut number, a 25-hour day and a column of consumption. |
| Account for every record and cell (chosen) | Dialects still need no flag. The reader has grown from 600 lines to 1,600. |

The burden of proof has changed sides. A record is passed over only if it cannot be a reading under any separator. A total must add up. A way to read a column must be the only one that the whole column supports,
and the columns that are not read must not contradict it. Whatever looks like a slip, and may be meant, is a `Doubt` that the caller can confirm by name. One `--force` was rejected, since a clerk who gives it for one cause would hide the others.

The text is not decoded beyond its byte order mark. Names and times are ASCII, so an 8-bit encoding matters only as a no-break space in a number, and any byte that is not UTF-8 may be that.

### A last line with no line end

`…,600` and a copy of it that broke off at `…,6` are both well formed. Some spreadsheets never write the last line end, so refusing all such files would be a nuisance, and taking them is a wrong bill.
A cut can only make a number smaller, so the reading is a lower bound. If it covers the seller's deals, the result is the same either way, and the file is taken. So it is if the cell is quoted, has its unit, or has all the decimals that count.
Only if it would lower a deal is `--confirm whole` asked for. A file that is cut exactly at a line's end cannot be told from a shorter one; its deals are named as lacking readings, if they lie in its span.

## What the random test found

`TestEveryDialectGivesTheTruth` writes true readings in random dialects, and `TestASlipGivesTheTruthOrARefusal` then makes one of eleven slips. The old reader fails the first, and gives wrong readings with no error under all eleven.
The first draft of the new one failed seven of the eleven within 6,000 seeds each:

- Three dropped a row that had lost its time, its separator or its end, since what was left no longer looked like a reading. A record with a member's name and any number or time is now refused.
- Three let a split number through. One wrong guess was that `--decimal point` settles `0,85`. It says only how the file was meant to be written.
- One was the test's own: a row that is doubled in the hour that October repeats is a true file.

Both now pass 20,000 and 6,000 seeds, of which the repository runs 600 and 200.

Three samples were also rewritten in 198 ways by a tool that imitates people and spreadsheets. 140 gave the same readings, and two more did with the last marked as possibly cut. 53 were refused with their cause:
their names or numbers had been destroyed, or Wh had one mark of thousands. In the last three a name had gained a full stop, which the roster then refuses.

## What a second tester found

The first version erred both ways (bugs 1575 to 1581). The wrong guess was that a line can be judged by its own shape: `Account,54321,Meter,987` has a spreadsheet's day and a number. The random test had missed that because its titles were few and tame.
It now writes each sample a second time with a harder title and column, and has slips in which the file contradicts the way it is read.

Two inputs that `TestAnUnquotedCommaNeverCutsAReadingShort` once had to take are now refused, and rightly. Under `delivered_kwh,note`, the rows `1,85` and `2,` are also what a person gets who types 1.85 with a comma and leaves out the empty note,
which is how a reading was cut in 0.4.0. The rows `1,85` and `2,7` with a total of 3 are also 1.85 and 2.7, after a spreadsheet has split them and summed the column. Each has two meanings, and `TestWhatOnlyLooksLikeASlipIsTakenOnceConfirmed` takes both, unchanged, with `--confirm columns`.
A third input, with semicolons and a short last row, had been changed without need, and is back.

## Speed

A day of quarters for 10,000 members has 960,000 rows. `BenchmarkParse` ran alternately on three shared cores:

| | Seconds | Peak memory, MB | Allocations |
|---|---|---|---|
| The old reader | 6.7, 6.3, 6.3 | 712, 620, 648 | 30.8 million |
| The new one | 1.4, 1.4, 1.4 | 475, 458, 479 | 4.0 million |

It parses each distinct time and number once, and folds only the cells that are not ASCII. The two gains were not timed apart.

## Stale shares

A cancellation, a void or a late deal changes the shares of the seller's other deals, and only the readings can give the new amounts.

| Option | Verdict |
|---|---|
| Tell from the items alone | A lone deal at half its amount looks the same whether or not it once had a rival. |
| Tell from corrections | They leave out a deal that came and went, and an adjustment that changes no amount, so the failure would have no way out. |
| Any later change of the seller's in the month | A cooperative that adjusts daily would have to adjust the whole month again, every month. |
| A new field in the adjustment, for the span of its readings | An office of 0.4.0 would refuse such a trade. |
| The office compares positions, and the reason names the span (chosen) | No format changes, and the parties can read the span too. |

The span matters because a daily reading is shared among deals that do not overlap. It is written only if it differs from the delivery, so most reasons are as before. An adjustment of 0.4.0 is taken to span its own delivery, until its readings are applied again.

Only a new closing fails. One that is named always repeats, which is also the way out if the readings are lost. Corrections that lead to a named closing say so on standard error, since that closing is already made.
With 100,000 deals and 10,000 adjustments on SQLite, the call took 0.76 to 0.89 s, and the statement 0.17 to 0.19 s. It grows with the period's changes, and with the deals since its first adjustment.

A period with no adjustment scans almost nothing, but still pays for a second call, with its questions to the ledger. A tester found a statement of 100,000 sales to take 570 ms, against 350 in 0.4.0.
With one deal, on three crowded cores, a new closing took 387 and 346 ms, a named one 265 and 237, and the command of 0.4.0 took 209 and 189. So most of the cost is fixed, and skipping the scan would not save it.
Leaving out the second call's questions to the ledger cut the gap to a named closing from 122 and 109 ms to 53 and 97. That was undone, since the gain was near the noise and `StaleShares` would have taken its closing on trust.

Three cases are not seen. A run that lowers nothing saves nothing, so a deal that follows it is just a deal whose readings have not been applied ([1582](bugs/1582-a-run-that-lowers-nothing-leaves-no-trace.md)); a mark for every run would end "a repeat saves nothing".
A written-off trade that is recovered keeps its early position. And the books of a ledger that has ended are not checked, since nobody can adjust them.

## The sham deal

A seller that regrets a deal can sell an accomplice more for the same time, and so lower the true deal's share.

| Rule | What defeats it |
|---|---|
| No deal claims more than the reading | Fifty shams of that size. |
| The earliest deal is served first | A sham that is made first. |
| Deals that were made after their delivery are served last | A sham that is made in time. |
| The highest price is served first | A high price, which the accomplice is paid back. |

No rule can succeed. Let the seller make many deals with the true one's terms, some before it and some after, each with another accomplice. The ledger and the meter then show exactly what they would if all the buyers were true,
or if any other one were the only true one. A rule sees only those, and has one reading to share, so some buyer gets at most an equal part, and that one may be the true one. Only a person can know more, and has `deal void` for that.

What can be had is that the blatant case does not pass in silence. A deal is not lowered to under a hundredth of what it would get alone without `--confirm oversold`. A tenth was rejected, without data, because a failed inverter and deals of unequal size could well reach it.
