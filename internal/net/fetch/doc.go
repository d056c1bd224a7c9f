// Package fetch gets bulk data from peers that may stall or lie, over a link of unknown speed.
// A process has one [Fetcher], so that all its requests share one window of bytes in flight. Only an archive's refill has another.
//
// The caller describes a piece that proves itself as a [Want]: a run of blocks, a manifest or a
// column. The [Scheduler] decides whom to ask and when. It has no clock, socket or goroutine,
// and draws its randomness from the caller's source. Its rules are these:
//
//   - A request starts only while the window has room. The window grows with verified bytes,
//     and shrinks when replies queue (window.go).
//   - Each peer has a share of the window, which it earns by answering in time (peer.go).
//   - A priority decides which want gets the next room, and never how much room there is.
//   - A late request leaves the window, and another peer is asked in its place. It is not
//     cancelled, because its bytes would cross the link anyway and may still be of use.
//   - A preferred peer is waited for only while that gains more than doing without it (bypass.go).
//   - A link that over f dealers show to be long is allowed its round trips (far.go).
//   - A search asks each source once, draws the next at random, and has no deadline. So liars
//     can neither place themselves first nor make it start again. A persistent search also goes back
//     to the sources that failed it, but only while it waits for others.
//
// docs/spec/fetching.md has the argument, and Limits, below, what liars can still do.
//
// # The rules
//
//  1. One window. A request starts only while the bytes in flight are under the window, which is between 32 KiB and
//     32 MiB, and starts at 64 KiB. An answer keeps its place until it has been checked, which may wait for a
//     pacer. The window grows with verified bytes while an answer takes under 100 ms more than its sender's
//     quickest (more if delays are erratic), and shrinks when it takes longer, but not below what keeps up the
//     recent rate. It halves when two waves of requests in a row meet silence, down to 64 KiB. Any answer that
//     takes over 750 ms shrinks it, even one that is no longer needed. At rates up to 512 KiB/s, a late answer is
//     taken for a dropped packet, and cuts a well used window to what keeps up the recent rate. For
//     10 s after that, manifests and columns of over 2 KiB open it only in quarter steps, and as far as the rate
//     justifies. A late answer moves nothing if its sender was late in the last two minutes, is no pool mate, and
//     dealers are prompt. One of up to 2 KiB is not taken for a dropped packet.
//  2. A share for each peer. A peer may hold two requests, one more for each answer in time, and at most half of
//     the window. After a penalty it starts again from two. One whose share is full of late requests gets one more
//     each 500 ms.
//  3. Priorities change the order. Blocks go before manifests, and manifests before columns, each by height.
//     Manifests on which a vote waits are counted apart, against a window of the same size and at least 64 KiB, so
//     background work never delays them.
//  4. A late request is replaced, and not cancelled. It leaves the window, and its answer is still used. An answer
//     that has arrived is never late, however long it then waits for a core. A request is late after six times the
//     median of the last five dealers, but between 250 ms and 1 s. A short answer is left out of that median while
//     other background requests are open. For a vote it is late after 40 ms, and half as
//     long again in each wave. Any request is given up after 10 s.
//  5. A search asks each peer once, in a random order, and has no deadline. Background work mostly draws peers that
//     have lately served it. A search for blocks does not favour one whose last answer took over 250 ms while the
//     node takes in under 64 KiB a second, or over 750 ms at other rates. Between 64 and 512 KiB a second on a link
//     that does not seem long, the peer's quickest answer and the dealers' median must be that slow too. From its
//     second late wave on, the number of spare requests doubles, within the window. While a search for a manifest,
//     a column or a single block waits for a late peer, it also goes back to the dealers whose calls failed, each
//     after 500 ms, in turn with the standbys. Those requests do not keep it from ending.
//  6. A peer in bad standing is asked last. That lasts 15 minutes after a false answer, and one minute after a
//     short one. After a late one it lasts 16 times the delay, doubling up to two minutes. A vote's search
//     overlooks past lateness.
//  7. A slow pool mate is waited for only while that gains more. Once columns have waited for 10 s, the node leaves
//     out the mates that have lately taken 50 ms or more, for 2 s, and rebuilds. It then keeps to the way that
//     brought more verified bytes, counting a rebuild's at three quarters, and measures the other again after 10 s
//     without those mates, or 30 s with them. A single late copy is waited for up to 1 s before its column is
//     rebuilt. If the mate has answered another request in time within the last second, that is 4 s, and the
//     lateness is not held against it. Each copy that then comes renews that second, even if it is late.
//  8. The window allows for a long link's round trip. A link seems long if the quickest answer of any dealer took
//     between 250 ms and 1 s. That time is then added to the 750 ms of rule 1, and an answer that is late by that
//     time alone is not taken for a dropped packet. For 3 s after an answer that found the queue at its target, the
//     window moves in quarter steps. The round trip is measured anew when answers are slow even with the smallest
//     window. Liars can feign all this, so it lengthens no wait.
//  9. Only a link that is proven long is waited for. The node times each dealer's answer when it asks for its
//     height, apart from the handshake. A link is proven long once f + 1 dealers have been timed within 10 minutes,
//     and the quickest took between 250 ms and 2 s. One of them is honest. If the window is at its smallest and no
//     dealer has lately answered within 1 s, quicker timings are forgotten, and pieces count as timings too. One
//     prompt answer from any dealer ends the proof. While it holds:
//     - The round trip is added to the 1 s of rule 4, and three of them to the "last second" of rule 7. The answers of
//     one round trip cut the window by half at most, and a pool mate's delay is counted from its own quickest.
//     - A pool mate may hold seven eighths of the window. Rule 7 begins no trial while manifests wait for room.
//     - A node that may be behind connects to all dealers and to its pool mates at once, and at most once a minute.
//     It also does so at its start if no dealer has answered within a second, since the proof takes five round
//     trips.
//     - The round trips of a handshake, up to 3.75, and those of TCP's slow start count against neither the peer nor
//     the window. They do not put off the next request.
//     - A connection takes no further background request while it holds 14 KiB more than it has delivered since it
//     was last idle for 10 s. That is what slow start lets it send.
//     - Copies of columns go first for a quarter of the window, and a node that has yet to catch up does not wait for
//     their late delivery. They all come over one connection, which needs the time to open. A copy that does not
//     fit in that quarter, beside those under way from any mate, waits its turn by rule 3.
//
// # Limits
//
//   - A link that cannot carry 64 KiB, or one piece, in a second carries some pieces twice.
//   - With a round trip of 600 ms a node can miss F3's time beside liars, or while the ledger grows, or in the 10
//     minutes after its link became that long. It can also miss it on an idle ledger with no liars: with columns of
//     about 90 KB or more, with a dead pool mate, or at 850 ms. If its round trip grows to 1 s or more, it falls
//     behind for up to a minute before it recovers. Near 2 s no handshake succeeds. That is an open bug (115).
//   - Rule 9 counts the dealers of the epoch that the node has reached. If over f of those have turned liars since
//     they left, they can add under a second to each wait until one honest dealer of that epoch, or of one that the
//     node then reaches, is prompt.
//   - The questions that look for a later committee are outside the window, so lying callers can make a node with a
//     stale tip take in 90 KB/s while no blocks come in, and 55 KB/s while they do.
//   - The window allows 32 MiB a round trip. That is enough to rebuild every column at the peak with round trips of
//     250 ms.
//   - On a short link, a pool mate that lies by answering only just in time can hold the copying of columns to a
//     few pieces a second for 10 s, and for 2 s in every 12 after that. Its pool then rebuilds, at t times the
//     bytes, and standbys that wait over 4 s for each other each do so for themselves.
//   - Three liars among the last five dealers that were timed can raise the patience to its ceiling of 1 s, and so
//     can silent peers of any kind. It falls again once three honest dealers have been prompt.
//   - If only a standby holds a piece, silent standbys cost a second for each 64 KiB that is asked of them. Within
//     the fault model t honest dealers hold every piece.
//   - A gateway gets the manifests of new blocks by these rules. It follows the tip in one round trip outside them,
//     and fetches old pages for members under limits of its own.
package fetch
