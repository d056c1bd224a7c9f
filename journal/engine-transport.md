# What to keep of CometBFT, and what to put around it

Figures are single runs of 64 engines in one process, with real signatures and fsyncs, 20 KB blocks and a 200 ms interval, on a 32-core
Xeon shared with other work (load average 25 to 90, so CPU figures move by a fifth between runs). They are from 87f991f unless marked.

    go test ./internal/node/order -run '^$' -bench Committee -benchtime 64x

## The problem

A stock CometBFT node costs 2.9 CPU-seconds a block at 64 validators, and 14 in a full mesh (the design's figures; we did not run it
again). At five blocks a second that is half of the machine before any trade is checked. We aimed for 0.6. It also keeps a second
copy of history, and wants to be the only way by which a block reaches the ledger.

## One instance for each height

The first plan was one `consensus.State` for an epoch, with in-memory stores, rebuilt from the ledger's tip after a crash or a catch-up.
We dropped it on reading the source, before building it, so there are no figures for it:

- Every block would carry the last commit: 43 more signatures to send and check, and a median time that must keep rising.
- Verified blocks can be fed to it only one by one and in its own format, so catching up means a new instance anyway.
- The ledger can be on either side of the log's end-of-height marker, and each case needs its own repair.

Making each height the first of its own chain removes all three. Starting, restarting and catching up are one path, the log is deleted
with its height, and an idle dealer runs no instance at all. CometBFT's block becomes a function of our header and body, so we send
those and it never parses a peer's bytes. The price is starting an instance five times a second: 14% of one profile.

It also made committing through CometBFT pointless. A quorum of precommits *is* the seal, so we keep those votes from it, and it needs
no block store or executor. It still decides every prevote, precommit, lock and unlock.

## Checking votes

| | CPU-seconds a block, three runs each |
|---|---|
| Each vote as it arrives, until a quorum agrees (5ecda28) | 0.87, 0.96, 0.93 |
| Held unchecked until a quorum is there, then in one batch (chosen) | 0.73, 0.78, 0.66 |

We had guessed that a caching `crypto.PubKey` in the validator set would do. It cannot: hashing the set panics on any key type but
CometBFT's own. The vote sets are exported fields, though, so they get keys that accept everything while the hashed set keeps real ones.

## Results

| | CPU-s a block | Messages a block | Rounds a block | Longest gap |
|---|---|---|---|---|
| Healthy, in-memory links | 0.66 to 0.78 | 7,800 | 1.00 | 242 ms |
| The same with GOGC=400 | 0.50 | 7,800 | 1.00 | 231 ms |
| Over the node's TLS links on loopback | 0.80; 0.95 at e15db4a | 7,900 | 1.00 | 238 ms |
| 40 ms round trip | 0.79 | 8,100 | 1.00 | 233 ms |
| 512 KB blocks | 0.83 | 7,900 | 1.00 | 222 ms |
| Cut in halves for 5 s | | | | 5,224 ms |

**The target of 0.6 is met only with a larger GOGC.** In a profile at e15db4a, signatures were 31%, CometBFT's message loop 23% and starting
it 14%; allocation, within those, was 28%, at 72 MB a block. 7% went to a string that CometBFT builds for a debug line on every prevote.
Untried: sending votes to one collector, which would cut the messages thirtyfold but gives one more dealer the power to waste a round.

## What CometBFT made hard

- It blocks for good after 1,000 votes unless a reactor drains a private queue. We start a reactor with no peers and unsubscribe it.
- Its ticker interface names an unexported type. A generic type can implement it all the same, which gave us every timeout.
- Each log that it opens leaves two goroutines and a SIGHUP subscription behind, and only a log line hands over the object that can
  close them. Failed writes and panics surface only as log lines too. Tests pin all of this; read `machine/plugs.go` before upgrading.

## Our own mistakes

- **Gossip timed by the typical round.** With 30% loss and a bare quorum of 7, eight blocks took 56 s (7493559): lost messages lengthened
  the typical round, which delayed asking for them. Going by the fastest recent round, and asking a seat whose vote is missing, gave 8 to 17 s
  (e15db4a). That is still slow; the links are TCP, so we left it.
- **A vote that named seat 63 of 7 panicked** the dealer. The first test with a forger found it (87f991f).
- **A dealer that lost its log prevoted for no block** when its signer remembered a lock. The paper's locked dealers do that, but in CometBFT
  a polka for no block unlocks everyone, and the mixture can fork. No test saw it; writing out the safety argument did (ad23a4d). Before
  that, deleting the guard altogether had not failed the test either (479545c). The test now checks the votes, not only the outcome.
