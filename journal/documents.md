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
- Where a package had its comment in another file, `go doc` now joins the two, and may print the first sentence twice.
- No second reader has compared the rewritten guides with the old ones, which `git show d155c83d:docs/PAGE` prints.
