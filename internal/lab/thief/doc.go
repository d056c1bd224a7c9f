// Package thief plays a moving attacker, and the operators who answer its alarms.
//
// The thief copies nodes and leaves, and never alters one. In every committee it copies as
// many dealers as bring it to the f seats that the threat model tolerates, other seats each
// time, and with them the standbys of their pools. Before each draw it uses its copies:
//
//   - It takes over half of the pools that it has just copied, so it is certain to be dealt
//     their seats. Those nodes raise alarms, and their operators reset them, which alone evicts the thief.
//   - It tries the same with every copy from the round before. Those count in no committee, so
//     if the ledger takes one, the thief holds more than f seats and can open the vault.
//
// The thief judges nothing. Package secrecy pools what it got.
//
// # The moving attacker in the lab
//
//	bin/sealed-lab run --workload workloads/moving_attacker.json --nodes 128
//
// A theft must be a workload's only fault, and needs the whole cluster on one machine. It calls its own draws,
// evenly over the rest of the load, or later if a round takes longer. The thief alters no node. It copies a node's
// key file and secrets, and is given every key share that the node ever stores under those secrets. The search of
// the disks shows that no other file has a secret.
//
//  1. In every committee it copies dealers until f seats count, other seats each time. It copies the standbys of
//     their pools too.
//  2. Just before a draw it takes over half of those pools, with rekeys of its own. So it is always first: it
//     offers its own keys for those seats, accepts the re-sharings, and is dealt the shares. It never votes.
//  3. It tries the same with each copy from before the last draw, at the count that the ledger now expects, once
//     that node has rekeyed since the draw. Such a copy counts in no committee, so one that works gives the thief a
//     seat too many.
//  4. After the draw, the operators reset every node that has raised the alarm. A renewal follows by itself,
//     which evicts the thief.
//
// The fault's entry in the report counts its rounds, its copies, the nodes taken_over, the resets and the
// old_rekeys that it tried. checked has what came of them:
//
//   - thief_old_copies_refused: rekeys from old copies that are not on the ledger. One that is, is a violation.
//   - thief_alarms: nodes that were taken over, and told their operators. One that did not is a violation.
//   - thief_seats_copied, thief_seats_dealt: seats whose secrets are pooled, in all committees together.
//   - thief_trades_attacked: trades that the pool must fail to open, as it must the vault.
//   - thief_committees_at_the_limit: committees in which exactly f seats count, and one more dealer opens the
//     vault. There must be more of them than rounds.
package thief
