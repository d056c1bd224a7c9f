# 370. A gateway was ready while no quorum voted

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** One dealer of four was dead, and another answered and did not vote. Every trade by name failed, with `/readyz` at 200 and neither alert of a stall.

**Cause.** Readiness counted links.

**Fix.** A gateway whose proofs of the tip have all failed for 10 s is not ready, and waits for `tip`. It asks for one itself after 10 s with no block and no proof, so it needs no member to find out. It goes on taking trades, since liars can vote and yet refuse to attest.

**Cost.** On an idle ledger, a signature from each dealer for each gateway every 10 s. While proofs fail, one request at a time, a second apart.

**Tests.** `TestAGatewayIsNotReadyWhileNoQuorumVotes`.
