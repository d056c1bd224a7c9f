# Starting on a full disk

**The problem.** A start writes: it copies the log's unsynced end, opens a new manifest of the index, and replaces the watermark. So if something else filled every disk, no trade could be read until there was room ([bug 44](bugs/44-full-disks-stop-reads.md)).

| Option | Verdict |
|---|---|
| A ballast file that the node deletes | Whatever filled the disk takes that room too. Not built. |
| A read-only way to open each kind of file | A second recovery for the log, the index, the key shares, the spares and the secrets, which would almost never run. Not built. |
| An overlay in memory, and no new blocks | Disks that fill under load leave dealers at different heights, so the last saved trades could have too few dealers. Such a node would also hear of no revocation and no handover. Not built. |
| Grants that expire unless blocks renew them | It stops settlement whenever ordering stops, and liars can drip old blocks to renew it. Not built. |
| An overlay in memory, on which the node follows the order | Chosen. Recovery, catching up and reading are the usual code. |

[The specification](../internal/node/recovery/doc.go) has the rules. Three of them need a reason.

- **Memory.** If the others go on, the overlay would grow without end. Past 64 MiB the node checks blocks and drops them. A quorum has sealed those, so it is not needed for them.
- **Revocations.** One that is only in memory is forgotten at a restart. The watermark already counted decrees, and is written in place, which a full ext4 or tmpfs allows. Raising its height too would have kept the node from serving even a trade's parties. It does not name the key, so a node that has seen a decree which it does not hold withholds all grants.
- **Secrets.** A closing block in memory can be lost with the power, so it does not justify erasing from the disk. The next committee's first block does, as on [a slow disk](erasure.md).

A running node still stops at a failed write. That keeps one rule for all doubt, and costs the service manager's five seconds.

**A wrong guess.** We first left the spare columns on the real disk, since they bear failed writes. But opening their logs writes too, so a dealer that had missed a batch could not get its column from the one that kept it. `TestFullDisksServeTheBlocksThatOnlySomeOfThemHold` showed that. They are now opened through the overlay, and none is dropped for want of room.
