# 986. Whoever wrote a proposal could get the audit key unseen

**Status: fixed.**

**Found by.** An independent tester, a model, by reading and then on real processes.

**How it showed.** A proposal to set the audit key was given one more box, for a key that had no grant. `sign` filled it and exited with 0, both for a new audit key and for the one in force.
`apply` then refused the decree, and advised proposing it again. The holders did so with the same key, and the ledger showed nothing of the stranger. Anyone may propose, so an operator could get the one secret that it must not have.

**Cause.** The ledger checks that a decree has just the boxes that are due, but a box is filled by the first signature, before that check. `sign` listed the grantees and asked the holder to know them, but required nothing.

**Fix.** A holder names each grant with `--grant`, and `sign` seals a new audit key to no other. A proof of the registry in the proposal was considered instead. An offline holder cannot tell that it is recent, and an old one lists the very grant that was revoked for a theft.

**What is left.** A holder who copies the keys from the proposal is fooled as before.

**Test.** `cmd/sealed/testdata/audit_key.txt`.
