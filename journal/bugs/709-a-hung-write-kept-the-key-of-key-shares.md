# 709. A write that hung kept a closed epoch's key of key shares in memory

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes with a frozen file system.

**How it showed.** A dealer's data disk hung while it wrote key shares. Their AES key was still in its memory 45 s after the epoch had closed, which breaks P12.

**Cause.** The key and the decrypted shares were dropped under the lock that the write held.

**Fix.** They are dropped first, and the calls under way are awaited afterwards. No call holds the key across a read or a write. The shares of a batch that is still being delivered stay in that call's memory until the disk returns.

**Tests.** `TestAWriteThatHangsKeepsNeitherTheKeyNorDecryptedShares` failed before the fix.
