# 81. One odd gateway address stopped every TypeScript member

**Status: fixed.**

**Found by.** An independent review of a member's own machine, at 1724c7b.

**How it showed.** The commands for adding a gateway took `127.0.0.256:7000`. With that roster Go members went on trading, but `openProfile` threw, although the other gateways were fine.

**Cause.** `pinned` read each address with `new URL`, which refuses some that Go takes, among them a valid IPv6 address with a zone.

**Fix.** It splits host and port itself, so such an address fails only its own gateway's calls.

**Tests.** Without the fix, `TestTypeScriptGoesRoundAnOddAddress` printed "bad_config: not in the expected form (TypeError: Invalid URL)". Go is its control.

**Cost.** None.

**Attempts to break it.** An independent review added a port out of range, one that is no number and an empty one to the test. Each failed only its own gateway's calls.
