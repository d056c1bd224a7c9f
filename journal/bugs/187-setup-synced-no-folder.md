# 187. Keys were published before their folder was synced

**Status: fixed.**

**Found by.** A model's review of 8315baf, through its commands.

**How it showed.** A trace of `authority keygen` and of the `operator` commands showed a sync of each file, and none of a folder. A loss of power could have taken a key whose public half was out, or the record that forbids a second reveal. No power was cut.

**Cause.** `config.Create`, `CreatePlain` and `ReplacePlain` left the folder's sync to their callers, and most made none. Folders were made with `os.MkdirAll`.

**Fix.** All three sync the folder, and the commands make folders with `disk.MakeDir`. A repeated `reveal` writes its record again, in case the first run was killed before its sync. [The choices](../files.md) are in the journal.

**Tests.** `TestEveryStepOfSetupIsDurableWhenItReturns` checks after each step that every name in the operator's folder has been synced since it last changed.

**Cost.** An outbox makes two more syncs of its folder for each trade. That was not timed.

**Attempts to break it.** An independent tester switched the fix off, and a test failed. No power was cut.
