# The check of 80a575d8

This is the last check of release 0.4.0. The system did not change after it. It differs from 70ed7ab0, which ran [on the grid](the-grid-with-room.md), only by the agent's fix for bug 1421.
A model that had written none of the system drew up the rules and chose the scenes.

## On one machine

Five runs with new seeds shared 32 cores for 22 minutes, each with deals, watchers and archives. Scripts of earlier bugs and repeats of one test ran beside them, and **the load average was 250 to 380.** So they say more about safety than about time.

| Run | Dealers | Trades a second | Votes | Honest trades, all saved | Broken |
|---|---|---|---|---|---|
| [16a](reports/verification/80a575d8/16a.txt) | 16 | 100 | To all | 97,734 | P19 |
| [16b](reports/verification/80a575d8/16b.txt) | 16 | 100 | To all | 102,204 | P19, P45 and P63 |
| [16c](reports/verification/80a575d8/16c.txt) | 16 | 100 | To all | 100,273 | P19 |
| [16d](reports/verification/80a575d8/16d.txt) | 16 | 100 | Collected | 92,824 | P19 and P56 |
| [64a](reports/verification/80a575d8/64a.txt) | 64 | 50 | Collected | 84,198 | P49 |

The runs at 16 dealers played 58 of the 61 scenes. The run at 64 played eight, which include the other three. So **53 scenes have not run at 64 dealers on this commit.**
Of the 94 promises, 67 held, five broke, and 22 were not checked. The list names other tests for most of those.

### What broke

**P49: overloaded, 64 dealers saved 41% of their capacity,** where 80% is required. That is 1,243 trades against 3,056. The scene's first phase, with the fewest trades in flight, saved only 1,086, so the machine's other work may have set both figures.
But the promise broke at this size [in the last release too](check-of-2cf393d.md#what-broke), and it has never held there. It is not traced, and has no test that is expected to fail.

**P56: saves took over 2 s while archives were away or spoilt.** That is [bug 1460](bugs/1460-archives-bursts-fill-shared-cores.md), which is open.

**P19: 276 calls had not returned half a second after their deadlines,** of 150,924 that reached them. Nothing crashed. Nearly all came in scenes that stop saving, when thousands of calls end together in the one process that plays every member.
Its stacks show about 5,000 goroutines, most of them waiting for the record's lock, for their turn to be judged, or in the SDK's own waits. So starvation is likely, but it is not shown, and the promise counts as broken.

**P45 and P63: one watch showed a deal as live 7 s after its cancellation had a receipt,** and told of the cancellation 0.6 s later. We judge that the check was wrong.
The promise is about deals that ended before a watch connected, and the check took every report of an outage for a new connection. But a watch also reports that its office is behind, and stays with it.
This watch had last tried its other office 14 s before the deal was made, and its office was refilling.
A second model confirmed from the code and the record that the watch kept its connection: the report carried 25 trades, and one that ends a connection carries none.

The check now dates a connection by its dial, which that model found as strict as the promise. It noted that the check's dialer has TCP keepalives on, where the SDK's has them off. The old record has no dials, so it still fails if it is judged again.
With the corrected rule, that scene held in one new run at seven dealers.

## On five machines

[The run `apart-sites`](check-before-the-last.md) had 64 dealers among 128 nodes, at four sites of one VM each, and 1,000 watching members who made 300 deals a second. Nobody lied.
One site truly lost power in a handover, another was cut off for 80 s through a handover, and then all four lost power in a third. The last of those dropped 3.3 MB that had not been synced.

**It passed.** All 58,419 deals were saved and heard, and all 128 logs were the same. Saving went on at 90% of the rate or more while a site was lost, and resumed 11 s after the blackout. None of 496 retired keys was found on any disk.
The offices' tables were not read, since the check ran on another machine. These are [the cross-check's report](reports/verification/vms/80a575d8/apart-sites.crosscheck.json) and [the lab's](reports/verification/vms/80a575d8/apart-sites.json).

## The scripts of earlier bugs

Of the 28 scripts with which this round's first bugs were reported, 26 exit with 0. One still shows [limit 890](bugs/890-an-office-answers-nothing-without-a-quorum.md), that an office answers nothing without a quorum.
The other flips a bit in a file that no longer exists, so it cannot set up. Their controls were not run again.
