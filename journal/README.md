# Journal

Why the system is as it is. Each entry gives a problem, the options that were tried, their figures and commits, and the guesses that proved wrong.
Figures are as measured then, mostly on a shared machine; a path or a command in an entry is that of the present tree.
Every developer, tester, reviewer and reader that an entry mentions was a language model.

To find a bug, use [the index of bugs by component](bugs/README.md). The code of designs that were tried and not kept is in [prototypes](prototypes). The first line of each
patch names a commit to which it applies: check that commit out, and run `git apply` on a copy of the patch. An entry may name another commit, on which its figures were measured.

| Entry | What it settles |
|---|---|
| **The ledger's own idea** | |
| [share-check](share-check.md) | How a dealer checks its share: Feldman against hashes, and one combined proof for a batch. |
| [commitment](commitment.md) | What a node keeps of a trade, and why two readers cannot be shown two different ones. |
| [fingerprint](fingerprint.md) | How a node with one column knows that it fits everyone else's. |
| [reading](reading.md) | Rebuilding a trade from dealers who may lie, paying for proofs only when one has. |
| [one-rule](one-rule.md) | Forged refusals, hidden debts, faults in a repeated split, and readers that can be marked. |
| [order-keys](order-keys.md) | Why the ledger judges every retry, and a save is one call. It replaces the mechanisms of [restored-outboxes](restored-outboxes.md), [fate-of-a-reference](fate-of-a-reference.md), [derived-ids](derived-ids.md) and [two-outboxes](two-outboxes.md). |
| [keyed-form](keyed-form.md) | The bytes of version 4, how two forms of a trade live together, and what the new one costs. |
| [audit-key](audit-key.md) | Why even a bad committee reads no price, how a grant carries the key, and what that costs. |
| [deposit](deposit.md) | Why losing every dealer loses no trade, who can open the deposit, and how no order is saved on two ledgers. |
| [what-salvage-knows](what-salvage-knows.md) | Why salvage reads a dealer's folder by the dealer's own code, what its books record, and how each party checks a new ledger's past. |
| [the-committees-lease](the-committees-lease.md) | Why an idle member proves the tip before it splits, and why after five minutes. |
| [short-receipts](short-receipts.md) | What a receipt can leave out, why no promise is weaker for that, and where the full one stays. |
| [member-upgrade](member-upgrade.md) | How a member's old references stay saved once across the change to order keys. |
| **Ordering** | |
| [slow-clocks](slow-clocks.md) | Why no protocol can keep a few slow clocks from dating receipts early beside f dead dealers. |
| [engine-transport](engine-transport.md) | What to keep of CometBFT, and what to put around it. |
| [silent-proposers](silent-proposers.md) | How long to wait for a proposer that does not propose. |
| [liveness](liveness.md) | The rules that keep ordering live beside liars, and the fixed cost of a block. |
| [ibft](ibft.md) | Why CometBFT gave way to an engine of our own, and how old ledgers cross over. [ibft-tests](ibft-tests.md) lists the heirs of its tests. |
| [ibft-waits](ibft-waits.md) | How long that engine waits for a round. |
| [votes-to-all](votes-to-all.md) | Why each vote goes to every dealer, what that costs, and what liars can do with the votes that they are sent. |
| [attacking-votes-and-mounts](attacking-votes-and-mounts.md) | An independent attack on that voting, which held, and on late mounts, which forked the order again. |
| [searching-the-mounts](searching-the-mounts.md) | One invariant for the watermark after a third fork by mounts, and a search of the histories of a dealer's two folders. |
| **Committees** | |
| [pools](pools.md) | Laying nodes out in pools, and the chance of drawing a bad committee. |
| [sites-are-known](sites-are-known.md) | Where a node's site is recorded, packing pools by site, and why pools stay even. |
| [handover](handover.md) | Which re-sharings count, whose clock ends a wait, and what a handover costs. |
| [node-keys](node-keys.md) | Making an old copy of a node worthless: the ratchet, links that prove keys, and resets. |
| [committee-proofs](committee-proofs.md) | Proving any committee from genesis in 13 KB, so that receipts, clients and gateways do not grow with age. |
| [anchors](anchors.md) | Why the chain key alone moves no pin: pages of seals, the authority's anchors, and what they cost. |
| [versions](versions.md) | Raising the version of the protocol, and what a build that is too old must do before it stops. |
| [stored-ledger](stored-ledger.md) | Showing in every build that a ledger of format version 1 still opens. |
| [age](age.md) | Making an old ledger quickly, and what in a node grew with the number of epochs. |
| [erasure](erasure.md) | Destroying an epoch's secrets on time, on a disk that is slow. |
| [catch-up](catch-up.md) | One history and one way to catch up, when a node may vote, and the simulation of that. |
| **Disks** | |
| [files-that-are-away](files-that-are-away.md) | Why a late mount or a mistyped folder costs only time, and which returning file a dealer may believe. |
| [permissions](permissions.md) | One table of what a node may do, how it gets its facts, and how its reasons reach the operator. |
| [unerasable-file-systems](unerasable-file-systems.md) | Which file systems a node refuses, and how trial clusters are let through. |
| [erasing-first](erasing-first.md) | What a start may erase before it has opened its history. |
| [storage](storage.md) | A log of segments with Pebble as its index, and what damage costs. |
| [damaged-history](damaged-history.md) | Why damage once rolled the ledger back, and how a node now mends its history in place. |
| [mending](mending.md) | Staggering the scrub, and rebuilding a record of which every copy is damaged. |
| [read-only-start](read-only-start.md) | Serving reads from a full disk, without forgetting a revocation or keeping a secret. |
| [bit-flips](bit-flips.md) | Flipping a bit in each kind of file on real processes, and a check of that test that could not fail. |
| [duplicate-index](duplicate-index.md) | Asking all history about every trade's ID within half a microsecond. |
| [what-a-node-holds](what-a-node-holds.md) | Why a vote needs the column, and each start proves what the node holds. |
| [proof-of-archives](proof-of-archives.md) | What proves that an archive holds a volume. |
| [erasing-memory](erasing-memory.md) | How copies of secrets leave the heap and the stacks. |
| [erasing-before-catching-up](erasing-before-catching-up.md) | The proof on which a node that lags erases. |
| **Gateways** | |
| [stale-rosters](stale-rosters.md) | What a gateway does when the roster changes, and the rolling upgrade from real programs. |
| [start-of-a-flood](start-of-a-flood.md) | The first seconds of an overload of CPU. |
| [frames](frames.md) | A cheaper way in than HTTP/2, a gateway for each controller, and one rule for who gives way when a gateway is full. |
| [admission](admission.md) | Taking a burst whole, and shedding an overload cheaply. |
| [cost-of-refusing](cost-of-refusing.md) | Where an overloaded gateway's CPU and link go, rations, and attacks on the design for overload. |
| [own-queue](own-queue.md) | Why a gateway refuses trades only for its own queue, and how it tells a queue from a slow path. |
| [collapse](collapse.md) | The loops by which an overload fed itself, and what each of the gateway's limiters is worth. |
| [scenes-with-no-roster](scenes-with-no-roster.md) | What became of the overload scenes whose clients had no roster, now that a save needs one. |
| [turns-and-fallbacks](turns-and-fallbacks.md) | Why new calls wait for a busy gateway's CPU, and a second gateway decides whether a hedge is worth a handshake. |
| [waits-in-sockets](waits-in-sockets.md) | Where an overload's CPU goes, and why a trade is refused for its own wait. |
| [proofs-first](proofs-first.md) | Telling a burst from an overload, settling beside a slow gateway, and what each limiter of a gateway is worth. |
| [client-budget](client-budget.md) | One budget for hedges, detours and redials, and what each of the SDK's devices is worth. |
| [one-detour](one-detour.md) | How a member passes gateways that falsely plead overload, and a second trial of each of the SDK's devices. |
| [throttling](throttling.md) | Telling a cheater from a member whom lying dealers frame. |
| [completeness](completeness.md) | Proving that there is no later block, no such trade and no grant, instead of taking a gateway's word. |
| [refusals](refusals.md) | What a client may conclude from errors that any gateway can make up. |
| [archive](archive.md) | Moving old history to archives that are never believed, and when a node may drop it. |
| [cost-of-archives](cost-of-archives.md) | What packing and refilling cost, and why both slowed saving. |
| [scrub](scrub.md) | Finding rot in cold data, what a new committee must wait for, and writing off a lost batch. |
| **Speed** | |
| [baseline](baseline.md) | The first version that worked, and its figures. |
| [cost-of-cures](cost-of-cures.md) | What checking every byte, proving every answer and replacing keys cost the main number. |
| [trading-by-name](trading-by-name.md) | What a proof of the roster in force costs each trade. |
| [one-machine](one-machine.md) | The whole cluster on 32 cores: what was tried, and why the targets are missed. |
| [beat](beat.md) | One beat for batches and blocks that stretches when CPU is short, the reserve, and reads in lists. |
| [noisy-hosts](noisy-hosts.md) | Three rules that took stalling hosts for a queue, and the beat of twenty gateways. |
| [what-a-batch-waits-for](what-a-batch-waits-for.md) | Why a receipt on the grid takes five times its limit, what a returning site costs, and the design that would come closer. |
| [spares-from-dealers](spares-from-dealers.md) | Why slow or silent dealers no longer cost a gateway more bytes. |
| [batch-path](batch-path.md) | Writing a batch once, a reserve that cheaters cannot cheaply switch off, and why unsealing still waits for the first trip. |
| [siege](siege.md) | How cheaters stalled ordering on the grid, proposals that only name their certificates, and the cost of old reads and of spares. |
| [slow-rounds](slow-rounds.md) | Why a late block made the next one later, a cheaper round, and shorter turns for faulty proposers. |
| [grid-tails](grid-tails.md) | What the slowest trades on the grid waited for, and four changes that lost, benched proposers among them. |
| [slowest-dealer](slowest-dealer.md) | What spares must cost, why the most crowded machine set the pace under attack, and second batches for cheaters. |
| [many-machines](many-machines.md) | The peak on separate machines: two collapses under attack, 100,000 a second, and the misses of a grid with real clients. |
| [earlier-figures](earlier-figures.md) | Every figure and plot up to cf89601, on one machine and on many. |
| [grid](grid.md) | The grid after the cures of the collapse, and what binds there next. |
| [real-clients](real-clients.md) | A client for each controller, pools across machines, and what the lab no longer lets pass. |
| [spells](spells.md) | Why a few trades waited for seconds, and how the SDK gets round a gateway that stalls. |
| [simd](simd.md) | Eight points, or sixteen hashes, at a time. |
| [one-trade](one-trade.md) | A controller's arithmetic: what each change gained, the losers, and the roofline. |
| [measuring](measuring.md) | How the lab avoids flattering the system. |
| [whole-deals-in-the-lab](whole-deals-in-the-lab.md) | Measuring whole deals across several sites, and not only bare trades at one. |
| [whole-deals-with-a-push](whole-deals-with-a-push.md) | What whole deals gained when polls gave way to a push, at one site and at four, and what binds next. |
| [figures-of-0.4.0](figures-of-0.4.0.md) | Every run behind the release's figures on one machine: whole deals, an aged index and overloads. |
| [figures-of-0.4.2](figures-of-0.4.2.md) | Older builds and this release's in turn on one machine: every run, what gained, and what got worse. |
| [whole-deals-on-the-grid](whole-deals-on-the-grid.md) | Where the time of 20,000 whole deals a second goes at full size, beside the limits, and what binds. |
| [the-beat-and-the-block](the-beat-and-the-block.md) | A beat that follows the dealers' room, rounds on a network that turns slow, and what a dead proposer costs. |
| [the-grid-with-room](the-grid-with-room.md) | The round's final figures at full size, on machines that are under half full in calm. |
| [the-small-grid](the-small-grid.md) | What binds 64 dealers of one core each, and what the changes to waiting gained there. |
| [confirmations-in-lists](confirmations-in-lists.md) | Cheaper reads after a handover, why they were taken out, and what came back. |
| [where-a-dealers-time-goes](where-a-dealers-time-goes.md) | A dealer's profile in version 4, the options that were weighed, and what stands in the way. |
| [costs-of-4e1e733](costs-of-4e1e733.md) | That commit's workloads on the grid, its costs by role, and other systems. |
| [cost-of-correctness](cost-of-correctness.md) | What the fixes since e4252846 cost the main job. |
| **Checking and attacking** | |
| [open-finds](open-finds.md) | Testers' leads that have no number or test yet. |
| [restored-checks](restored-checks.md) | Which promises, tests and checks had been fitted to failures, and what became of each. |
| [derived-ids](derived-ids.md) | Why an outbox derives a trade's ID from its order. |
| [undated-ids](undated-ids.md) | What those IDs cost a dealer as history grows. |
| [aged-index](aged-index.md) | Why keys with no time or an old one keep no block waiting, and the budget that they share. |
| [leaving-a-gateway](leaving-a-gateway.md) | How a member leaves a liar. |
| [a-lost-site](a-lost-site.md) | Why a lost site cost seconds, and how a member tells a silent gateway from a slow one. |
| [a-site-returns](a-site-returns.md) | Why a site's return cost more than its loss, and the design that would cure it. |
| [archives-that-will-last](archives-that-will-last.md) | Lifecycle rules, prefixes without versions, and one archive under two names. |
| [archiver-planner](archiver-planner.md) | One state for a file, a planner without I/O, and why an archive has no single state. |
| [retired-tests](retired-tests.md) | The tests that the journal cites and that are gone, with their heirs. |
| [tests-of-version-4](tests-of-version-4.md) | A second reading of the tests that version 4 changed or deleted, and which of them are weaker. |
| [closed-periods](closed-periods.md) | How a closed month is repeated when lost trades return. |
| [urgent-renewals](urgent-renewals.md) | Which renewals need not wait, and why members never see version 3. |
| [a-dealer-that-returns](a-dealer-that-returns.md) | Why a wiped dealer must still abstain. |
| [absent-nodes](absent-nodes.md) | What is kept for nodes that are away. |
| [slow-disks](slow-disks.md), [relaying](relaying.md) | How saving goes on beside disks that stall, and links that are missing. |
| [rows-holdings](rows-holdings.md), [rows-members-and-bills](rows-members-and-bills.md), [rows-ordering](rows-ordering.md), [rows-references](rows-references.md), [rows-secrets](rows-secrets.md) | Verdicts on suspected faults. |
| [unsteady-tests](unsteady-tests.md) | Why five tests failed now and then. |
| [refused-work](refused-work.md) | What was kept of the work that those failures held back. |
| [memory](memory.md) | Limits that counted bytes on the wire, while a process kept what it had decoded. |
| [collector](collector.md) | How often a gateway collects garbage, and what memory it spends on that. |
| [ci](ci.md) | Which tests can share a machine, and where the suite's time goes. |
| [workloads-on-one-disk](workloads-on-one-disk.md) | Why `siege` failed in CI, and which workloads keep their files in memory. |
| [checking](checking.md) | How each promise is checked, and the planted bugs that show that the checks can fail. |
| [check-of-356b2db](check-of-356b2db.md) | The last independent check of the promises on CometBFT, with a verdict for each. |
| [check-of-06bf5d8](check-of-06bf5d8.md) | The promise check with archives: three bugs, and no trade lost. |
| [check-of-2cf393d](check-of-2cf393d.md) | All 57 scenes at 16 dealers and 47 at 64: three broken promises, and no trade lost. |
| [check-of-2d24952](check-of-2d24952.md) | Twenty scenes at 64 dealers: nine broken promises, and no trade lost. |
| [check-of-4e1e733](check-of-4e1e733.md) | All 57 scenes at 16 and at 64 dealers: no broken rule, and stalls when many nodes return at once. |
| [check-of-653d9eb](check-of-653d9eb.md) | All 57 scenes at 16 and at 64 dealers: three missed limits of time, and cuts that leaked. |
| [check-of-archives](check-of-archives.md) | Attacks on volumes, archives and snapshots: six faults, and what held. |
| [check-of-daceb98](check-of-daceb98.md) | All 57 scenes at 16 and at 64 dealers: a pool that was never ready, and stalls of up to 28 s. |
| [check-of-late-changes](check-of-late-changes.md) | Older fixes on real processes, and attacks on the later rules: six faults, and what is left. |
| [check-of-refills-and-pages](check-of-refills-and-pages.md) | Every archive lost in turn, 330 handovers, attacks on four rules, and two weaknesses that are left. |
| [archives-under-faults](archives-under-faults.md) | The five fault workloads with small volumes, and the time to read an old trade from S3. |
| [check-of-version-2](check-of-version-2.md) | The whole promise check on version 2, its market, lying sources of pieces, and why a planted bug had become harmless. |
| [check-of-version-4](check-of-version-4.md) | Part of the promise check on version 4, and its new rules for watches, a lost site, the audit key and salvage. |
| [striking-the-late-changes](striking-the-late-changes.md) | Faults on real processes for the archiver's planner, short receipts, watchers, the lease and three fixes: what held, and one attempt that showed nothing. |
| [testing-the-last-changes](testing-the-last-changes.md) | Faults aimed at the last commits, two bugs in the agent's count of deals, and a second reading of the tests that changed. |
| [check-before-the-last](check-before-the-last.md) | The scenes that version 4 had not met, rules for adjustments and final errors, and a run for four sites on separate machines. |
| [check-of-80a575d8](check-of-80a575d8.md) | The last check of release 0.4.0, on one machine and on five, and the promises that broke. |
| [check-on-separate-machines](check-on-separate-machines.md) | Version 2 under true losses of power, partitions, a lost archive and liars, on twelve VMs. |
| [earlier-checks](earlier-checks.md) | Every independent check of the promises before that one, and the method of those on many machines. |
| [vm-check](vm-check.md) | Node keys and recovery under true losses of power, and 600 nodes rekeying at the peak. |
| [moving-attacker](moving-attacker.md) | A thief in the lab who copies other nodes each round and uses the copies, with the ratchet and without. |
| [arithmetic](arithmetic.md) | Holding the assembly to outside references and a proof, and the planted bugs that they catch. |
| [faults](faults.md) | Liars, bad clients and faults on the real cluster. |
| [secrets-and-votes](secrets-and-votes.md) | Keeping vault shares through damage, telling a torn write from decay, and voting again after a lost record. |
| [power-loss](power-loss.md) | Losing unsynced writes from real processes, without root. |
| [attacks-tried](attacks-tried.md) | Each attack on the design or the code, with its defence and the test that mounts it. |
| [attacks-on-three-changes](attacks-on-three-changes.md) | An independent tester's attacks on the new waits, the spares and the consortium's decrees: a fork, a leak, and what held. |
| [attacks-on-turns-and-second-batches](attacks-on-turns-and-second-batches.md) | A second tester's attacks: a flood that kept its turn, and what held. |
| [attacks](attacks.md) | What a hostile review of the code broke, and what held. |
| [ibft-attack](ibft-attack.md) | The same for the new ordering engine, its upgrade and the fetching of spares. |
| [search](search.md) | A seeded search over whole clusters in simulated time: what it simulates, how liars are drawn, and how well a plan replays. |
| [fetcher](fetcher.md) | One scheduler for all bulk data: its window, what was tried, standbys' cost, the machine that fell behind, and forged column roots. |
| [stalls](stalls.md) | Searches on which a vote or a stream waits, and how liars stalled them. |
| [late-and-early](late-and-early.md) | Two ways to stop handovers with time alone: a late winner, and a block dated far ahead. |
| [standby-chain](standby-chain.md) | Standbys feed each other, and go round a slow mate without all turning to the dealer. |
| [standby-priority](standby-priority.md) | A lower priority for standbys: no gain on the grid, shorter handovers on one machine, and why it is not in. |
| [standby-cpu](standby-cpu.md) | Where a standby's CPU goes: merging tables of IDs once, one write for a reply, and the waking that profiles miss. |
| [interfaces](interfaces.md) | Each feature timed through each interface: an inbox that waited, a search that left the lanes idle, and cards checked on one core. |
| [cpu-a-trade](cpu-a-trade.md) | A second pass over every role: each gain, the losers, the roofline, and 200,000 a second. |
| [shards](shards.md) | Several processes share a settlement, and their files are merged. |
| [bulk-catch-up](bulk-catch-up.md) | A wiped node fetches manifests with its blocks, and columns in bundles. |
| [standbys](standbys.md) | What hundreds of lying standbys could make a node hold, and the bound on it. |
| [bugs](bugs.md) | The earlier bugs that were found in code that had been thought finished, a line each. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes of the numbered bugs cost together, at the peak and under siege. |
| [reports/](reports) | The raw reports of past runs, from which `make plots` draws its figures. |
| [bugs/](bugs/README.md) | The numbered bugs by component, a file each: status, cause, fix, tests, cost and the attempts to break the fix. The open ones are the [known issues](../docs/known-issues.md). |
| **Around the ledger** | |
| [one-of-each](one-of-each.md) | Moving the choice of gateways out of the SDK, one view of the roster, and which small helpers were merged. |
| [outbox-queue](outbox-queue.md) | The outbox as one log: erasure by key, and one sync for an order in place of eight. |
| [typescript-deals-and-inbox](typescript-deals-and-inbox.md) | Deals in the second client, and how a page keeps a watch open. |
| [typescript-in-version-4](typescript-in-version-4.md) | The second client's order keys, and what it found in the first. |
| [fate-of-a-reference](fate-of-a-reference.md) | One judge of what became of a reference. |
| [period-ends](period-ends.md) | Ending a period on the dealers' evidence. |
| [proven-tables](proven-tables.md) | How the office proves its tables at each answer. |
| [totals-by-day](totals-by-day.md) | A statement that does not grow with the month's deals. |
| [office-intake](office-intake.md) | What bound an office's intake: indexes by member, and one stuck read in a stream. |
| [settlement-files](settlement-files.md) | Keeping a settlement's file whole, and of one ledger. |
| [runbook](runbook.md) | Rehearsing the runbook and firing the alert rules, and where they were wrong. |
| [setup](setup.md) | Founding among rivals, the authority's acts, audits, and saving once across a crash. |
| [restored-outboxes](restored-outboxes.md) | Saving once across a restoration, by a mark of the reference inside each trade's secret. |
| [files](files.md) | Logs that nobody reads, symbolic links, checksums on typed keys, and which settings to refuse. |
| [notice](notice.md) | Preparing for a closing, and where the rest of a handover's delay goes. |
| [after-a-handover](after-a-handover.md) | Why reads slowed the next epoch, why Keying stalled, and the pacer. |
| [a-handover-at-the-crest](a-handover-at-the-crest.md) | What trades wait for at a handover, what it computes, and why one machine misses its limit. |
| [the-beat-at-a-handover](the-beat-at-a-handover.md) | Why trades stayed slow long after a handover, on the grid and on one machine. |
| [escrow](escrow.md) | Dealing to an absent winner in place of refreshing for it, the guards that takes, and [the tests that changed](escrow-tests.md). |
| [decrees](decrees.md) | Proving the registry against a header, and why a decree signed today cannot follow one signed tomorrow. |
| [founders](founders.md) | Drawing the first committee by commit and reveal, and what withholding buys. |
| [rosters](rosters.md) | Which roster judges a trade, who checks a card's proof, strict JSON, and checking settlement's file. |
| [rosters-in-pieces](rosters-in-pieces.md) | A roster as a log that only grows, one scheduler for pieces, and delivering a roster before its decree. |
| [streams-in-parts](streams-in-parts.md) | Blocks in parts, calls with no fixed timeout, and what could not become pieces. |
| [fetcher-traces](fetcher-traces.md) | The causes of the fetcher's misses on narrow and long links, read from each request of a failing seed. |
| [reads-as-pieces](reads-as-pieces.md) | Three attempts to replace a stream's window, why each lost, and the counts of lines. |
| [committees-on-one-scheduler](committees-on-one-scheduler.md) | Pages of committees and the registry on the scheduler of pieces, why reads of one piece lost, and a bound for bug 115. |
| [round-trips-over-a-second](round-trips-over-a-second.md) | Why a dealer whose sends took a second never caught up. |
| [pieces-of-a-flat-digest](pieces-of-a-flat-digest.md) | A committee in pieces that verify from the end, with no new digest. |
| [deals](deals.md) | Whose keys count as a party's, how a deal is ended, one bad signature among many, and what a disclosure must carry. |
| [office](office.md) | An inbox of pointers, the SQL drivers' cost to a node, indexes that slowed with age, and a month of ten million deals. |
| [the-office-pushes](the-office-pushes.md) | The office's side of the push: one cursor, files that mend themselves, several processes, and what a watcher costs. |
| [an-office-at-the-crest](an-office-at-the-crest.md) | Where an office's time went at 20,000 deals a second, its floor, and what would hold 30,000. |
| [an-office-on-eight-cores](an-office-on-eight-cores.md) | A sixth less CPU for each deal, rounds that do not wait for each other, and the commit that set an office's p99. |
| [slow-offices](slow-offices.md) | Why members no longer go round the offices when all are behind, and what an idle watcher takes. |
| [a-deal-in-its-members](a-deal-in-its-members.md) | Where the CPU of a deal's two parties goes, what each change saved, and what a gateway needs for its members. |
| [watching-the-inbox](watching-the-inbox.md) | The member's side of the push: its proof, which old committees to believe, ended deals, and failing over. |
| [console](console.md) | Whom the console believes, and how often it asks. |
| [typescript](typescript.md) | A second client, what it showed the specification to lack, and how it spares a busy ledger. |
| [a-market-that-works](a-market-that-works.md) | A market-maker for households, and a controller that was safe under kills but never finished. |
| [meter-readings](meter-readings.md) | Five ways to lower a deal that was not delivered, and reading a spreadsheet without guessing. |
| [one-meaning](one-meaning.md) | A reader that accounts for every row and cell, how stale shares are found, and why no rule stops a sham deal. |
| [agent](agent.md) | HTTP for any language: a queue above the outbox, draining 40,000 of them, and fitting a controller. |
| [a-controllers-limits](a-controllers-limits.md) | Limits over all of a member's open offers, an offer's fate, and a key that changes under a running agent. |
| [documents](documents.md) | Bringing the manual from 91,000 words to 51,000, and where each kind of fact went. |
| [newcomers](newcomers.md) | What two models that had never seen the project stumbled on in the manual, and what was done about each stumble. |
| [consortium](consortium.md) | Replacing the authority's keys so that retired ones fool nobody, and adding, moving and retiring nodes. |
| [releases](releases.md) | Taking Pebble and Sentry out of the SDK, and how the packages are made and tried. |
| [testing-billing-rosters-anchors](testing-billing-rosters-anchors.md) | What an independent tester broke in those three, and what held. |
| [testing-escrow](testing-escrow.md) | Attempts on the vault key, a saved trade and a draw: five faults, and what held. |
| [testing-mounts-and-archives](testing-mounts-and-archives.md) | What an independent tester broke in erasure, archives and the count of lost trades: five faults, and what held. |
| [testing-order-keys](testing-order-keys.md) | What an independent tester broke in order keys, deals and the upgrade to version 4: twelve bugs, and what held. |
| [testing-the-upgrade](testing-the-upgrade.md) | An independent tester's upgrade by the guides and back, races between the two clients, and whether the lab's figures for deals are honest. |
| [testing-the-deposit](testing-the-deposit.md) | What an independent tester broke in salvage and in a ledger that follows another: three bugs, and what held there and in short receipts. |
| [testing-the-audit-key](testing-the-audit-key.md) | What an independent tester broke in the audit key and in the gateway's admission: five bugs, and what held. |
| [testing-the-speed-work](testing-the-speed-work.md) | Attempts on the index's look-ahead, the lists, silent gateways and the office's intake: two bugs, and what held. |
| [testing-the-push](testing-the-push.md) | Attempts to make a watcher miss, repeat or misjudge a deal: ten bugs, and what held. |
| [testing-the-typescript-inbox](testing-the-typescript-inbox.md) | A review of the second client's TLS, its watch and the office's WebSocket, and why no library replaces that TLS. |
| [testing-invoices](testing-invoices.md) | Attempts to get a wrong invoice through kills, restores, readings and replaced keys: four bugs, and what held. |
| [testing-salvage-and-invoices-again](testing-salvage-and-invoices-again.md) | A deposit beside a third of liars, and the neighbours of earlier fixes: five bugs, and what held. |
| [testing-the-fixes-of-0.4.1](testing-the-fixes-of-0.4.1.md) | What new testers found in fixes whose scripts all passed, and what those fixes cost. |
| [second-reading](second-reading.md) | An independent check of the late arithmetic, index, catch-up and fixes, and of the tests that changed with them. |
| [node-parts](node-parts.md) | Splitting a type of 52 fields and 182 methods into nine parts, and why four would not do. |
| [backups-of-the-office](backups-of-the-office.md) | Why a copy of the office's file was empty and its restore unsafe, and how a log is tied to its file. |
| [places-that-keep-history](places-that-keep-history.md) | How a node tells a nested, linked, mistyped, volatile or frozen archive from one that will last, and what it still cannot see. |
| [an-offers-fate](an-offers-fate.md) | One function for an offer's fate, why a refusal asks an office, and what it costs to keep a lost disk from making two deals. |
| [doubts-of-a-migration](doubts-of-a-migration.md) | Why an upgraded office billed wrongly, and how it now keeps what it cannot derive in doubt, and makes its totals anew. |
| [a-deals-standing](a-deals-standing.md) | How an office tells both parties where a deal stands, beside members of the release before, and what that costs. |
| [a-members-own-cost](a-members-own-cost.md) | How an office proves one member's answer without reading everybody's withdrawals, voids and recovered trades, and what the first caller still pays. |
| [the-offices-one-writer](the-offices-one-writer.md) | Why watchers that caught up slowed an office's intake, and how soon a commit and its news can follow a trade. |
| [hearing-at-the-office](hearing-at-the-office.md) | Where a deal waits in an office beside 67,000 watchers, and why a lost office's members now dial another within 40 s. |
| [the-seconds-of-a-handover](the-seconds-of-a-handover.md) | The syncs in a row that a new committee waited for, what each of three cures gained, and why one machine gained nothing. |
| [spares-from-next-door](spares-from-next-door.md) | Why dealers fetch spares within their own site, and what the cover before the vote and one trip would gain and risk. |
| [gatherers](gatherers.md) | What a batch costs a dealer beside 21 dead ones, how much of that is the floor, and why most dealers now fetch their spares in one call. |
| [a-gateways-backlog](a-gateways-backlog.md) | What took a gateway to 2.2 GB after a halt, what it keeps now, and what has yet to be shown. |
| [hearing-a-block](hearing-a-block.md) | Why an office waited for the slowest of many dealers and gateways, what each cure gained, and how a stream reads in order behind full gateways. |
