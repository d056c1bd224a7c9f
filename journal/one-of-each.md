# The choice of gateways, and one of each small helper

## The problem

A review of d4cfc1f8 found that `client` was both the front door and the home of every rule against overload. A race reached into its
`Ledger` and its `Member`, so a reader could not tell which of their fields bore on the choice of a gateway. The same review counted about
nine doubling pauses, six signals, three caches and four pacers. None of the changes here was meant to alter behaviour, and none was timed.

## The choice of gateways

The races, the budget, the members' windows and a stream's congestion window moved to `internal/net/failover` in a9aabe98. That took `client`
from about 11,000 lines to 8,900, and the new package has 2,400. Ten files of tests moved with it, and `traces.txt` is unchanged to the byte.

The race needed three things of the SDK, and each had more than one possible seam.

| What it needed | Chosen | Not chosen |
|---|---|---|
| To ask for the roster when gateways turn a call away | The race reports a `Doubt`, and the SDK decides whether a check is due. | An interface for the roster would have brought rosters into the package. |
| State of the SDK's for each gateway: a fetch of committees, proven write-offs, and a semaphore | A map in the `Ledger`, filled at first use. Its few bytes outlast a gateway that is removed. | A type parameter on the gateway would have spread to every signature. |
| A member's timeout, first gateway and reports | A `Caller`, which is a value inside `Member`. | A pointer would have cost each `With` method a second allocation. |

The review also asked that arguments replace the context keys. They stay, but are now private to `failover`, except for the one by which a read
shows its seal. An attempt is a function of a context and a gateway in over twenty places, and most of those only pass the values through.

## One view of the roster

The newest roster was an atomic pointer, and the ordered one, the offered one and the number in force lay under the lock of the gateways' list.
They are now one immutable `rosterView`, whose steps are pure, and only `Ledger.learn` replaces it.

The first draft relisted the gateways before it stored the view. A caller could then have seen a new roster's gateways beside the old roster,
which the shared lock had ruled out. The view is now stored first, and `Ledger.Gateways` takes the view's lock.

The record of what the fetched roster's file holds stays apart, since it describes a file. The sharing of proofs of the tip was not merged with the office's.

## The helpers

| Helper | Now | What stays apart, and why |
|---|---|---|
| A sleep that a context ends | `retry.Sleep`, in place of four | The public `office` package has its own. |
| A doubling pause | `retry.Pause`, in place of nine | `ibft` keeps its gap as state, because another of its rules reads it. |
| A signal | `wake.Signal`, in place of eight | |
| A cache bounded by cost | `recent.LRU`, in place of the store's and the archive reader's | `recent.Map` is for small values, and has no list. `ledger`'s memo forgets by age. |
| A pacer | `pacer.Pacer`, as before | The scrub holds a rate of bytes, the archiver's loop adds a rest of its own to that pacer's, admission wraps `rate.Limiter`, and the lab's load keeps a schedule. To merge any of them would change when work runs. |

The old sleeps differed in one case: when the timer and the context ended together, two of them could report either. `retry.Sleep` always reports the context.
About ninety files had imported `net/follow` only for its `Sleep`.

A search for runs of six equal lines in the product's source found only imports, lists of fields, and pairs of calls with their checks of errors.
