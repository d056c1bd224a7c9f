# 177. Holders were told of signatures that were not there

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, by reading.

**How it showed.** In a test, a proposal was altered after two holders had signed it. `show` and `sign` still said that it had 2 of the 2 signatures that it needs. So a writer could make a holder believe that the others had agreed. `apply` and the ledger would have refused those signatures.

**Cause.** The description counted the entries in the proposal, and did not verify them.

**Fix.** It counts the authority's keys whose signature on this very decree, or roster, is valid.

**Tests.** `TestHoldersAreToldOnlyOfTrueSignatures` fails without the fix.

**Cost.** A few checks of signatures.

**Attempts to break it.** None yet.
