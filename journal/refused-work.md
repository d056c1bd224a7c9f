# What was kept of the work up to daceb980

**The problem.** The commits after e4252846, among them 4e1e7339 and daceb980, never reached main, because [tests that fail now and then](unsteady-tests.md) failed their CI. Their history is lost, and the journal's references to them cannot be checked out. Their last tree survived, with the fixes of bugs 235 and 237, and files for bugs 238 to 262. It also had changes for speed alone, and one that eased a check.

**The options.** Fixing the bugs again on e4252846 would have thrown away tested code. So the tree was taken whole, and parts were then taken out.

| Part | Verdict |
|---|---|
| The fixes, their tests and the journal | Kept |
| Three workloads with their files in memory | Left out. It hid every stall that a slow sync causes |
| Pages of committees and the registry on `pull`; the radix sort of a volume's IDs; xxHash for a folder's copies; a dealer's memory of confirmed headers | Left out, as speed alone. They are in [a patch](prototypes/speed-of-daceb98.patch) |
| Confirmations in lists, and single trades from the vault first | Left out, as speed alone, once a tester had shown that [old dealers refuse those lists](bugs/264-old-dealers-refused-lists-with-confirmations.md). Its number, 251, had made it pass for a fix |
| The pacer, and `volume.Size` | Kept. They were made for speed, but the fixes of refills, [240](bugs/240-a-refill-searched-without-pause.md) and [241](bugs/241-siblings-refilled-the-same-files.md), were only ever run with them |

One test of the walk by pages failed on the older walk. A TypeScript member asked other gateways for an anchor only after its first page, which a liar can drag out. It now asks before, as Go does, and the test stays.

The grid's figures for 4e1e7339 and daceb980 were measured with the parts that are left out.
