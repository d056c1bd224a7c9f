// Sealed-lab puts a cluster under load, checks what its clients got, and
// reports the figures.
//
// # Running
//
// A run exits with 1 on a violation, an unmet expect or a fault that did not take effect. --json prints the whole
// report. --scale multiplies rates and nothing else. --safety-only waives the limits on waits, and lets
// twins and a spoiler tell no lie if a fellow victim did, since on a crowded machine they may be too slow to get
// their turn. Every other liar must lie. Violations, saved_fraction and all other faults count as before. To look
// inside a run, --dir D --keep leaves the cluster's folder with its logs, and --profiles D takes a CPU profile of
// one process in each role, for go tool pprof.
//
// Nodes and gateways run with the program's own settings. On a machine that holds more than two dealers on average,
// each also gets GOMAXPROCS for a dealer's share of the cores, as a container's limit would give it, and with more
// than 200 on one machine they get GOGC=100 to save memory.
//
// # On many machines
//
// Node i is in the pool of seat i mod 64, and each pool is spread over as many hosts as it has nodes, so standbys
// fetch across the network. How many dealers a host has then depends on the draw. With --whole-pools and 16, 32 or
// 64 hosts, a pool shares a machine and each host always has the same number of dealers, which suits faults that
// strike whole machines.
//
// For a workload with sites or hearing, give layout that workload. Its sites are labels, and need not be machines: the
// lab adds their distances wherever the processes run. Offices run on the gateways' machines, or on --office-hosts. Give every step the
// same --controllers, if any. To age the index, give --aged-ids to each machine's first start. The check reads the
// tables of the offices on its own machine, and asks the others only for statements and inboxes.
//
// With --real-clients, give every part that flag and a later start, since warming takes 10 to 30 ms of CPU a
// client. Part 0 follows settlement too. To give that a machine of its own, run part 0 with --no-settle, and one
// more process with --part 4 --settle, which sends nothing. A cluster can take one load after another.
//
// Bad clients are part of load. Each fault strikes only its own machine's processes. All draw the same victims from
// the seed and the ledger, and check fails a fault on which they disagree, as they can if it falls within moments
// of a change of committee. For power_loss, give start the flag --power-loss. Faults without for_s stay on until
// stop and start. Gateways and nodes are cut and slowed inside their own processes, so none of this needs root.
package main
