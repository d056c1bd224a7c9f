# Versions of the protocol

An independent review of 55a26c1 found no way to change a rule or a format. A new kind of note would strand every old node, which would take the block for a forgery,
and a new node would judge old blocks by today's rules. The rule for raising the version is that of the reviewed design for keys, after Sui. [The specification](../docs/spec/versions.md) has the result, which came in 0fbee24.

## When the version rises

| Option | Why not, or why |
|---|---|
| When 43 offers support it | 21 liars and 22 upgraded dealers could shut out the other 21, and the liars could then halt the ledger. |
| When all 64 do, with no decree | The first design had this. The review of that design struck it out: members make no offers, so upgrading nodes would stop them. |
| By decree alone, at a named height | A decree that came too early would halt the ledger, and with it the decree that could undo it. |
| **A decree, and 43 offers** | Chosen. The decree can be withdrawn until it takes effect. |

What remains is that the authority can allow a version too early. Liars can then complete the quorum and fall silent, until the honest dealers that lag are upgraded.

The allowed version lies in the handover's state and not in the registry's record. Members have no use for it, and the record is a format that both SDKs parse.

## What "stop" has to mean

The first plan was for a node to exit when it met the closing block. Thinking through a cluster in which all outgoing dealers are old showed three faults in that, before any had run.

- They would all exit as they committed the closing block, which nobody else might have yet. After a restart they would exit again. So a node now serves its history until 22 of the new dealers say that they have sealed a block.
  Staying up for good was simpler, but a node that runs and does nothing is easily overlooked. A fixed delay would fail exactly when the new committee is slow.
- A node that exits before it stores the closing block keeps its vault share for as long as it stays down. So it stores the block and erases first.
- A node that is behind gets blocks in pages, and a page that runs past the rise may not decode at all. That node would never learn that it is too old. A request now names the asker's version, and the page ends at the rise.

A fourth was in the code already: the founders' committee took its version from the build. Two builds would have derived different founders from one genesis. Every ledger is now founded at version 1.

## Why a liar cannot stop anyone

`too_old` ends a member's call at once, and errors cross the network with their codes. Checking at each caller whether the verifier agrees would work, until someone adds a caller.
Instead the one function that receives another process's error turns `too_old` into `unavailable`. With that line taken out, one gateway stops a member (`TestOnlyAProvenVersionStopsAMember`).

## The test with two builds

A build tag would have left a second version's code in the product. The test patches a copy of the source instead, as the planted bugs do. Its version 2 begins every block with a note that version 1 cannot decode.
A change that old builds could still parse would not have shown the fault with pages.

It has four dealers, five nodes, two gateways and 50 trades a second. In six runs at 0fbee24, each saved and read back between 917 and 1,011 trades, with none refused and no peer blamed.

| Taken out | What the test then says |
|---|---|
| The need for a decree | The version rose with the decree withdrawn. |
| The page's end at the rise | The node that was down never exits. |
| The fixed version of the founders | The newer build cannot start on an empty disk. |
| The wait for the successors | Nothing at first, because the node lasted just long enough to answer one question. The test now watches it for two seconds, and fails. |

Not tried: an upgrade at 64 dealers, beside liars, or one that changes a format on the disk. The rules of the specification for what a version may not change are kept by people, and no test enforces them for a future version.

## Why version 2 takes no offers

Version 2 takes no offers, so that no liar can hold it back. Builds of version 1 do not run beside later ones, so every
dealer that votes supports it. Those builds left out the `max(2, …)`, and so replay and audit also accept a sealed
closing block that keeps version 1 by their rule. No dealer votes for a new one.

A later version takes every offer, because 21 of them may be by liars who then fall silent, and the other 43 must all
vote. So one winner that is late, lags or lies puts off a rise until a later handover, and the offers on the ledger show
which. The decree is needed as well, because gateways and members make no offers.
