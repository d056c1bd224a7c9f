# One judge of what became of a reference

## The problem

`Outbox.Has`, the agent's list of final codes, `Agent.send` and `deal.CheckAcceptable` each decided whether a trade might be saved. Each took "I do not know" for "no" in some case, and a caller that believed it traded twice: bugs 296 to 299 and 306 to 308.

## The options

| Option | Verdict |
|---|---|
| Teach each of the four about recovery and damage | The next state would be missed again. |
| Mark errors as doubtful, and keep their codes | Programs branch on the code, and so do HTTP statuses and exit codes. |
| Let only the ledger's time refuse an offer | It is safe, but every late acceptance would save a useless trade. |
| **The outbox judges, and changes the code of a refusal that it cannot prove** | Chosen. Only this was built. |

## The design

`Outbox.Fate` says unsent, in doubt or saved, with no network. Doubt is the zero value: it covers a draft, a damaged slip, a restored folder and a trade that recovery could not read. Whether a saved trade binds comes with its receipt.
A refusal of a reference that may be saved leaves the outbox as `unavailable` or as a `PendingError`, so `IsFinal` needs only the error.

## Wrong guesses

- "Unsent" seemed enough for `expired_offer`. But another call may be about to write its slip. The refusal must take that name first, which `Expire` does.
- Keeping an entry with a damaged slip in the queue seemed safest. It failed for ever, which made the agent treat a healthy ledger as down.
- Refusing every acceptance that had no record of its key also refused the true retry after a restoration. The first key that asks now takes a recovered acceptance.

## What it does not know

`Fate` takes a restored disk image at its word. So whatever gives a trade up asks `LearnFate`, which [looks the order's ID up](derived-ids.md).
