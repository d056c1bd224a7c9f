# 237. Beside two lying gateways, a member's only token goes to a call that is out of time

**Status: open.**

**Found by.** The promise check, at 653d9eb7, with 64 dealers and seed 1799423538, in the scene `lying-gateways`.

**How it shows.** One gateway of three pleaded `overloaded`, and another `throttled`. One honest member saved nothing for 35 s. A save failed after its 30 s without trying the third gateway, which served the others at the full rate.
P32 promises that lying gateways cannot hold a controller. No answer was wrong, and no trade was lost.

**Cause.** A detour after `overloaded` costs a token, and saves may not use the trickle ([212](212-pleas-of-overload-end-a-stream.md)). An empty budget has a token after 24 s.
Only the first of the calls that are queued behind closed windows looks for it, and that call has waited longest. It times out before the honest gateway answers, so the member learns nothing and waits another 24 s.
The record lacks attempts and balances, so this rests on the calls' errors and on a test with the same symptom.

**Test.** `TestAMembersOnlyTokenGoesToATradeWithTimeToUseIt` is expected to fail.
