# 551. A retired key was told that its saved trade had failed

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A disk image from before `replace-key` was restored. The retry of a saved trade got a final `unknown_member`: exit 1, or 422 from the agent.

**Cause.** Gateways refused a replaced key and a removed member in the same words. For [the removed](426-a-removed-member-was-told-to-retry.md), the outbox believes a folder that calls itself complete.

**First fix.** A gateway says so if the key's member has another key. One gateway's word keeps the reference open, since it claims nothing. The retry gets `unavailable`, and the agent keeps it queued until the profile has the new key.

**What the first fix left.** A member that is both removed and restored has no key that may ask. Its refusal now says what it cannot know. Never calling it final was the first design, and told every removed member to retry for ever. Answering a removed key's look-ups would break P25.

**What the first fix cost.** A controller that runs on with a replaced key is told to retry. Gateways of e4252846 do not tell the cases apart.

**Fix.** With [order keys](../../docs/spec/order-keys.md), an error is final only if it comes with a receipt. `unknown_member` claims nothing, and names the ID that the order would have, which any member can look up.

**Tests.** `TestARemovedMemberIsNotToldThatItsSavedTradeFailed`.
