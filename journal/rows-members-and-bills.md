# Suspicions about members and bills, and what came of each

Each was tried, or read where it says so, after 17d051ca. All verdicts are a model's.

| Suspicion | Verdict | Evidence |
|---|---|---|
| Corrections ignore write-offs | Fixed earlier | `TestCorrectionsWithALaterWriteOffAreIncomplete`. |
| `merge` continues another ledger's file, or merges into an empty one | Fixed earlier | `TestMergeLeavesNothingOutAndMixesNothingIn`. |
| A fast clock, or a proposer's slow one, gives a short period | Fixed earlier | By reading, [only a sealed block ends a period](period-ends.md). |
| A repeated midnight, `--zone localtime`, `--out -`, names such as `007`, a zero `--until` | Fixed earlier | By reading the guards, whose tests pass. |
| A returned trade stays unbilled, or changes a closed month | Fixed | [446](bugs/446-as-of-did-not-repeat.md), [447](bugs/447-a-refilled-office-forgets-a-return.md), [451](bugs/451-merge-keeps-recovered-trades-as-lost.md), [454](bugs/454-a-cursor-skips-a-returned-deal.md). |
| A signed roster that was never ordered misleads those who are handed its file | No wrong answer reproduced | On processes, with that file at both gateways, two members and settlement. The gateways did take its newcomer's trade. The newcomer was told that it binds nobody, settlement refused it, and nobody could trade with that name. |
| A member that has left gets no last statement | A limit | On processes it is refused, as a removed member must be. A grant's holder gets the right statement with `--member`. |
| An inbox's pages are unsigned, so an omission cannot be proven to others | A limit, not tried | The promise is of an honest office, and `find` shows an omission. Signing would be a feature. |
| A settlement's file is never wholly checked, or is edited unnoticed | The first was fixed earlier; the second is a limit | `TestEveryRunChecksEveryLine`. An editor [would have to forge checksums](settlement-files.md). |
| `settle --to 3 --out` fails for a gap at 4; a range that no grant covers exits with 0 beside a longer file | Not tried | Neither writes a wrong line. |
| An expired offer becomes a deal; a saved trade is called not taken | Not reproduced | The tester's cases and their controls, on processes. |
| A failed acceptance is said to stand | Not reproduced | On processes. The entry no longer fails during the outage, so the case was run with the gateways back first. |
| A follower takes withheld blocks for an idle ledger | Fixed | [456](bugs/456-withheld-blocks-passed-for-idleness.md). |
| `submit` of a large trade fails on a slow link | Fixed in part | [458](bugs/458-a-large-trade-over-a-slow-uplink.md). |
| The rest of 230, and of 212 | Open | [459](bugs/459-hung-dealers-outlast-a-stream.md), [460](bugs/460-pleas-of-overload-hold-a-roster.md). The 8 and 25 s that a member needs to leave a gateway while all others decline it remain a limit. |
| The rest of 208: padding stretches a stream past nine minutes | Not reproduced | In simulated time, two gateways of three added 2 MB to each part, at 64 kbit/s. `Find` over 1,024 trades took 20 to 23 s by frames, and 47 to 49 by Connect. The first report was of a settlement, and its program is lost. A liar can always send packets. |
| The rest of 62: dribbling liars hold a reader that needs key shares | Only a read that cannot succeed | With 22 honest key shares, 21 liars caused no slow query. With 21 they caused 22, before the same failure. Ex-dealers alone were not tried. |
| The rest of 131: a block from mid-epoch ends a command's walk | Not reproduced | In simulated time, 150 epochs behind, one node of four gave such a tip after 0, 1 or 2.95 s. Each survey reached the present. |
| `--lost N` is only a count, so N recovered trades can hide N new write-offs | Not tried | By reading it is so, for a caller that keeps an old `--lost`. |
| A CSV that e4252846 began has both `007` and `="007"` once it is resumed | A cost of [342](bugs/342-settled-names-become-numbers.md), not fixed | A tester showed it on processes. The changelog's step for parsers now says so. Refusing the file would stop a running settlement. Going on with bare names would keep 342 in it, and a merge of old and new shards would still mix them. |
