// Package scrub reads a node's whole history in the background, again and again, so that
// damage to cold data is found while the other nodes still have good copies.
//
// A pass goes through the blocks by height, with their batches, and then through the files
// of the index. The scrub only finds damage. The store marks what failed, and the node
// mends that as it would after any failed read.
//
// Each node begins its passes at a time and a height of its own, and wraps around at the tip.
// So some node soon reads any record, and finds damage that many of them have in common.
//
// Two limits keep the scrub out of the way of trades: a rate in bytes, and a share of the
// time. Under the second, a busy disk or processor slows the scrub down by itself.
//
// # The scrub
//
// internal/storage/scrub sets the pace, and store.Checker reads. A pass takes each height up to the tip at its
// start, and checks the block, its snapshot, and the manifest and columns of each of its batches. It then checks
// every block of every table of the index. It goes by the index, so it finds the records of a file that is gone. It
// leaves out what nothing will ask for: records that a later copy has replaced, and witnesses. It does not read
// pending batches either.
//
//   - A node's ID fixes its time in each week, and the fraction of the history at which its passes begin. A pass
//     wraps around at the tip. In simulation, damage that 197 nodes share is first read after 55 minutes on
//     average, or 5 hours if a pass takes 34 days.
//   - On Linux it reads with O_DIRECT, in windows of 256 KiB, so it tests the device and evicts nothing from the
//     page cache. Elsewhere, or if the file system refuses, it reads as usual.
//   - Any error of such a read counts as a failure of the device, since Linux reports a bad sector as EIO only
//     through the page cache.
//   - A record that fails becomes a suspect. If an ordinary read still succeeds, that copy is appended to the log
//     instead.
//   - A table that fails its checksums twice counts as damage to the index.
//   - The small file scrub, beside the store, holds its place: version 2, the times at which the latest pass began
//     and the last full one ended, the number of heights checked, the pass's tip, the last table checked, whether
//     the pass is unfinished, and the height after which it began. Version 1 lacks the last, which is then 0. It is
//     written once a minute and at a stop, after the suspects that were found are durable. Without it a pass begins
//     at once.
//
// It reads at most 50 MB a second, and rests three times as long as it works. A pass takes the longer of the two
// times that follow.
package scrub
