# 705. A step of the upgrade could shred the vault key

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with a control. No release had the step.

**How it showed.** The changelog said to look beneath the mount points for `secrets-*` and `key.secrets-*`, and to shred them. Operators who stopped each node in turn and did so in its folders destroyed the vault key, and with it every trade.

**Cause.** The step was meant for [files that a volume hides](502-a-share-in-a-bare-mount-point.md). It did not say to unmount, and the sitting share has the same names.

**Fix.** It now names who needs it, says to unmount, and covers only epochs before the sitting one, which is harmless in any folder.

**Tests.** None, since only a document changed.
