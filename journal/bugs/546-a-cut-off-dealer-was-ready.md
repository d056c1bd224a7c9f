# 546. A dealer that was cut off stayed ready

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Three hundred blocks behind, it was `dealer, ready`. So the runbook let the next dealer be stopped, which stopped saving.

**Cause.** A node judged its holdings by its own tip, and `status` compared only standbys with the proven one.

**Fix.** A dealer that has reached fewer than t dealers for 10 s is not stocked, and `status` compares dealers too.

**Tests.** `TestADealerThatIsCutOffIsNotStocked`.

**Cost.** If over 42 dealers are down, the rest are not ready either.

**What is left.** A standby that is cut off still answers `/readyz` with 200. `status` and `retire-node` go by its height.
