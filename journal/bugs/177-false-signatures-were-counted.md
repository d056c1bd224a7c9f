# 177. Holders were told of signatures that were not there

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, by reading.

**How it showed.** In a test, a proposal was altered after two holders had signed it. `show` and `sign` still said that it had 2 of the 2 signatures that it needs. So a writer could make a holder believe that the others had agreed. `apply` and the ledger would have refused those signatures.

**Cause.** The description counted the entries in the proposal, and did not verify them.

**Fix.** It counts the authority's keys whose signature on this very decree, or roster, is valid.

**Tests.** `TestHoldersAreToldOnlyOfTrueSignatures` fails without the fix.

**Cost.** A few checks of signatures.

**Attempts to break it.** An independent tester found nothing, with the real commands on a running cluster. After two holders had signed, the proposal was altered in five ways: another member's name, another expiry, one signature listed twice, the decree's and the roster's signatures swapped, and one holder's signature under the other's key. `show` counted only the signatures that were still valid, and `apply` refused all five. A holder who signed twice counted once, and `sign` on an altered copy counted only its own signature. The unaltered proposal was applied.
