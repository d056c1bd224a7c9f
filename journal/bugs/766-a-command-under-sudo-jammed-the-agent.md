# 766. A command that root ran jammed a key of the agent

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Root ran `sealed submit` on the agent's profile. The agent could not read that slip, and kept the order queued for ever.

**Cause.** A new file belonged to whoever made it.

**Fix.** What root makes for an outbox gets the owner of the folder that holds it, and a compaction keeps the file's owner.

**Tests.** `TestWhatRootMakesBelongsToTheProfilesOwner`.
