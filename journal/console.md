# The console: whom to believe, and how often to ask

**Problem.** The console is for rivals who share a ledger, so it cannot live on one node and repeat that node's word. It also must not load 600 nodes.

| Option | Verdict |
|---|---|
| Scrape every `/metrics` | Not built. Operators keep that port private, and a handover's seats do not fit counters. |
| Follow the order and fold it, as `sealed audit` does | Not built. Exact and proven, but it starts from genesis and takes in every block. |
| `status.Survey` each second | Not built. It fetches 22 blocks and 64 registries each time, and one paused dealer holds it for 3 s. |
| Ask each process for its public status, and believe what 22 dealers say | Chosen. A survey runs only once 22 nodes tell of a later committee or decree. |

The highest height that anyone claims would let one liar mark all others as lagging, so the height is the 22nd highest. A node's lag is counted from
the height known *before* it was asked: standbys are asked every 5 s, and against the present height all would look late.

Dealers are asked in step, on the half second, because a handover's progress counts only when 22 give the same, and it changes with each block.

**Cost.** Watching 128 nodes with 64 dealers at 1,000 trades a second, with the page open for the last 40 s, `sealed console` used 3 s of CPU in 83 s
and held 91 MB (`ps -o cputimes,etimes,rss`; a 32-core Xeon, shared with other work). It has not been run against 600 nodes.

**Found by looking at screenshots.** A gateway's status counted `stale_epoch` as a refusal, so each handover drew a spike of refused
trades though none was refused. It now counts with "told to retry".

**Left.** The ledger's state forgets an attempt's seats when it closes, so a handover that is quicker than half a second shows only its outcome.

**The README's picture** is of `sealed console` watching `sealed-lab run --nodes 128 --dir D` at 800 trades a second, with 5% cheaters, five dealers killed and
two handovers, on a 32-core Xeon shared with other work. The first one showed a clipped row, because it was older than the style sheet.

**Later.** "What 22 dealers say" was wrong at the start, when the only dealers known are founders who may have lost their seats. The height now comes from a survey twice a
second, which no longer fetches blocks or registries or waits for a paused dealer. See [decrees](decrees.md).
