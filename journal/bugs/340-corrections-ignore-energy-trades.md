# 340. Corrections said nothing of later energy trades

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** An energy trade changed a closed month's last three columns, and nothing said so.

**Cause.** Corrections are of deals, and no query read `one_sided`.

**Fix.** Standard error counts such trades. They are not listed, because programs add up the list to get today's deals.

**Test.** The transcript `office.txt`.
