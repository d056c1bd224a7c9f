# A committee in pieces

## The problem

A node with a stale tip asks one caller a second to prove a later committee. A proof takes up to 71 KB, and junk showed only at its last byte, so liars could fill a narrow link ([bug 104](bugs/104-lying-callers-flood-a-narrow-link.md)).
A summary names its committee by one flat SHA-256, and the summary's layout cannot change.

## The options

| Option | Outcome |
|---|---|
| Ask every other second | Tried earlier. A winner waited 28 s on average for an honest proof, against a limit of 20. |
| Take only a little more than the node's own committee | Built earlier: 57 KB/s with ordinary names, and about 100 with the longest. Now deleted. |
| Ask for the proof alone, and then the committee whole | Not built. Whenever a later committee exists, a liar can relay its proof and then send junk. |
| A Merkle tree under the summary | Not built. Committees of version 1 would still have none. |
| **Verify pieces from the end, by SHA-256's chaining values** | 55 KB/s with any names, and 90 KB/s in place of 170 while no blocks come in. No digest changes. |

Those rates are the most that a node takes, as `junkRate` adds them up. Nothing was run on a real link.

Each piece comes with the chaining value before it. The last must lead to the digest, and each other to the value that came with the next. The whole is checked as before, so safety does not rest on the pieces.
[Rosters](rosters-in-pieces.md) refused this form, because the pieces come one after another. That matters little for two to four pieces.

## The cost

An ordinary committee takes three round trips where it took one, within the same 3 s. Verified pieces are kept, so a link too long for that needs further provers.
A committee with very long names takes two steps, and a liar that sends true pieces can so hold two turns in place of one.
A node of 8315baf does not serve pieces. Seeds are still asked for the whole.
