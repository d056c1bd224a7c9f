// Package load plays a workload's members against a cluster, through the
// SDK, and records what they send and get.
//
// The load is open loop: a trade is timed from when it was due, whenever it
// could be sent. The schedule is drawn as it is needed, so under overload the
// backlog takes no memory.
//
// # Real clients
//
// By default all the controllers of a load process share one SDK client. Each has its own keys and token, but they
// share connections, the tables for splitting, and checked signatures. That is the cheapest way to load the nodes,
// and it flatters clients and gateways. At a low rate that client keeps to one gateway, so the first reads are sent
// to each gateway in turn.
//
//	bin/sealed-lab run --workload workloads/peak.json --real-clients --scale 0.1
//
// With --real-clients each controller has an SDK client of its own, in exactly one process of the load. Before the
// clock starts, each has connected, verified the committee and built its tables. They share only genesis and one
// parsed copy of the roster. A client takes about 0.5 MB at 64 dealers, and up to twice that with Go's garbage, so
// 40,000 need about 40 GB. Settlement and the lab's own look-ups use one more client in each process. Real clients
// make bare trades by name: a trade's wait includes Resolve before it and Binds after it. Compare two runs only if
// they took the same path.
//
// With --no-roster they call neither, as the shared client does. No client can save without the roster, so those that
// lack one are a crowd apart: one controller in ten starts a second client within 5 s of the first phase's end, which
// downloads the whole roster and is then replaced by another.
//
// A connection takes an open file at each end, so the lab plans around the limit of a process. It allows two
// connections for each client in the load, and 1.25 at the gateways with one of them down. At a limit of 20,000,
// the grid needs five processes and four gateways. run starts as many, unless --parts or --gateways says otherwise,
// and run and load both refuse too few. A run in which any process comes to its limit fails.
//
// Each part gets the same number of controllers, and nearly the same traffic. But among ten parts or more, a controller
// that is busier than a whole part should be has one almost to itself. A part reads only trades that it
// sent, so a counterparty's read takes the trade nearest to the chosen age whose counterparty is in that part. If
// there is none among the nearest 500, the author reads instead.
//
// --parts N also works without real clients. The run process itself then only follows settlement, measures, and
// applies the faults.
//
// # Deals and hearing
//
// A deal goes as in docs/billing.md: deal.ProposeOnce by its maker, and deal.AcceptUnder by its taker, each under a new
// dated key. The outboxes lie in /dev/shm. If the maker's real client is in another part, a shared client signs for it.
//
// With hearing, every controller keeps a watch open, which is connected before the clock starts. So it verifies the trades
// that it made as well as those that it got. It prefers the office of its own site, and fails over as the SDK does.
// A watch takes an open file, so the lab starts enough parts for those too, with or without real clients.
// Once the load is over, a member stops as soon as it has heard all that the schedule holds for it.
package load
