// Package fault brings a workload's faults upon a cluster, and verifies that each
// took effect.
//
// On many machines each runs a Director for its own processes. They need not
// talk: victims follow from the seed and the ledger, and [Merge] fails a fault
// on which they disagreed.
//
// # Kinds of fault, and their victims
//
// The lab's processes are the product's code behind three wrappers: on sockets, on the disk and on messages. Each
// looks ten times a second at processes/NAME/orders.json, which holds settings and no commands, and counts what
// they did in effect.json. Without for_s the victims never recover. Nodes that lied or never recovered are left out
// of the check of the logs.
//
//   - kill. What happens: SIGKILL, and a start after for_s. It took effect if: each victim is gone, and at least
//     one was alive.
//   - power_loss. What happens: A kill, and then every write, name and overwrite that no sync covered is undone. It
//     took effect if: each is gone and the undoing succeeded, and at least one was alive or lost bytes.
//   - wipe_disk. What happens: A kill, and the node's folder is emptied. It took effect if: the folder changed.
//   - old_disk. What happens: A kill, and the folder goes back to how a crash at half of at_s would have left it.
//     Taking that copy stops each node for a moment. It took effect if: the folder changed.
//   - pause. What happens: SIGSTOP. It took effect if: every thread stopped, and is still stopped at the end unless
//     killed.
//   - slow. What happens: All that a victim sends arrives delay_ms late, in order. A connection holds 4 MB, and
//     then its writer waits. It took effect if: each victim sent something late.
//   - partition. What happens: Victims reach only each other, or nobody if every process is one. Connections go
//     silent both ways and dials time out; nothing is reset. Clients stay with the rest. It took effect if: every
//     process took its orders, and each victim met the cut. In a site or a random part of all, a node that had nothing to say
//     across it is made to call across it. That counts as no effect, which some victim must have.
//   - lie. What happens: Each victim becomes one of the liars below. It took effect if: each told a lie to a node,
//     gateway or member.
//   - roster. What happens: The authority admits one member and then removes another, neither of whom trades. Each
//     gateway has a roster file of its own. roster_changes does this every 20 s. It took effect if: blocks named
//     both rosters within 100 s.
//   - handover. What happens: The authority calls the next round. It took effect if: the new committee signed a
//     block within 100 s. With new_audit_key it calls the round by setting one, whose file lies on the first machine.
//   - theft. What happens: A moving attacker plays for rounds draws. It took effect if: it played them all.
//
// Victims are drawn by the seed when the fault starts: first among those that no fault has touched, then those that
// have recovered, then the faulty. One that another fault has down at both the start and the end need show no
// effect, but some victim must. With no count, the whole group is taken. The lab replays the ledger to know who is
// who.
//
//   - dealers, standbys, gateways, all: As of that moment. all includes the gateways and offices.
//   - site: Every node, gateway and office of count sites. The default is one. An office tells no lies, and a power
//     loss only kills it.
//   - proposer: The dealer whose turn is next, and with a count those after it. The default is one.
//   - outgoing, incoming: The two committees of the handover nearest in time, or else of the next scheduled round.
//     A fault on incoming waits for the draw, so given the handover's own at_s it strikes in the middle of it.
//
// Two faults that a workload schedules one after the other stay apart. If the first overruns on a busy machine, the
// second waits until their common victims have been let go, and then for the scheduled gap.
package fault
