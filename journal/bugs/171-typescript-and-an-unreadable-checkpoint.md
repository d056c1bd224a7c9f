# 171. A TypeScript controller could not start while its checkpoint could not be read

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** Reading the profile's `checkpoint` failed with `EIO`, and `openProfile` threw `bad_config` at every start. Nothing was lost. Go passed over the same file and replaced it.

**Cause.** TypeScript passed over a checkpoint that was missing or damaged, but not one whose read failed. Its writer reads the file first, and gave up at the same error.

**Fix.** Both take a checkpoint that cannot be read for a missing one.

**Tests.** `TestTypeScriptReplacesACheckpointThatCannotBeRead` fails without the fix. In the tester's case, run again, the controller starts and saves.

**Cost.** As with a damaged checkpoint, the member starts from its roster's pin.

**Attempts to break it.** An independent tester started a controller twice each, on real processes, with a checkpoint that gave `EIO`, was a link to itself or to nothing, had 3 GB, or was a folder. It saved its trade every time, and replaced all but the folder. Beside the folder each run left a temporary file.
