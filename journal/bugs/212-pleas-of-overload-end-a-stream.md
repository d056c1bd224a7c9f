# 212. Gateways that plead overload can end a stream before it finds the honest one

**Status: fixed.**

**Found by.** A model that had not written the code, in simulated time ([all attacks](../check-of-version-2.md#lying-and-slow-sources)).

**How it showed.** Five gateways of six answered each request for a part of a manifest with `overloaded`, and a wait of 30 s. On a link of 64 kbit/s, one settlement of two ended with `unavailable` after the member's minute. It gave no wrong answer. P32 promises that lying gateways cannot hold a controller.

**Cause.** Each further gateway costs a token of the budget, and a transfer that has been told to wait may not use the trickle. So once the three tokens are spent, each liar costs about 24 s. The slow link had spent some already.

Pages of blocks and dealers' answers had the same fault as parts of manifests, and the error then said only "the call was interrupted".

**Fix.** A stream that has been served nothing for 15 s may use the budget's trickle, which is one attempt in 4 s, although gateways have asked it to wait. Beside eleven liars it finds the honest gateway in 39 to 51 s. Its error now names each gateway's word.

**Cost.** A member cannot tell these liars from a ledger that is overloaded. There a stream now tries up to twelve gateways in its minute, where its tokens allowed about six, and each only as often as that asks. No scene of overload was run with many streams.
Saves, single reads and rosters keep the old rule, since all 40,000 members make those at once. So each such liar beyond the third still costs them 24 s.
[One detour](../one-detour.md) later replaced this rule for pages and dealers' answers, and covers saves and single reads too. Parts of manifests keep it.

**Tests.** `TestManyGatewaysThatPleadOverloadDoNotEndAStream` failed in all four cases without the fix. `TestAStreamAsksGatewaysThatAreAllFullOnlyWhenTheySay` bounds the cost.
