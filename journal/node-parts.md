# Splitting the type `node`

One type held all of a node's state, so any method, and any term, could reach any field. A review counted 48 fields and
153 methods. By the time of the split there were 52 and 182.

## Finding the seams

A script listed the fields and methods that each method uses. The review had proposed four parts: replica, dealer,
backfill and rotation. The list showed that those four would hold each other. Adding a block strikes it from a term's
agenda and begins a grace, while a term adds the blocks that it seals. Blaming a sender changes whom the node fetches
from, and nearly everything blames. So holding the history (`replica`) is apart from moving its tip (`follower`), with
the list of terms (`rotation`) and the choice of peers (`sources`) between them.

| Type | Fields of its own | Methods | Parts that it holds |
|---|---|---|---|
| `node`, before | 52 | 182 | |
| `process` | 8 | 12 | none |
| `replica` | 10 | 36 | process |
| `sources` | 5 | 15 | replica |
| `rotation` | 3 | 11 | replica |
| `server` | 4 | 16 | replica |
| `follower` | 4 | 29 | replica, sources, rotation |
| `accuser` | 2 | 5 | replica, sources |
| `backfill` | 6 | 22 | replica, sources, rotation, follower, accuser |
| `dealer` | 9 | 29 | the seven from replica on |
| `node`, after | 1 | 7 | the eight from replica on |

## Choices

Only `process` and `replica` are embedded, since nearly every method uses the log, the view or the store. Embedding all
nine would have changed no call, and so would have hidden which calls cross a seam. Packages, or a narrow interface for
each part, would let the compiler guard the fields too. Neither was tried: they need new methods, and this change was
to be one that a script could check.

## How it was checked

A script changed the receivers, and then put in the name of a part wherever the compiler missed a field or method. With
the names of receivers and parts struck out, each file of the product reads as it did before, but for `node.go`, whose
type and constructor became `parts.go`. No lock, write, log line or metric moved.

## What is left

- A term holds its whole `dealer`, and through it reaches every other part. `rotation` lists terms, so that is a cycle.
- Parts still touch each other's fields: a term takes `follower.extending`, and `follower` sets `replica.caughtUp`.
- Methods stayed in their files, which go by subject, so a file such as `damage.go` has methods of several parts.
