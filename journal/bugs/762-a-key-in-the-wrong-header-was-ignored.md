# 762. A key in a header of nearly the right name was ignored

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Two requests under one `X-Idempotency-Key` made two trades. Three orders under the key `""` made one.

**Cause.** A request with no key was a new trade, and a pair of quotes counted as a key.

**Fix.** A trade or an offer with no key is refused. So is an empty key in any spelling, and any request that saves or signs with a look-alike header in place of the right one.

**Tests.** `TestAnAgentRefusesAnOrderWithNoKey`.
