# 1649. Another copy of a profile accepts an offer whose deal was cancelled

**Status: open.**

**Found by.** A model, by reading, while it fixed the first case.

**How it showed.** A deal is cancelled or voided before it is accepted. A taker that has no note of that, such as another copy of the profile or TypeScript, accepts the offer with success, and nothing is billed.

**Cause.** An acceptance that is in time asks no office.

**What was tried.** A note covers the profile that signed or accepted the cancellation ([1641](1641-a-cancelled-offer-was-accepted.md)). Asking before every acceptance would cover the rest, but no deal could then be made while the offices are down, and each would cost a handshake with one. The inbox does show the deal as ended.

**Test.** `TestAnOfferThatAnotherCopyHasCancelledIsNotAccepted`, which is expected to fail.
