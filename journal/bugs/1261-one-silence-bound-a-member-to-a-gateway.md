# 1261. One silence bound a member to a bad gateway for ever

**Status: fixed.**

**Found by.** Reading [the rule for a silent gateway](../a-lost-site.md#the-rule), and then playing liars against it in simulated time.

**Cause.** A member leaves a slow gateway for good. But one that it left for its silence got a trade every 30 to 45 s without end, and a return wiped its score and began a new minute's stay.
So a liar kept its members by falling silent just before they would have left. The table counts the trades that it delayed, of 1,000 that came 10 s apart after three hours.

| The gateway | Delayed trades |
|---|---|
| Is slow, and never silent, as a control | 0 |
| Is slow, and silent at every sixth trade | 648 |
| Was silent once, and since then answers pings and no trade | 240 |
| Stays silent | 238 |
| Serves each trial, and is silent at the next trade | 190 |

**Fix.** The time between trials is a tenth of the absence so far, from 30 s up to 12 hours. It doubles with each further silence, and halves with each hour that the member has stayed. In one run the rows then had 0 to 6.
The price is that after an outage of ten hours, a gateway waits up to an hour and a half for its members. After one of five minutes they return as before.

**Tests.** `TestASilenceDoesNotBindAMemberToABadGateway` and `TestAGatewayThatIsOftenDownForAMomentHasItsMemberBackEachTime`.
