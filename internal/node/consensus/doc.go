// Package consensus drives the state machine of package ibft with a clock, a disk, links and a ledger.
//
// One goroutine steps the machine, one writes the signing record and one calls the [App], so neither a slow disk
// nor a slow check keeps the dealer from hearing the others. docs/spec/ordering.md has the protocol.
//
// # Fetching a block
//
// A block travels unasked only in its proposal. A dealer that lacks
// the block of a seal or of a lock asks two of its signers at a time, beginning with those that delivered soonest
// before. For a lock, one of the two is instead a seat that has reported a lock which is late enough, and it is
// asked for that lock's block. After a restart, no other seat need have one.
//
// # Changing rounds
//
// A dealer wishes past a proposer at once if its link is down, if it has missed a proposal and sent nothing since,
// if it gives up its turn, or if its block is refused. When an old block is sealed, the turns since its own come
// round again, and get no more time.
//
// After 40 ms with no proposal, a dealer sends the proposer its status. While a round drags, it repeats its status
// twice a second to the proposer and to at most 16 other seats, and its last vote to the proposer. Nothing larger
// is sent again unless it is asked for, and a seat gets each thing at most four times a second.
//
// # Timeouts
//
// How long a dealer waits is its own affair. It is in no header and on no disk, and cannot be configured.
// docs/spec/ordering.md has the rules, and journal/ibft-waits.md compares others.
//
// A turn that timed out calls for a wait of 1 s, and one that was passed over for none. A turn that seals an earlier
// round's block does not count, since liars may vote only for their own blocks. After a round with no proposal, a dealer
// whose wait is under 1 s also wishes past the next proposers that never came to that round.
//
// # What a dealer keeps of messages
//
// A dealer keeps each seat's latest vote of each kind, and seven of its messages of later heights. It checks
// signatures a quorum at a time. A seat that sends a bad signature is ignored for 5 s.
//
// # Limits
//
//   - One faulty dealer can keep the committee making empty blocks, one each interval.
//
//   - Waits start afresh with each restart, and at a dealer that did not sit in the last epoch. If one honest dealer is much
//     slower than the wait while f liars abstain and seal empty blocks, no honest block is made until half a lap has timed out.
//
//   - Liars that vote promptly can make bystanders of the slowest honest seats, and keep whole waits for themselves.
//     With votes to all, the seats of a far site are often bystanders too.
//
//   - If no honest proposer's date is accepted by a majority, nothing is sealed. Beside f silent seats, the 11
//     slowest honest clocks always pass.
//
//   - A dealer whose proofs are all damaged while it is locked still names the lock, and so counts as faulty until
//     the height ends, unless another dealer proves that lock.
//
//   - A double vote is seen only if both halves reach one dealer before it has decided that height. Doubting
//     prepares and reports leave no proof. Proofs are not passed on, and nothing acts on them but operators.
package consensus
