# 1669. A token got offers and cancellations that stayed open for decades

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** A caller sent an acceptance with a false signature, and then got an offer of those terms that was open for 20 years. It also got a cancellation that was open until the year 9999.

**Cause.** Any deal that counted already passed every limit, though an acceptance is held to none on its life. Cancellations were held to none at all.

**Fix.** A commitment records whether it was checked as the member's own offer, and only then vouches for one. `max_offer_minutes` bounds cancellations too.

A second tester had a token cancel sales that were delivered 40 days before. So a cancellation that takes the member's pay away, signed or accepted by any operation, is held to `max_days_past`.

**Test.** The scene "stolen token" of `TestAControllerNeedsOnlyTheAgent`.
