# Erasing before the node has caught up

## The problem

A node erased an epoch's secrets when its own history reached the closing block. One that replayed kept its share for
65 to 71 s in [a small trial](bugs/364-a-replaying-node-kept-its-share.md), and one that rebuilds a large index would keep it for a day.
An erasure that comes too soon is worse: if 43 dealers can be talked into one, every trade is lost.

## Options

| Erase on | Why not, or why |
|---|---|
| A later epoch in the watermark | It covers only an old data folder. |
| Any proof of a later committee | The chain key makes one, and any epoch's 22 shares give that key for good. A closing block alone may also still be lost in a blackout. |
| A walk by seals from genesis | It takes 35,000 steps for each year without an anchor, on the link that is already the bottleneck. |
| The sitting committee, saved beside the secrets | Sound, but a new format, and of no use for secrets that an earlier build wrote. |
| **The next committee's proof, checked against the node's own share, and its first block** | Chosen. Two requests, and nothing stored. |

Only the last was built. The proof of committee e + 1 holds a certificate of committee e, made with 22 of its chain
shares. Their public halves must interpolate to the node's own. Whoever can make that holds this epoch's polynomial, so an old theft
is not enough. The first block of e + 1 then shows that a quorum has the closing block on its disks.

A winner that never computed its share has nothing to check against. It walks by seals, as a client does, until it
has caught up once, and later once it has lagged for 15 s or a write hangs.

A tester showed that the first block needs an archive once the epoch is long over. The seal that closed e + 1 [now serves instead](bugs/630-erasure-needs-an-archive.md).
An earlier remedy stays, since it spares a winner with no share a long walk. A node that has not caught up since its start also erases when 22 nodes, and most of those that answer, each prove a committee of e + 2 or later. That rests on the chain key. Its thief has the vault key
already, and must now also answer at 22 addresses, to a node that is cut off from its peers. [Bug 625](bugs/625-a-liar-had-a-winners-keys-erased.md) has the liars that were tried.

## Where it runs

The sentry starts with the process, beside everything else, because each wait before the keeper's start was a case of the
same bug. It reads the files itself. It asks one node every half second, with at most 12 calls open, and drops one that lies.

The first idea for a node that falls behind later was the catch-up's highest claim. That comes from surveys, and not from every block. So
such a node counts as lagging while it adds blocks that are over 3 s old.

## What is left

- A lapse is no block of its own, and takes the state to see. [Bug 503](bugs/503-lapsed-keys-on-a-lagging-node.md) has the sentry take the word of f + 1 dealers for it.
- A node that reaches nobody cannot erase ([bug 94](bugs/94-an-ex-dealer-keeps-its-share.md)). Before its history is open it knows only the nodes of genesis and its seeds.
