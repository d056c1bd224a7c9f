# A bit in each kind of file

An independent review of 55a26c1 lost trades, rolled the ledger back and made a dealer sign twice, each with one flipped bit on a few nodes. Each of its
attacks now has a test. Those cover the files that the review thought of, so `internal/lab/rot` also has a test that covers whatever a node keeps.
It was written apart from the cures, from the files on the disk.

## The test

It lists each node's directory and the folder of its key, and fails on a file whose kind it does not know. A trial starts 4 dealers and 4 standbys as
processes, builds a history with a handover and cold segments, and flips a bit in each file of a kind, at another place on each victim.

| What varies | |
|---|---|
| Victims | One dealer, or all eight nodes at once |
| Moment | Stopped on an idle ledger; killed under load while a block is being decided; or running under load, and killed later |
| Files | Every file at once (`make test`), or each of 16 kinds by itself (`make test-disks-matrix`) |

The only help is a restart of any process that exits, as the service file gives. `settle`, `find` and reads must never be wrong, or short with success,
and must then give every trade. Damaged records must be back in the log, files that are only appended to must keep every byte, and secrets must have their old bytes with no refresh.
No dealer may forget a vote. Saving, a handover and every node's rekey must go on. No record is damaged on more than three nodes, so enough good copies exist.

The genesis file is the exception, since a node has no second copy. The node must refuse to start, name the file and touch nothing, and come back once the file is restored.

## Results

| Code | Result |
|---|---|
| 4a12a87, which has 55a26c1's handling of disks, with the kinds of file that it had and a patience of 40 s | All 7 trials of the small form failed: records stayed damaged, reads and saving stopped, and messages named no file |
| With the cures, seeds 1, 2 and 3 | All 102 trials passed with each, in about three minutes on a shared machine |
| A signer planted to fall back on its older record after damage | Caught in 4 trials of 4 |
| A node planted to delete its key shares at a start | Caught |

## What was wrong with the test

- **Its first check for double votes could hardly fail.** It asked every node for proofs of one, and the planted signer passed 4 trials of 4. A dealer that has
  forgotten a vote mostly casts the same one again, and after a blackout no witness remembers the first. The test now also reads the signing records
  itself, and fails if one goes back. Proofs remain the second check.
- **It first demanded every snapshot back,** and two trials failed on that. The specification lets a node drop a damaged snapshot that a later one has replaced,
  since nothing reads it. The test now demands the latest, and in addition that every node counts no damaged record.

## Choices

- **A setting, not a patched build.** The review compiled smaller limits in, so that history went cold after 100 KB. `segment_kib` does that with the program that is shipped.
- **Pausing, to catch a vote.** The engine's log exists only while a block is being decided. The test pauses the victims when that log and the locked block are
  both on the disk, and lets them go on if it was too late.
- **Ports are leased.** A stopped node holds no socket, so a neighbouring test's cluster could take its port. A symbolic link in a shared folder now keeps each block of
  ports for as long as the cluster's folder uses it. A guard process would have to be ended by someone, and an address for each cluster needs more of 127/8 than macOS has.

Not covered: 64 dealers, the stock size of a segment, a real loss of power (a killed process keeps its unsynced pages), and the config file, which is the operator's.
