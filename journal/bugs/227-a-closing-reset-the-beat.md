# 227. Each closing cut the beat to its shortest

**Status: fixed.**

**Found by.** Tracing [the waits at a handover](../notice.md#tracing-the-rest), with 128 nodes on one machine.

**Cause.** The beat belonged to an epoch's pipeline. So dealers that were short of CPU got up to four times the batches and blocks, just as the trades that had met the closing came again. The beat also forgot how quick a block can be, and took the new queue for distance.

**Fix.** The next pipeline takes over the beat. The last epoch's quickest block counts for 200 more blocks, after which a committee that is truly further away is judged by its own.

**Tests.** `TestTheBeatOutlastsAClosing`.
