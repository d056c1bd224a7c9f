# 780. Version 4 in TypeScript, and in the promise check

## The problem

Version 4 changes the bytes of a trade, and moves the decision whether an order is new from a file to the ledger. The TypeScript client had no keys for orders at all:
a caller that lost its draft could only send the trade again. It also proved the tip before each save by name, and its `member.ts` was one class of 600 lines with over 20 fields, in which the new rule had no place.

## What was built

`member.ts` was split first, with no change of behaviour, and the old suite passed on the split alone. The parts are `calls.ts` (gateways and retries), `proofs.ts` (one gateway's proofs), `rosterview.ts`, `reading.ts` and `saving.ts`.
Version 4 then added `headers.ts` and `orders.ts`, and touched neither the choice of gateways nor the ladder of a read, but for the reader's key.

The keyed form was written from the formulas, before Go's vectors existed, and matched its splits and openings at the first run. The rule was written from `spec/order-keys.md` and the study's prototype, and then compared with Go line by line.

## What a second implementation found

| Where | What |
|---|---|
| Go, by reading | `Place` read the list of old references twice: once for the key, and after the tip for whether a list exists. A list that was written between the two would let an old reference be saved again. TypeScript reads it once for each call. |
| TypeScript, by comparing | An order to a counterparty's new address was called `replayed` if the roster at hand was too old to know that address. It now proves the tip before it calls an address unknown. |
| TypeScript, by comparing | A call that split again after `stale_roster`, and then got the receipt of its own first split, called that a repeat. It now remembers all its drafts. |
| TypeScript, by a test | A mark in the list has 12 bytes, and 16 were guessed. The list's bytes were described only by Go's code. |
| The specification | A key in quotes is defined by "the escapes of Go". TypeScript needs a regular expression for Go's string literals, and Go's way of quoting for the old spellings. A test holds about 50 keys to one ID or one refusal in both clients. |
| The specification | A block gives no length for its body, so its seal cannot be reached without parsing every kind of note. The seal is taken from the block's end instead. It signs the header, so a wrong cut can only fail. |

## Choices

| Option | Verdict |
|---|---|
| `submit(to, body, { key })` | Not built. A misspelt or undefined option would save with no key, in silence, and its retry would double. `place` refuses an order that has none. |
| Refuse every member from before version 4, since this client never had references | Not built. Its profile may have been used by the command, and such a member could never use order keys. Reading the list takes 80 lines. |
| Keep `roster.parties(author, to, roster)`, and add the author's read key as an option | Not built. Existing callers would skip the new check, and bind a trade that settlement refuses. It takes the whole trade now, so they fail to compile. |
| Share Go's file `roster-starts` | Not built. A page has no files, and the search costs about log₂(height) calls for a card, once in a process. It is a stated limit. |
| `submit` by name fails if the name's key is replaced meanwhile, as before | Not kept. With no tip before a save, a running member would meet that after every replacement. It proves the first draft absent, which is final under a later roster, and makes a new one. |

## The promise check

Its controllers saved drafts, so it would have passed without running the rule at all. Now three trades in four are orders, and one key in five has no time. One saved order in twenty is sent again with another body, or withdrawn,
and the judge requires `replayed` with the trade's own position. A new forgery shows that the judge notices if it is not. Drafts stay, since `Prepare` and `Save` are still documented.

`replaced-key` used to wait 3 s before it retired a key, because a trade in flight would rightly bind nobody. No such trade can be saved now, so the wait is gone, which makes the scene stricter. No limit of any rule changed.

The short form held, and so did nine longer scenes at 7 dealers, among them `replaced-key`, `changing-rosters` and `kill-the-agent`. **`overload` broke P49 in its one run:** it saved 4,752 trades, which is 72% of a capacity of 6,624, where the rule asks for 80%.
d4cfc1f8 held with the same seed, at 7,124 of 8,481, or 84%. Both ran on four cores of a machine whose load average was about 55, and the new build was slower from the first second, before any call was repeated. The cause is not known.
