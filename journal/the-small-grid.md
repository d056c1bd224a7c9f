# The small grid

## The questions, written before the first cluster

One machine measures its own clients above 3,000 deals a second, and its 64 dealers share their cores and pay nothing for a network. So it cannot answer these.

1. At a handover, do members wait for a round trip, for bytes or for CPU?
2. Beside 21 dead dealers, where does a pool's one core go?
3. After the changes to hearing, spares, blocks and the handover, what do `crest`, `site_outage`, `halt` and `dead_handover` take, beside the old build on the same machines?

The smallest cluster that gives each dealer a machine has 64 of one core, four of four cores for the gateways, one of eight for the offices, and eleven of eight for 20,000 real clients and the check.
Pools have two nodes. `crest` is played at a fifth of its rate by a tenth of its members, with its four sites and offices. `dead_handover` has one site and 6,000 deals a second, kills 21 dealers at 20 s, and calls a round at 50 s.
`halt` has the same load, and cuts off 30 dealers for 45 s. The machines' traffic goes through tunnels that use their own cores, so a packet costs more here than on a real network.

## The first cluster

It ran c989c740, which is release 0.4.1, for 32 core-hours. Each line is one run. All saved and heard every deal, with no violation.

| Run | Median, ms | Worst p99, ms | Block to heard, median ms | Longest standstill, s | A pool's core: programs, kernel, stolen, idle |
|---|---|---|---|---|---|
| [`crest`, 4 gateways](reports/many-machines/nineteenth-crest.json) | 704 | 2,273 | 581 | 1.2 | 30, 35, 9 and 25% |
| [`crest`, 20 gateways](reports/many-machines/nineteenth-crest-20-gateways.json) | **7,331** | **25,077** | **73,824** | **10.0** | 39, 37, 17 and 5% |
| [`dead_handover`, 4 gateways](reports/many-machines/nineteenth-dead-handover.json) | 4,692 | **80,397** | 1,827 | 2.4 | 32, 28, 9 and 30% |

- **At the handover, members wait for the dealers.** Saving stood still for 1.2 s, and the waits stayed raised for 3 s. The clients were 65% idle and at most 2 ms late at their p99, and the handover's notes came to 200 KB. So it is neither the members' CPU nor their bytes.
- **Twenty gateways overwhelm a pool of one core at any rate.** We had expected that run to resemble the full grid. But a hundred batches a second cost the whole core, even at 1,000 deals a second. One height reached round 18, and offices read almost nothing for a minute.
  So the cost that binds a small dealer is that of a batch, and not of a trade. The beat went by the count of gateways, and knew nothing of the dealers' room.
- **Beside 21 dead dealers the capacity fell to about 4,200 a second,** which is under the load. The busiest members then queued inside their own SDKs, and a tenth of the deals waited over 23 s there. An earlier run of 1d8d69dc on other machines had a worst p99 of 22 s.
