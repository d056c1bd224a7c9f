# 415. A trade with no key blocked equal ones for ever

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One request got 202. Every later equal trade with no key got 409.

**Cause.** [The guard](313-a-keyless-repeat-traded-twice.md) ended only when somebody asked under the key that the agent had chosen.

**Fix.** It also ends once the outcome has been told by a refusal with `saved_as`, or by a listing that lacks the entry. Another program may have asked, so a running agent keeps it for ten minutes more. It now covers a caller that a crash cut off too. Requiring a key was weighed again, and would break every caller that never repeats.

**Cost.** A caller with no key is still refused for those ten minutes. One that repeats later than that, after a listing, trades twice.

**Tests.** `TestAKeylessTradeBlocksNoEqualOneOnceItsOutcomeIsKnown`.
