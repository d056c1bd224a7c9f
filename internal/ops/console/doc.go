// Package console shows a ledger's health in a browser. It asks nodes and
// gateways only what any stranger may, and serves one page to this machine.
//
// The height, the committees, the registry and receipts are proven, and the page says
// when it is unknown whether they are recent. A handover's progress is what more
// dealers say than may be faulty. The rest is each process's own word.
//
// # The panels, and on whose word
//
//   - Heading. Shows: The round, the height and the number of trades. It says "State unknown" if 43 dealers have
//     not confirmed the latest block in the last 5 s, and "Saving is in doubt" if some gateway takes trades and
//     only dealers that are cut off are lacking for a quorum. On whose word: Proven by a sealed header, as is the
//     list of nodes and gateways.
//   - Trades a second. Shows: Trades saved; submissions that were refused, not taken by a quorum, or given up, as
//     when another gateway answered first; submissions told to retry, for overload or a new committee. On whose
//     word: The median gateway's for the first, and the sum of all gateways' for the rest.
//   - Wait for a receipt. Shows: From a trade's arrival at a gateway until it is ordered. The controller's own work
//     and link come on top. On whose word: The slowest gateway's, in each second.
//   - Committee. Shows: Each seat's dealer and its condition. On whose word: Who sits is proven from genesis.
//     Conditions come from the dealer and from most gateways.
//   - Handover. Shows: Who has done each step, what it waits for, why the last one lapsed, and the last two that
//     finished. On whose word: 22 dealers that say the same. Finished ones are proven.
//   - Refused shares. Shows: By seat, since the epoch began. Many seats mean cheating clients; one alone may be the
//     dealer's own fault. On whose word: The gateways'.
//   - Lagging nodes. Shows: Nodes that do not answer, are over 10 blocks behind or lack over 32 columns, and those
//     that are too old, locked out, nearly full or have holes in their history. Below them, the gateways, with any
//     that lacks the roster in force. On whose word: Their own, against the proven height.
//   - Look up a trade. Shows: Its position, the seats that signed its block, and the seats that hold valid shares.
//     An address ending in #ID opens it. On whose word: Proven: the console verifies the receipt.
//
// A seat is slow if it takes over a second to acknowledge a batch, waiting for keys if its shares are in escrow or
// lost, and cut off if it answers the console but most gateways cannot reach it, or it has no links to a quorum of
// the dealers at work. One whose disk is nearly full does not count as at work. One that is locked out, or has
// holes in its history, counts while it takes trades.
//
//   - The console asks each dealer for its status and its tip twice a second, each standby about every 5 s, and
//     each gateway once a second. It must be able to reach them: a node behind a firewall looks dead. With every
//     node up a handover can begin and end between two questions, and then shows only as finished.
//   - A lying node can look healthy, and a lying gateway can spoil the waits and the refusals.
//   - Gateways look up trades for members only, so that panel needs --profile. The console never reads a trade. A
//     member that trades nothing will do.
//   - It listens on 127.0.0.1 only, has no password, and refuses requests from other sites' pages. From elsewhere
//     use ssh -L 7470:127.0.0.1:7470.
//   - It keeps five minutes, in memory. For history use the metrics.
//
// make test-console drives the page in headless Chromium against a running cluster.
package console
