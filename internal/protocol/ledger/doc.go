// Package ledger is the one order: blocks, the state that they build, and the
// receipts that prove a trade's place. It does no I/O.
//
// A block lists certified batches, and for each the trades that count: those
// that a quorum of dealers holds and that have no position yet. They take the
// next positions in turn. Blocks also carry notes, which are the messages of a
// handover and the authority's decrees. One block closes each epoch and names
// the next committee, so a verifier that starts from genesis always knows whose
// signatures to ask for.
//
// # Clocks and the time of a block
//
// A voter doubts a block that is dated over 10 s ahead, until more than half of the seats have prepared it with no doubt.
// So of 64 dealers, 10 honest ones with slow clocks stop nothing, and 21 liars need 12 honest ones with fast clocks
// to date a block ahead. With 4 seats a majority is a quorum, and no slow clock is allowed for. For a ledger that
// wrong clocks have dated ahead, each dealer keeps two slow clocks: its own date runs at half speed, and its limit
// at nine tenths. Each block that it gets sets them to no less than the block's time, and to no more than 1 s and
// 10 s after that. While the ledger is over 20 s ahead, a proposer uses its own date, so handovers go on at half
// speed until true time overtakes the ledger's. Liars cannot keep up the lead: no honest limit is later than some
// sealed block's time plus nine tenths of the time since that seal.
//
// # The committees that a verifier keeps
//
// A verifier keeps the latest two committees and at most 64 others, and fetches a committee again if it has dropped
// it. One that it learned after it had left may have been forged with old keys. So when a receipt, a block or a
// committee fails its check, the verifier drops all such committees and checks once more, with those of the same
// source.
//
// # Walking the pages
//
// A walk's first page covers 4 epochs. That doubles after a quick page and halves after a slow one, so pages fit
// the link. A member writes its checkpoint after each. A member that is over 256 epochs behind also asks its other
// gateways for an anchor every 30 s, as far as its budget allows. A gateway or a command takes each page from a
// node drawn afresh, and asks that node for its anchor first. So hiding an anchor only lengthens a walk.
//
// # Relaying decrees
//
// A dealer keeps only a decree that could go in the next block. A gateway relays each signed, unexpired decree at
// most once a second, after a burst of 20. A dealer also takes a decree from a stranger, which is how the authority
// acts when no gateway is left. It checks those one at a time, 2 ms apart and in order of arrival, and refuses none
// for want of room. Each of the strangers' 64 links has one decree in hand at most, so forgeries delay the
// authority's decree by a fraction of a second.
//
// # What a write-off does
//
//   - Nodes stop waiting for a batch all of whose positions are written off, both before they offer keys and before
//     they vote. A committee that has not yet sealed a block also heeds each unexpired write-off that is valid for
//     its first, since it could not otherwise order one. So does a dealer that owes its columns after a loss of
//     history. That only lets its dealers begin to vote, and a restart forgets it. They go on searching for the
//     batch, and reporting it, until a block writes it off.
//   - A reader may name the gap. It first tries to rebuild the trades. It reports them as written_off if a record
//     proven by any sealed header covers them, and the read has failed at every gateway. The header need not be
//     recent, because the spans only grow. A gateway that neither fails nor succeeds is waited for during five
//     times the Patience (5 s in TypeScript). So lying gateways can pass off a recoverable trade as a gap only if
//     it is written off, and no honest gateway rebuilds it in that time.
package ledger
