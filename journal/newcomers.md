# What a newcomer stumbled on

The manual had been rewritten by authors who knew the system, so nobody knew whether a stranger could follow it. Tests show that its commands work, and say nothing of its sentences.

## The first reader

The reader was a model, which had not seen the project. It read no Go or TypeScript source and no journal until it had made its list. It did open the Makefile and `tools/dist`, because of stumble 1.
A model knows more of the field's words than most vendors or billing clerks do, so this list is a lower bound. No person has tried the manual.

At 7d3b8cf6, outside the checkout, it did these things:

- It built a release for amd64, checked the sums, and unpacked both the Debian package and the archive. It did not run `apt install` or the systemd units.
- It cloned a local git URL, installed both programs from the clone, ran the demo, and used the Go SDK and the TypeScript client from programs of its own.
- With the package's programs, it ran every command of the README's example, the tutorial and the three first pages. It took them from the package's own copy of the manual, and ran each page as one script.

**Every command of those five pages worked at the first try, and printed what the page shows.** Each page took 3 to 6 s. Two attempts to install the TypeScript client failed.
The rest of the list is about words. Its most common cause was a page that introduces *deal* with care, and then says *trade*, *position* or *key* as if those were known.

### Installing

| | Stumble | What was done |
|---|---|---|
| 1 | Only a comment in the Makefile said how to build for one processor. | The page gives `ARCHS=amd64`, and adds make and npm to what it needs. |
| 2 | The page had no step for the archive, and so none for a user without root or Debian. | It gives the commands. |
| 3 | It did not say how to depend on the TypeScript client. `npm install` of the git URL fails with `ENOENT`. `npm install` of the folder in a fresh clone succeeds, and the import then fails, since nothing has been built. | A new section packs the client, installs it and saves a trade. Its commands were run once, and no test runs them. |
| 4 | One sentence listed the release's files, and named none. | A table names them. |
| 5 | "The units" were not said to be systemd's, or where they go. | The page says both. |
| 6 | It did not say where `go install` puts the programs. | It does. |
| 7 | "The module's path is no real address", "links no database and no error reporting" and "to fix the SDK's version" each took two readings. | All three are rewritten. |
| 8 | The Go example did not say what it saves or prints, and its ledger was mentioned after the reader had entered `meter`. | The steps are in order. |

### The README

| | Stumble | What was done |
|---|---|---|
| 9 | *Controller*, *member*, *deal*, *gateway*, *grant*, *handover* and *authority* came before any explanation. | Each is introduced at its first use, or replaced by plain words. |
| 10 | The promises used the number 43 with no reason, and did not say what they assume. | A line before them gives both. |
| 11 | "Each order has a key": *order* had just meant the sequence, and *key* suggests a secret. | It speaks of a request, and of an idempotency key. |
| 12 | "'No such trade' rests on 43 signatures" could not be understood. | It is two whole sentences. |
| 13 | The example used *profile*, `sealed key` and `settlement` with no word about them. Its `verify` prints a warning of forgery, which the README did not mention. | Two sentences explain them. |
| 14 | What the tests need stood apart from the command that runs them. | It follows that command. |
| 15 | "Models made the journal's reviews", "a 0.4% chance a year" of what, and "at the peak". | All three are rewritten. |
| 16 | "Speed" says *whole deals* and *heard* before it explains them, and names a build by its hash. | This was left to that part's own rewrite. The glossary has both words. |

### The tutorial

| | Stumble | What was done |
|---|---|---|
| 17 | *Controller* and *trade* were never introduced, nor *position*, *block* and *cursor*. | Each is. |
| 18 | The first command prints "vault key", and each agent prints a bare URL. | The page says what they are. |
| 19 | "Old shares of the chain key could forge it" is the first thing that a new user reads about a receipt. The page said when that matters, but not what it means. | The page explains it. The message is unchanged. |
| 20 | `wait=120`, `after=0`, `--interval` and "the header" were not explained. | They are. |
| 21 | "None of them is lost" did not explain `--without none`, and nothing explained "Trades refused up to there". | The page explains each option, and the count. |

### The three first pages

| | Stumble | What was done |
|---|---|---|
| 22 | The vendor's page used *key* for the member's secret and for the order key. It sent an order key several steps before its rules said what that is. | The order key is introduced before its first use. |
| 23 | It did not introduce *authority*, *trade*, *position* or *cursor*. | It does. |
| 24 | Its rule 5 named `repeats`, `ended_by`, `cancel` and `void` and explained none. Rule 6 did not say where `{deal}` comes from. | Both rules are rewritten. |
| 25 | Admitting a member prints about 25 lines of keys, links and pins, on the vendor's and the office's pages. | The pages say that the reader can skip them. Keyholders need that output, so it stays. |
| 26 | The office's page did not introduce *trade*, *position*, *decree*, `--from 1` or `--ref`. | It does. |
| 27 | Its wait for the server never ends if the server fails, and the error is in a file. | It says where to look. |
| 28 | It said that every profile needs `office.toml`, and then gave one only to `settlement`, which it had not yet introduced. Its last link used the same file name for the server's config. | It says which profiles need the file here, and the link is renamed. |
| 29 | `--through` and `--still-without` were not explained, nor why July's position is 3, nor why a correction's `start` is not the deal's. | All three are explained. |
| 30 | "Only the old one has a trade that the ledger has lost since" and "which show no consent" were hard to follow. | Both are rewritten, and `monitor` is explained. |
| 31 | The operator's page did not introduce *member*, *trade*, `founding.key`, `/healthz`, `/readyz` or "quiet". `status` prints a dozen more new words. | It introduces them, and points to the glossary for those of `status`. |
| 32 | `may-stop` says "it takes 3 and 0 to spare". | The page explains that. The message is unchanged. |
| 33 | "A share of the key to all trades", "goes back in time", "vote twice" and `SealedNodeLockedOut` assumed the design. | Those rules are rewritten. |

### The glossary and the limits

| | Stumble | What was done |
|---|---|---|
| 34 | The glossary lacked words that the limits or the commands use: cooperative, signing key, read key, confirmation, plain trade, trade by name, watcher, cheater, victim, vault share, double vote, fork, proposer, an epoch's close, founding key, founding terms, reveal, voting key, grid, lab, workload, peak, quiet and siege. | It has them all. |
| 35 | The entries for binding, mark, order, slip, lease, birth, cover, road, slot and escrow could be understood only by someone who knew them already. | They are rewritten. |
| 36 | Four words in the members' sections had no word of the field beside them. The list of what a member needs left out block, share, quorum, round and chain key. | Both are mended. |
| 37 | *Repeat* and *settlement* each have a second meaning that their entries did not mention. | The entries do. |
| 38 | The limits do not link to the glossary, and use dealer, watch, taker, epoch, tag, slip, pin, scrub and pool with no introduction. Of the pages that were read, this is the hardest. | The glossary now has the words, and the page links to it. The page is still a dense reference. |
| 39 | These limits could not be followed even with the glossary: "A watch has no block confirmed", "Two offers with different terms under one key", "`find` lists what bears a member's tag", "`expired_offer` speaks for one key", "Beside 21 dead", "each such liar costs it", "losing seven", "With only 22 to 42 dealers", and the first of the faults that have no fix. | They are rewritten. |

### Seen on the way

- [What to buy](../docs/hardware.md) said that whole deals had not been run at the busy rate, and the README gave that run's figures. The page now links to the run.
- The usage line of `sealed statement` shows `--profile` and `--books` as if both were required, and that of `sealed deal offer` does the same with `--sell` and `--buy`. They are unchanged.
- `sealed audit` prints `handovers 1` for a ledger that is still in its first round. That was not looked into.
