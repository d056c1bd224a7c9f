# The agent

**The problem.** A controller in Python had to run the `sealed` command for each trade, at 0.4 s of CPU and 90 MB with 40,000 members. And `submit --ref` kept nothing while the ledger
was out of reach, so a trade that was made in an outage was gone after a reboot. Both showed when the ledger was tried as a cooperative would use it.

All figures here are single runs on eight cores of a machine that had a load of 90 to 200 on 32 cores.

## A queue above the SDK's outbox

The SDK's outbox holds signed drafts, and a draft needs the counterparty's keys in force, which only a quorum can name. Drafting offline from the roster at hand would work, but an offline
draft could not be told from one that a gateway has seen, so nothing could ever be withdrawn. The agent therefore queues the request, which is a name and a body, and each attempt is an ordinary
`SubmitTo` under the caller's key. That costs two more syncs for each trade. In return the agent has no logic of its own for saving once. Removing a saved entry needs no sync, and a queue
that is restored from a backup is recognised by [the marks on the ledger](restored-outboxes.md).

A refusal is written to the entry before any caller hears of it. Otherwise a crash could revive a request that its caller had given up. An error that leaves a trade in doubt is never final, whatever its code.

A queued request is answered with 202. A 503 would keep a careless caller from taking it for saved, but would make another retry a request that has no key, and so trade twice.

## Draining without a flood

After a long outage every agent has a backlog, and all learn at once that the ledger is back. `TestAFleetDrainsWithinHalfOfTheGridsPeak` runs 100 real queues of 16 trades each in simulated
time, against a stand-in for the SDK that never sheds. The figures are multiplied by 400. The grid's peak is 20,000 trades a second.

| Schedule | Attempts a second in the outage | Trades in one instant | A second, in the worst 10 s | All saved after |
|---|---|---|---|---|
| Send all, 16 at a time | 1,958 | 600,000 | 64,000, which is all of them | 0 s |
| One at a time | 1,958 | 40,000 | the same | 4 s |
| One at a time, with backoff and jitter | 1,326 | 22,000 | 41,680 | 54 s |
| A share of 10,000 a second, with no backoff | 1,847 | 37,600 | 12,240 | 84 s |
| That share, with backoff (chosen) | 1,329 | 14,800 | 9,560 | 123 s |

Backoff with jitter spreads only the start. An agent that has started sends four trades a second, so the rate itself must be bounded. The roster says how many agents there can be, so a share needs no
coordination, and a small cooperative drains at once. A rate that grows while answers are quick was not built: a fleet of those stops growing only when the ledger is slow, and new trades would pay for that.
The price is that a member with 1,000 queued trades takes 67 minutes even if it alone was cut off, unless it sets `--drain-rate`.

The 14,800 are the probes that are waiting inside the SDK as the outage ends, two for each agent at most. While one waits, the SDK redials about once a second from [its budget](../docs/spec/overload.md#the-client),
which the table does not count. No fleet of real agents has been run against a real cluster.

## Memory

The aim was 60 MB with 40,000 members. The first guess was that the two rosters of a profile would decide it. They decide the start, but 96 callers with bodies of 64 KB took more. These runs have 4 dealers.

| | Peak at the start | Peak under load | CPU for a trade of 64 KB, with 96 callers |
|---|---|---|---|
| As first written | 81 MB | 99 MB | 12 ms |
| `GOGC=25` alone | 71 | 71 | 14 |
| Strict JSON compared piece by piece, alone | 65 | 97 | 11 |
| Both | 50 | 62 | 16 |
| That comparison, and a soft limit of 36 MB | 45 | 53 | 34 |
| That comparison, a limit of 38 MB, and requests admitted by their size (chosen) | 43 | 46 | 16 |

Strict JSON had copied a roster's 8 MB once to look for a byte order mark, and written it out whole to compare. Every program that loads a roster gains from that change.

The test later reached 61 MB on a busy machine. Eight copies of it at once, on eight shared cores with `GOMAXPROCS=32`, all failed while saving bodies of 64 KB.

| | Peaks | CPU for a trade of 64 KB, with 96 callers |
|---|---|---|
| The soft limit alone | 74 to 84 MB | 14 to 17 ms |
| With `GOGC=25` | 65 to 80 | 12 to 15 |
| With one core | 47 to 51 | 9 to 11 |
| With two cores (chosen; 16 runs) | 49 to 52 | 8 to 11 |

One core saved 26 to 40 such trades a second. Two saved 40 to 49, and 14 to 49 in a later set. Run alone on 24 cores, the test saved 68 a second with the cap and without, but its peak rose from 45 MB to 49.

## Size

The aim was 25 MB. The first build took 25.5 with its symbols, although [the SDK had shed Pebble](releases.md). Leaving out the progress bar's library, a wrong guess, gained nothing.
The cause was kong: it finds methods by reflection, so the linker keeps every exported method. With the standard `flag` package the build takes 21.7 MB, and 15.3 stripped.

## The description

Huma derives the OpenAPI description from the handlers' types, and validates requests by it. It still went wrong once: it took the fields of an embedded pointer for required, so a generated
client would have refused every record that is no energy trade. The tests now hold real answers against the description.

## The run behind the guide's figures

A release's agent takes 15 MB on disk for amd64, 14 for arm64 and 13 for 32-bit ARM. With its symbols, as `make build`
leaves it, it takes 22 MB. Among 40,000 members it starts in 0.4 s of CPU, and took at most 51 MB of memory in the run
below. It sets Go's soft limit on memory by the roster's size, unless `GOMEMLIMIT` is set. It uses two cores at most.

| Body | Saving: median | Saving: the agent's CPU | Reading: median | Reading: the agent's CPU | Saved in a second, with 96 callers |
|---|---|---|---|---|---|
| 100 bytes | 202 ms | 12 ms | 45 ms | 3 ms | 64 |
| 2 KB | 196 ms | 10 ms | 41 ms | 3 ms | 55 |
| 64 KB | 196 ms | 14 ms | 44 ms | 5 ms | 16 |

That is one run of `go test -v ./cmd/sealed-agent -run 40000 -dealers 64 -trades 16`. The agent and all 64 dealers
shared eight cores of a busy AMD EPYC, which bounds the last column. The agent was not held to two of them in that run.
The ARM builds have run the examples under emulation only.
