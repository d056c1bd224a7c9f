// Package check holds the record of a run against the promises: the clients'
// history (check.go), the nodes' logs (order.go), the signatures (quorum.go), fresh
// reads (reread.go) and the dealers' disks (disks.go).
//
// # Records and taps
//
// journal/checking.md gives the check for each promise, and what it cannot show. The report's checked says how many
// items each looked at. A check that did not run is absent, and not_checked says which lacked their evidence. All
// but a look-up for one trade in 100 come after the load.
//
// The records must hold every scheduled trade and read exactly once, and every node and gateway must have been
// measured exactly once. Where faults kill the meters too, check --unmetered moves that gap to not_checked. Either
// way the costs of nodes and gateways are then null.
//
// The checks of disks and of secrecy need taps, which run turns on. A tapped process notes its acks and keys, keeps
// the traffic of about 1,000 trades, and hard-links its segments at each start, in data/NAME.tap. Give --no-taps
// for figures of speed: the audit reads every dealer's history once for each of its lives.
//
// On many machines, give start a --tap-every N of about a thousandth of the run's trades. check then audits the
// disks of the processes on its machine. For secrecy it needs all of them: 15 s or more after both the load and the
// last change of committee, which may be a handover that follows the load, copy each host's data, processes/*/log
// and processes/*/key into its folder with tar.
//
// If another tool saved trades beside the load, give check their IDs with --outside FILE, one a line. Each must be
// on the ledger, and any other stranger's trade is still a violation. That tool must trade as members of its own: a
// part that follows settlement takes the trades of the lab's members for the load's, and stops early.
//
// # Deals and offices
//
// With hearing, hearing.go holds every item that a member heard against what was sent. A trade is missed if a party's
// cursor has passed it, or if that party had a whole answer to a question that it asked after the trade's receipt. A
// deal is wrongly live if its cancellation was in the same answer, or had its receipt before the question.
//
// After the run, offices.go asks each office that is up for the statement of all members, which must be the sum of the
// deals that stand. It lists the whole inboxes of 64 members as the office gives them, since the SDK would hide a
// stranger's entry by refusing it. A member also asks for the statements of others, and must be refused. tables.go then
// holds every row of the office's database against the history.
//
// # Node keys
//
// After every run, no honest node that is up may be locked out or overdue (node_keys_current). The lab works out
// who is overdue from the ledger's notes, and gives such a node 3 s for each seat to rekey, or at least 3 minutes
// among faulty nodes. No honest node's log may hold the alarm unless a thief took it over, so a wiped or
// rolled-back data folder must raise none (lost_disks_without_an_alarm).
//
// A tap notes every key that its node's key file holds. The search allows one in that file only until the ledger
// has replaced it, and among the secrets only while a late winner votes with it (replaced_node_keys_searched_for,
// late_winners_keys_searched_for). It covers the key file's whole folder.
package check
