# 830. A large file crashed five commands

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** Given 3 GB as a card, a proposal, a descriptor, an anchor file or a proof of a double vote, a command ran out of memory.

**Cause.** Each read its file whole.

**Fix.** Each kind has [a limit](../../docs/limits.md#files). A plain file over it is refused unread, and an endless one at the limit.

**Tests.** `TestAFilePastItsLimitIsRefused`.
