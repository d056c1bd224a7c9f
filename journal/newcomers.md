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
- The usage line of `sealed statement` shows `--profile` and `--books` as if both were required, and that of `sealed deal offer` does the same with `--sell` and `--buy`. They were mended later, as stumble 44 below.
- `sealed audit` prints `handovers 1` for a ledger that is still in its first round. It is stumble 45 below.

## The second reader

This reader was a model too, and had not seen the project. It read the manual after the first reader's changes, and read no Go or TypeScript source, no journal and no glossary until it had been through the pages below. It did look at the Makefile's target for a release.

At 5b42bab3, outside the checkout, it did these things:

- It cloned a local git URL and installed both programs. It built a release for amd64 from that clone, checked the sums, and unpacked the Debian package and the archive. It did not run `apt install`, the systemd units or the demo.
- It ran the README's example, the tutorial and the three first pages, each as one script, once with the clone's programs and once with the package's. It also ran the installing page's programs in Go and in TypeScript.
- It read the limits, the known issues, billing, the agent, the clients' and the operators' guides, salvage, the runbook and the changelog's upgrade steps.
- With the package's programs, it ran the commands of the operators' guide, the clients' guide and billing. It ran none of the runbook, of salvage or of an upgrade.

The runs with the package, and those of the two programs, came after it had opened the source for stumbles 44 and 45, and this entry.

**Every command of the five first pages and of both SDK examples worked at the first try,** and the reader met hardly a word there that had not been introduced. The reference pages were another matter. Their worst faults were not words, but passages that newer features had outdated, and examples that exit with 0 and show nothing. No test sees either.

### Wrong, or not possible to follow

| | Stumble | What was done |
|---|---|---|
| 40 | The runbook said that every trade is gone if 43 dealers lose their disks, though salvage recovers them. Its list of backups lacked the deposit, the audit keys and the office's database. | Both are mended ([bug 1440](bugs/1440-the-runbook-did-not-know-of-salvage.md)). |
| 41 | The runbook said three times that 22 dealers "open every trade", and the README says that they also need the audit key. | The runbook says what they get, and links to the threat model. |
| 42 | Billing's example of meter readings printed "These readings cover no deal", because the section before it had cancelled the only deal. The test of the guides passed, since the command exits with 0. | The two sections have changed places, and the example now lowers the deal to 30,000 Wh. |
| 43 | Four commands in the clients' guide and in billing failed with `controller: command not found`. A release does not have that program, and only a parenthesis hinted at how to build it. | Both pages say so before it is needed, or right after. |
| 44 | Four usage lines showed flags that exclude each other as if both were required: those of `statement`, `deal offer`, `genesis check` and `operator open-deposit`. | They show a choice, such as `(--sell \| --buy)`. The help works that out from the flags, so a new pair needs no step. |
| 45 | `sealed audit` printed `handovers 1` in the first round. The number is the epoch, so it counts the founding and every renewal. | The line says so. Printing one less, or calling it `epochs`, would have changed what scripts read, and disagreed with the JSON. |
| 46 | The clients' guide offered `sealed dev up` as another way to start, but its commands name members and folders that this does not make. Billing said only that its commands "follow clients.md". | Each page says what to run first, and the clients' guide says what to put in place of each name. |
| 47 | The runbook's upgrade spoke of "this build" without naming it, and did not lead to the changelog's steps before and after, such as setting an audit key. | It names the release, and links to those steps. |
| 48 | The agent's first commands read the token with no word of waiting for the agent to write it. Two links, from the agent to a member's upgrade and from the runbook to written-off trades, led to the wrong place. | All three are mended. |

### Sentences that could not be understood

| | Page | Stumble | What was done |
|---|---|---|---|
| 49 | Known issues | It gave no figures or link to the glossary. "Has its late offer", "serves reads with 21", "do not share one provider", "can cost an exit", "until the waits have grown", "look-ups also mark its orders", "streams can end as `unavailable`. Allow longer" and "each liar past the third can hold a roster" said too little, and *volume* had two meanings. This was the hardest page. | It has an introduction, and those lines are rewritten, most of them from their bugs' entries. |
| 50 | Limits | "Keeps the watches that it has", "keep deliveries by the deal's ID", "a stranger's copy of a tag", "unless one is of the history's last block", "pinned no later", "so do 22 honest dealers" and "right clocks beside liars". *Key* meant both kinds in one sentence. | They are rewritten. |
| 51 | Billing | "Former members cannot", after a sentence with two verbs. "An offer that has a replaced key", "takes grants", a database that "goes back", "the member's own half", "when the maker's own clock does", "they leave it over 8 s" and "the highest revision counts". It gave no reason for `="007"`, and used *void*, `repeats` and `ended_by` before explaining them. | They are rewritten. |
| 52 | The agent | The paragraph on accepting an offer twice held four cases in three sentences. "Has the ledger date it", "that there is none is the office's word", "with those", "all agents together drain" and "reading 3" were unclear, and *ticket* was not introduced. | The four cases are a table, and each row was tried on a running agent. The rest is rewritten. |
| 53 | Clients | "`find` tries every commitment", "add no hedges", "all must agree", "has won the race", "hold a receipt against", "unless it needs your word", "a quorum denies", "your token", "save that error's draft" and "pass one that no grant covers". *Binds*, *tag* and *shard* were not introduced, nor the reason for a bare `grep`. | They are rewritten or introduced. |
| 54 | Operators | It used *genesis*, *grant*, *card*, *seat*, *vault key*, *roster*, *anchor*, *column*, *heir* and *enact* with no introduction, and did not say what the audit key is for. "Hand out no other roster", "use up its number", "correct a wrong card by removing it", "needs that copy" and "lie beside the name in `key`" could not be followed. | They are introduced or rewritten. Removing a wrong card and admitting the right one was tried. |
| 55 | Salvage | It did not say what the vault key, the deposit, a part, a pool, a dealing or the mark is. "The last two steps also leave a ledger" read as the opposite of its meaning, and so could "a false folder". | They are introduced or rewritten. |
| 56 | Runbook | Its later sections were notes: "follow `from`", the phases of a handover, "name a `--ledger-time`", "allowing 2 withdraws it", "wait longer for a round", and a section on clocks that did not say when it applies. *Column* and *escrow* were not introduced. | They are rewritten. |
| 57 | README and first pages | The inbox's line has an unexplained number, ID and time, and `statement` prints two lines that the README does not show. On the operator's page, `submit` prints a `--ref` and the audit counts "certificates". "The package makes the users" could mean people. | Each has a sentence. |

### Left as it was

- The changelog's upgrade steps could be followed. They use *deposit* and *winner* without explaining them, and give no reason for `collect_votes` until a later section.
- `sealed --version` said `commit unknown` for the clone's programs and for the release's. The machine's Go had `-buildvcs=false` in `GOFLAGS`, and `tools/dist` does not override that.
- The limits and the known issues are still dense, and a reader needs the glossary beside them.
