# The check before the last

A model that had written none of the system ran [the promise check](../promise-check/README.md) on scenes that [had not met version 4](check-of-version-4.md), and made it ready for the final code.

## What the check lacked

- **It had never run the default way of voting.** `sealed dev up` sets `collect_votes` on one machine, so no scene had met [votes to all](votes-to-all.md), which a deployment uses. The flag `-votes-to-all` takes that setting out.
- **P60 had no rule.** Each failed order now records whether the SDK calls its error final, and the judge holds that against whether a receipt came.
- **P75 had no rule.** A quarter of the market's deals now meet an adjustment. The judge works out the amount in force from the specification alone, and holds every statement against it.
- **P69, P71 and P76 still have none.** The first two are about founding a ledger, which no fault under load touches, and the third takes many machines. [The list](../docs/promise-list.md) names their tests.
- **It timed its own queue** ([bug 1330](bugs/1330-the-check-began-a-deadline-in-its-own-queue.md)).
