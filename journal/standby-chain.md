# Standbys feed each other in a chain

## The problem

On the grid, with 600 nodes on 64 machines of four cores at 20,000 trades a second, dealers sent 147 KB a trade, nearly all of it to their eight standbys each.
The network there costs CPU by the byte, so the machines that happened to hold three dealers saturated first.

## Options

| Option | Verdict |
|---|---|
| One standby feeds the other seven | Not built here. It moves the eight copies to another node, on a machine that is just as random. |
| A binary tree | Not built. It has four hops where a chain has eight, but its nodes send between none and two copies. |
| A chain | **Chosen.** Every node sends one copy, so it no longer matters where the dealers are. |
| Standbys keep only blocks | Rejected, since they would vouch for columns that they never checked. |

The hard part is the way round a slow mate. A standby that turns to its dealer after any fixed wait sends the whole pool there when the ledger is slow, which makes it slower.
Waits that grow with the place in the chain, and turns at the dealer, were thought through and dropped: the last standby would wait 8 to 14 s beside one liar.
Two rules do it without a race. A standby compares itself with the node above its feeder, so those further down stay where they are. And it leaves out at most two mates for slowness, so nobody feeds more than three.

## Simulation

`relay_test.go` has one dealer and eight standbys. Each figure is the worst of ten seeds, and a copy is the ledger's growth.

| Case | Copies from dealers, before | Now | Lag, before | Now |
|---|---|---|---|---|
| No fault | 8.00 | 1.02 | 1.2 s | 1.6 s |
| One mate dead or silent | | 1.02 | | 3.4 s |
| One mate that drips blocks | | 1.22 | | 4.2 s |
| Seven mates dead or lying | | 1.02 | | 8.2 s |
| Every answer takes 300 ms more | 8.01 | 1.00 | 1.4 s | 3.8 s |
| Every answer takes 1 s more | 3.29 | 3.01 | 95 s | 97 s |
| Every answer takes 15 s more | 2.97 | 1.41 | 121 s | 121 s |

In the last two rows neither design keeps up, because answers that slow shut the fetcher's window.

Three things were wrong in the first version:

- A mate that claimed a false height had the honest feeder below it left out, so the dealer sent 1.89 copies. A mate is now taken back when its accuser does no better, which gave 1.02.
- A silent mate was found only by the comparison, and the lag reached 7 s. Those below then turned to the dealers, who sent 1.36 copies. A feeder that has not answered in 2 s is now passed over.
- A follow-up request allowed no wait, so 300 ms made it late, the window shrank, and the lag reached 24 s.

## Real processes

One run each, of 4 dealers and 32 standbys at 1,000 trades a second for 30 s, with a handover every 10 s. Other work kept the machine over 90% busy, so only the bytes are firm.

| | Before | Chain |
|---|---|---|
| Sent by dealers for each trade | 40.5 KB | 7.9 KB |
| Sent by standbys | 3.6 KB | 36.0 KB |
| CPU of dealers; of standbys | 577; 707 µs | 490; 863 µs |
| p99 | 327 ms | 478 ms |
| From the start of the draw to the new committee | 0.93, 0.53, 0.78 s | 0.26, 0.24, 0.24 s |

The chain moves work and saves none. Handovers got quicker because a dealer now summons the winner of its seat, which used to learn of the draw only at its next step.

## What it costs

A standby needs 45 Mbit/s outwards at the peak. A mate that leaves out the attachments is not passed over: those below it fetch the manifests from dealers, and the columns from the pool, one by one.
