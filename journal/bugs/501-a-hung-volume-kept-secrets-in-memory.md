# 501. A volume that hung kept an old share in memory, and on the other disk

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it showed.** A dealer's key volume was frozen across a closing. 25 s later its memory had two copies of the vault share. If it started beside that volume, its sound data disk kept the share too.

**Cause.** Each holder of a secret erased its own copy, after its work. The keeper, the keyring and the term were all stuck in that work. The sentry began only once the key file was locked, listed the key's folder before it touched the other, and took a node that added no blocks for one that did not lag.

**Fix.** Memory has locks of its own, which are never held across a call to a disk. Another goroutine erases the keeper's copies, and the buffer of a write that hangs is zeroed under it. So are a term's keys, once its grace is over and a write has hung for 10 s. Each volume is read and blanked apart from the other. The sentry starts first, and also watches for a node whose writes hang.

A tester then hung a volume between an offer and its closing. Those keys stayed, since a node with no share was left to see the closing for itself. The sentry now walks by seals for it.

The volume that hangs keeps its copy until it takes writes again. No program can change that.

**Cost.** A call that outlasts a hung disk may end with a signature or an answer that does not verify.

**Tests.** `TestAVolumeThatHangsKeepsNoSecretInMemoryOrOnTheOther`, `TestANodeThatHangsAfterItsOfferLosesThoseKeysWithTheirEpoch` and `TestAWriteThatHangsKeepsNoRetiredSecret`. The term's copy was checked only on real processes, beside a frozen file system.
