# How often a gateway collects garbage

On the grid, with 40,000 real clients on six gateways, marking took 19% of a gateway's CPU at `peak` and 35% under `siege` (one profile of 20 s each).
Under siege half of that was assists, which are paid by the calls themselves. Scanning stacks was 45% of the marking in both, since every connection has a goroutine.
The gateways peaked at 1,108 and 2,348 MB, on machines of 32 GB.

A collection costs what is live, and comes once for each headroom that is allocated. The headroom was 256 MiB, or a quarter of what is live.
That was chosen when the lab's clients shared connections, and a gateway's heap was large only under overload.

| Option | At `peak` | Under `siege` | Verdict |
|---|---|---|---|
| As it was (measured) | 19%, 1.1 GB | 35%, 2.3 GB | |
| A fixed 1 GiB | A quarter of the collections, 1.9 GB | 0.4 of them, 2.9 GB | Misses the target of 1.5 GB at the peak, and triples a small gateway |
| A soft limit at half of the machine | A tenth, 3.7 GB | A sixteenth, 9 GB | The same, and worse where processes share a machine |
| **Three quarters of what is live, within a sixteenth of the memory** | About half, 1.4 GB | A third, 3.2 GB | Chosen |

Only the first row was measured. The others are arithmetic, with about 700 and 1,700 MB live.
Nothing changes for a gateway with under 340 MiB live, or with at most 4 GiB of memory. The price is that `siege`, which missed the target for memory already, misses it by more.
`TestOverload` wants a gateway under 1 GB and last saw under 900 MB, which by the same arithmetic could now come close to its limit.

The memory is the least of the machine's, the control group's and `GOMEMLIMIT`. Reading both versions of control groups is left to KimMachineGun/automemlimit.

Cutting allocations was looked at and left. No single site had more than 1.6% of the profile: growing a buffer in `wire.Codec.Fixed` had that, and a request's frame 1.2%.

**One machine could not show the gain.** Two runs of `short_peak` at 5,000 a second had 10 dealers, four gateways and 40,000 real clients, the first with `GOMEMLIMIT=4GiB` to get the old rule.
The gateways peaked at 559 and 557 MB, too little for the new rule to apply, and took 532 and 528 µs a trade. The second run missed its p99, with 1,178 ms against 382, while other work had the machine 88% busy.
