# 1548. A node whose disk is full drops nothing into its archive

**Status: open.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A standby's archive was away until its disk of 48 MB was full. 45 s after the archive's return it was still read-only, with 39 MB used, although it needed 3. A node that returns after a long absence, or replays, can fill its disk in the same way, since catching up outruns the drops.

**Cause.** A node that starts on a full disk runs on an overlay in memory, and starts no archiver. So nothing frees the disk. Catching up ignores free space.

**Fix.** None yet, and none was tried. A drop needs a little durable room for the catalogue and the base, which a read-only run does not have. Catching up should also pause at the reserve while drops are due. Meanwhile, grow the disk.

**Tests.** `TestANodeThatFilledItsDiskInAnOutageOfItsArchiveRecovers`, which is expected to fail.
