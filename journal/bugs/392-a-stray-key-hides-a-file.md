# 392. One stray key hid a dropped file, and every refill of it

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A node's key put one byte under `NAME/%01` in three operators' buckets. The oldest trade could no longer be read.

**Cause.** The listing stopped at the first key that compared above the file's. The store lists that byte first, but its XML turns it into a character that compares higher.

**Fix.** The listing's prefix is the whole key, which comes before all keys that begin with it.

**Tests.** `TestAStrayKeyHidesNoCopy`.

**Cost.** None.
