# 244. A member that is removed while a block comes in parts is not told

**Status: fixed.**

**Found by.** Reading the transfer of manifests beside the race of other calls, in [an attempt to move reads to it](../committees-on-one-scheduler.md).

**How it showed.** Every gateway refused the parts with `unknown_member`. The stream ended only at its timeout, as `unavailable`. By reading, one with no timeout asked a gateway every 4 s for ever.

**Fix.** The transfer ends with the refusal once that is every gateway's last answer, as any other call does.

**Test.** `TestAMemberThatIsRemovedWhileABlockComesInPartsIsTold` failed without the fix.
