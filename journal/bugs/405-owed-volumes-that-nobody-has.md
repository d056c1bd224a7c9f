# 405. A dealer that owed a volume which nobody had could never vote

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** On real processes, with one volume's columns gone from all four archives and two dealers wiped, the write-off could not be ordered.

**Cause.** No write-off excused an owed volume, ordered or not, and nothing named its positions.

**Fix.** The log names a lost volume's positions once a search for it has failed. At first it named all that the archive lacked, healthy ones too. A volume that a write-off covers then ends the debt, and one that is yet to be ordered frees the vote. Over f wiped dealers also abstain for their lost signing records, so that case needs the runbook's `vote-anyway-at-N` too.

**Tests.** `TestAWriteOffEndsTheDebtOfAVolumeThatNobodyHas`, `TestTheLogNamesOnlyAVolumeThatWasSoughtInVain`.

**Cost.** None.

That `sealed status` did not list these positions is [532](532-lost-volumes-were-not-stuck.md).
