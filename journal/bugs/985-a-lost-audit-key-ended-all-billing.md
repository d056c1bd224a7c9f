# 985. A lost audit key ended all later billing

**Status: fixed.**

**Found by.** An independent tester, a model, by reading and then on real processes.

**How it showed.** Two trades were saved under an audit key, which every holder and grant then lost. The authority followed the runbook, with a new key and a grant that left the lost one out.
The office exited with `no_audit_key` at the first of the two. It did so again once they were written off, and two handovers later. With a grant that left a hole for them, it exited with `not_authorized`.

**Cause.** The lack of a key was meant never to pass for a lost trade, so that one badly signed grant could not leave trades out. Nothing told that case from a key that is really gone.

**Fix.** A key is lost if a proven registry has no full box of it for any grant. A trade under such a key is a gap once it is written off, in both SDKs. That takes two kinds of decree, and a grant with the key brings the trades back.
`sealed handovers` prints each epoch's first position, so that the authority can name the trades.

**Tests.** `TestSettlementPassesALostAuditKeyOnlyOnceItsTradesAreWrittenOff`, `TestTypeScriptCallsATradeLostOnlyIfNoGrantHasItsAuditKey`.
