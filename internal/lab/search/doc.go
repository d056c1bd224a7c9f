// Package search looks for liars and faults, within the fault model, that break the ledger's promises.
//
// A seed draws a [Plan], and [Try] carries it out on a whole cluster in simulated time (package sim):
//
//  1. The ledger is founded. From then on up to f dealers of each committee lie, and so do some
//     standbys and one of the two gateways. They collude, and see everything but honest secrets.
//  2. Faults strike everyone: crashes, wipes, partitions and losses, amid decrees and handovers.
//  3. The faults end and the network is timely, but the liars go on. Trades, a decree, a handover
//     and the new committee's first block must each come within a bound.
//  4. Every trade that got a receipt must be rebuilt: by settlement, and then from f+1 honest dealers alone.
//
// Throughout, all nodes must hold one order, and no process may stop by itself.
//
// Liars run the honest code, and lie on its way to the network. A rule is drawn for each kind of message
// when that kind is first seen, so a new kind is attacked with no change here. One of the lab's
// liars (package liar) may forge contents as well.
//
// # Storms
//
// [NewStormPlan] draws a harsher kind of plan, whose liars follow no rules and sign whatever they can. In a
// storm any number of nodes are killed or lose power, at a chosen write or message, and also during the founding and
// their own recovery. Disks are wiped, damaged, filled and rolled back, messages of some kinds are lost or late, and draws,
// refreshes and decrees never stop. A count keeps at most f nodes of each committee faulty, by the rules of
// docs/threat-model.md. In the calm after each storm the network is timely and f dealers are silent, so that every honest one is needed.
//
// # Replay
//
// A plan fixes the attack but not Go's scheduling, so a failure comes back only most of the time.
// docs/search.md says how often, and how to run, replay and shrink.
package search
