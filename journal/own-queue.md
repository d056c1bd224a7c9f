# A gateway refuses only for its own queue

## The problem

One window decided both how much was with the dealers and who was refused. It closed to the rate times a target, and the rate is the window over the delay. So while the delay was over the target, each round trip shrank both, down to 64 places ([bug 258](bugs/258-the-window-closes-on-fixed-costs.md)).

The two are now apart, in [one pure step](../internal/gateway/admission/controller.go). [The specification](../docs/spec/overload.md#the-gateway) has its rules.

All figures are single runs on eight cores of a shared machine, unless a count is given. *The model* is that of package `admission`'s tests. *The crawl* is a whole cluster in simulated time that can carry 465 trades a second, with trips of 4 s at any load, and is offered 950. Its figure is the trades saved from second 20 to 40, of 9,300.

## The options

| Option | Result | Decision |
|---|---|---|
| The window as it was | 551 to 1,629 in the crawl, in an earlier study | Replaced |
| A fixed credit of 3,072 trades, and no batch while the kernel holds unsent bytes | 7,032 to 8,862 in that study's prototype. Without the sockets' sign, `twice` fell to 52% | Not built. By reading, one silent dealer's socket would hold up every batch. The sign exists only on Linux, and not in simulated time |
| That credit, and the old window whenever the uplink is full | 95% in `twice`, in the same study | Not built. It keeps every old device, and leaves seconds in flight for a change of roster to waste |
| **A limit in flight from the acks alone, and a queue behind it** | Below | Chosen |

A delay cannot by itself tell a queue from a slow path. The limit therefore treats a late answer as a queue, and lets the next trip refute that, or a probe. That is safe only because a low limit no longer refuses anybody: the queue behind it can fill a higher one at once.

## What went wrong on the way

| Form | What showed | Change |
|---|---|---|
| The rate is the places in flight over the answer's time | A narrow link's token bucket passed 8 trades in 10 ms. The limit stood at 1,290 on a link of 190 a second | No answer counts as quicker than a beat. The start is 384, and fades to 192 |
| Two late trips mean a fixed delay | Lost packets on a full link passed for 1.2 s of it, and batches then came in lumps of 3 s | A rise under 2 s is checked by a probe |
| One late answer sets the rate | After a hiccup of 1.5 s the limit was 93, at a load of 2,000 a second | The first late trip halves it at most |
| A probe is one tiny batch | Where a batch costs the dealers as much as 300 trades, the limit fell to its floor: 9% of what full batches carry, in the model | The probe is three batches, as many as a full path has: 58% |
| Two batches on a full path, not three | 86% where answers come in lumps, against 99% | Three |
| Portions and probes of 8 to 10 trades | They have no reserve and make one trip. Where only larger batches took 0.85 s, the model saved 6% for good. **This form was committed, and found by reading** | At least 17 trades: all is saved |
| On a slow path, the limit doubles from where it fell | 2,710 and 3,254 in the crawl. Batches were mostly trades whose senders had left | It starts from a full batch, and those trades are dropped first: 5,900 to 9,014, in seven runs |
| At most three batches on any slow path | 6,144 to 7,949, in four | Undone |
| A slow path's window closes early, at 4,608 | 4,935 to 7,344, in six. The queue ran dry, since a refused member halves its own window and needs several trips to open it | Undone |
| A window of 8,192 there | 6,545 to 7,762, in six | |
| That, and a refused member waits half a trip | 5,482 to 8,386, in six | Kept, though the gain is within the noise |
| A window of 16,384 | 7,168 to 8,865 in six, and then 6,144 in three of five. A quiet member's median wait rose from 11 to 13 s | Kept |
| That, and full batches leave a quarter of a trip apart | 6,144 to 9,216 in ten, with a mean of 7,654 against 7,570 | Not kept, since it shows no gain |
| The fixed delay drifts up with prompt answers | It helped one case of the model, and broke another test | Undone |

**The crawl's limit of 6,200 is still missed in about one run of four,** each time with exactly six full batches in its 20 s.

The wrong guess behind the rows on refusing was that a refusal is harmless once batches are full. On a slow path it costs the member several trips.

Several constants were chosen so that the model's older tests keep their limits: the window's 1.75, its decay of a sixteenth, and the five thirds. Those tests pass narrowly, and neighbouring values fail one or another.

## Real processes

The clients of the whole scene `twice-no-roster` ran 10 to 36 s late on these cores, so it measured them. These rows are half of it: two gateways with the same links, and 1,500 clients that are not aged. The capacity is taken as 750 a second, and the figure is the worst 10 s.

| Build | `twice-no-roster` | `twice` |
|---|---|---|
| Before | 42% | 87% |
| Room to queue of 0.5 s | 75% | 85% |
| Of 0.25 s | 79% | 87% |
| Of 0.2 s and twice the fixed delay | 75 and 74% | |
| That, with portions of at least 17 | 70 and 80% | |

From second 20 on, a run of 45 s had 99%. So [bug 834](bugs/834-a-change-of-roster-in-an-overload.md) is smaller, and not cured.

| Other runs | Before | After |
|---|---|---|
| `dip`, whole: the worst p99 | 10.4 s | 11.0 s, with an earlier form |
| `dip-no-roster`, whole | Not run | Passed, with an earlier form |
| `cpu`, for 30 s | Not run on these cores | 77% of 1,585 a second |
| The promise check's `overload`, 7 dealers and 100 controllers | Not run | Held, with 18,556 saved |
| The same with 40 controllers | Broke, with 72% | Held with the first form, at 5,627 saved. The last form saves 6,407 and refuses nothing, so the scene stops as no overload |
| `burst` at 0.16, 7 dealers: p99 | 2.0 s | 2.5 s. The load itself was 1.8 and 2.3 s late, and the builds differ in more than this |

## What it costs

- **An overload's first seconds let more in.** When a link falls from 1,000 to 100 a second under a load of 700, the model takes on 1,169 trades, where the old window took under 700. Only 330 reach the link.
- **Dealers whose time goes on batches as such get three or four at once,** and not two. A batch waits up to 4 s at dealers that take a second over each, against 2 s.
- **A new gateway needs a few trips to open.** At 300 ms it carries 18,000 a second from its first moment, and 20,000 after a ramp.
- **A probe idles the path** for about one part in 32 of an overload.
- **One member's backlog could fill the open window,** and shut quiet members out once it closed. An independent tester, a model, found that.

The ceiling of one gateway is no lower. Six full batches bounded it before too, and only two once acks took over a second, which is 1,707 trades a second at 1.2 s and 1,365 at 1.5 s. The old window's model left those bounds out, and so showed 20,000 and 3,000. The model now has them, and carries 4,000 and 3,000.

Nothing here has run on separate machines, or at the grid's rate.
