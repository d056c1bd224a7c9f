# 717. A check of the log's end unlisted a record that was being written

**Status: fixed.**

**Found by.** A model that ran the promise check saw the symptom. A developer, also a model, found this race by reading. e4252846 has the same check.

**How it showed.** One node of 128 twice logged `the disk has damaged records that were synced`, though nothing had touched its folder. It had dropped volumes, and a settlement was reading them. No promise was broken. Its folder was gone, so **that this race was the cause is likely, and not shown.** In a stress test it unlisted 3 records of 3,000, in one run of five.

**Cause.** The index lists a record first by its place and then by its key. The periodic check of the log's end held no lock, took a record between those steps for one that had been put again, and deleted its place. A drop then removed the segment and kept the key, so a later read met a missing file. It could also have removed a segment whose only needed record was that one, which the node would then have fetched again.

**Fix.** The check takes the store's lock. A record that an earlier build has unlisted still costs one such warning, and is then forgotten or fetched.

**Tests.** `TestACheckOfTheLogsEndForgetsNoRecordThatIsHalfEntered` failed before the fix. It was not shown on real processes.
