# Committees and the registry on the one scheduler

**`pages` and `pull.First` are not in the code.** They only saved bytes, so they were [left out](refused-work.md), and are kept in [a patch](prototypes/speed-of-daceb98.patch).

## The problem

Rosters, manifests and snapshots came by [one scheduler](rosters-in-pieces.md). Three other pieces of code decided whom to ask for pages of committees.
Each SDK walked at every gateway that a call had reached, with `standBack` and `seekAnchors` beside that. Nodes took turns at a semaphore. The registry came from nodes by `follow.Ask`.
[An earlier reading](reads-as-pieces.md#what-was-not-built) judged that moving them would save no code. That was right, but the move saves bytes.

## What was built

- **`internal/net/pages`** runs one transfer for all who are moving a pin. The Go SDK, gateways and commands use it, and TypeScript has a twin. Each source keeps its own goal, since a thief can forge one.
- **`pull.First`** is a pull of one piece. Gateways and commands get the registry, past committees, old blocks and the lineage by it. `follow.Ask` stays for questions that need several dealers' answers.

These ran in simulated time. The walk is that of `TestANewcomerCrossesASlowLink`: 600 handovers of four seats, whose seals take 566 KB, over 80 kbit/s. It ran 32 times with 3 gateways, and 64 times with 12.

| | At e425284 | Now |
|---|---|---|
| No anchor, 3 gateways | 743 to 826 KB | 669 to 772 KB |
| No anchor, 12 gateways | 1,187 to 1,923 KB | 827 to 938 KB |
| One of 3 has the anchor | 327 KB | 28 KB |
| One of 12 has it | 334 to 428 KB | 29 to 154 KB |
| A gateway learns a week's committees, once | 3.0 s | **3.7 s** |
| The same after an anchor, beside a liar that hides it, once | 6.4 s | 3.7 s |
| `TestASurveyWorksOverANarrowLink`, once | 18.2 s | 9.5 s |

The last gain is probably from beginning with one node in place of two, and not from the scheduler.

## What went wrong on the way

- **Liars that failed and came back kept an honest source out for good,** once it had lost one page. The scheduler prefers the source that was asked longest ago, and they were always new. A source that was overtaken now goes first once in 30 s.
- **Waiting an interval to ask for anchors** let a quick liar lead a TypeScript member through all 739 handovers, where the test allows 600. `Hurry` now makes those questions due after the first page, and the member crosses 60 at most in three runs.
- **A lock around one goal's walk, and a transfer for each goal,** were dropped unbuilt. A forged goal holds the first, and 21 liars multiply the second.

One thing is worse, by reading. A liar that wins a page from the honest gateway, and then slows down, holds a walk of several pages for up to 30 s, or until the budget has a token. It used to cost eight of the honest gateway's pages.
The shared traces cover the scheduler. The walk's own rules have three like scenes in each language, and no shared trace.

## Members' reads as pulls of one piece

[This patch](prototypes/reads-as-one-piece.patch), on 3992faa, makes each read, and settlement's fetch of a new registry, a transfer of its own. Unlike [the first attempt](reads-as-pieces.md) it keeps the stream's window, refusals, seals and fallbacks. All of the client's tests ran once by frames and once by Connect, and four failed.

| Case | The race, once | One piece |
|---|---|---|
| Settlement beside two gateways of three that hang; 10 s are allowed | under 4 s | 8 s and **255 s** |
| A read of 64 KB, 6 gateways, 64 kbit/s | 33 s | 42 s, and **fails** |
| 11 gateways of 12 plead overload | about 39 s | **3 cases of 8 fail** |
| A call of 2 s learns that its gateways were replaced | passes | **fails**, since the patch leaves that rule out |

By reading, the cause is that a transfer remembers its sources, and one of a single piece ends before that is of use. A stream has hundreds at once. Each pays a token to learn that the same gateway hangs, and all spend the trickle on the same next one.
The race shares that among calls, and triples its wait for each copy. Those rules could be the transfer's budget, but they are most of the race, and the scheduler would then decide nothing. Saves need the race in any case, so the patch adds 141 lines and deletes none.

**So members' reads stay on the race, and so does their registry.** Most of its uses ask what the very gateway of a failed read can prove, which leaves no source to choose.

## Size

The method is that of [the first count](fetcher-traces.md#size). A search for repeats of five lines found six lists of imports, and three pairs that are alike only in shape. A search for unused names found `follow.Walk` and `follow.Order`, which are gone.

| | 8315baf | With this change | Of that, new features | Without those |
|---|---|---|---|---|
| Lines of `client` | 5,737 | 6,590 | 648 | 5,942 |
| Its named durations | 18 | 14 | 1 | 13 |
| Lines of `fetch`, `follow`, `catchup`, `pull`, `pages` and `rosters` | 3,162 | 4,702 | 542 | 4,160 |
| Their named durations | 41 | 44 | 1 | 43 |
| Lines of the TypeScript client | 4,172 | 5,466 | not counted | |

New features are whole files. In `client` they are anchor files, disclosures, identity, seeking by time, shards, restored outboxes and notice. Elsewhere they are the delivery of rosters, the chain of standbys, and the walk by pages, less the 76 lines that it replaced.
**Only the client's durations meet the aim, by either count.** This change took about 40 lines from `client`, and added about 240 to the code that fetches.
Half of that code is the nodes' fetcher and catch-up, which [stay as they are](fetcher-traces.md).

### A last search for code to delete

It found none, so **the aim of fewer lines stays missed.** These counts are of f96991a4, by the same method.

| | 8315baf | Now | Added | Of that, new features | The rest |
|---|---|---|---|---|---|
| Lines of `client` | 5,737 | 6,708 | 971 | 648 | 323 |
| Lines of the code that fetches | 3,162 | 4,748 | 1,586 | 581 | 1,005 |
| Named durations of each | 18 and 41 | 14 and 45 | | | |
| Lines of the TypeScript client | 4,172 | 5,539 | 1,367 | not counted | |

In `client`, deals and billing have 185 lines (disclosures, identity and seeking by time), anchors 64, restored outboxes 228, shards 95 and notice 76. Archives have none.
In the code that fetches, the walk by pages and anchors has 285, the delivery of rosters 140, the chain of standbys 117, and [waiting for archives](bugs/256-one-slow-read-ends-a-walk.md) 39.

- **Dead code.** `deadcode`, of golang.org/x/tools, finds only tests' aids unreachable in these packages. A search for repeats of four lines found no shared logic worth a function. A search of comments and names found nothing that is kept for old programs.
- **The registry** was read again. Its 38 lines make one call and verify the answer, and all would stay. The race chooses its gateway, in the same attempt as a proof of the tip or a failed read, except in one use of three lines. A transfer would only add code.
- **Reads** were not tried a third time. One transfer for a whole stream cures the second prototype's fault, which was to forget its sources. But that is the first prototype, which lost because it could not size a piece without a measure of the link.
  A design that answers both keeps the stream's window, and saves keep the race. It would replace only the 65 lines of `rotation.go`, and would need refusals, seals and fallbacks written a second time.

## A long and fast link

`TestANodeWithNoConnectionsFillsALongAndFastLink`, of [bug 115](bugs/115-long-round-trips.md), allows 13.2 s. To see whether any tuning could meet that, the window was opened fully as soon as the link was proven long.

| The fetcher, on the test's one seed | First block with its manifests | Level |
|---|---|---|
| As it is | 7.8 s | 19.2 s |
| The window is 32 MiB at once | 10.8 s, since the first range is 2 MB on a new connection | 18.4 s |
| And ranges are 16 KiB ([the patch](prototypes/wide-window.patch)) | 7.2 s | 14.2 s |
| And copies have no share and are never late | 7.2 s | 19.0 s |

So even with no window it misses by a second, and such a window would flood a narrow link. A column is asked for only once its block has its manifests, and the two pool mates' connections then need 11 round trips to open.
A cure needs columns that are asked for by height, or several connections to each mate, and also a window that opens as fast as TCP does. None was built, and the test is still expected to fail.
