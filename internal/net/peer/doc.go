// Package peer carries calls and one-way messages between nodes and gateways,
// over TLS 1.3. Each end proves inside the link which Ed25519 keys it holds.
//
// A link is one connection, from the side that asks to the side that answers,
// for one lane. It is dialled when first needed, probed only while someone
// cares about it, and closed when idle, so a quiet process sends nothing.
// Nothing is ever sent twice: who retries is the caller's business.
//
// # Pings, redials and allowances
//
// A dialler that has used a link and heard nothing for 1 s pings, and after 4 s gives the peer up. It redials at
// least once a second while the peer is wanted. While the other end of a wanted link states another ID than was
// meant, or lacks a key that is asked of it, the dialler connects again every 2 s and only hears the introduction.
// If that is the right peer's, it closes its links to the wrong one, so a stale DNS name does no lasting harm. Each
// dial looks its name up afresh, for up to 30 s, and then has 2 s to connect. A lookup that has taken 250 ms is
// joined by one that gives each name server 500 ms, so a dead server costs under a second. If that answer does not
// connect, the dial waits 2 s more for the other, and tries it if it differs. While a peer is given up in the lane
// of votes, the dialler closes its links to that peer in other lanes that have been unused for over 4 s, since a
// partition can leave those in TCP's backoff. A link that nobody uses carries nothing, and is closed after 5
// minutes. A key that is not on the ledger may call public methods only, 4 at a time.
// A standby that has not won a draw may send requests of up to 16 KiB. Once such standbys
// have 4,096 calls open at a node, each link of theirs may have 4. Once they have 256 MiB unread, the oldest queues
// are closed, but not that of a key with at most 512 KiB on one link.
//
// # Standing, and room for links
//
// Standing is judged at each request, so it ends when the key does. A link displaces only links of the same ID and
// standing, and all strangers share one allowance. A node keeps 1,024 handshakes and as many strangers' links,
// but only 32 from origins that have over 8. Past that
// it closes the oldest of the IPv4 address or IPv6 /56 that has most, where up to 8 count as equally few. Each
// listed node and gateway makes up to two such origins known: that of its listed address, and that of its last link
// with standing. An address that is a name counts once the node has dialled it, and a restart forgets what was
// learnt. The oldest 8 handshakes of a known origin are neither counted nor closed. Strangers from known origins
// are counted apart, and only against the 32. While it starts it can judge nobody, and keeps 1,024 links by the same
// rule. A link that a seed has closed is dialled again only for a new request. Blocks, committees, registries,
// manifests and columns are fetched from whoever answers at an address, because they prove themselves. A height
// under any key is a hint. It counts towards the quorum of a catch-up only under the seat's voting key.
//
// An insider's key has at most 512 open calls and 64 MiB of them in each lane, over all its links, and one request
// of over 16 KiB that is being read. If two links bring one, the older is closed. Either end closes a link on which
// 18 KiB of TLS records carry no byte of a frame. A caller makes room for a reply only while its call is open. The
// rest of a reply that comes too late is discarded, and the link stays up. A reply of columns may be no larger than
// its manifest allows.
package peer
