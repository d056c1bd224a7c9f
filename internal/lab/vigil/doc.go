// Package vigil times how long a node's disk keeps the secrets of an epoch that is over.
//
// A vigil looks at the live disk five times a second, and appends what it saw to a
// journal. It runs in the node's process but asks the node nothing. So it is awake
// exactly when the node is, through any crash, pause or loss of power, and needs
// nobody to start it again. Its clock is the time for which the process has run,
// which no setting of the date can move.
//
// # Erasure
//
// A tapped node keeps a vigil: five times a second it reads its own live folder, and appends a line to
// data/NAME.tap/vigil. A line has the epoch that sits after the last block in the history's log, the epochs that
// have a secret in any file at the top of the folder, and those that have a folder of key shares. The founding key
// counts as a secret of epoch 0. The vigil believes neither the node's log nor its status. The timing is thus done
// on the spot, and it does not matter how late the copy is taken.
//
// For each honest node and each epoch that is over, check adds up the time in which the disk had both the secrets
// and the closing block. The limit is 5 s, since the node erases them at once. For the key shares, which it removes
// after 10 s, the limit is 15 s.
//
//   - The node is down, or has stopped for a full disk: That time does not count. The rest is summed over its
//     lives.
//   - It is paused: The pause counts for 1 s.
//   - Its clock is set, its disk is slow, or it is starting: All of it counts, on the monotonic clock.
//   - The machine loses power: The journal is synced at each change, and each second while a retired secret is
//     there. Only what came since is lost.
//   - The journal cannot be written: The node stops, so it never runs unwatched.
//   - Looks are missing: The gap counts against the node.
//   - The journal is missing, ends too early, or never saw a dealer's keys: A violation. A copy taken within the
//     grace is one.
//   - The node lied, or the lab took its disk or never let it recover: A liar is left out. The others are held to
//     the limit for as long as they ran, and are otherwise excused.
//   - Its tap is not on the checker's machine: not_checked says so.
package vigil
