# Verdicts on suspected doubles and misreported fates

Testers and reviewers, all models, left these as suspicions or as the rest of a bug. "Run" means on real processes with four dealers, beside a control.

| Suspicion | Verdict |
|---|---|
| A disk image, a copy outside Linux, an emptied outbox, two running copies or a trade in flight doubles a retry | Fixed by [derived IDs](derived-ids.md), and run, except outside Linux. Another body, and the trades of earlier builds, remain as [316](bugs/316-a-disk-image-doubles-a-debt.md). |
| A receipt before `member recover`, an unasked recovery, or an interrupted one hides a gap | Run: no trade is doubled. |
| A recovery forgets a written-off trade, which then returns | Run: the retry gets the first receipt. The scene no longer waits for nodes that lack their archives to be ready. |
| A saved deal fails while a new key awaits its decree | Fixed earlier, as bug 297. |
| A damaged queue file lets a saved trade be withdrawn | Run: it is `in_doubt`. |
| The repeat of a request with no key trades twice | Guarded after a 202 or a crash ([415](bugs/415-a-keyless-trade-blocked-equal-ones.md)). A lost 200 is [556](bugs/556-a-keyless-request-whose-answer-is-lost.md). |
| An offer is signed twice after a lost disk, or if its time is spelled otherwise; its terms stay on disk | [421](bugs/421-an-offers-key-was-only-a-file.md), fixed except for the default expiry. |
| A damaged record of an offer's key fails every repeat | By reading, rightly, since an offer may be out. The message now says what to do. |
| A cancellation ignores the expiry in its body | Fixed ([429](bugs/429-a-cancellation-ignored-its-body.md)). |
| An entry that e4252846 stored as failed stays so once its key is saved | Fixed ([416](bugs/416-a-saved-key-stayed-failed.md)). |
| An expired acceptance is said to stand | Run: its key is free. It fails only once the ledger can be asked, so the scene now ends the outage first. |
| An author that is not admitted sends to a retired key | Fixed ([424](bugs/424-a-new-key-sent-to-a-retired-one.md)). |
| A paused writer moves a checkpoint back | Fixed in both SDKs (bug 83), by a forced order of events. |
| `Flush` spends its caller's time on a lock | Fixed earlier (bug 141): `TestFlushDoesNotSpendItsCallersTimeOnALockedSlip` passes. |
| Liars keep a TypeScript process alive for ten minutes | Read, and not run. A roster's download still outlasts its call by that long, so that short calls make progress. No answer is wrong. |
| Two `deal accept` both succeed if a slip's lock is held for over 2 s | Read, and not run. Both print the one receipt. Saying `replayed` to both would be worse. |
| A backup brings back a request that was withdrawn since | Read, and not run. A withdrawal is on no ledger, so nothing can know of it. |
| An acceptance's key can serve a plain trade too | Read. They are two trades that the caller asked for, and each is saved once. |
| A draft that meets its order saved for other keys lists no use | Fixed with [425](bugs/425-void-under-a-former-key.md), by reading. |
| The list of uses has no checksum | Read, and not run. A damaged record can give a freed reference its old receipt, marked as a repeat. |
| With no roster, `Submit` by address derives another ID than with one | Run, and shown: [661](bugs/661-an-order-by-address-had-two-ids.md). |
| An acceptor's fast clock marks an open offer expired for good | Read, and not run. That keeps the refusal true, since nothing is sent afterwards. |
| `Member.Now` takes a block that was dated before an outage | Not examined. |
| A key with a tab that e4252846 queued fails after the upgrade; offers get 422 while a new key awaits its decree; a cut-off upload gets 500 | Seen by a tester, and not run again. Each is an error that the caller is shown, for a request that saved nothing. |
| `Forget` and a new order, replayed from a disk image, double that order | Run, and shown: [660](bugs/660-a-replayed-forget-doubled-an-order.md). |
| A restored outbox failed 598 of 3,000 exact retries | Not reproduced. The one answer that was kept is an entry in the state `queued`, so a 202, and that script took all but 200 for errors. Run with 2d249525 and 150 callers of an agent on three cores: all 3,000 retries had their first receipts in 41 s, and in 51 s beside six busy loops. With two of four dealers paused for 20 s there were 314 such answers, and each ended with its first receipt. |
