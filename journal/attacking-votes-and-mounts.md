# Attacking votes to all, and late mounts again

An independent tester, a model, attacked [votes to all](votes-to-all.md), the fix of the [fork by late mounts](bugs/925-late-mounts-forked-the-order.md), and two commands that advise operators.
The new voting held. The mounts forked the order again, and both commands could give a wrong answer. Reading found each of those, and no random fault found anything.

## Votes to all

**By reading,** no argument of [the specification](../docs/spec/ordering.md) depends on who gathers a quorum.

| Question | Answer |
|---|---|
| Does a commit leave before its lock is synced? | No. It is signed only from the durable record, wherever it is then sent. |
| Can a dealer attest a tip below a block that it helped to seal? | No. It notes the lock before the write, and a seal that it gathers without a lock has no vote of its own. |
| Can a closing block strand a dealer? | Whoever stores one sends its seal to all, as before. |
| Does a dealer with a lost record sign or gather? | Neither. It depends on the proposer's seal, which is always sent. |
| What can early votes cost? | One prepare and one commit for each seat, and neither may carry a lock. |
| Do relayed votes fit their budget? | A dealer takes 64 messages a second of each author. At a block every 60 ms, votes use 33 and probes 4. Four seats bring that to about 50, so a shorter interval would need a larger budget. |
| Does anything take seals to be equal at all nodes? | The archive's check and `sealed mend` allow for others. A gateway's status shows a far seat as not having signed. |

One gap is left, and costs at most a wait. A dealer that gets two blocks at once by catching up does not hand the second seal to its proposer, though it owes its vote.

**In the engine's simulator,** three new liars joined the builder's three. One gives its true vote to a random third of the dealers, so that they seal at different times. One doubts every date.
One sends each dealer a different vote: true, forged, of another block, of a far round or of a later height. Each of 2,000 seeds drew the seats, a scripted liar, links, syncs and a setting, and
ran against its twin with collected votes, at an interval of 60 ms. None forked or halted. Nor did 600 seeds before them.

| Links | Votes to all at | Runs | Mean wait in ms, collected and new | Mean of the p99s | Longest, in s |
|---|---|---|---|---|---|
| All | Every dealer | 677 | 351, 250 | 799, 603 | 5.1, 3.9 |
| All | All but one | 337 | 360, 303 | 832, 722 | 4.0, 2.9 |
| All | Three in four | 376 | 354, 297 | 813, 701 | 2.9, 4.6 |
| Some missing | Every dealer | 311 | 525, 360 | 1,397, 1,072 | 7.4, 4.2 |
| Some missing | All but one | 129 | 584, 478 | 1,596, 1,309 | 6.2, 4.9 |
| Some missing | Three in four | 170 | 487, 411 | 1,312, 1,156 | 4.9, 5.8 |

Of the first 600, 22 were much worse than their twins, most of them with links missing, and we guessed that the relays' budget had run out. The table shows no such effect on the whole.
Chaos passed 500 new seeds with collected and with mixed votes. The search passed 37 new trials, and 20 of storms.

**On real processes,** each node drew its setting at every start, and collected with a chance of one in three. There were four sites, 30 ms apart, and 60 trades a second for 30 s.

| Dealers | Faults, besides a handover | Runs | Longest gap between blocks |
|---|---|---|---|
| 4, of 8 nodes | Power lost by the proposer, by the outgoing dealers and by all, and a partition | 3, and 1 with archives | 4.4 s |
| 7 | Two twins, a partition, and power lost by every dealer | 3 | 4.5 s |
| 7, of 9 nodes | The same with two lockers | 3 | 5.6 s |
| 10 | Three mixed liars, a site cut off, and power lost in the handover and by all | 3 | 12.8 s |

Every trade was saved, and every check of safety passed. All that shared two cores with other tests, so the limits on waits were waived. The gap of 12.8 s came with a run queue of 259, and that seed gave 2.8 s on those cores alone.
A cluster of d4cfc1f8 was also rolled to this build, rose to version 4 with mixed settings, and was killed whole. All 26 of its trades were read back.

Nothing ran on real processes with more than 10 dealers, and Spin was not run again.

## Late mounts

| Tried | Result |
|---|---|
| The key's volume leaves a running dealer, and uncovers an earlier stand-in | Two receipts at one position ([955](bugs/955-a-stand-in-took-the-votes-of-a-running-dealer.md)). There was one without the stand-in, and one after the fix. |
| d4cfc1f8 leaves a stand-in, and both volumes are late after the upgrade | The stand-in was trusted. We expected a fork and got none, since no keys are written to a data folder that is known to be bare. It is doubted now. |
| Two dealers of four run through a handover without their data, and both get it back | A halt, which stays open ([957](bugs/957-a-true-folder-from-the-last-epoch.md)). |
| The table of permissions, against the conditions that it replaced | No difference that matters, by reading. |
| Erasing from a child process, after the program's file was deleted | The old share was overwritten, and no child was left. |

By reading, the child needs nothing that the image or the systemd unit withholds. It does not repeat the node's call that forbids dumps, but it inherits the limit on their size.

## Advice to operators

`sealed may-stop` said yes to stopping the last vote of a quorum, and `sealed status` left links between dealers out of its verdict on a site ([956](bugs/956-may-stop-allowed-the-last-vote-to-stop.md)).
The refusal of crowded sites was only read, and showed nothing.
