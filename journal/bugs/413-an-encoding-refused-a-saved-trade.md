# 413. `Content-Encoding` refused a saved trade

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** e4252846 saved a request with `Content-Encoding: UTF-8`. After the upgrade its repeat got a final 400.

**Cause.** The header was judged before the key's fate.

**Fix.** Only a request that is proven unsent is refused, and UTF-8 is no compression.

**Cost.** A look-up for a refusal.

**Tests.** `TestAnEncodingRefusesNoSavedTrade`.
