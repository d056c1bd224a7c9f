# 1460. Where nodes share cores, archives that go or return delay saves

**Status: open.**

**Found by.** The promise check's scene `archives-away`, which broke P56 [on 2cf393d](../check-of-2cf393d.md#what-broke) and [on 3f0aeeee](../check-before-the-last.md).

**How it shows.** With 32 nodes on six to eight cores, saves take over 2 s for some seconds after every archive has gone, and again when they return. No trade is lost, and no answer is wrong.

**Cause.** The archives' work fills the cores. Neither the logs nor the profile showed a save that waited for an archive. Each node paces that work by its own process alone, and all nodes begin it within a second or two.

- **When a folder goes,** its nodes take it for emptied, and refill it from the others, as [designed](225-first-drop-into-a-bare-mount-point.md). That took up to 2.2 cores. Failed reads and searches then took 0.2 to 1.6 for as long as it was away.
- **When it returns,** each node surveys up to 64 MiB of it, sixteen volumes at once and each at a loop's full pace. The mender also reads every file that was missed meanwhile, and the volumes that have waited are dropped.

**The measurement.** One cluster of 16 dealers took 100 trades a second on six cores, under `perf`. Three times it played two handovers with its archives in place, and then the scene. Other tests took up to three of those cores, and the load itself about three.

| Turn | Windows that broke the rule, with the archives in place | In the scene | Late trades in the worst | Core-seconds of surveys and mending at the return |
|---|---|---|---|---|
| 1 | 0 of 2 | 2 of 4 | 262 of 931, as they went | 6 |
| 2 | 0 of 2 | 2 of 8 | 140 of 934, as they returned | 17 |
| 3 | 0 of 3 | 2 of 9 | 919 of 986, as they returned | 39 |

The burst grows with the history. The worst was 1.2 core-seconds for each node, over about 14 s, so a node with cores of its own should not notice it. **That was not run.**
`sealed dev up` also waits 3 s before a drop, where the default is 300. So its nodes notice a return within 1.5 s and not 10, and repeat a failed search a hundred times as often.

**The check adds to it.** On 3f0aeeee 478 trades were late, but only 109 calls to save took over 2 s. The rule counts from a trade's draft, and the check writes that draft to its record before it saves.
In the worst window almost no save began for 2.5 s, while drafts and blocks went on. By reading, those saves waited for the record's lock, as in [1330](1330-the-check-began-a-deadline-in-its-own-queue.md).
The rule was left as it is. By the calls alone, four of those six windows would still have broken it.

**A wrong guess.** The scrub was suspected, since nodes logged that it had found damage. All 80 of those lines are from the next scene, `spoil-archives`, which deletes files and flips bits on purpose.
The failed repairs are right too: while every archive is away, nobody can supply a dropped column.

**Options.** None was run on a cluster.

| Option | Why it was left |
|---|---|
| Survey one volume at a time | A bucket's round trips would make every start up to sixteen times slower to prove, and 32 loops can still fill six cores. |
| Begin each node's survey and mending after a delay of its own | It is the likeliest cure, but it delays readiness after each outage, and a new node's vote waits for the same survey. |
| Refill no folder that lacks its label | An archive that was truly emptied would no longer heal with nobody there. |

**Test.** `TestNodesDoNotAllCheckAReturningArchiveAtOnce` is expected to fail. It shows the surveys' burst in simulated time, and neither the mender's nor the delay. It passed with the first two options together.
