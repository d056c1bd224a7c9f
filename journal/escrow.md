# Escrow in the place of refreshes

## The problem

A winner that missed its handover was dealt nothing. Its one remedy was a refresh: a new epoch for the same seats, which took the keys of whoever was absent then.
Liars could ask for one too, so refreshes had rests, a ration, a paused draw, a note `unreachable` and probes. Each rule answered one bug, and together they left five open:
[51](bugs/51-a-third-loss-of-keys.md), [52](bugs/52-a-dealer-waits-behind-a-draw.md), [111](bugs/111-slow-to-resume-after-a-missed-draw.md), [114](bugs/114-refreshes-lengthen-a-return.md) and [153](bugs/153-a-cut-that-moves-to-and-fro.md).
Shorter rests gave liars 240 epochs in a round, and longer ones stopped saving for two minutes.

## Options

| Option | Verdict |
|---|---|
| Deal to a standing key of each node | A discarded disk would open every epoch that it won, with no alarm |
| Bivariate re-sharings, from which peers recover a share | 2.3 MB for each handover, by arithmetic |
| A note that changes one seat's keys | Every verifier must learn of it, so it is an epoch by another name |
| Let 22 requests call a draw | 22 seats without keys can order no request, losses add up through a long round, and a lying gateway buys a new throw every 15 minutes |
| **[Escrow](../docs/spec/handover.md#escrow)**, a twin of the secrets beside the key file, and one renewal of the same seats in 15 minutes | Chosen. It fills bytes that were zeros, and no client changes |

## What the first design got wrong

A model that had not written the prototype attacked it, and found these. Each is now a planted flaw that a test catches.

| Flaw | Effect | Mend |
|---|---|---|
| A wiped dealer voted as soon as it had its blocks | Three wipes in a row lost a trade | The debt of columns |
| The proof of e did not cover the re-sharing | An old key file and 21 liars gave the vault key, with no alarm | It covers it |
| A late key that did not decode was taken for the identity | 195 of 256 flipped bits made a release public | Both ends refuse it |
| A peer counted as heard before its release verified, and kept its release for good | One bad message left a seat without shares | A seat asks for what it lacks, and a release is made anew after 10 s |
| The pad did not depend on E | Two dealings shared a pad | It does |
| Escrow followed the version in force | After an upgrade, zeros would convict 22 honest dealers | It follows the version that dealt |

## Choices made in building it

- **The debt is a file beside the mark.** A field would have changed the mark's format. Builds of version 1 would take that for damage and write over it, where they must refuse to start.
- **Any node that starts below its watermark owes,** with or without its secrets, and up to the block at which it catches up. The watermark alone would miss the batches that it had acknowledged, and that were ordered while it was down.
- **A late offer waits for no column.** Saving needs the seat's delivery key at once, and the status shows missing columns anyway.
- **A voter refuses a version-1 request only 64 times at a height.** Dealers may be locked on such a block when they are upgraded.
- **A ledger of version 1 has neither escrow nor refreshes.** A keyless seat there votes, and waits for a draw. Keeping the requests would have kept the five bugs and their code.

## Results

| | Before | After |
|---|---|---|
| Extra epochs that liars can cause in a round of 15 minutes | 49 | 0 |
| The scenes of bugs 51, 52, 111 and 153 | 12 to 117 s | Each within its limit of 10 s |

The price is that a seat which is stolen, or loses both copies of its secrets, stays faulty until the next handover. That is 15 minutes at most, or the authority's call, where a refresh took seconds.
[These tests changed](escrow-tests.md).
