# Whole deals on the grid

## The question of the first cluster, written before it

Whole deals have run only on one machine, where [clients take half of the cores](whole-deals-with-a-push.md), and so at a tenth of the target at most. One machine cannot hold 200,000 real clients, whose memory alone is over 100 GB, nor 600 nodes' writes at that rate.
So only the grid can say where the time of `crest` goes at its full size, and which role binds first: the members, a gateway, the dealers, or an office that must take in every deal and serve 50,000 watchers.

The smallest cluster that answers this has 600 nodes in whole pools on 64 four-core VMs, 20 gateways of four cores, four offices of eight, 32 eight-core VMs for the clients, and one for settlement and the check.
The steps were rehearsed on one machine, with four dealers.

## The first cluster

It ran b3950f31 on 121 machines with IFMA, none of them chosen, and took 201 core-hours. **Its hosts were the noisiest yet:** in its worst 10 s the median machine lost 23% of its cores, and an eighth of them lost half or more.
Traffic goes through a tunnel that took about 0.6 cores of a pool's machine, 0.9 of a gateway's and 1.8 of an office's. These are all its runs.

| Run | What happened |
|---|---|
| `crest` | 1,286,527 trades were saved of 1,307,530. The offices fell minutes behind, and the load was ended while its members still waited to hear. So there is no report. |
| `crest` without hearing, first try | No trade was sent. I had restarted each machine by itself, so new nodes met old ones with the same keys. Stop all machines before starting any. |
| [`crest` without hearing](reports/many-machines/sixteenth-crest-unheard.json) | All 1,301,154 deals were saved, with no violation and no failed read. The offices ran, and had no watchers. **The median was 1.4 s, and the worst p99 24 s.** |

### Where the time went

The limit for a receipt is about **210 ms**. It takes two trips of 25 ms between the member and its gateway, nine of 15 ms between sites, half of the shortest beat, and some 10 ms of arithmetic and syncs.
The limit for the whole load is its own 70 s, and the last receipt came after 85. All figures below are of the run without hearing, at full size.

| A deal's steps, in ms | Typical | 90% | 99% | Among the slowest 1% | Limit |
|---|---|---|---|---|---|
| The load is late | 1 | 34 | 15,746 | 15,190 | 0 |
| The members sign and split | 2 | 27 | 1,865 | 324 | 1 |
| From the first call to the last | 0 | 1,207 | 5,283 | 2,373 | 0 |
| From the last call to the receipt | 1,211 | 3,401 | 7,113 | 5,235 | 210 |

| A batch's phases, as means in ms | Half of the gateways | 90% | The last | Limit |
|---|---|---|---|---|
| From its beat until it is sent | 305 | 464 | 1,095 | 2 |
| From then until a quorum has signed | 185 | 223 | 359 | 35 |
| From its sending until a quorum has acknowledged | 513 | 599 | 864 | 65 |
| From then to its block | 393 | 445 | 478 | 80 |

| Percent of a machine's cores | Computing | In the kernel, mostly sending | On disk | Taken by the host | Waiting for others |
|---|---|---|---|---|---|
| A pool: the median machine | 41 | 29 | 2 | 5 | 23 |
| at 90% | 20 | 19 | 2 | 50 | 9 |
| the last | 21 | 19 | 0 | 58 | 3 |
| A gateway: the median | 28 | 27 | 0 | 14 | 31 |
| at 90% | 13 | 13 | 0 | 56 | 18 |
| the last | 24 | 22 | 0 | 37 | 18 |
| An office: the median | 50 | 11 | 0 | 11 | 29 |
| The clients: the median | 28 | 12 | 0 | 13 | 48 |
| at 90% | 28 | 15 | 0 | 30 | 28 |
| the last | 23 | 16 | 0 | 52 | 9 |

Machines are ranked by how little they waited. A deal took 4.5 ms of CPU in the dealers, 3.3 in the standbys, 1.6 in the gateways, 0.3 in each office and 5.1 in the clients.

**The last ones were last because of their hosts.** One machine of the load lost half of its cores, ran up to 21 s late, and had 99% of the slowest 1%. The least idle pools and gateways are likewise those that lost most, and they did no more work than the others.

**The typical deal is six times over its limit, and that is ours.** It took 0.7 to 1 s even in the first seconds, at under half of the rate, so the machines mostly waited for each other.

- A gateway cut about 275 batches in the run, so its beat was near the longest, 400 ms, for most of it.
- Some dealers are always slow on such hosts. So a healthy dealer fetched spares for 92% of its batches, which took it 77 ms each time. The detour was the ordinary path.
- After the handover the median rose from 1.2 s to between 2.3 and 4, and stayed there. Members were refused 97,000 times for the old committee and 131,000 times as overloaded, and a third of their CPU went to getting ready for the new one.

**The office binds hearing.** With no watchers it took in about 13,000 deals a second on 4.5 cores, of which 63% went to reading and checking trades and 15% to SQLite.
With 50,000 watchers it fell to about 3,300. Once it was behind, its watchers left for other offices, which were as far behind, and a third of its time went to their handshakes and to the collector.

## The question of the second cluster, written before it

Since the first, members leave a slow office only from a budget, an office hedges its reads and commits three times as fast, the reserve shrinks while acks straggle, the beat is shorter beside many gateways, receipts are short, and members leave a silent gateway at once.
Each was shown in simulation or at 16 dealers, because 64 did not fit on the one machine. Does the office now keep up beside its watchers, what is left of the median, and what does a lost site cost at full size?
The layout is the same. A few more machines are borrowed at first, and those that do least work in an 8 s trial are given back.
