# A seeded search for liars and faults

Three independent reviews of 55a26c1 halted the ledger from inside the fault model, while the lab's scripted liars passed. A fourth built a prototype
that drew its liars from a seed, and found three of those halts again in 44 s on ten cores. This entry is about making that a part of the project.
[docs/search.md](../docs/search.md) says how to use it. The times of CPU are from an overloaded machine.

## What is real

The prototype had real nodes, a stand-in for the gateway and client, and a network that called handlers directly. The node's tests had a second such network.

| Choice | Taken | Why |
|---|---|---|
| Links | The real ones, with TLS, over sockets in memory | Standing, redialling, probes and queues are where a restart goes wrong. Handshakes take 18% of a trial's CPU. The node's four tests of stalls moved onto it and cost no more (5.0 s against 5.5 s, e2dc0cc). |
| Gateway and SDK | The real ones | A trial costs about 4 s of CPU where the review measured under 1 s, with no single cause in the profile. In return the search builds no batch and no certificate, and so came unchanged through new formats for both. |
| The lying gateway | A real one, behind the same rules as a node | If it cannot reach a victim, the honest code certifies with a bare quorum by itself. |
| CometBFT's log | A real file in `/dev/shm`, copied at the instant of a crash | The library opens it by its path, and has no setter. Patching it was not worth that. |
| Disks | Instant | A node holds a mutex across a sync, and waiting for a mutex stops simulated time. A crash can still fall between any two writes, because the disk is copied from inside the write. |
| One process for each trial | Yes | A panic or a deadlock is then one more outcome. A cluster that has broken a promise need not be stopped in good order. |

## Liars that need no list of messages

The prototype listed the kinds of message by hand. Here a rule is drawn from the seed and the kind's name when that kind is first seen, and the plan that a failure prints
has them all written out. A new kind therefore changes no other rule of any seed. While the search was being written, four methods and a liar were added to the system, and it needed no edit for them.

Independent draws were not enough. The withheld manifest needs liars that abstain, liars that stall, and a gateway that shuns one victim after another, all at once.
Our estimate for that was one plan in 700. A third of the plans now have all three, and it was found within 22 seeds. That weight comes from knowing the attack,
so finding the planted halts shows that the checks work, and less about attacks of another shape.

Two wrong guesses cost time there. Keeping only the batch from a victim does nothing, since it fetches the manifest when the certificate comes. And a victim that is drawn afresh
every 100 ms gets the batch on the gateway's next try.

The lost trade needed a fault of its own. A new dealer fetches its columns within milliseconds, so it hardly matters whether it waits for them. The event `retire` makes
repairs fail during a handover, and wipes every other node if the new committee signs all the same.

## Limits that follow from the committee's size

A search that gives up after seven silent peers is safe among 7 seats and fatal among 64. A trial at 64 seats takes 3 minutes and 4 GiB, so most must be small.

| Option | Why not, or why |
|---|---|
| The prototype's: 21/f waits before each new source | It was written for one search loop, which is gone. |
| Multiply the fetcher's waits by 21/f | Wrong in both directions, on paper. The present fetcher's cost grows with the logarithm of the stallers, and the old one's grew exponentially. |
| **List each source 21/f times, under other keys** | Any algorithm then meets 21 stallers, each with its own share and standing. It is one call in `Fetcher.Get`. |

Only the last was built. Two thirds of the plans use it. The turns of proposers, and the gateway's and the reader's searches, are not scaled.

## Replay

The prototype replayed exactly, by laying five files over Go's runtime. We do not. The product's own choices moved from `math/rand`'s global generator, which cannot be seeded,
to package `random`, which `crypto/rand` seeds. A trial seeds that, and runs on one thread. We did not measure what the move is worth by itself.
A plan names roles, such as "a dealer" or "f honest seats", so it keeps its meaning when a draw falls out differently.

| Planted bug | Trials until found, from seed 1 | Of 10 replays, failed | With the same check |
|---|---|---|---|
| A fork: a fetched block's seal is not checked | 23 | 10 | 4; in the others a node stopped itself first |
| A lost trade: a committee votes before it holds its columns | 57 | 9 | 9 |
| A withheld manifest | 22 | 10 | 7 |
| A stalled repair | 21 | 10 | 9 |
| A replaced dealer is never asked | 16 | 7 | 7 |

The counts include the trials that were under way on other cores. Each plan passed without its bug. The last three are [the halts of the reviews](stalls.md).
The code that had them is gone, so the first two are planted as the old search, written out again in front of the new fetcher.

## What it found

About 3,500 seeds at 4 to 10 seats, 110 at 13 to 22 and two at 64 were tried while it was built. That is about five hours of CPU, and they found no bug in the product.
There were three kinds of failure, and in each the search had left the fault model.

- Seeds 180 and 411 made a draw lapse. Standbys had lied as `boaster`, which locks a node out, and were then counted as honest winners. That liar now runs only in pools of one, where nobody turns honest.
- Seeds 71 and 88 forked the ledger at its first blocks. The nodes destroyed their founding keys on the disk in memory, but read them from the real one. So founders that were wiped together founded the ledger again,
  which is just what destroying that key prevents.
- Seed 437010000338 locked a winner out, so that its committee never signed. A simulated node runs on for a moment after its power fails. It signed a rekey that never reached its disk,
  and although its links were closed, the liars recorded that note and replayed it. The plan failed in 5 of 47 runs, and in none of 363 once a dead process could tell the liars nothing.

The slowest steps that pass take 10 to 21 s. We read one such trial, seed 28. Repairs had failed for 12 s, and the new dealers' searches began again only after 9 s more.
That fits the 10 s for which a search stays open for a liar that stalls. The wait of 21 s, in seed 625264000265, did not come back in three runs, and is not explained.

With [the cure for a late winner](late-and-early.md) taken out, 173 seeds found nothing. We suppose that liars can no longer make a winner late on a timely network, which is the only time that a lapse counts.
Hidden locks were not planted.

## Checked independently

A reader who did not write the search went over the three changes to its fault model. None hides a bug that a check would otherwise have caught.

| Change | Verdict | What is no longer tried |
|---|---|---|
| `boaster` runs only in pools of one | Right: a node that is locked out counts among the faulty. | False heights from standbys that later win a seat. `TestLiars` has a boasting standby. |
| A founding key that is gone from the simulated disk is removed from the real one | Right, and a key whose removal was not durable still survives. | A restart with a key that is overwritten but not yet removed, since the node reads the real file. |
| A process without power tells the liars nothing | Right: the context ends before the disk is copied, so a note that was sent before it was saved is still recorded. | Nothing. |

The search does not check that an honest node is never locked out. It notices that only if a committee then fails to sign. The lab checks it after every run.

Seed 28 was run again, and waited 17 s for a trade after its repairs had failed. That fits the [fetcher's rules](../docs/spec/fetching.md): a search asks each peer once, and ends only when a staller's request is
given up after 10 s. Honest peers that failed during the fault are not asked again until then. It costs time, and is not cured. Seed 625264000265 waited under 2 s.

## An hour on 32 cores

We ran cf89601 on new seeds for 16 minutes on 128 cores, which is 33 core-hours: 29,529 trials, of which 1,094 had 13 to 22 seats and 6,859 had bursts. One failed.

Seed 196867001288, with bursts, saved no trade for a minute after the network had healed. Its plan failed again in 7 of 16 runs. The new `waiting` lines named the cause: the honest gateway
lacked acks from three mute liars and from two honest seats, which were its reserve. A gateway waits for stragglers twice as long as the first f + 1 acks took, and those had taken the whole outage.
Two such batches then kept it from cutting any other. An independent attack on the reserve had missed this. The wait is now at most 2 s, and the plan passed 48 runs of 48.
We did not repeat the hour after that cure.

## Storms

The search passed 30,000 seeds while reviews found the bugs in [bugs](bugs). It had one set of liars for each draw, wiped at most one dealer, never rolled back or damaged a disk, and checked for progress only at the end.
One review wrote a harsher search, which found bugs 4, 9 and 52. That is now [a second kind of plan](../docs/search.md#storms), on the same rig. The first kind draws from each seed what it drew before.

To see how sharp storms are, fixes were taken out one at a time. Each plan named only the troubles that its bug needs, and was tried from seed 1.

| Without the fix of | Result |
|---|---|
| Bug 4 | Not found in 97 trials with partitions. So the trouble `absences` was added, and with it seed 3 failed `trade`. |
| Bug 5 | Seeds 5 and 10 failed `handover`, because columns were lost. |
| Bug 6 | Seed 3 failed `signed twice`. |
| Bug 9 | Not found in 101 trials. A flip must hit about 100 bytes of one file. |

Bug 1 was not tried. The review did not find it in 118 trials that were aimed at it, and ordering's own simulator does.

Storms then gained full disks, bits that flip under a running node, lost watermarks, lost key files and checks of streams. About 1,000 trials, on the commits of that day, found one new bug, [112](bugs/112-a-kill-loses-a-new-record.md).
Three trials ended in a standstill of simulated time. In each, Pebble retried a failed flush or compaction without a pause while its node was stopping. One failed because a dealer had damage that it had not yet found, and three because a simulated disk ceased to report its size. The trial was corrected for those four.

A reader who did not write storms went over their three corrections.

| Correction | Verdict |
|---|---|
| A dealer with flipped bits does not count in `threshold` | Right, but it stayed up, and could have served what a sound dealer had lost. It is now stopped too, unless fewer than f+1 sound ones would be left. |
| A disk that is given room again goes on reporting a size | Right, as a real disk does. The node must still find the room by itself. |
| `harness` passes over kinds of message that it does not forge | It would have passed over any new kind, even one that carries votes. It names the harmless kinds again, with `doubt` among them. |

That reader found three more faults in the search.

- Without `-keep` or `-story`, a standstill was reported as `died`, which `make test-storms` asserts. The first run of `make storms FOR=2m` showed that, in one of 66 trials.
- A saved trade that was denied in the last reads failed `read`, `settlement` or `threshold`, which `make test-storms` does not assert. It now fails `denial`.
- So does a settlement that passes over a saved trade, which used to fail only when its time ran out.

The standstills were no hang of a real node: Pebble spun, at about 25,000 flushes a second, only until the store was closed. It now rests once the store has failed. `TestAFailedIndexRestsUntilItIsClosed` printed `Pebble tried 2550 flushes after the fault` without that.

A second reader checked those mends. The two for `denial`, the one for `threshold` and the list of harmless kinds only make the search stricter.
The first names a standstill rightly, but it made `make test-storms` weaker: a node that spins for ever had failed it as `died`, and would now have passed. Since Pebble no longer spins, nothing excuses that, and `-safety-only` now asserts `standstill`.
An independent tester found that only stricter. A sound trial fails it only if 50 ms of simulated time take a real minute, and all 24 passed on an overloaded machine.


## The planted bugs, after the numbered fixes

At 99049f3 and 356b2db the search found seven of its eight planted bugs. It did not find "a replaced dealer is never asked" in about seven minutes on a shared machine, and was stopped.
Since the fix of bug 118 a node asks replaced nodes as a last resort, which that plant left in place. The plant now takes that out too. With that it was still not found, in 22 minutes on two cores, where it once took 16 trials. So `make test-search-planted` is not known to pass. Whether the search has grown weaker, or another fix has made this plant harmless, was not found out then. [Spares had made it harmless](check-of-version-2.md#two-planted-bugs-that-the-search-had-stopped-finding).
