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
//
// # One trial
//
// A seed draws a plan, which a process of its own carries out.
//
//   - The cluster: 4, 7 or 10 seats, one to three nodes for each, two gateways, and a delay for each pair of hosts.
//   - Who lies: Up to f dealers of each committee, chosen once the draw is known. None, half or all of the
//     standbys. One gateway.
//   - Rules: For each kind of message that a liar sends, hears, serves or calls: drop, stall, delay, refuse with a
//     false code, flip a bit, or replay. A rule holds in some stages, for all peers or for victims, who may be
//     whoever is furthest behind at that moment.
//   - Forgery: Perhaps one of the lab's liars on every lying node, and one on the lying gateway.
//   - Faults: Losses of power, also between two writes and with torn pages; wiped disks; partitions, also one way;
//     lost messages; replaced nodes; handovers. Some are aimed at a phase of a handover.
//
// A rule is drawn when its kind of message is first seen, and the lab's liars are drawn from their list. So new
// messages and new liars are covered with no change to the search.
//
// With -burst, each trade becomes that many of 2 KB at once, and the counterparty reads each as soon as it is
// saved. Only then do batches have a first trip and a reserve, and reads go in lists.
//
// When the faults end the network is timely, but the liars go on. These are the checks, by the names that a failure
// prints. All times are simulated.
//
//   - fork: Every block of every node is the same as every other node's, at all times, and every receipt names the
//     trade that is at its position.
//   - exit, died: No node or gateway stops by itself, panics or deadlocks.
//   - trade, decree: The SDK saves a trade, and a decree is ordered, each within 60 s.
//   - handover, lapse, first block: A draw that is called now ends within 150 s and does not lapse. Its committee
//     seals a block within 60 s. In half of the plans all other nodes then stop for good.
//   - settlement, wrong trade: A grant holder's stream gives every trade that got a receipt, as it was sent.
//   - columns, vault shares, read: Every honest dealer holds its columns within 60 s. Then all honest nodes but f+1
//     dealers stop, and the counterparty rebuilds every trade by the vault.
//
// The summary names the slowest trial for each step. A wait that is under the bound but far above the others is
// worth a look.
//
// # Storms
//
// With -storms, a seed draws a harsher kind of plan. Its liars follow no rules, and its faults strike at a chosen
// write or message.
//
//	make test-storms                                # 24 fixed seeds; part of make test
//	make storms FOR=8h ARGS='-keep /tmp/stories'    # new seeds; the folder must exist
//	make storms-overlaid FOR=8h                     # also slow disks and wrong clocks
//
// A trial has 4 or 7 seats and up to eight storms, and takes about 6 s of CPU. Each plan has some of these
// troubles.
//
//   - Processes: Any number lose power, also in the founding and in their own recovery. Some are killed, act on
//     what is only in the page cache, and then lose power.
//   - Disks: A data folder is wiped, filled or rolled back, loses a part, or has bits flipped, also while its node
//     runs. A watermark is lost. A key file is lost, and its operator resets the node.
//   - The network: Partitions of up to 20 minutes, nodes that miss whole handovers, and kinds of message that are
//     lost or late.
//   - The ledger: Draws by decree and by the clock, requests for renewals, grants, replaced nodes, and a gateway
//     that is removed and admitted again.
//   - Liars: They sign other votes and proposals for each peer, spoil re-sharings, give false acknowledgements and
//     heights, and replay what they have heard. Each committee can have other liars.
//
// The trial counts faulty nodes by the threat model's rules, in the sitting committee, the outgoing one and the
// winners, and refuses any fault beyond f. A calm follows each storm. In it the network is timely and f dealers are
// silent, and sometimes every standby too, so every honest dealer is needed. Each step may take ten simulated
// minutes.
//
//   - fork, wrong trade, exit, died: As above. A node may exit only for a full disk or a damaged index.
//   - signed twice: No node that has not lied votes two ways, even if it has lost its data folder.
//   - denial: No reader is told that a saved trade is unknown, written off or not its own. No stream and no proof
//     of the end leaves one out.
//   - trade, slow trade: A trade is saved in each calm, and within 60 s.
//   - decree, handover, first block, settlement: Each ends in the last calm.
//   - whole nodes, erasure, read: Once the silent nodes are back, every node catches up, mends its disk and erases
//     its old secrets. The counterparty reads every saved trade by its ID.
//   - whole dealers, threshold: Every dealer gets its keys and columns. Then f+1 of them serve a sample of the
//     trades alone. Those with flipped bits are stopped with the rest, unless fewer than f+1 others would be left.
//   - standstill: Simulated time passes in every real minute. If it does not, something spins, or the machine has
//     starved the trial.
//   - alarm, blame: No honest process logs an error, or refuses another honest one, unless a fault has earned that.
//
// One symptom is excused, and printed as KNOWN: the halt of bug 207, beside a dealer that has lost its watermark.
// The silent dealers then return, and every check goes on, unless over f dealers abstain.
//
// In storms no key is stolen, the members send no bad shares, and the liars compose no blocks of their own. They
// need far more trials than ordering's simulator (make test-ordering) to meet a rare order of votes.
//
// # Replaying
//
// A plan does not replay exactly. The seed fixes the attack, the keys and the product's own random choices. Go
// orders goroutines, select cases, maps and timers that tie at random, and has no supported way to seed them. The
// plans that found the five planted bugs failed again in 46 of 50 runs, and in 36 with the same check. One that
// needs a crash at an exact write came back in one run of nine. So a failure that does not come back was still
// real. Run its plan some hundred times.
//
// A plan with Scaled counts each source of data 21/f times, so that f liars cost a search what 21 would. That
// exaggerates luck. If shrinking cannot take Scaled away, try the plan with "Seats":64, 21 liars and no scaling.
//
// # On other machines
//
// The program needs no sources, network or privileges. It writes only under /dev/shm, or else the temporary folder.
// Each run of -seeds new starts at a random seed, and prints it.
//
//		CGO_ENABLED=0 go test -c -o search.test ./internal/lab/search
//		./search.test -seeds new -for 1h > search.log; grep -A9 -E '^(FAILED|TOTAL)' search.log
//
//	  - 4 to 10. CPU for a trial: 2 to 5 s. Memory: under 1 GiB.
//	  - 22. CPU for a trial: 30 s. Memory: 1.3 GiB.
//	  - 64. CPU for a trial: 3 minutes. Memory: over 4 GiB, so set -workers.
//
// # What it does not try
//
// Storms lift some of these limits, as their section says.
//
//   - Work takes no simulated time, disks are instant and links have no limit on bandwidth. So it finds nothing
//     that needs overload, and all clocks agree. The lab has load and slow disks.
//   - Disks do not rot, and no key is stolen. make test-disks and the lab's thief do those.
//   - All liars share one plan, and only the lab's liars sign what the honest code would not. Attacks that need
//     exact timing within a round of votes are left to ordering's own simulator.
//   - It checks no promise of privacy.
package search
