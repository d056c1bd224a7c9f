# Attacks on volumes, archives and snapshots

A model that wrote none of [this code](archive.md) tried to lose a saved trade, to get a wrong answer, and to have a trade opened for a stranger.
It read the code, wrote tests for what it suspected, and ran real processes.

## Faults

| Bug | What went wrong |
|---|---|
| [216](bugs/216-index-ahead-of-its-base.md) | An index from after a drop, with a base from before it, gave wrong heights and denied entries. |
| [217](bugs/217-junk-hid-a-true-copy.md) | A sibling's flood of junk made a true file unreadable for good. |
| [218](bugs/218-empty-archive-looked-filled.md) | The guide's test for moving to a new archive passed while that was empty. |
| [219](bugs/219-borrowed-history-counted-as-held.md) | A node with a pool mate's history claimed volumes that its archive lacked. |
| [220](bugs/220-catalogue-of-other-volumes.md) | Another node's catalogue would have left IDs out of a rebuilt index. |

Three of them have one cause: two files must agree, each has its checksum, and nothing compared them. The tests of a loss of power could not find that, since a crash keeps the order of synced writes.
