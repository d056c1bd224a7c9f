# Erasing comes first in a start

**The problem.** Six nodes of 600 kept an old epoch's key shares for up to 49 s after a start, on full cores ([805](bugs/805-a-start-erased-last.md)). Erasing came after every slow step of a start, and a start that lost power got nothing erased at all.

The history is the usual proof that an epoch is over, and opening it is the slow step: it can read 256 MB, rebuild an index, or wait for an archive. So we looked for proof that is cheaper to read.

| Evidence | What it proves | Use |
|---|---|---|
| The watermark's last epoch | The node took a seat there, so the epoch before had durably closed | Secrets and key shares of earlier epochs go. It says nothing for a dealer that lost its seat. |
| The kept tip is a closing block | That block is sealed, but may not be durable in the history, since both are written at once | Only key shares go. They merely make reads quicker. [Bug 106](bugs/106-erasure-waits-for-the-closing-block.md) says why the secrets must not. |
| The history, once it is open | Everything | The rest goes before the keys and the watermark are loaded. |
| The next committee's seal, which the sentry asks for | Its signers hold the closing block | As before, and now the key shares go with the secrets. |
| A new field in the watermark, synced at each closing block | Everything, with no history | Not built. It adds a sync to every handover, and d4cfc1f8 could not read the file. |
| The history's last header, before the replay | Nothing | A header does not name its ledger, so a misplaced history would destroy a live share. |

The old order had one merit, which we nearly lost. Loading the keys and the watermark is what refuses a wrong config, so nothing was erased under one. A start therefore erases early only if the data folder's owner file and the watermark both name this node and this ledger.

**What is left.** A dealer that loses power between the sync of a closing block and the overwriting of its secrets, which follows at once, keeps them until its history is open or a peer answers. No time was measured: the test stops a start at a chosen file, and looks at what is left.
