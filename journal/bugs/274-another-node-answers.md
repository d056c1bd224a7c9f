# 274. A node answered for the stopped one whose address it had

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of e4252846.

**How it showed.** A stopped standby was `ready`, passed `audit --node`, and let its pool's only running node be retired. `apply` counted a stopped dealer as having a revocation, since its heir listened at its address.

**Cause.** Public methods go to whoever listens. That suits answers that prove themselves, and a status does not.

**Fix.** A question about a named node goes only over a link whose other end goes by that node's ID. That covers `status`, `apply`, `retire-node`, the console, and `audit`, `log` and `handovers` with `--node NAME`. A dealer counts as voting or taking trades only if it proves its seat's voting key.

A standby's ID was then only stated, which is [530](530-a-standby-only-stated-its-id.md).

**Cost.** None.

**Tests.** `TestNoNodeAnswersForTheOneWhoseAddressItHas`.
