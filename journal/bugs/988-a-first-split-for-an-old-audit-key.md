# 988. A member's first trade after a change of the audit key is also split for the old one

**Status: fixed.**

**Found by.** An independent tester, a model, by reading and then on real processes.

**How it showed.** An agent saved a trade, and was then idle while the audit key was replaced, through two handovers and for 100 s more. The gateway refused its next trade once with `stale_epoch`, so it had been given a split for the old committee.
The trade after that was not refused. The threat model had said that only a trade in flight at the change is exposed.

**Cause.** A member splits for the last committee that it has seen, so that a trade takes one call. That split holds the whole ciphertext, wrapped for the old audit key or for none. It goes no further than the gateway.
So a gateway that keeps it, together with a thief of the vault key and of the old audit key, opens that trade. By reading, a lying gateway can do the same to a program that starts with no checkpoint, until a roster pins a later committee.

**Fix.** Both SDKs split for a committee only within five minutes, or a round, of the last proof that it sat. Otherwise they prove the tip first. [The lease](../the-committees-lease.md) says why it is that long. Trades of those first five minutes stay exposed.

**Tests.** `TestAnIdleMemberSplitsNothingForAReplacedAuditKey` and `TestAGatewayThatWithholdsTheTipGetsNoSplitFromAnIdleMember`. The first had let no time pass, which only a proof before every split could have met. Its member is now idle for one term.
