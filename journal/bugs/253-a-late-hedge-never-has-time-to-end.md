# 253. With short timeouts, a late hedge never has time to end

**Status: fixed.**

**Found by.** A model that had not written the code, in simulated time, while it tested [the detour](../one-detour.md). The fault is older than that.

**How it shows.** Two gateways of three hang, and the third takes 1.5 s. A member with no tokens, whose calls time out after 5 s, got no receipt in five minutes. P32 promises that a slow or lying gateway cannot hold its controllers.

**Cause.** With no tokens a hedge leaves after 4 s, so the call ends before the honest gateway answers. An abandoned attempt shuns no gateway, and each new token goes to another such hedge.

**Fix.** A Go member whose calls time out unanswered [holds a trial](../leaving-a-gateway.md) every 8 to 12 s: one call begins at another gateway, with all of its time. TypeScript picks a gateway for each call, and now counts a held call against its gateway.

**Test.** `TestGatewaysThatHangCannotHoldAMemberWithShortTimeouts`, unchanged but for its mark.
