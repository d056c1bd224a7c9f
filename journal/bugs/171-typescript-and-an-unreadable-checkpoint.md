# 171. A TypeScript controller could not start while its checkpoint could not be read

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** Reading the profile's `checkpoint` failed with `EIO`, and `openProfile` threw `bad_config` at every start. Nothing was lost. Go passed over the same file and replaced it.

**Cause.** TypeScript passed over a checkpoint that was missing or damaged, but not one whose read failed. Its writer reads the file first, and gave up at the same error.

**Fix.** Both take a checkpoint that cannot be read for a missing one.

**Tests.** `TestTypeScriptReplacesACheckpointThatCannotBeRead` fails without the fix. In the tester's case, run again, the controller starts and saves.

**Cost.** As with a damaged checkpoint, the member starts from its roster's pin.

**Attempts to break it.** None yet.
