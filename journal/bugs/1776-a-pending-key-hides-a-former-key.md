# 1776. A key that awaits its decree hides a former key that is put back

**Status: open.**

**Found by.** An independent tester, a model, on real processes, while it tried the fix of [1733](1733-a-running-agent-ignored-first-card.md).

**How it showed.** `replace-key` had been run, with no decree yet. A lost former key was put back into the profile. The running agent still answered `lost_key` after 15 s, with the advice to do what had just been done.

**Cause.** `credentials.changeTo` reports only the new key, which takes effect with its decree. By reading, a change of `first_card` is hidden too.

**Fix.** None yet, and none was tried. The agent should take up the other changes at once, and go on under its present key.

**Test.** `TestAFormerKeyThatIsPutBackDoesNotWaitForANewKeysDecree`, which is expected to fail.
