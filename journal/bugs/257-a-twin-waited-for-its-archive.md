# 257. A twin waited for its archive, and never voted

**Status: fixed.**

**Found by.** [The check of 8c3702cd on separate machines](../check-on-separate-machines.md#on-vms-at-8c3702cd). It is a fault of the lab, and made an attack weaker than the check demands.

**How it showed.** One pair of twins sat for 353 blocks, and never proposed two.

**Cause.** The lab copied a live node's history first, and its watermark last. If a block came in between, the twin took itself for a node with an old disk, which votes only once it has all its columns.
A twin has verified no volume, so that includes every one in its archive. With a whole archive this takes a moment, which hid the fault.

This twin's archive was the bucket, still refilling. It had its index by second 216, and the last file of its seat that its node put came at 219. A twin has the default wait, so it looks again only every 30 s.
Its watermark was written at 249, and the last block had come at 240. The lab discards a twin's log, so for that run this is inferred from those times.

**Wrong guess.** We thought that a twin, which hears no certificate, would not propose once the load was over. The odd seats nudge it, and the other pair doubled about every turn that it had.

**Fix.** The watermark is copied first.

**Tests.** `TestATwinOfABusyNodeProposesThoughItsArchiveLacksFiles` failed three times of three without the fix, and passed eight of eight with it.
