# 162. With several gateways, a roster never crosses a link of 100 kbit/s

**Status: open.**

**Found by.** A developer, in simulated time, while measuring a change for [bug 147](147-a-roster-over-a-slow-link.md).

**How it showed.** With 6 or 12 honest gateways and a link of 80 or 100 kbit/s, a Go member had no roster of 2 MB after an hour. The link had carried 36 or 45 MB. At 120 kbit/s the roster came in 218 and 303 s. Nothing is lost, and a copy of the roster in the profile gets past it. TypeScript has the same rules, and was not tried.

**Cause.** By the figures, a page takes 21 s at 100 kbit/s, so the leader's and two trials' together take 63 s, and a page is allowed 60 s. A timeout ends the lead and wastes the bytes, and further trials keep beginning.

**Fix.** None has been tried. A longer timeout would lower the speed at which this begins. It would also let silent liars keep their trials open for longer, which delays an honest gateway's.

**Tests.** `TestARosterCrossesAVerySlowLinkFromManyGateways` is expected to fail. It first shows that one gateway alone serves the roster.

**Cost.** None.

**Attempts to break it.** There is no fix to break.
