# The grid after the collapse

**The question, written before any machine was borrowed.** With 600 nodes and 40,000 real clients, 8315baf saved 23% of `peak`. The [cures](collapse.md) were found on one machine, with seven dealers and narrow links. One machine cannot hold 600 nodes at 20,000 trades a second, since their disks alone would take 2.6 GB/s. So only the grid can say:

1. Does `peak` now save every trade, with a worst p99 of at most 1 s and settlement at most 5 s behind, when controllers submit by name?
2. At twice that load for a minute, does saving stay at 80% of its best, and recover?
3. Which stage and which role bind next?

**The grid** is the one on which the collapse was seen, since a smaller one would not answer the first question: 600 nodes on 64 four-core VMs with each pool spread out, six eight-core gateways, 40,000 real clients on twelve eight-core VMs, and one more for settlement. The VMs' network is a tunnel that uses their own cores, and their speeds vary between runs.

**The questions of the third cluster, written before it.** The second lost up to half of its machines' CPU to other tenants, so it said little. Do the staggered checkpoints, the chain of standbys and abridged proposals bring `peak` within 1 s, and end the stalls at twice the peak? What do handovers with notice, a burst, a dead third and the siege cost at full size? One machine is saturated by each of those at a twentieth of the rate.
