# Which ledger a settlement's file is of

`merge` has no network, and mixed two ledgers' trades ([337](bugs/337-merge-mixes-ledgers.md)). Shards have no trade in common, so their lines could not show it.

| Option | Why not, or why |
|---|---|
| The ledger's ID in every line, or in its checksum | It changes what every consumer reads, and a file that was resumed would differ from a fresh one. |
| A second file beside each | Shards are copied between machines, and the second file is left behind. |
| The order of blocks' times alone | A rehearsal is older than the real ledger, which is the case that matters. It is kept for files that name no ledger. |
| **The shard and the ledger in a shard's lines only** | `merge` drops both, so its output is still that of one `settle`, byte for byte. |

The merged file names no ledger, so it must share a trade with an input. In ordinary use it does, since its last line came from one.
Knowing each file's shard also tells a position that is yet to come from one that never will ([341](bugs/341-a-merge-that-waits-for-ever.md)).

The partial check of large files, with its cursor, is gone ([346](bugs/346-a-settlement-that-says-nothing.md)). One reader now serves the check, the search for gaps and the merge.

## What else was looked at

| Suspicion | Outcome |
|---|---|
| A file can be edited unnoticed | Open by design, for an editor who also rewrites checksums and counts. A key would keep consumers from checking lines. Settle again and compare. |
| Files of ranges, with no `--shard`, from two ledgers are merged | Caught only if their times are out of order or they overlap. `merge` is for shards. |
| A deal has no terms in the CSV | As documented: they are in `data`, and decoded in JSON. |
| An inbox's pages are unsigned, and a member that has left gets no statement | As documented. Each would be a new feature, and neither was tried. |
| `settle` took 873 MB for trades of 64 KiB | Not tried. |
