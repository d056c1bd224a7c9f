# Billing what was delivered

## The problem

A trial of 0.3.0 sold 1,000 Wh and delivered 600. The office could only void the whole deal, and a deal for the 600 then needed both parties, who were by then in dispute.

## What an adjustment is

| Option | Verdict |
|---|---|
| Void the deal, and have the office save a smaller one | The office could then make deals that nobody signed. |
| A trade that takes so many Wh off the deal | A repeat under a new key takes them off twice, so the command would need a record of what it had done. |
| A ceiling, of which the lowest counts | It is safe to repeat and needs no order. But readings in kWh that were taken for Wh would wipe out a month's sales for good. |
| A ceiling, of which the latest by position counts | A wrong reading can be mended. But a trade from a killed run may still be at a gateway, and would then undo the run that followed. |
| A ceiling with a revision, of which the highest counts (chosen) | It can be repeated and mended, and order does not matter. It never exceeds what the parties signed. |

Like a void, an adjustment counts only once it has gone to both parties. Had each trade counted by itself, a run that was killed between the two would leave the right amount
in force, its repeat would find nothing to do, and the buyer would never be told.

The order's key holds the revision and not the amount. So the ledger itself refuses a second amount under one revision, and the command takes the next. The command uses no outbox:
a queued second half could be sent days later by another program, after its reading had been withdrawn.

An adjustment lowers the whole deal, which is then spread evenly as before. Naming the quarters that were short would be truer for a long deal that spans two months, but overlapping
adjustments would need a rule of their own, and every total of the office a second kind of row. The price is that a deal can be adjusted only by readings that cover all of its delivery.

## Sharing a reading out

A house that sold to two buyers and delivered half gives each half, by largest remainders. Serving the earliest deal first was the other choice, which would make a buyer's bill depend on
a race. Every run starts from the signed amounts, and ends by listing the deals again, so it succeeds only if the office bills what the readings say.

## Reading the file

This was the first reader, which [another](one-meaning.md) has replaced.

A file is read in one way from top to bottom. Each decimal mark is tried on all rows, and so is each order of day and month. One cell such as `0,6` or `13/06/2027` rules the other way out.
If both ways fit and differ, the command asks, with one exception: `1,255` kWh is taken to have three decimals if the separator agrees. Wh were at first guessed at too, which was [bug 1310](bugs/1310-three-decimals-of-wh-were-read-as-thousands.md). A first idea was to refuse fractions of a Wh, which would
settle `1.250`, but it would read a meter that does give three decimals a thousand times too high.

A local time in the hour that October repeats is taken only if it follows on from the member's line before. Counting its first and second occurrence would misread a file that is sorted newest first.

Two samples were rewritten in 103 ways, as spreadsheets and people save them, and run against a cluster. 83 gave the same adjustments, and none gave others. In the remaining 20 the energy had been destroyed
on purpose, as by `#DIV/0!` or a missing column, and each was refused with its cause. Excel's own `.xlsx` is not read.
