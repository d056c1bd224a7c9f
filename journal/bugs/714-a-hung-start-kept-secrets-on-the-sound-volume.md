# 714. A start that hung on one volume kept old secrets on the other

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, in two cases with controls.

**How it showed.** A dealer started while its key's device hung, and its share was on the sound data disk 40 s after the closing. Another started on a hung data disk with two epochs' keys, and only the first's left the key's volume. Both break P12.

**Cause.** The start holds the sentry's lock while it syncs. And the sentry watched no later epoch until an erasure had returned from both volumes.

**Fix.** Once an epoch is proven to be over, a starting node overwrites its files on each volume at once, with no lock. The durable erasure follows in the background. The proof that it takes is the same.

Until the other volume returns those zeros are not synced, and reach the device as the kernel writes them back. The keys of an attempt that has lapsed still wait for the lock, which was read and not run.

**Tests.** `TestAStartThatHangsLeavesNoOldSecretOnTheSoundVolume` failed before the fix.
