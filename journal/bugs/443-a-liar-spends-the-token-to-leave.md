# 443. A liar spent the tokens that a member needed in order to leave it

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A gateway held each trade for 3.5 s, and announced a handover in each answer. The member stayed.

**Cause.** Each notice took a token, and leaving took one. Notices were only one way: a liar that answers just after each hedge leaves does the same.

**Fix.** Both SDKs heed one notice in an epoch. A Go member with no token leaves by a trial, which nothing can spend. [Leaving a gateway](../leaving-a-gateway.md) has the rule.

**Cost.** A hint whose fetch fails is not fetched again, so that member takes a round trip more at the closing.

**Tests.** `TestFalseNoticesTakeOneTokenInAnEpoch` and its twin, `TestLiarsCannotSpendWhatAMemberNeedsToLeave`, `TestTrialsCostAFullLedgerNoHandshakeAndNoCopy`.
