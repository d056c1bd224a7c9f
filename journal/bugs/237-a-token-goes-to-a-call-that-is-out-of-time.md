# 237. Beside two lying gateways, a member's only token goes to a call that is out of time

**Status: fixed.**

**Found by.** The promise check, at 653d9eb7, with 64 dealers and seed 1799423538, in the scene `lying-gateways`.

**How it shows.** One gateway of three pleaded `overloaded`, and another `throttled`. One honest member saved nothing for 35 s. A save failed after its 30 s without trying the third gateway, which served the others at the full rate.
P32 promises that lying gateways cannot hold a controller. No answer was wrong, and no trade was lost.

**Cause.** A detour after `overloaded` costs a token, and saves may not use the trickle ([212](212-pleas-of-overload-end-a-stream.md)). An empty budget has a token after 24 s.
Only the first of the calls that are queued behind closed windows looks for it, and that call has waited longest. It times out before the honest gateway answers, so the member learns nothing and waits another 24 s.
The record lacks attempts and balances, so this rests on the calls' errors and on a test with the same symptom.

**Fix.** [A member has one detour](../one-detour.md), which outlasts its calls. If it is served nothing, the detour moves to another gateway every 5 s without a token.

**Tests.** `TestAMembersOnlyTokenGoesToATradeWithTimeToUseIt` failed without the fix, and so did most cases of `TestGatewaysThatPleadOverloadHoldAMemberForATurnEach`.

## A partial cure, not taken

It is kept as [a patch](../prototypes/last-token.patch). It sends 5% more in one honest overload, leaves the promise broken in the cases below, and never ran with 40,000 members. Rules of that kind, each right alone, made [the collapse](../collapse.md).

**The rule.** In both SDKs, a call in its last 5 s leaves the member's last token to a newer call. It does not if three gateways are shedding the member, or the last refusal took a second, since the ledger then seems full.

**Cost.** In simulated time, 60 members made 10,380 saves in 120 s, each with a timeout of 10 s, at twelve mock gateways. These are attempts before and after, from one run each. Runs differ by about 2%.

| Every gateway | With 3 tokens at first | With none |
|---|---|---|
| Refuses in 0.1 s | 6,712, 6,819 | 3,560, 3,725 |
| Refuses in 3 s | 14,420, 14,379 | 9,012, 8,991 |
| Is full, and declines fallbacks | 1,696, 1,667 | 1,507, 1,470 |
| Serves in 6 s | 11,304, 11,304 | 11,134, 11,134 |
| Outlasts the timeout | 12,765, 12,765 | 12,600, 12,600 |

Beside two liars of three, members with no tokens that saved nothing in 30 s fell from 46 to none.

**What failed.** The first rule had neither exception. It granted no token, but each detour that ends in a refusal makes one more gateway free to retry. With twelve gateways that refuse after 3 s, members sent 16% more.
With the first exception alone, members that began with no tokens sent 9% more, and three times as much to further gateways.

**What would remain.** A member with no tokens still waits 24 s for one, and again for each liar that it has not yet tried. Three liars, or one that is slow to refuse, can still make it waste its tokens for minutes.
