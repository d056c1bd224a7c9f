# A manual of 51,000 words

At d155c83d, docs/ had 91,000 words by `wc -w`. Each fix had added its sentence to a specification, a guide and the
threat model. So a wire format stood in one paragraph with a timer that only this implementation has, and the runbook
explained mechanisms between its steps. The limit is now 55,000, which `TestTheManualStaysShort` holds.

## The rule

A fact stays in docs/ if a member, an operator or the authority acts on it, or if a second implementation must match
it. The arguments for safety and secrecy stay beside their formats.

| Kind of fact | Where it went |
|---|---|
| This implementation's timers, windows, allowances and orders of asking, with the four pages of `docs/internals` | `doc.go` of `client`, `gateway`, `gateway/pipeline`, `node`, `node/catchup`, `node/consensus`, `node/recovery`, `net/fetch`, `net/peer`, `rosters`, and packages under `protocol` |
| The index, the store's properties S1 to S16, and how each file is mended | `doc.go` of the packages under `storage` |
| The lab's fields, faults, liars and figures, and the search's checks | `doc.go` of the packages under `lab`, and of `cmd/sealed-lab` |
| The fine print of `settle`, of decrees' copies and of the console's panels | `doc.go` of `ops/settle`, `ops/authority` and `ops/console` |
| The tests behind each promise, and what they cannot show | [checking.md](checking.md#how-the-lab-checks-each-promise) |
| Remedies that are not built, and the small costs that liars can cause | [attacks-tried.md](attacks-tried.md#remedies-that-are-not-built) |
| What each make target covers | [ci.md](ci.md#what-each-target-covers) |
| Runs and arithmetic | [agent.md](agent.md), [office.md](office.md), [scrub.md](scrub.md), [spares-from-dealers.md](spares-from-dealers.md) |
| What a metric counts, and what a flag does | Their help texts, which had it already |

The guides, the glossary and the threat model were rewritten, and their second tellings cut. The specifications lost
most citations of tests, but for those of their numbered properties. The frozen list of promises, the known issues and
the figures of performance.md did not change.

## What that came to

About 26,700 words moved to package comments and 7,200 to the journal, and short summaries took the place of some.
So most of the 40,000 words that left docs/ were moved, and the project's prose as a whole shrank by only about 6,000.

The first plan gave the specifications 22,500 words. They kept 27,500, because formats and arguments could not be cut,
and so the guides gave up more.

## What is left

- The moved text is nearly word for word. Some repeats the comments on its constants, and its tables read worse as lists.

## A second reader

A model that was new to the project followed a trade and a handover through the code, with only the README and the
architecture page. It checked that each name and path exists, and read the code of a save and the comments of the other steps. These confused it, and are mended.

| Where | What misled |
|---|---|
| README | It used controller, gateway, handover, authority and grant without saying what they are. |
| README, limits | "250 bytes of every trade" holds only at the peak. A quiet ledger keeps ten times as much. |
| Paths | All six `handover/` paths led nowhere under `internal/`. They are under `protocol/`. `draw` and `custody` had no folder. |
| A trade, step 1 | It began at `Save`, but a member calls `Submit`. The vault key appeared only under handovers. |
| Step 4 | It read as if all 64 dealers get key shares, but a reserve does not. The reason for fetching columns was missing. |
| Step 10 | Nothing said how a trade is read once its key shares are erased. |
| A handover | "Each step is a note" was untrue of summons, erasure and the second split. `forget.go` erases only memory, and `custody` the disk. |
| Epochs | A dealer's move now begins one too, in a round of any length. |
| Missing | Archives, snapshots, shards and the consortium's decrees. |
| `node/doc.go` | It had an empty section, and the data folder's files ran on from the list of rules with no heading. |

It then compared seven guides with those of d155c83d.

- **Four sentences had changed their meaning or their place.** The runbook gave only a reset for a stolen key, though a node that is not locked out ignores one.
  It blamed the gateway with the most folders of spares, and not the one with the most spares. It seemed to put a node's old address among the seeds. A row of the clients' error codes stood outside its table.
- **Four promises had lost a clause** that stood among their tests: the proof of a double vote and a deleted folder (P4), what a denial does not say (P6), a trade hidden from its counterparty (P7), and what `apply` proves (P24).
- **About twenty reasons and limits** stood nowhere, or only in a package's comment that no guide linked to. They are back in a clause each.

34 packages had two package comments. Each now has one, in `doc.go`.

On a clean clone with empty module and build caches, `go run ./cmd/sealed demo` and then the README's example of use both ran as written. `.ci/run` was read and not run.
