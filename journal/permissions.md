# What a node may do

**The problem.** A review of the structure found that voting, taking batches, offering keys, telling a height and being stocked were decided in six files, from over 20 flags and predicates.
Each decision was one long condition, of up to 11 terms, and gave only yes or no. So `/readyz` could say no more than that the node "is fetching them, waits for a block or is cut off, or its disk or archive is full or fails".
A dealer that did not vote said only that it did not vote yet. The fix of [925](bugs/925-late-mounts-forked-the-order.md) was about to add one more term.

**The choice.** Package `node/permit` has 28 facts, and one table that lists, for each of six permissions, the facts that stand against it. `Against` returns the first.
The node finds the facts out in one `switch`, in `permissions.go`. The change altered no decision, and no existing test.

| How the function gets its facts | Result |
|---|---|
| One immutable struct with every fact, as the review proposed | Not built. Some facts scan the store's gaps or take the archiver's lock, and the keeper asks twice for each block. `status` must answer beside a hung disk, so it cannot gather those. Finding out whether a node is cut off also sends a question. |
| A struct for each permission | Not built. It keeps the cost, but a fact such as "catching up" would be defined three times. |
| **A function from a fact to a boolean, asked in the table's order** | Chosen. It asks no more than the old conditions did, but for the order of the terms of being stocked. A test passes it a set of bits. |

Three facts are read before the others, because their order matters. "Caught up" is read before the node proves its columns, and "behind" together with "unsure".

**The test.** Every combination of 28 facts would be 268 million states for each permission. The test tries every combination of the facts that a permission's rules name, which is at most 4,096,
and fails if the function asks about any other. It compares each answer with a second statement of the rule, and checks that the reason is true.

**Telling the operator.** The reply to `status` could not take a new field, because d4cfc1f8 refuses a longer one, and catching up depends on it. So the reasons have a method of their own, `refusals`, which older nodes refuse.
The sentences are fixed, and name no path or address, since strangers may ask. Where a decision may wait for the disk, the node prints the reason that it last gave, and does not decide again.

**What is not in the table.** Whether a node answers a reader is still a latch that the catch-up planner sets, and depends on the key that asks. The archiver's `Whole` and `Fit` are one fact each, so their own reasons reach only the log.
The word in the column of `sealed status` for a whole committee still comes from the flags of each reply. The change added about 360 lines of product, where the review had expected to save 150 to 250.

**A test that failed once afterwards.** `TestHandoversDoNotUseUpTheLastOfTheRoom` saw one more block after its loss of power. It leaves each disk 6.00% free, and a dealer stops voting under 6.25%.
Printing the room, on the code before this change, showed that half of the nodes had come back to 6.39% by then, in each of three runs. A running node waits for 7.8%, but one that starts again does not know that it had stopped.
Two dealers of four were over the line in those runs, and a third would make a block. We infer that this is what happened, and did not catch it again. The node is within its rule, so the test now sets the room again before the loss of power.
