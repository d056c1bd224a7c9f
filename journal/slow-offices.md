# When every office is slow

**The problem.** On the grid, with 200,000 members and four offices, an office that took in 13,000 deals a second with no watchers fell to 3,300 with its 50,000.
A member left any office that was 12 s behind, and went round the others at once. All four were behind, so every member made about three handshakes in each 30 s, each with a proof of the tip and a page from the database.
Handshakes were 18% of the first process's profile, and its collector 15%, beside the workers and the kernel. The slower the offices were, the more the members sent.

A move could not have helped. Every office reads the whole ledger, so a load that slows one slows all. And a new watch is held until its office has reached the ledger's end as of the move, so it hears nothing for as long as that office is behind.

## Options

| Option | Verdict |
|---|---|
| Never leave an office that answers | One that is cut off from the ledger would keep its members deaf. |
| Offices tell members how the others are doing | They have no links to each other, and would need to trust them. |
| A member asks another office before it moves | The question costs the same handshake. |
| A member compares the positions of two pongs | A watch that is held has a position that does not move, so a slow office looks stopped. |
| **A pong says whether the office is advancing, and a slow one is left at a bounded rate** | Chosen. |

An office that has taken in no trade for 10 s is left as before, so the 75 s of a failover stand. One that is only slow is left at a random moment within eight times the spread of a failover, which is 4 minutes for 200,000 members.
That time doubles after each move that finds no office up to date, three times at most. A member that meets a slow office with no such move behind it goes on at once, since that office may be refilling.

By arithmetic, members that find every office slow now make 830 moves a second at first, and about 200 in the end, where they made about 20,000. `TestMembersMoveEverLessWhileAllOfficesAreSlow` holds the rule to that.
**This was not measured on the grid, or with real processes.** If all offices stop altogether while the ledger has a quorum, members still go round them every 30 s.

## Admitting watchers, and their memory

A worker had one thread, and workers fill one at a time, so 50,000 watchers took 55 s to be admitted on an idle machine with eight cores.
`TestAnOfficesWatchersAtScale` gave these for 15,000 idle watchers, once each, on four crowded cores. The limits are 20 KB each, and one core for 200,000, which is 0.075 here.

| Build | Memory for each | Cores |
|---|---|---|
| 4,096 in the first process, and one thread in a worker ([measured earlier](the-office-pushes.md#15000-idle-watchers)) | 21.9 KB | 0.079 |
| 1,024 in the first process | 19.9 KB | 0.057 |
| That, with four threads in a worker | 19.6 KB | 0.086 |
| **That, with four threads only while the worker is busy** | 19.8 KB | 0.106 |

The last column is mostly the neighbours' noise, and so does not show whether that limit is met. With 8,000 watchers and the three builds running at once, one thread took 0.058 cores, four took 0.068, and the chosen rule 0.059.
Each watcher then took 21.3 KB, so the limit on memory is met only from about 15,000. One more run failed when a dial timed out, while a cluster of higher priority had the same cores.

- The first of those changes would not do alone. It leaves most of a small office's watchers to one thread, and 7,500 deals a second are 15,000 pushes.
- Several workers from the start would also spread the handshakes, but each process has memory of its own, and gets a copy of all the news.
- Four cores that the members shared could not show a faster admission.
- Of a watcher's 11 KB of heap, 3.5 are TLS's buffers from the handshake, 1.75 its two ciphers, 1.5 the member's parsed certificate and 0.9 the connection. Package tls gives no way to free those.
