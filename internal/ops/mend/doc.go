// Package mend rebuilds blocks and manifests that are damaged on every node, from copies that are
// damaged in different places. Running nodes cannot do that, since they exchange only whole records.
//
// It finds what is left of a record in each log (copies.go), guesses at the bytes on which the copies
// differ (vote.go), and keeps a guess only if a seal proves it (rebuild.go). So the copies need not be
// trusted: false ones can make it fail, and cannot make it write anything false.
//
// # Mending from damaged copies
//
// internal/ops/mend walks a stopped node's history from genesis, and looks for each block or manifest that it lacks
// in the logs that it is given. It goes past that history's end if the damage lies there (ahead.go).
//
//  1. It finds a damaged copy by any quarter of a hash that the record must contain, or by bytes that it shares
//     with another copy. So the record's header and key may be gone.
//  2. Where copies differ it takes the majority, and then tries the other versions, the closest votes first, up to
//     65,536 guesses or 1 GiB for each possible length. A run of 48 zeros has no vote.
//  3. It checks signatures one by one, against one round and one block ID at a time, until it has a quorum.
//  4. It appends a block only if that follows the one before, has a valid seal, and leads to the hash that the next
//     intact block names, if there is one. A manifest must have the ID that its block lists.
package mend
