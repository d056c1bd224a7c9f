# 1658. An acceptance whose fate was unknown left the outbox

**Status: fixed.**

**Found by.** An independent tester, a model, in a recorded load under faults.

**How it showed.** Acceptances got 202 in an outage, and their offers expired. A repeat then got 503, because no office answered, and the entry was gone with no final answer.

**Cause.** The agent removes a failure that a waiting caller is about to hear of. It did so for this one too, which settles nothing.

**Fix.** The entry stays listed as failed, until a repeat gets the answer or it is deleted.

**Cost.** A caller that never repeats such a request leaves an entry behind.

**Test.** `TestAnAcceptanceStaysListedWhileItsFateIsUnknown`.
