# The numbered bugs

Each numbered bug has a file that gives its status, who found it, its cause, the fix and the tests. This index lists them by component. The components are
model-labelled from the titles, and a bug that touches several is listed once.

A status is **fixed**, **fixed in part**, **open** or **a limit**. A limit is a bug for which no fix exists. The [known issues](../../docs/known-issues.md) and
[the limits](../../docs/limits.md) say what the unfixed ones mean for users. Bugs from before the numbering are in [bugs.md](../bugs.md).

After you add a bug, or change a title or a status, write the index anew:

```sh
go test ./docs -run TestTheIndexHasEveryBug -update
```

A new bug appears under a last heading, "Not yet sorted". Move its row to any place under its component, and run the command again.

## Ordering and the ledger's clock

| Bug | Title | Status |
|---|---|---|
| [1](01-crash-after-a-double-vote.md) | A liar's double vote and one honest loss of power stopped ordering for good | fixed |
| [6](06-old-folder-signs-twice.md) | A dealer on an old folder, or a wiped founder, signed twice, and the order forked | fixed |
| [23](23-liars-in-a-row-take-keys.md) | Liars whose turns came in a row took honest dealers' keys | fixed |
| [49](49-slow-after-a-partition.md) | After a long partition beside liars, saving takes far more than 10 s to resume | fixed |
| [50](50-one-slow-clock.md) | One slow clock beside 21 silent dealers all but stopped saving | fixed |
| [53](53-a-check-that-outlasts-its-round.md) | A liar's proposal took the next honest turn too | fixed |
| [101](101-locked-dealer-on-an-old-folder.md) | A locked dealer on an old folder, beside 21 silent liars, stopped ordering | fixed |
| [103](103-many-wrong-clocks.md) | More than 10 wrong clocks beside 21 silent dealers stall saving | fixed |
| [112](112-a-kill-loses-a-new-record.md) | A kill and a loss of power lost a new signing record, and ordering stopped | fixed |
| [153](153-a-cut-that-moves-to-and-fro.md) | A cut that moves between two groups stops saving for up to two minutes | fixed |
| [154](154-timeouts-spent-on-the-dead.md) | Beside dead dealers, saving took up to 39 s to resume after the network healed | fixed |
| [180](180-timeouts-grow-too-slowly.md) | A very busy committee waits a minute for its timeouts to grow | fixed |
| [197](197-statuses-over-slow-links.md) | Over very slow links, 64 dealers send more messages than a quick committee | fixed |
| [198](198-a-liars-long-turn-after-a-partition.md) | After minutes of partition, a liar's long turn can delay saving for over 10 s | fixed |
| [199](199-liars-kept-the-waits-down.md) | Liars kept the waits from growing, and no trade was saved for minutes | fixed |
| [200](200-a-fetched-closing-seal-was-kept-quiet.md) | A dealer that fetched a closing block told nobody | fixed |
| [202](202-limits-that-cometbft-met.md) | The new engine misses four limits that CometBFT's met | fixed in part |
| [203](203-a-lock-whose-block-nobody-had.md) | After a loss of power, a liar's lock cost honest proposers their turns | fixed |
| [207](207-a-lost-watermark-follows-a-standby-into-its-seat.md) | A lost watermark follows a standby into its seat, and stops saving beside f silent dealers | open |
| [215](215-liars-that-pass-for-dead.md) | Liars that passed for dead grew the waits to 3 s | fixed |
| [249](249-distant-seats-stayed-benched.md) | Distant seats stayed benched, and liars got longer turns | fixed |
| [280](280-a-fast-clock-spins-an-idle-ledger.md) | One fast clock made an idle ledger seal 15 empty blocks a second | fixed |
| [470](470-votes-were-not-relayed.md) | Beside f faulty dealers, a few missing links stopped ordering | fixed in part |
| [471](471-a-liar-backdated-receipts.md) | After a quiet spell, a liar could date a block back to the last one | fixed |
| [472](472-a-liar-put-off-an-idle-ledgers-draw.md) | A liar could put off the draw of an idle ledger that is dated ahead | fixed |
| [474](474-a-second-partition-ends-in-a-long-turn.md) | After a second partition, a liar's long turn can delay saving for over 10 s | fixed |
| [507](507-an-urge-that-cannot-be-sealed.md) | An urge that could not be sealed spoilt every proposal | fixed |
| [600](600-slow-clocks-backdated-receipts.md) | A slow clock backdated receipts beside a dead dealer, or after a blackout | a limit |
| [800](800-a-record-that-was-put-back-still-abstained.md) | A signing record that was put back did not end the abstention | fixed |
| [925](925-late-mounts-forked-the-order.md) | Volumes that were mounted late forked the order | fixed |
| [926](926-two-backups-ended-an-abstention.md) | A second backup ended the abstention that the first had begun | fixed |
| [955](955-a-stand-in-took-the-votes-of-a-running-dealer.md) | A stand-in for the watermark took the votes of a running dealer | fixed |
| [957](957-a-true-folder-from-the-last-epoch.md) | A true data folder that returns after a handover counts as lost | open |

## Batches, shares and reads at the dealers

| Bug | Title | Status |
|---|---|---|
| [7](07-old-folder-serves-revoked-grant.md) | A dealer on an old disk served a revoked grant, with no liar | fixed |
| [8](08-answers-while-behind.md) | Liars made a returning dealer answer while it knew that it was behind | fixed |
| [20](20-a-flipped-bit-gives-the-vault-key.md) | One flipped bit at an honest dealer gave 21 liars the vault key | fixed |
| [28](28-hidden-dealers.md) | One member and silent liars stopped every read by ID, and settlement | fixed |
| [29](29-trades-in-doubt.md) | Cheaters and one silent dealer crowded out honest trades | fixed |
| [41](41-miscomputed-split.md) | An honest controller's miscomputed split got a receipt, and its draft was dropped | fixed |
| [45](45-unordered-batches-stay.md) | A lying gateway fills dealers' disks with batches that are never ordered | fixed |
| [62](62-dribbling-liars.md) | Each liar could add 3 s to a read | fixed |
| [63](63-burst-of-bad-shares.md) | A burst of bad shares has dealers refuse an honest gateway | fixed |
| [67](67-places-for-certificates.md) | A lying gateway filled a dealer's places for certificates | fixed |
| [88](88-missed-seal.md) | The honest holders of a trade cannot serve it if they missed its seal | fixed |
| [89](89-dealers-that-were-away.md) | Dealers that were away when a trade was saved could not serve it | fixed in part |
| [91](91-a-dealer-that-missed-a-handover.md) | A dealer that missed a handover has no vault share to serve with | open |
| [93](93-cut-off-dealer-serves-revoked-grant.md) | 21 liars and one dealer that is cut off serve a revoked grant | a limit |
| [100](100-unpaced-doubt.md) | Liars and one overloaded dealer made saving collapse | fixed in part |
| [119](119-a-write-off-that-was-never-ordered.md) | A write-off that was heeded but never ordered made dealers give a batch up in silence | fixed |
| [133](133-liars-sign-for-bad-shares.md) | Liars sign for shares that are bad, or that they do not keep | a limit |
| [142](142-ex-dealers-serve-a-revoked-grant.md) | The last committee served a revoked grant | fixed |
| [201](201-a-repeated-delivery-fetched-again.md) | A repeated delivery had dealers send spares without bound | fixed |
| [213](213-an-unchecked-column-chose-the-supplier.md) | A column that nobody checked made its sender the preferred supplier | fixed |
| [228](228-repairs-took-the-slots-of-spares.md) | Repairs could take every slot that live batches need | fixed |
| [267](267-full-disks-used-up-a-gateways-quota.md) | Full disks used up a gateway's quota at the healthy dealers | fixed |
| [270](270-a-receipt-for-a-lost-batch.md) | A batch that dealers had lost got a receipt | fixed |
| [275](275-a-waiver-with-no-search.md) | Wipes destroyed healthy trades that were written off | fixed |
| [371](371-winners-that-missed-the-closing-served-nothing.md) | A threshold of winners that had missed the closing served nothing | fixed |
| [533](533-spares-without-their-manifest.md) | Spare columns were of no use after two renewals | fixed |
| [583](583-wipes-destroyed-spares.md) | Wipes by the runbook destroyed the spares that an absent dealer needed | fixed |
| [601](601-slow-disks-leave-refusals-unconfirmed.md) | On slow disks, a stranger's read ended as `unconfirmed` | fixed |
| [602](602-a-read-fed-no-lagging-dealer.md) | A read of an earlier block fed no dealer that lagged | fixed in part |
| [652](652-an-archived-forgery-cannot-be-heard.md) | Dealers disagreed for good on a forging gateway, once its batch was archived | fixed |
| [704](704-a-bare-mount-point-was-evidence.md) | A bare mount point passed for evidence that a batch was gone | fixed |
| [707](707-wipes-beside-a-full-dealer.md) | Wipes destroyed the spares that a dealer with a full disk needed | fixed |
| [718](718-swept-key-shares-were-called-damaged.md) | Key shares that were being swept away were called damaged | fixed |
| [719](719-a-lost-manifest-led-to-a-write-off.md) | A manifest that was damaged on every node led to a write-off | fixed |

## Handovers and node keys

| Bug | Title | Status |
|---|---|---|
| [4](04-forsaken-winner.md) | A winner that missed its handover never learned that it sits | fixed |
| [5](05-refreshes-lose-a-trade.md) | Refreshes could lose a saved trade for good | fixed |
| [42](42-a-lost-key-file-halts-the-ledger.md) | A liar turns one lost key file into a halt for good | fixed |
| [51](51-a-third-loss-of-keys.md) | A dealer's third loss of keys in a round stops saving for two minutes | fixed |
| [52](52-a-dealer-waits-behind-a-draw.md) | A dealer without keys waits behind a draw, and saving stops for 90 s | fixed |
| [54](54-waiting-for-a-staller.md) | A new dealer waited 10 s for a staller, and saving with it | fixed |
| [76](76-two-processes-one-key.md) | Two processes could use one key file | fixed |
| [79](79-fault-in-a-repeated-signature.md) | A fault in a repeated signature gave away a voting key | fixed |
| [80](80-an-unused-reset-never-expires.md) | An unused reset never expired | fixed |
| [111](111-slow-to-resume-after-a-missed-draw.md) | Saving resumes late after a partition that kept a winner from its handover | fixed |
| [121](121-no-reset-on-a-ledger-dated-ahead.md) | Once the ledger was dated over a day ahead, no locked-out node could be reset | fixed |
| [214](214-heirs-of-a-lapsed-transfer.md) | The heirs of a transfer that was never ordered could redirect a member's trades | fixed |
| [239](239-a-late-winner-waits-for-many-syncs.md) | On slow disks, a winner that missed its handover is slow to return | fixed in part |
| [252](252-slow-blocks-made-keying-slower.md) | Slow blocks in Keying caused 4,096 handshakes, which made them slower | fixed |
| [254](254-a-block-full-of-offers.md) | Short of CPU, a block full of offers fails round after round | open |
| [276](276-full-winners-take-seats.md) | Winners that could not vote took the seats of dealers that could | fixed |
| [372](372-a-fast-clock-barred-later-resets.md) | A reset by a fast clock barred those from a backup of the folder | fixed |
| [373](373-a-move-waits-after-a-lapse.md) | After a lapsed draw, a moved dealer stayed cut off for 15 minutes | fixed |
| [374](374-a-stolen-seat-outlasts-a-reset.md) | A stolen seat outlasted its node's reset | fixed |
| [500](500-a-crammed-gateway-waits-after-a-lapse.md) | After a lapsed draw, a gateway that had filled its room was shut out for 15 minutes | fixed |
| [627](627-a-reset-after-a-draw-evicted-nobody.md) | A reset that came after a draw left the lost key in its seat | fixed |
| [628](628-dealers-gave-way-to-an-urge.md) | Dealers gave way to an urge that was not allowed | fixed |
| [721](721-a-handover-waits-for-many-syncs.md) | On a disk that stalls, a handover stops saving for over 20 s | open |

## Erasing secrets

| Bug | Title | Status |
|---|---|---|
| [19](19-secrets-briefly-readable.md) | Another local user could read a share of the vault key | fixed |
| [48](48-resumed-dealer-keeps-secrets.md) | A dealer that resumed over its closing block kept its secrets | fixed |
| [94](94-an-ex-dealer-keeps-its-share.md) | An ex-dealer that never sees its closing block keeps its share | a limit |
| [106](106-erasure-waits-for-the-closing-block.md) | On a very slow disk, old secrets outlive their deadline | fixed in part |
| [178](178-an-erasure-waited-for-the-last.md) | On a slow disk, an erasure waits for other work on the secrets' files | fixed |
| [184](184-a-stalled-log-kept-a-vault-share.md) | A dealer whose log was not read kept its old vault share | fixed |
| [360](360-erased-secrets-stayed-in-memory.md) | Erased secrets stayed in memory | fixed |
| [364](364-a-replaying-node-kept-its-share.md) | A node kept a closed epoch's share until it had caught up | fixed |
| [365](365-a-read-only-winner-kept-lapsed-keys.md) | A read-only winner kept the keys of a lapsed attempt | fixed |
| [366](366-core-dumps-were-on.md) | Only the systemd units turned off core dumps | fixed |
| [367](367-a-moved-key-left-its-twin.md) | A moved key left a twin of the share behind | fixed |
| [368](368-nothing-marked-secrets-against-backup.md) | Nothing marked a node's secrets against backup | fixed |
| [501](501-a-hung-volume-kept-secrets-in-memory.md) | A volume that hung kept an old share in memory, and on the other disk | fixed |
| [502](502-a-share-in-a-bare-mount-point.md) | A share that was written into a bare mount point stayed for good | fixed |
| [503](503-lapsed-keys-on-a-lagging-node.md) | A lagging winner kept the keys of a lapsed attempt | fixed |
| [504](504-a-read-only-node-kept-a-replaced-key.md) | A read-only node kept a node key that the ledger had replaced | fixed |
| [505](505-the-shipped-layout-was-not-tagged.md) | In the shipped layout, a backup that heeds tags took the share | fixed |
| [625](625-a-liar-had-a-winners-keys-erased.md) | A liar with old keys could have a lagging node's secrets erased | fixed |
| [626](626-a-late-volume-lost-the-sitting-share.md) | A node destroyed its sitting share on a volume that came late | fixed |
| [629](629-a-dealer-cut-from-its-peers-kept-its-share.md) | A dealer that was cut off only from its peers erased late | fixed |
| [630](630-erasure-needs-an-archive.md) | An ex-dealer that returns without a restart needs an archive to erase | fixed |
| [631](631-a-kill-left-keys-in-free-blocks.md) | A kill left an epoch's keys in a device's free blocks | fixed |
| [700](700-nodes-that-lag-together-keep-their-shares.md) | Nodes that returned together kept an old share while the archives were down | fixed |
| [709](709-a-hung-write-kept-the-key-of-key-shares.md) | A write that hung kept a closed epoch's key of key shares in memory | fixed |
| [710](710-keys-that-no-term-had-yet.md) | A disk that hung as a dealer took its seat kept that epoch's keys in memory | fixed |
| [714](714-a-hung-start-kept-secrets-on-the-sound-volume.md) | A start that hung on one volume kept old secrets on the other | fixed |
| [802](802-a-mistyped-dir-kept-a-share.md) | One start with a mistyped `dir` left a share on the disk for good | fixed |
| [803](803-erased-secrets-stayed-on-btrfs.md) | Erased secrets stayed on btrfs, and on ext4 with `data=journal` | fixed |
| [805](805-a-start-erased-last.md) | A start erased old key shares only after all its other work | fixed |
| [831](831-a-copy-erased-the-originals-share.md) | A copy of a node erased the original's share | fixed |
| [832](832-a-hung-former-folder-kept-a-node-from-stopping.md) | A former data folder that hung kept a node from stopping | fixed |
| [1535](1535-a-share-stayed-behind-a-changed-link.md) | A share stayed behind a changed link | fixed |

## Disks and stored history

| Bug | Title | Status |
|---|---|---|
| [9](09-index-manifest.md) | One flipped bit in the index made a node deny saved trades, or panic at every start | fixed |
| [10](10-another-seats-history.md) | A node took another seat's history for its own | fixed |
| [44](44-full-disks-stop-reads.md) | Full disks on all nodes stop reads too | fixed |
| [46](46-index-tables-grow.md) | The index's tables grow without end | fixed in part |
| [55](55-bad-sector-in-the-ordering-log.md) | A bad sector in the engine's log stopped a node at every start | fixed |
| [56](56-bad-sector-stops-scrub.md) | A real bad sector stopped the scrub for good | fixed |
| [58](58-second-start-forgets.md) | A second start forgot a damaged last block | fixed |
| [96](96-every-copy-lost.md) | A block that rots on every node, or keys or signing records lost on 22 dealers, stop the ledger | a limit |
| [97](97-whole-machine-rollback.md) | A dealer whose whole machine is rolled back counts among the 21 | a limit |
| [127](127-a-refused-start-claimed-the-folder.md) | A start with a wrong `id` claimed an empty data folder | fixed |
| [130](130-a-lost-end-of-the-log-lost-columns.md) | A node that lost the end of its log never fetched those columns again | fixed |
| [135](135-an-index-on-its-own-volume.md) | A node whose index was a volume of its own could not rebuild it | fixed |
| [136](136-a-waived-manifest.md) | A lost manifest was never fetched again if its batch gave out no position | fixed |
| [138](138-an-index-from-before-a-rollback.md) | An index from before a rollback was taken for the log's own | fixed |
| [139](139-false-warnings-while-mending.md) | A node that mended its disk warned of losses that were none | fixed |
| [146](146-writes-to-a-file-with-no-name.md) | A node went on writing to a log file that had been removed | fixed |
| [148](148-one-bad-sector-kept-a-dealer-down.md) | One bad sector in a file with a good twin, or in one that may be ignored, kept a dealer down | fixed in part |
| [150](150-a-suspect-with-no-gap.md) | A crash could leave a damaged column that nothing fetched | fixed |
| [157](157-a-finished-file-cut-in-use.md) | A finished log file that was cut short under a running node went unnoticed | fixed |
| [190](190-file-systems-without-links-or-locks.md) | A file system's limits were misreported | fixed |
| [216](216-index-ahead-of-its-base.md) | An index that was ahead of its base gave wrong answers | fixed |
| [233](233-a-retired-node-stayed-damaged.md) | A retired node never mended a batch, and said for ever that it was mending | fixed |
| [235](235-a-halt-after-full-disks-and-power-cuts.md) | Dealers did not catch up after full disks and losses of power | fixed |
| [250](250-decayed-base-stopped-a-node.md) | A node whose base or catalogue decayed in both copies did not start | fixed |
| [271](271-a-power-cut-hides-a-rollback.md) | A loss of power hid a rollback by one block | fixed |
| [375](375-a-sizeless-disk-counted-as-full.md) | A file system that reports no size counted as full | fixed |
| [402](402-mend-passes-a-folder-that-is-behind.md) | `sealed mend` reported success on a node that was behind | fixed |
| [404](404-an-unknown-snapshot-is-called-malformed.md) | A folder of an unreleased build was refused without a reason | fixed |
| [543](543-mend-failed-after-mending.md) | `mend` failed after it had mended the damage | fixed |
| [717](717-a-check-unlisted-a-record-that-was-being-written.md) | A check of the log's end unlisted a record that was being written | fixed |
| [801](801-a-late-watermark-was-overwritten.md) | A running node overwrote the watermark on a volume that came late | fixed |
| [806](806-a-read-only-node-never-rebuilt-its-index.md) | A read-only node could never rebuild a damaged index | fixed |
| [1532](1532-folders-in-memory-passed-for-disks.md) | Folders in memory passed for disks | fixed |
| [1536](1536-similar-blocks-spoiled-a-mend.md) | Similar blocks spoiled a mend | fixed |
| [1537](1537-consent-confirmed-a-stand-in.md) | An operator's consent confirmed a stand-in for the watermark | fixed |
| [1542](1542-a-keyless-dealer-was-never-cut-off.md) | A dealer without keys was never cut off | fixed |
| [1545](1545-another-ledgers-kept-block-asked-for-empty-blocks.md) | Another ledger's kept block asked for empty blocks | fixed |
| [1550](1550-a-stale-config-took-the-only-copy.md) | A stale config took the only copy | fixed |
| [1551](1551-memory-beneath-a-folder-passed.md) | Memory beneath a folder passed for a disk | fixed |
| [1552](1552-an-old-watermark-in-a-second-folder.md) | An old watermark in a second folder is trusted beside old data | open |
| [1553](1553-a-binary-file-passed-for-a-lost-key.md) | A binary file at `key` passed for a lost key | fixed |

## Catching up and fetching

| Bug | Title | Status |
|---|---|---|
| [2](02-hung-fetcher.md) | Lying standbys hung every dealer's fetcher for good | fixed |
| [47](47-swamped-fetcher.md) | A wiped node that was short of CPU swamped itself for minutes | fixed |
| [57](57-failed-read-ends-node.md) | One failed read ended a node that was catching up | fixed |
| [71](71-lying-standbys-hints.md) | Lying standbys kept a restarted dealer behind | fixed |
| [72](72-narrow-links.md) | A node on a narrow link that drops packets fetches too much, and `make test-narrow` fails | fixed |
| [73](73-window-ceiling.md) | A node that rebuilt every column on a busy machine missed its bound | fixed |
| [90](90-last-batches-before-a-draw.md) | New dealers can lack the last batches before a draw | fixed in part |
| [104](104-lying-callers-flood-a-narrow-link.md) | Lying callers can flood the narrow link of a node with a stale tip | fixed |
| [107](107-voting-logged-first.md) | A node could log `voting` before `caught up` | fixed |
| [114](114-refreshes-lengthen-a-return.md) | Liars' refreshes lengthen a returning member's start | fixed |
| [115](115-long-round-trips.md) | A node with a long round trip catches up far more slowly than its link allows | fixed in part |
| [118](118-replaced-nodes-were-never-asked.md) | A replaced node that was brought back was never asked for its columns | fixed |
| [145](145-a-winner-forgets-its-dealer.md) | A node that won its seat while it was away rebuilt columns that its former dealer held | fixed |
| [255](255-a-fast-link-passed-for-narrow.md) | In its first second a fast link passed for a narrow one | fixed |
| [261](261-queued-copies-are-rebuilt.md) | Copies that queue at a pool mate are rebuilt | fixed in part |
| [277](277-a-replaced-winner-fetches-nothing.md) | A winner that was replaced during its draw fetched no columns | fixed |
| [603](603-one-stall-flooded-a-narrow-link.md) | One stall of the dealers' disks flooded a narrow link for over a minute | fixed |
| [1320](1320-a-returning-site-slows-saving.md) | A site that returns slows saving more than its loss did | fixed in part |
| [1540](1540-a-restart-forgot-the-debt-of-spares.md) | A restart forgot the debt of spares | fixed |
| [1541](1541-wipes-beside-a-fresh-hang-lost-the-spares.md) | Wipes beside a fresh hang lost the spares | fixed |
| [1544](1544-a-hung-write-of-spares-went-unseen.md) | A hung write of spares went unseen | fixed |
| [1546](1546-a-sample-did-not-count-dealers-with-spares.md) | A sample did not count dealers that had spares | fixed |
| [1549](1549-a-short-cut-ended-the-debt-of-spares.md) | A short cut ended the debt of spares | fixed |

## Links between processes

| Bug | Title | Status |
|---|---|---|
| [3](03-forwarded-addresses.md) | Liars who forwarded their address to an honest dealer all but stopped saving | fixed |
| [22](22-stranger-as-gateway.md) | A stranger passed for a gateway while a node started | fixed |
| [24](24-unfinished-replies.md) | Replies that never ended took a node's memory | fixed |
| [25](25-unfinished-tls-messages.md) | Unfinished TLS messages took a node's memory | fixed |
| [69](69-one-host-crowds-links.md) | One host with no key kept dealers and auditors out | fixed in part |
| [70](70-insiders-requests.md) | Forty-two liars could make a node hold 2 GiB | fixed |
| [99](99-links-of-a-starting-node.md) | A starting node took any number of links | fixed |
| [167](167-link-to-the-wrong-node.md) | A link that had reached the wrong node was kept for as long as it was wanted | fixed |
| [169](169-dead-first-name-server.md) | A host whose first name server was dead could dial no DNS name | fixed |
| [274](274-another-node-answers.md) | A node answered for the stopped one whose address it had | fixed |

## Archives

| Bug | Title | Status |
|---|---|---|
| [217](217-junk-hid-a-true-copy.md) | A bad sibling's junk hid a true copy for good | fixed |
| [218](218-empty-archive-looked-filled.md) | A new archive looked filled while it was empty | fixed |
| [219](219-borrowed-history-counted-as-held.md) | Volumes that another node had dropped counted as held | fixed |
| [220](220-catalogue-of-other-volumes.md) | A catalogue of other volumes was taken for the node's own | fixed |
| [222](222-abandoned-reads-swamped-an-archive.md) | Reads that were given up swamped a slow archive | fixed |
| [224](224-dropped-into-a-bare-mount-point.md) | Volumes were dropped into a bare mount point | fixed |
| [225](225-first-drop-into-a-bare-mount-point.md) | A node's first drop could go into a bare mount point | fixed |
| [238](238-a-copy-that-hung-hid-a-good-one.md) | A copy that opened and then hung hid a good one | fixed |
| [240](240-a-refill-searched-without-pause.md) | Nodes searched without pause for files that nobody had | fixed |
| [241](241-siblings-refilled-the-same-files.md) | A refill did its work many times over | fixed |
| [242](242-founding-nodes-dialled-each-other.md) | With archives, every founding node dialled every other | fixed |
| [256](256-one-slow-read-ends-a-walk.md) | One slow read from an archive ends `sealed log` | fixed |
| [265](265-a-gateway-that-was-away-needed-the-archives.md) | A gateway that was away saved nothing while the archives were down | fixed |
| [385](385-a-refill-leaves-out-a-saved-trade.md) | A refill left out a saved trade, and the scrub called the file whole | fixed |
| [386](386-a-hung-mount-keeps-a-node-down.md) | A node whose archive's mount hung never started, and logged nothing | fixed |
| [387](387-a-move-to-a-bare-mount-point-ends.md) | A move to an unmounted disk looked complete | fixed |
| [388](388-a-listing-passed-for-a-copy.md) | Files that were empty or cut short counted as copies | fixed |
| [390](390-a-mark-for-another-archive.md) | Nodes with new, empty archives took seats | fixed |
| [391](391-the-scrub-skips-some-files.md) | The scrub never read some files of an operator with seven nodes in a pool | fixed |
| [392](392-a-stray-key-hides-a-file.md) | One stray key hid a dropped file, and every refill of it | fixed |
| [393](393-a-file-buried-under-versions.md) | A bad sibling could bury a dropped file under 100,000 versions | fixed |
| [394](394-a-replaced-node-withholds-its-archive.md) | A replaced node withheld its archived columns | fixed |
| [395](395-a-returned-trade-is-never-copied.md) | A written-off trade that returned was never copied to the archives | fixed |
| [396](396-a-move-from-a-dead-archive-crawls.md) | A move away from a dead archive hardly advanced | fixed |
| [397](397-read-errors-condemn-a-copy.md) | Three read errors, at any distance, condemned a good copy | fixed |
| [398](398-history-in-a-bucket-that-a-node-can-empty.md) | Nodes dropped history into a bucket that their key could empty | fixed |
| [399](399-a-refused-file-is-fetched-for-ever.md) | A file that its archive refused was rebuilt again and again | fixed |
| [400](400-a-new-node-replays-in-silence.md) | A new node that reached nobody for 5 s replayed the ledger in silence | fixed |
| [405](405-owed-volumes-that-nobody-has.md) | A dealer that owed a volume which nobody had could never vote | fixed |
| [406](406-a-returning-dealer-needs-an-archive.md) | A dealer that was away cannot return while all the others' archives are down | fixed in part |
| [407](407-a-corrected-clock-ends-the-scrub.md) | A clock that was put right during a pass ended the scrub | fixed |
| [408](408-relative-credentials.md) | A bucket's `credentials` counted from the working folder | fixed |
| [531](531-puts-without-a-checksum.md) | A bucket kept a file that did not arrive whole | fixed |
| [538](538-full-archives-stopped-handovers.md) | Full archives with one bad file stopped handovers | fixed |
| [539](539-not-ready-long-after-an-outage.md) | After a fourth short outage of its archive, a node was not ready for nine minutes | fixed |
| [540](540-a-scrub-that-read-nothing.md) | A pass of the scrub counted although it had not read the archive | fixed |
| [542](542-a-wiped-dealer-waited-for-its-archive.md) | A wiped dealer does not vote while its own archive is down | fixed in part |
| [545](545-a-refusal-from-a-key-with-no-rights.md) | Volumes were dropped into a bucket that the nodes' key could empty | fixed |
| [650](650-a-decayed-file-is-called-a-loss-everywhere.md) | A node called a volume lost everywhere when only its own archive had decayed | fixed |
| [820](820-a-bucket-that-expires-its-files.md) | History was dropped into a bucket that said it would delete it | fixed |
| [821](821-one-archive-under-two-names.md) | A move to the same archive under another name looked finished | fixed |
| [822](822-unreadable-files-were-called-lost.md) | Files that could not be read for now were called lost | fixed |
| [824](824-a-buckets-secret-was-cut-or-logged.md) | A bucket's secret was cut short, or logged | fixed |
| [825](825-requests-that-s3-refuses-or-retries.md) | Requests departed from S3's rules on checksums and retries | fixed |
| [1530](1530-a-move-into-the-old-archive-lost-history.md) | A move to an archive that depended on the old one lost history | fixed |
| [1531](1531-a-mistyped-archive-took-the-only-copy.md) | A mistyped archive took the only copy | fixed |
| [1533](1533-an-unknown-storage-class-passed-for-readable.md) | An unknown storage class passed for a readable one | fixed |
| [1538](1538-a-restart-cleared-the-alarm-of-a-volume-at-risk.md) | A restart cleared `SealedVolumeAtRisk` | fixed |
| [1547](1547-a-hung-roster-volume-stopped-a-gateways-housekeeping.md) | A hung roster volume stopped a gateway's housekeeping | fixed |
| [1548](1548-a-read-only-node-drops-nothing.md) | A node whose disk is full drops nothing into its archive | open |

## Gateways and overload

| Bug | Title | Status |
|---|---|---|
| [13](13-gateway-ignores-its-pin.md) | A gateway ignored the pin in its own roster | fixed |
| [30](30-late-blocks.md) | Slow blocks shrank a gateway's window until saving collapsed | fixed |
| [31](31-untaken-receipts.md) | Sixteen members could shut a gateway by leaving receipts untaken | fixed |
| [38](38-saved-but-overloaded.md) | A saved trade was answered with `overloaded` | fixed |
| [64](64-busy-connections.md) | A full gateway closed its busiest connections first | fixed |
| [65](65-framed-member.md) | Trades that were pointed out got an honest member throttled | fixed |
| [66](66-starved-pages.md) | Six hundred members starve settlement of pages | fixed |
| [68](68-gateway-heap.md) | A gateway's heap grew by 0.4 KB a handover | fixed |
| [74](74-unreadable-roster.md) | A gateway never retried a roster that it could not open, so a removed member stayed in | fixed |
| [85](85-reset-at-start.md) | A stranger's reset panicked the handler of a gateway that was starting | fixed |
| [160](160-a-last-block-without-its-manifest.md) | A gateway that had the last block without its manifests did not offer it for a look-up or a stream | fixed |
| [181](181-a-far-gateway-learns-no-blocks.md) | A gateway that is over 2 s from the dealers learns no blocks | fixed |
| [204](204-a-gateway-took-an-unordered-roster.md) | A gateway took from another a roster that was never ordered | fixed |
| [209](209-sighup-ends-a-gateway.md) | SIGHUP ended a gateway, with no line in its log | fixed |
| [221](221-new-calls-went-ahead-of-batches.md) | A gateway that was short of CPU saved a third of what it could | fixed |
| [223](223-a-flood-kept-its-turn.md) | A connection that was never read dry kept its turn for good | fixed |
| [226](226-a-closing-failed-proofs-of-the-tip.md) | A closing failed the proofs of the tip that were under way | fixed |
| [227](227-a-closing-reset-the-beat.md) | Each closing cut the beat to its shortest | fixed |
| [229](229-a-quiet-gateway-refused-a-burst.md) | A quiet gateway refused a small burst after a hiccup | fixed |
| [231](231-trades-timed-out-in-sockets.md) | Trades timed out in the sockets of a gateway that was short of CPU | fixed |
| [232](232-the-start-of-an-overload-of-cpu.md) | Where CPU binds, an overload can cut saving to under 80% of the capacity | open |
| [234](234-a-hung-dealer-after-full-disks.md) | After full disks, one dealer that hangs holds a gateway up for a minute | fixed |
| [245](245-a-burst-was-taken-for-an-overload.md) | A quiet gateway took a burst for an overload | fixed |
| [258](258-the-window-closes-on-fixed-costs.md) | The window closes on dealers that are slow at any load | fixed |
| [260](260-a-dealer-that-stopped-was-blamed.md) | A gateway's log blamed a dealer that had only stopped | fixed |
| [262](262-a-restart-forgets-a-forging-gateway.md) | A restart forgets that a gateway forged | fixed |
| [263](263-a-new-gateway-served-a-closed-epoch.md) | A new gateway served an epoch that it knew to be closed | fixed |
| [266](266-a-clock-that-was-set-back-prolonged-every-wait.md) | A clock that was set back prolonged a gateway's waits | fixed |
| [268](268-a-restart-lost-an-uploaded-roster.md) | A restart lost a roster that the gateway had confirmed | fixed |
| [362](362-a-gateway-asked-only-its-old-peers.md) | A gateway asked only the gateways of its old roster | fixed |
| [363](363-a-gateway-needed-a-good-roster-file.md) | A gateway did not start without a good roster file | fixed |
| [473](473-an-overload-refuses-quiet-members.md) | A lasting overload refuses quiet members too | fixed |
| [720](720-a-read-raced-the-gateways-stop.md) | A read raced the gateway's stop | fixed |
| [740](740-a-gateway-without-a-roster-called-members-unknown.md) | A gateway that lacked the roster called true members unknown | fixed |
| [1543](1543-a-node-took-another-kind-of-key-for-its-own.md) | A node took a gateway's key file for its own | fixed |
| [1731](1731-a-dead-gateway-kept-an-agent-on-its-retired-key.md) | A dead gateway kept an agent on its retired key | fixed |
| [1736](1736-a-cut-off-gateway-called-a-newcomer-unknown.md) | A gateway that was cut off called a newcomer unknown | fixed |
| [1800](1800-offices-starved-behind-full-gateways.md) | Behind full gateways an office read ahead, while its oldest entry waited for a minute | fixed |

## The Go client and its proofs

| Bug | Title | Status |
|---|---|---|
| [11](11-forged-receipt-for-a-kept-draft.md) | Old voting keys forged a receipt, and the outbox deleted the only draft | fixed |
| [12](12-old-chain-shares.md) | Old shares of the chain key fooled a running client or gateway | fixed |
| [14](14-stale-roster.md) | A member with an old roster encrypted trades to a stolen key, and was told that all was well | fixed |
| [21](21-order-of-gateways.md) | One dealer named both parties of a trade by their order of gateways | fixed |
| [40](40-forged-old-blocks.md) | Old keys forged a look-up, or a stream's old blocks | fixed |
| [59](59-former-keys.md) | A member with new keys could not read its earlier trades | fixed |
| [60](60-padded-answers.md) | Padded answers shut out readers on modest links | fixed |
| [61](61-dripping-gateway.md) | One lying gateway could keep `settle` and `find` behind for ever | fixed |
| [83](83-checkpoint-moves-back.md) | A shared checkpoint moved back | fixed |
| [92](92-gateways-learn-the-parties.md) | One lying gateway can learn both parties of any trade, and tell the nodes | a limit |
| [95](95-chain-key-fools-newcomers.md) | Old shares of the chain key fool a newcomer, or `sealed verify` | a limit |
| [102](102-checkpoint-after-close.md) | A closed client could still write its checkpoint | fixed |
| [108](108-stream-misses-its-end.md) | `settle` and `find` could wait for a block beyond the end | fixed |
| [109](109-needless-error-at-the-end.md) | `settle` and `find` can fail although they have reached the proven end | fixed |
| [120](120-a-running-member-kept-its-gateways.md) | A running member kept the gateways that it started with | fixed |
| [122](122-streams-over-slow-links.md) | `find` and `settle` failed over a healthy slow link | fixed |
| [147](147-a-roster-over-a-slow-link.md) | After a change of the roster, a member on a slow link could not trade or settle | fixed |
| [155](155-a-large-trade-over-a-slow-link.md) | A large trade cannot be read over a very slow link if there are many gateways | fixed |
| [158](158-calls-outlive-their-deadline.md) | Calls outlive their deadline in a process that is short of CPU | fixed |
| [161](161-a-moved-gateway-was-chosen-by-name.md) | A gateway that had moved was asked at its old address | fixed |
| [162](162-trials-choke-a-very-slow-link.md) | With several gateways, a roster never crosses a link of 100 kbit/s | fixed |
| [170](170-committees-dropped-at-close.md) | A command that timed out kept none of the committees that it had learned | fixed |
| [172](172-a-follower-ended-on-an-idle-ledger.md) | On an idle ledger, one paused or lying gateway ended a follower that had a timeout | fixed |
| [176](176-a-stream-ended-with-no-code.md) | A stream whose time ran out could end with no code | fixed |
| [196](196-success-for-a-sale-that-never-settles.md) | A sale that could never settle was saved with success | fixed |
| [206](206-old-voting-keys-in-an-anchor.md) | Old voting keys could put a false committee in an anchor file | fixed |
| [208](208-a-part-of-a-manifest-could-be-32-mb.md) | A member took 32 MiB for one part of a manifest | fixed |
| [212](212-pleas-of-overload-end-a-stream.md) | Gateways that plead overload can end a stream before it finds the honest one | fixed |
| [230](230-a-stream-with-no-tokens-timed-out.md) | With too few dealers, a stream whose member had no tokens ran into its timeout | fixed |
| [237](237-a-token-goes-to-a-call-that-is-out-of-time.md) | Beside two lying gateways, a member's only token goes to a call that is out of time | fixed |
| [244](244-a-removed-member-waits-for-parts.md) | A member that is removed while a block comes in parts is not told | fixed |
| [246](246-one-slow-gateway-set-the-pace-of-settlement.md) | One slow gateway set the pace of settlement | fixed |
| [247](247-an-outage-multiplies-a-busy-members-attempts.md) | An outage multiplies a busy member's attempts | fixed |
| [248](248-a-failed-probe-hastens-a-hedge.md) | A probe that has failed still hastens the call's hedge | fixed |
| [253](253-a-late-hedge-never-has-time-to-end.md) | With short timeouts, a late hedge never has time to end | fixed |
| [259](259-a-settlement-that-starts-in-a-flood-stalls.md) | A settlement that starts in a flood of CPU stalls | fixed |
| [314](314-a-retry-did-not-learn-of-a-new-authority.md) | After the authority was replaced, a retry never got its verdict | fixed |
| [317](317-save-encrypts-to-a-retired-key.md) | `Prepare` and `Save` encrypt to a retired key | fixed |
| [318](318-a-retired-author-gets-no-verdict.md) | An author that is retired in flight gets no verdict | fixed |
| [350](350-a-thief-spoils-the-authors-tag.md) | A thief's trade can be hidden from the owner of the key | fixed |
| [423](423-find-lists-a-strangers-trade.md) | `find` lists a stranger's trade | fixed |
| [424](424-a-new-key-sent-to-a-retired-one.md) | A key that awaited its decree could send to a retired one | fixed |
| [426](426-a-removed-member-was-told-to-retry.md) | A removed member was told to retry for ever | fixed |
| [440](440-a-return-counted-as-a-detour.md) | A call waited 8 s to return to the only gateway that was up | fixed |
| [441](441-a-liar-names-one-committee-at-a-time.md) | A liar held a reader by naming one committee at a time | fixed |
| [442](442-a-liar-holds-the-proof-of-the-tip.md) | A liar delayed every trade by holding the proof of the tip | fixed |
| [443](443-a-liar-spends-the-token-to-leave.md) | A liar spent the tokens that a member needed in order to leave it | fixed |
| [445](445-savesplit-calls-a-timeout-internal.md) | `SaveSplit` called a timeout `internal` | fixed |
| [458](458-a-large-trade-over-a-slow-uplink.md) | A large trade cannot be saved over a very slow link if there are many gateways | fixed in part |
| [459](459-hung-dealers-outlast-a-stream.md) | Beside hung dealers, a stream with no tokens can end with the wrong code | open |
| [460](460-pleas-of-overload-hold-a-roster.md) | Each gateway past the third that pleads overload holds a roster for 24 s | open |
| [558](558-a-cancelled-call-dialled-after-close.md) | A cancelled call dialled after its client was closed | fixed |
| [560](560-a-save-outlasted-its-roster.md) | A `Save` that waited out an outage sent to a retired key | fixed |
| [687](687-a-timeout-was-called-a-stale-roster.md) | A `Save` that ran out of time said `stale_roster` | fixed |
| [750](750-a-factory-profile-never-traded.md) | A profile that was made at the factory never traded | fixed |

## The TypeScript client

| Bug | Title | Status |
|---|---|---|
| [26](26-junk-kills-typescript.md) | A few bytes from anyone on the path killed a TypeScript controller | fixed |
| [39](39-typescript-lax-receipts.md) | TypeScript accepted receipts that Go refuses | fixed |
| [81](81-odd-gateway-address.md) | One odd gateway address stopped every TypeScript member | fixed |
| [82](82-shared-abort-signal.md) | TypeScript never freed calls that share a signal | fixed |
| [117](117-typescript-saved-zeros.md) | TypeScript saved zeros in place of a string | fixed |
| [171](171-typescript-and-an-unreadable-checkpoint.md) | A TypeScript controller could not start while its checkpoint could not be read | fixed |
| [179](179-a-trade-went-to-a-later-address.md) | TypeScript's `submit` could send a trade to a later counterparty | fixed |
| [182](182-typescript-dialled-by-nodes-defaults.md) | The TypeScript client could not reach a far gateway, or one behind a proxy | fixed |
| [183](183-typescript-package-was-incomplete.md) | The TypeScript package could be packed empty, and could not fetch a trade's roster | fixed |
| [310](310-a-true-receipt-was-called-bad.md) | TypeScript called a true receipt bad if it was read as bytes | fixed |
| [444](444-a-typescript-backlog-saves-nothing.md) | A TypeScript member with a backlog saved almost nothing | fixed |
| [870](870-typescript-needed-old-blocks-for-a-new-order.md) | TypeScript needed old blocks for a new order | fixed |
| [871](871-typescript-refused-an-old-reference.md) | TypeScript refused an old reference that is no valid key | fixed |
| [1314](1314-an-office-could-pass-a-repeat-off-as-live.md) | An office could have a TypeScript watch give one deal as live twice | fixed |
| [1393](1393-an-office-could-dribble-a-typescript-watch-silent.md) | Frames that said nothing kept a TypeScript watch from failing over | fixed |
| [1672](1672-typescripts-watch-called-a-gateway-as-it-heard.md) | TypeScript's watch called a gateway at the moment that it heard | fixed |
| [1703](1703-typescripts-watch-was-current-behind-a-backlog.md) | TypeScript's watch was current behind a backlog | fixed |

## The outbox and references

| Bug | Title | Status |
|---|---|---|
| [15](15-reference-across-keys.md) | After a change of keys, one reference booked a sale twice | fixed |
| [16](16-empty-and-repeated-flags.md) | An empty `--ref` saved a trade twice, and a repeated `--to` paid another member | fixed |
| [116](116-the-outbox-disowned-a-draft.md) | The outbox disowned its caller's draft, and one sale was saved several times | fixed |
| [141](141-outbox-lock-outlasts-timeout.md) | The outbox waited for a file's lock beyond any timeout | fixed |
| [143](143-references-that-are-not-utf-8.md) | Two references that are not UTF-8 passed for one | fixed |
| [151](151-the-example-sells-twice.md) | The example controller could book one sale twice | fixed |
| [195](195-a-restored-member-doubled-a-debt.md) | A member that was restored from a backup doubled a debt | fixed |
| [298](298-a-recovered-trade-was-called-unsent.md) | After a restoration, a saved trade was called expired, or withdrawn as unsent | fixed |
| [299](299-a-damaged-slip-was-called-malformed.md) | A saved trade with a damaged slip was called malformed | fixed |
| [300](300-recovery-passed-over-trades.md) | Recovery passed over trades, and a retry saved them again | fixed |
| [301](301-recovery-began-after-the-gap.md) | Recovery began after the trades that were missing | fixed |
| [302](302-a-recovered-trade-was-not-matched.md) | A retry missed the trade that recovery had found | fixed |
| [303](303-an-empty-stamp-passed-for-complete.md) | A full disk made a lost outbox pass for complete | fixed |
| [316](316-a-disk-image-doubles-a-debt.md) | A restored disk image doubles a debt | fixed |
| [410](410-a-reference-was-missed-by-its-spelling.md) | A reference was missed because of its spelling | fixed |
| [411](411-the-check-for-rollbacks-doubled-and-stalled.md) | The check for rollbacks let a trade double, and stalled others | fixed |
| [412](412-a-saved-trade-was-withdrawn-after-an-image.md) | A saved trade was withdrawn after a disk image | fixed |
| [418](418-recovery-went-too-far-back.md) | `member recover` went too far back | fixed |
| [420](420-a-recovery-revived-a-forgotten-reference.md) | A recovery revived a reference that had just been forgotten | fixed |
| [428](428-reusing-a-reference-went-wrong.md) | Derived IDs doubled or lost trades whose references were used again | fixed |
| [430](430-derived-ids-show-and-cost-more.md) | Derived IDs show more, and cost more | fixed in part |
| [550](550-searches-revived-freed-references.md) | A search gave a freed reference its old trade back | fixed |
| [551](551-a-refused-key-called-a-saved-trade-failed.md) | A retired key was told that its saved trade had failed | fixed |
| [552](552-the-list-of-uses-filled-memory.md) | The outbox's list of uses filled the agent's memory | fixed |
| [553](553-has-said-yes-to-every-reference.md) | `Outbox.Has` said yes to every reference | fixed |
| [555](555-an-empty-outbox-gave-up-its-search.md) | An empty outbox gave up its search, and doubled a trade | fixed |
| [557](557-decomposed-accents-made-a-second-reference.md) | A reference with decomposed accents traded twice | fixed |
| [559](559-a-recovered-reference-swallows-an-equal-order.md) | A recovered reference swallows an equal order | fixed |
| [660](660-a-replayed-forget-doubled-an-order.md) | A disk image that replayed `Forget` doubled the next order | fixed |
| [661](661-an-order-by-address-had-two-ids.md) | An order by address had two IDs | fixed |
| [662](662-advice-for-a-damaged-slip-doubled-it.md) | The advice for a damaged slip doubled its trade | fixed |
| [663](663-an-upgrade-passed-for-a-rollback.md) | An upgrade passed for a rollback | fixed |
| [664](664-forget-could-not-make-room.md) | `Forget` could not make room on a full disk | fixed |
| [665](665-another-spelling-has-another-id.md) | Another spelling of a reference has another ID | fixed |
| [763](763-a-flipped-bit-swallowed-an-order.md) | One flipped bit made a new order get an old receipt | fixed |
| [850](850-a-damaged-list-failed-every-queued-order.md) | A damaged list of old references failed every queued order | fixed |
| [856](856-a-flush-dropped-an-order-after-a-new-key.md) | A flush dropped an order after a party had replaced its key | fixed |
| [857](857-withdraw-refused-a-key-that-submit-took.md) | `withdraw` refused a key that `submit` took | fixed |
| [860](860-an-old-reference-was-called-too-early.md) | An old reference that reads as a future date lost its receipt | fixed |
| [1644](1644-an-old-order-was-saved-again.md) | An order from before version 4 was saved twice once its slip was lost | fixed |
| [1645](1645-a-freed-reference-swallowed-an-order.md) | A freed reference swallowed an equal order | fixed |
| [1646](1646-quotes-around-a-backslash-made-a-second-order.md) | Quotes around a key with a backslash made a second order | fixed |
| [1657](1657-one-lost-slip-of-the-first-release.md) | An order of 0.1.0 whose slip alone is lost is saved again | fixed in part |
| [1658](1658-an-acceptance-of-unknown-fate-left-the-outbox.md) | An acceptance whose fate was unknown left the outbox | fixed |
| [1764](1764-an-outbox-never-frees-a-full-disk.md) | An outbox that has filled its disk never frees it | open |
| [1765](1765-refused-orders-keep-the-outbox-full.md) | Refused orders keep the outbox full | open |
| [1768](1768-a-paused-process-locks-the-outbox.md) | A paused process keeps all new orders out of its outbox | open |
| [1771](1771-a-listing-puts-a-new-trade-behind-the-backlog.md) | Listing the outbox can send a new trade to the back of the queue | open |
| [1778](1778-waiting-offers-kept-trades-out.md) | In an outage, waiting offers kept trades out of the outbox | fixed |
| [1971](1971-an-upgraded-office-never-learns-a-coverage.md) | An upgraded office never learns a coverage | fixed |
| [1981](1981-an-old-order-was-refused-for-its-key-before-the-upgrade.md) | An old order was refused for its key before the member's upgrade | fixed |

## The agent and deals

| Bug | Title | Status |
|---|---|---|
| [205](205-the-agent-believed-a-forged-disclosure.md) | The agent believed a disclosure that old voting keys had forged | fixed |
| [295](295-binds-judged-the-wrong-key.md) | `Binds` gave the opposite of settlement's verdict after a change of key | fixed |
| [296](296-one-offer-was-accepted-under-two-keys.md) | One offer was accepted with 200 under two keys | fixed |
| [297](297-a-saved-deal-failed-during-a-change-of-key.md) | A saved deal was listed as failed during a change of key | fixed |
| [304](304-an-unsaved-sale-was-said-to-stand.md) | A sale that could never be saved was said to stand | fixed |
| [305](305-a-void-could-not-be-completed.md) | A void that met a change of key could never be completed | fixed |
| [306](306-an-offer-was-called-expired-and-then-saved.md) | An offer was called expired, and then saved as a deal | fixed |
| [307](307-a-failed-acceptance-kept-its-key.md) | A failed acceptance was said to stand | fixed |
| [308](308-a-saved-trade-was-called-not-taken.md) | The agent hid that a trade was saved | fixed |
| [309](309-references-and-bodies-were-misread.md) | A carriage return, quotes or gzip made a wrong trade | fixed |
| [311](311-waiting-callers-blocked-the-queue.md) | Waiting callers kept new requests off the agent's disk | fixed |
| [312](312-first-attempts-were-too-few-or-too-many.md) | New trades waited behind the backlog, and a burst outgrew the agent's memory | fixed |
| [313](313-a-keyless-repeat-traded-twice.md) | A repeat with no key traded twice | fixed |
| [330](330-a-false-flag-sells.md) | `--sell=false` signed an offer to sell | fixed |
| [413](413-an-encoding-refused-a-saved-trade.md) | `Content-Encoding` refused a saved trade | fixed |
| [414](414-two-acceptors-were-both-first.md) | Two acceptors of an offer were both told that they were first | fixed |
| [415](415-a-keyless-trade-blocked-equal-ones.md) | A trade with no key blocked equal ones for ever | fixed |
| [416](416-a-saved-key-stayed-failed.md) | A saved key stayed listed as failed | fixed |
| [417](417-offers-went-by-the-wrong-clock.md) | Offers went by the wrong clock | fixed |
| [419](419-saved-as-named-another-trade.md) | `saved_as` named another trade | fixed |
| [421](421-an-offers-key-was-only-a-file.md) | An offer's key was only a file | fixed |
| [422](422-a-void-deal-was-said-to-stand.md) | A void deal was said to stand | fixed |
| [425](425-void-under-a-former-key.md) | A trade was called void that a later key had made again | fixed |
| [427](427-queued-with-nothing-on-disk.md) | A request got 202 with nothing on disk | fixed |
| [429](429-a-cancellation-ignored-its-body.md) | A cancellation ignored the expiry in its body | fixed |
| [554](554-a-pruned-acceptance-was-called-expired.md) | A binding deal was called expired once its slip was deleted | fixed |
| [556](556-a-keyless-request-whose-answer-is-lost.md) | A request with no key is traded twice if its answer is lost | fixed |
| [680](680-an-upgrade-failed-a-queued-trade.md) | An upgrade failed a queued trade with a tab in its key | fixed |
| [681](681-a-fast-clock-expired-an-open-offer.md) | An acceptor's fast clock expired an open offer for good | fixed |
| [682](682-offers-were-refused-amid-new-keys.md) | The agent refused offers and reads for good while a new key awaited its decree | fixed |
| [683](683-a-cut-off-upload-got-500.md) | A cut-off upload got 500, and a paused one 400 | fixed |
| [685](685-erasing-an-offer-made-its-key-young.md) | Erasing an offer's terms made its key's file young | fixed |
| [686](686-a-charset-was-taken-for-a-compression.md) | A charset was taken for a compression | fixed |
| [761](761-an-offer-doubled-after-a-new-key.md) | An offer was billed twice after a lost file and a new key | fixed |
| [762](762-a-key-in-the-wrong-header-was-ignored.md) | A key in a header of nearly the right name was ignored | fixed |
| [764](764-the-agent-failed-trades-on-gateways-word.md) | The agent failed queued trades on the word of gateways that lacked the roster | fixed |
| [765](765-a-copied-profile-never-traded.md) | A profile from the factory never traded, and its agent went on saying 202 | fixed |
| [766](766-a-command-under-sudo-jammed-the-agent.md) | A command that root ran jammed a key of the agent | fixed |
| [767](767-a-reused-key-got-the-status-for-try-again.md) | A reused key got the status that means "try again" | fixed |
| [833](833-the-labs-adversary-unsealed-no-keyed-share.md) | The lab's adversary unsealed no share of the keyed form | fixed |
| [834](834-a-change-of-roster-in-an-overload.md) | A change of roster in an overload halves saving for ten seconds | open |
| [851](851-one-key-accepted-two-offers.md) | One key accepted two offers | fixed |
| [852](852-a-withdrawn-acceptance-bound.md) | An acceptance bound after its key was withdrawn | fixed |
| [853](853-a-saved-deal-was-called-expired.md) | A saved deal was called expired | fixed |
| [854](854-delete-succeeded-for-a-saved-order.md) | `DELETE` succeeded for an order that was saved | fixed |
| [855](855-a-first-acceptance-was-called-a-repeat.md) | A first acceptance was called a repeat | fixed |
| [858](858-a-running-agent-left-the-commands-orders.md) | A running agent did not finish what the command had left | fixed |
| [859](859-a-written-off-void-could-not-be-made-again.md) | A void that was written off could never be made again | fixed |
| [861](861-delete-succeeded-for-a-key-that-had-a-trade.md) | `DELETE` succeeded for a key whose trade binds | fixed |
| [872](872-a-block-sealed-late-taught-no-wait.md) | A block that was sealed in a later round taught the waits nothing | fixed |
| [927](927-a-block-from-before-an-outage-set-the-clock.md) | A block from before an outage set a member's clock back | fixed |
| [958](958-a-volume-that-left-amid-a-start.md) | A key volume that left amid a start forked the order | fixed |
| [959](959-a-seat-taken-without-the-key-folder.md) | A dealer that took its seat without its key folder abstains once that is back | open |
| [960](960-an-abstention-stops-at-the-epochs-end.md) | The abstention for a lost watermark does not reach into the next epoch | fixed |
| [970](970-a-cursor-passed-discarded-output.md) | A cursor passed trades that nobody had got | fixed |
| [971](971-the-cursor-of-another.md) | A watch took another member's or ledger's cursor | fixed |
| [972](972-a-watch-sees-half-a-void.md) | A watch saw only half of a void | fixed |
| [973](973-a-watch-outlived-the-offices-key.md) | A watch outlived the office's key | fixed |
| [974](974-a-lost-trade-stopped-a-watch.md) | One lost trade stopped a member's watch for good | fixed |
| [975](975-an-office-could-flood-the-gateways.md) | An office could have its watchers flood the gateways | fixed |
| [976](976-frames-that-say-nothing-kept-a-watch.md) | Frames that said nothing kept a watch from failing over | fixed |
| [977](977-a-repeated-trade-was-checked-each-time.md) | An office could have one trade checked again and again | fixed |
| [978](978-a-short-page-said-that-no-more-follow.md) | A short page of the agent's said that no more trades follow | fixed |
| [979](979-a-returned-void-told-one-party.md) | A void that returned from a write-off told only one party | fixed |
| [985](985-a-lost-audit-key-ended-all-billing.md) | A lost audit key ended all later billing | fixed |
| [986](986-a-proposal-could-divert-the-audit-key.md) | Whoever wrote a proposal could get the audit key unseen | fixed |
| [987](987-a-stolen-audit-key-could-be-set-again.md) | A proposal could bring back a stolen audit key | fixed |
| [988](988-a-first-split-for-an-old-audit-key.md) | A member's first trade after a change of the audit key is also split for the old one | fixed |
| [989](989-one-members-backlog-shut-out-the-rest.md) | One member's backlog had a gateway refuse quiet members | fixed |
| [1020](1020-a-count-of-lost-trades-could-stand-for-others.md) | A count of lost trades could stand for others, and a new office could not repeat a month | fixed |
| [1021](1021-one-stuck-read-held-settlement-for-seconds.md) | One stuck read held settlement up for seconds, and other gateways served it as one of the crowd | fixed |
| [1080](1080-the-load-panics-at-a-setback-while-warming.md) | The lab's load panics at a setback while its clients warm | fixed |
| [1160](1160-an-offer-that-no-reader-would-bill.md) | An offer could be accepted with no error, and then be refused by every reader | fixed |
| [1180](1180-a-plain-trade-passed-the-agents-limits.md) | An acceptance that was sent as a plain trade passed the agent's limits | fixed |
| [1181](1181-the-bulk-void-skipped-a-deal-of-nothing.md) | Voiding a member's deals skipped those that had been adjusted to nothing | fixed |
| [1182](1182-a-lost-row-made-an-accepted-offer-lapse.md) | With one row lost, the office said that an accepted offer had lapsed | fixed |
| [1183](1183-two-files-of-readings-were-misread.md) | Two kinds of file gave too low a reading, with no error | fixed |
| [1200](1200-an-offer-was-billed-on-two-ledgers.md) | A repeated offer was billed on a lost ledger and on the one that follows it | fixed |
| [1201](1201-salvage-ignored-the-signing-record.md) | Salvage called a history whole that its own dealers had voted beyond | fixed |
| [1202](1202-salvage-believed-a-forged-branch.md) | Salvage believed a branch that retired keys had forged | fixed |
| [1260](1260-one-members-backlog-shut-out-keys-with-no-time.md) | On a long ledger, one member's backlog shut out everybody's keys with no time | fixed |
| [1261](1261-one-silence-bound-a-member-to-a-gateway.md) | One silence bound a member to a bad gateway for ever | fixed |
| [1310](1310-three-decimals-of-wh-were-read-as-thousands.md) | Wh with three decimals were read as thousands | fixed |
| [1311](1311-readings-that-met-no-deal-passed-in-silence.md) | Readings that met no deal passed in silence | fixed |
| [1312](1312-an-offer-until-after-2106-passed-for-lapsed.md) | An offer that expires after 2106 passed for lapsed | fixed |
| [1313](1313-a-websocket-took-endless-empty-frames.md) | An office's WebSocket took endless frames that carry nothing | fixed |
| [1360](1360-a-handover-doubled-the-beat-of-a-crowd.md) | A handover's pause doubled the beat of many gateways, and kept it so | fixed |
| [1361](1361-blocks-of-notes-held-up-trades.md) | Blocks of notes alone held up trades by most of a beat | fixed |
| [1380](1380-an-unquoted-comma-still-cut-a-reading.md) | An unquoted comma still cut some readings short | fixed |
| [1381](1381-an-empty-file-passed-for-salvaged-books.md) | An empty file passed for salvaged books | fixed |
| [1382](1382-salvage-missed-votes-beside-a-history.md) | Salvage missed a dealer's votes if its history was named by itself | fixed |
| [1383](1383-a-rotten-deposit-passed-its-check.md) | A rotten backup of the deposit passed its yearly check | fixed |
| [1384](1384-a-lost-ledgers-deal-passed-for-lapsed.md) | A new ledger's agent said that a deal of the lost ledger had lapsed | fixed |
| [1390](1390-salvage-called-an-unwitnessed-end-whole.md) | Salvage exited 0 without the end of the log if it was given no late receipt | fixed |
| [1391](1391-go-took-repeats-on-the-offices-word.md) | An office could have Go's watch give one deal as live twice | fixed |
| [1392](1392-a-fast-clock-billed-an-offer-on-two-ledgers.md) | A maker with a fast clock could have one offer billed on two ledgers | fixed |
| [1394](1394-an-offices-dial-had-three-seconds.md) | A call gave its only office 3 s to connect, whatever `Client.Wait` said | fixed |
| [1395](1395-the-agents-limits-missed-other-deals.md) | The agent's limits missed the command's deals, and those since a backup | fixed |
| [1396](1396-an-expired-void-was-not-amended.md) | A member whose own void's proof had expired was not told that the other half had returned | fixed |
| [1420](1420-the-agent-believed-an-offices-list.md) | One false list from an office crashed an agent, or undid its limits | fixed |
| [1421](1421-an-old-outage-let-a-deal-pass-the-limit.md) | An outage of the office that was over still let a deal pass the agent's limit | fixed |
| [1460](1460-archives-bursts-fill-shared-cores.md) | Where nodes share cores, archives that go or return delay saves | open |
| [1630](1630-an-accepted-offer-was-called-expired.md) | An offer that another key had accepted was called expired | fixed |
| [1631](1631-an-open-offer-of-a-lost-ledger-lapsed.md) | An offer that outlived its lost ledger was called lapsed | fixed |
| [1632](1632-a-lost-acceptance-made-its-offer-lapse.md) | An acceptance that was written off made its offer lapse | fixed |
| [1633](1633-an-offer-past-2106-lapsed-at-once.md) | An earlier release's offer that expires after 2106 was called lapsed | fixed |
| [1634](1634-a-saved-order-was-withdrawn.md) | `DELETE` answered 204 for an order that was saved | fixed |
| [1635](1635-a-late-acceptance-was-said-to-bind.md) | A withdrawal said that a late acceptance binds | fixed |
| [1636](1636-a-waiting-order-made-a-saved-one-replayed.md) | An order that only waited made a saved one `replayed` | fixed |
| [1637](1637-an-offer-that-was-signed-again-was-another-order.md) | An offer did not survive its maker's new key | fixed |
| [1638](1638-a-first-acceptance-was-called-a-repeat.md) | The only acceptance of an offer was called a repeat | fixed |
| [1639](1639-a-repeated-acceptance-lost-its-receipt.md) | A repeated acceptance lost its receipt | fixed |
| [1640](1640-a-cancellation-named-another-deal.md) | A request to cancel one deal got the cancellation of another | fixed |
| [1641](1641-a-cancelled-offer-was-accepted.md) | An offer whose deal was cancelled was open, and its acceptance succeeded | fixed |
| [1642](1642-one-key-accepted-two-offers.md) | One key accepted two offers | fixed |
| [1643](1643-a-lost-disk-gave-one-key-two-deals.md) | An agent that had lost its disk signed other terms under a used key | fixed |
| [1647](1647-a-saved-acceptance-was-over-the-limit.md) | In an outage the repeat of a saved acceptance was over the limit | fixed |
| [1648](1648-a-watch-does-not-know-what-its-office-lacks.md) | A watch does not know what its office lacks | fixed |
| [1649](1649-another-copy-accepts-a-cancelled-offer.md) | Another copy of a profile accepts an offer whose deal was cancelled | fixed in part |
| [1650](1650-a-gateway-could-tell-an-offers-fate.md) | A gateway could tell an offer's fate, and a false office could call any offer accepted | fixed |
| [1651](1651-two-calls-were-both-told-they-were-first.md) | Two acceptances with no key were both told that they were the first | fixed |
| [1652](1652-a-billed-acceptance-was-withdrawn.md) | An acceptance that had got its receipt was withdrawn with 204 | fixed |
| [1653](1653-offers-in-an-outage-kept-requests-out.md) | New offers in an outage kept repeats and trades out | fixed |
| [1654](1654-a-pledge-dated-an-older-offer.md) | A pledge dated an older offer past the loss of its acceptance | fixed |
| [1656](1656-an-earlier-builds-offer-has-no-pledge.md) | An earlier build's offer has no pledge | open |
| [1666](1666-only-one-caller-heard-of-a-recovered-deal.md) | Of two programs at one agent, only the first was told of a recovered deal | fixed |
| [1667](1667-a-stranger-stopped-the-agents-reads.md) | One request with no token stopped all of the agent's reads | fixed |
| [1668](1668-the-default-limits-let-a-token-ruin-a-household.md) | Under the default limits, a token bound a household to 1.4 million | fixed |
| [1669](1669-a-token-got-signatures-that-outlived-it.md) | A token got offers and cancellations that stayed open for decades | fixed |
| [1670](1670-a-link-to-nothing-lifted-the-limits.md) | A `limits.toml` that led nowhere lifted the owner's limits | fixed |
| [1671](1671-the-agents-log-named-a-trade.md) | The agent's log named a trade | fixed |
| [1673](1673-root-wrote-in-a-profile-as-root.md) | Root's commands stopped an agent, or wrote wherever its user had put a link | fixed |
| [1680](1680-a-restore-in-place-went-unnoticed.md) | A restore in place went unnoticed, and the agent sold past its limit | fixed |
| [1681](1681-a-deal-that-the-agent-heard-of-on-a-full-disk-did-not-count.md) | A deal that the agent heard of on a full disk did not count | fixed |
| [1682](1682-a-deal-passed-the-limit-while-an-office-was-giving-its-list.md) | A deal passed the limit while an office was giving its list | fixed |
| [1683](1683-one-start-with-a-fast-clock-made-the-agent-forget-its-open-offers.md) | One start with a fast clock made the agent forget its open offers | fixed |
| [1684](1684-an-acceptance-that-was-refused-or-withdrawn-used-up-the-limit.md) | An acceptance that was refused or withdrawn used up the limit | fixed |
| [1685](1685-many-lapsed-offers-counted-for-good.md) | Many lapsed offers counted for good | fixed |
| [1686](1686-a-new-or-damaged-folder-dealt-by-an-empty-count.md) | A new or damaged folder dealt by an empty count | fixed |
| [1687](1687-a-false-office-could-make-the-agent-write-files-without-bound.md) | A false office could make the agent write files without bound | fixed |
| [1688](1688-health-disagreed-with-what-the-agent-refused.md) | Health disagreed with what the agent refused | fixed |
| [1689](1689-once-its-folder-of-keys-was-removed-a-running-agent-signed-no-offer.md) | Once its folder of keys was removed, a running agent signed no offer | fixed |
| [1690](1690-a-failed-repeat-forgot-the-commands-offer.md) | A failed repeat made the agent forget the command's offer | fixed |
| [1691](1691-a-removed-folder-hid-the-commands-offers.md) | Once its folder was removed, a running agent missed the command's offers | fixed |
| [1692](1692-a-restore-took-a-note-away-unnoticed.md) | A restore took a note of the command's away unnoticed | fixed |
| [1693](1693-an-offer-was-its-own-rival.md) | An offer under a key with no time was its own rival | fixed |
| [1694](1694-refused-acceptances-still-counted.md) | Refused acceptances still used up the limit | fixed |
| [1695](1695-healthy-while-every-offer-failed.md) | The agent was healthy while every offer failed | fixed |
| [1730](1730-a-planned-change-of-key-gave-final-errors.md) | A planned change of key gave final errors and worthless offers | fixed |
| [1732](1732-a-watch-stayed-with-an-office-that-had-moved.md) | A watch stayed with an office that had moved | fixed |
| [1733](1733-a-running-agent-ignored-first-card.md) | A running agent ignored first_card | fixed |
| [1734](1734-the-cure-for-a-wrong-card-was-incomplete.md) | The guide's cure for a wrong card left the member unable to buy | fixed |
| [1735](1735-a-clock-that-was-set-right-stayed-wrong.md) | A slow clock that was set right left the agent running ahead | fixed |
| [1760](1760-pages-for-watchers-that-have-left.md) | Watchers never return to an office that is slow to catch them up | fixed |
| [1761](1761-proofs-of-large-trades-fill-the-disk.md) | The proofs of large trades fill an office's disk | fixed |
| [1762](1762-an-index-outlives-its-data-disk.md) | An index that outlives its data disk prevents the snapshot | open |
| [1763](1763-a-full-index-volume-goes-unseen.md) | An index on its own volume fills with no warning | open |
| [1766](1766-may-stop-lets-the-next-dealers-go.md) | `may-stop` says yes for the nodes that are about to take over | open |
| [1767](1767-archives-hold-up-an-order-after-a-new-key.md) | Archives that are down hold up a new order of a member that has replaced its key | open |
| [1769](1769-every-statement-reads-every-withdrawal.md) | Each member's statement reads every withdrawal on the ledger | fixed |
| [1770](1770-a-caller-that-half-closes.md) | The agent takes no order from a caller that half-closes | open |
| [1772](1772-a-dealer-that-takes-no-trades-is-ready.md) | A dealer that takes no trades says that it is ready | open |
| [1773](1773-a-websockets-request-in-pieces.md) | A request for a WebSocket is refused if TCP cuts it early | fixed |
| [1774](1774-far-dates-slow-every-statement.md) | One member's far-dated trades slow every member's statement | fixed |
| [1775](1775-a-recovery-slows-every-inbox.md) | A recovery stops statements while it lasts, and slows every inbox afterwards | fixed |
| [1776](1776-a-pending-key-hides-a-former-key.md) | A key that awaits its decree hides a former key that is put back | open |
| [1777](1777-every-watch-read-all-voids.md) | After a bulk void, every watch that caught up read all the voids | fixed |
| [1820](1820-large-trades-took-the-agent-past-its-memory.md) | A backlog of large trades takes the agent past 64 MB | fixed |
| [1821](1821-a-crowds-hellos-kept-an-office-from-admitting.md) | A crowd's hellos keep an office that is short of CPU from admitting anybody | fixed |
| [1840](1840-a-dead-offices-copy-kept-the-next-out.md) | An office that died in a COPY kept the next one out | fixed |
| [1841](1841-row-security-stopped-the-office.md) | Row security stopped the office at its first backlog | fixed |
| [1842](1842-a-second-call-slowed-every-closing.md) | A second call slowed every statement of all members | fixed |
| [1843](1843-one-member-could-slow-the-intake.md) | One member could make the office ask its database once for each trade | fixed |
| [1880](1880-a-slow-network-cost-22-turns.md) | A network that turned slow cost 22 turns in a row | fixed |
| [1920](1920-a-large-batch-needed-direct-links.md) | Beside f dead dealers, one dealer with few links stopped every large batch | fixed |
| [1940](1940-a-listing-stayed-with-the-office-that-lacks-a-trade.md) | A listing stayed with the office that lacked a trade | fixed |
| [1941](1941-an-old-request-failed-as-too-early.md) | A request that an earlier agent had queued failed as too early | fixed |
| [1942](1942-an-offices-database-passed-for-a-whole-history.md) | An office's database passed for a whole history | fixed |
| [1970](1970-a-recovered-deal-passes-for-metered.md) | A recovered deal passes for metered | fixed |
| [1972](1972-longer-readings-leave-no-coverage.md) | Longer readings leave no coverage | fixed |
| [1973](1973-an-office-on-salvaged-books-passes-for-whole.md) | An office on salvaged books passes for whole | fixed |
| [1974](1974-salvaged-books-close-with-stale-shares.md) | Salvaged books close with stale shares | fixed |
| [1975](1975-an-office-that-stores-no-proof-is-ready.md) | An office that stores no proof is ready | fixed |
| [1976](1976-a-partial-file-clears-a-stale-month.md) | A partial file clears a stale month | open |
| [1977](1977-a-long-late-deal-blocks-its-month.md) | A long late deal blocks its month | open |
| [1980](1980-a-listing-turned-to-an-office-that-hides-its-losses.md) | A listing turned to an office that hides its losses | fixed |
| [1982](1982-a-hung-office-held-a-listing-that-had-its-answer.md) | A hung office held a listing that had its answer | fixed |
| [1983](1983-one-hung-office-let-a-cancelled-offer-pass.md) | One hung office let a cancelled offer pass | fixed |
| [1984](1984-a-refused-withdrawal-dropped-an-early-order.md) | A refused withdrawal dropped an early order | fixed |
| [1985](1985-one-lying-office-refused-every-offer.md) | One lying office had every offer refused | fixed |
| [1990](1990-an-outage-was-timed-as-a-round-trip.md) | An outage of one second gave faulty proposers turns of six | fixed |
| [1991](1991-dealers-with-few-links-waited-for-each-other.md) | Dealers that all had few links waited for each other's spares | fixed |
| [1992](1992-a-hanging-request-barred-the-last-resort.md) | One liar kept a dealer with few links from asking its neighbours | fixed |
| [1993](1993-small-sites-shared-one-gatherer.md) | Dealers at small sites could all share one gatherer | fixed |
| [1994](1994-background-work-doubled-the-beat.md) | Background work on the dealers' machines doubled the beat | fixed |

## Settlement and the office

| Bug | Title | Status |
|---|---|---|
| [132](132-a-follower-gave-up-in-an-outage.md) | `settle --follow` gave up in an outage if its grant left out some trades | fixed |
| [140](140-statement-hid-write-offs.md) | The example statement passed for whole although trades were written off | fixed |
| [191](191-settle-passed-doubled-trades.md) | `settle --check-all` passed a file with trades doubled or missing | fixed |
| [192](192-settle-wrote-to-a-lost-file.md) | `settle --follow` wrote trades into a file that was gone | fixed |
| [331](331-a-trade-between-two-periods.md) | A trade fell between two periods | fixed |
| [332](332-a-restored-database-bills-short.md) | A database that went back under the office billed wrongly | fixed |
| [333](333-a-flipped-bit-bills-wrongly.md) | One flipped bit in the database gave a wrong bill | fixed |
| [335](335-a-stopped-range-exits-0.md) | A range that was stopped exited 0 | fixed |
| [336](336-a-finished-range-checks-no-gaps.md) | A finished range ignored a new grant | fixed |
| [337](337-merge-mixes-ledgers.md) | `merge` went on with another ledger's file | fixed |
| [338](338-a-last-line-without-its-break.md) | `settle` deleted a whole last line | fixed |
| [339](339-corrections-ignore-write-offs.md) | Corrections ignored a later write-off | fixed |
| [340](340-corrections-ignore-energy-trades.md) | Corrections said nothing of later energy trades | fixed |
| [341](341-a-merge-that-waits-for-ever.md) | Shards of a period merged into an empty file | fixed |
| [342](342-settled-names-become-numbers.md) | A spreadsheet took the members `007` and `7` for one | fixed |
| [344](344-a-shard-misses-its-end.md) | A follower did not notice its end | fixed |
| [345](345-a-returned-trade-stays-unbilled.md) | A written-off trade that returned stayed out of the bills | fixed |
| [346](346-a-settlement-that-says-nothing.md) | A settlement could be short or damaged with no word | fixed |
| [347](347-the-office-hangs-with-its-database.md) | The office hung with its database | fixed |
| [348](348-a-members-year-fills-the-office.md) | One member's year by the minute took 150 MB | fixed |
| [349](349-a-recent-time-needs-the-archive.md) | A recent settlement by time needed the archives | fixed |
| [352](352-small-misreadings-of-the-office.md) | A day could start late, and a password could show | fixed |
| [353](353-a-return-changes-what-was-closed.md) | A recovered trade changed a closed month, and no file, in silence | fixed |
| [446](446-as-of-did-not-repeat.md) | `--as-of` did not repeat a statement once a trade had returned | fixed |
| [447](447-a-refilled-office-forgets-a-return.md) | An office that was filled again changed a closed month, with exit 0 | fixed |
| [448](448-an-upgraded-office-answers-nothing.md) | An upgraded office answered nothing while archives were down | fixed |
| [450](450-proofs-slowed-the-office.md) | The proofs of its tables slowed the office by a third on PostgreSQL | fixed |
| [451](451-merge-keeps-recovered-trades-as-lost.md) | `merge` kept recovered trades as written off | fixed |
| [452](452-a-range-needed-a-quorum-to-begin.md) | A range needed a quorum in order to begin | fixed |
| [453](453-a-written-off-line-needed-the-archive.md) | One written-off line made every `settle --out` need the archive | fixed |
| [454](454-a-cursor-skips-a-returned-deal.md) | An inbox's cursor skipped a deal that returned | fixed |
| [455](455-a-shards-file-lost-its-columns.md) | A shard's file that was continued without `--shard` lost two columns | fixed |
| [456](456-withheld-blocks-passed-for-idleness.md) | A follower took withheld blocks for an idle ledger | fixed |
| [578](578-no-answer-passed-for-still-lost.md) | `settle --out` took no answer for "still lost" | fixed |
| [579](579-an-old-count-hid-new-write-offs.md) | An old `--lost N` hid as many new write-offs | fixed |
| [684](684-a-restored-office-billed-a-deal-again.md) | A restored office listed a billed deal as a correction | fixed |
| [688](688-a-lost-deals-cancellation-went-unsaid.md) | Corrections said nothing when a written-off deal was cancelled | fixed |
| [689](689-a-refilled-office-takes-an-old-count.md) | An office that was filled again takes an old `--lost` for later write-offs | fixed |
| [826](826-the-advised-count-billed-a-deal-twice.md) | The `--lost` that a restored office advised billed a deal twice | fixed |
| [827](827-settled-csv-lacked-a-deals-terms.md) | Settlement's CSV left a deal's terms empty | fixed |
| [828](828-ordinary-databases-stopped-the-office.md) | Ordinary set-ups of its database stopped the office | fixed |
| [890](890-an-office-answers-nothing-without-a-quorum.md) | An office answers nothing while the ledger has no quorum | a limit |
| [1503](1503-one-lost-trade-allowed-no-books.md) | One trade that could not be opened allowed no books at all | fixed |
| [1506](1506-a-lost-audit-key-stopped-settlement-without-a-quorum.md) | Without a quorum, a lost audit key stopped settlement again | fixed |
| [1514](1514-salvaged-books-forgot-write-offs.md) | Salvaged books forgot which trades were written off | fixed |
| [1515](1515-salvaged-books-billed-a-mistyped-name.md) | Salvaged books gave a mistyped name an empty statement | fixed |
| [1516](1516-salvaged-books-needed-a-writable-medium.md) | Salvaged books could not be read unless they could be written | fixed |
| [1517](1517-books-cut-short-by-to-billed-as-whole.md) | Books that --to had cut short billed as if they were whole | fixed |
| [1526](1526-old-books-dropped-any-trade-that-was-named.md) | Books with no record of write-offs dropped any trade that `--without` named | fixed |
| [1529](1529-a-range-gave-no-trade-beside-few-dealers.md) | `settle --to` gave no trade beside few dealers | fixed |
| [1560](1560-a-range-of-hours-was-read-as-an-offset.md) | A range of hours was read as an offset | fixed |
| [1561](1561-dates-were-read-in-another-order.md) | Dates were read in another order than was meant | fixed |
| [1562](1562-a-day-of-readings-had-the-wrong-length.md) | A day of readings had the wrong length | fixed |
| [1563](1563-rows-of-readings-were-dropped.md) | Rows of readings were dropped in silence | fixed |
| [1564](1564-numbers-of-readings-were-misread.md) | Numbers of readings were misread | fixed |
| [1565](1565-a-meters-consumption-was-billed-as-fed-in.md) | A meter's consumption was billed as fed in | fixed |
| [1566](1566-spreadsheets-totals-and-dates-were-refused.md) | Spreadsheets' totals, dates and numbers were refused | fixed |
| [1567](1567-deals-that-lacked-readings-were-not-named.md) | Deals that lacked readings were not named | fixed |
| [1568](1568-a-month-was-closed-with-stale-shares.md) | A month was closed with stale shares | fixed |
| [1569](1569-a-sham-deal-cut-a-delivered-one-to-nothing.md) | A sham deal cut a delivered one to nothing | fixed |
| [1570](1570-one-bad-deal-stopped-a-bulk-void.md) | One bad deal stopped a bulk void | fixed |
| [1571](1571-a-stopped-adjustment-came-true-after-the-right-one.md) | A stopped adjustment came true after the right one | fixed |
| [1572](1572-the-examples-invoices-stopped-or-kept-an-old-one.md) | The example's invoices stopped at a zero, or kept an old one | fixed |
| [1573](1573-a-replaced-controller-never-rejoined-the-market.md) | A replaced controller never rejoined the example market | fixed |
| [1574](1574-a-market-day-that-was-closed-early-made-no-deal.md) | A market day that was closed early made no deal | fixed |
| [1575](1575-sound-titles-and-columns-were-refused.md) | Sound titles and columns were refused | fixed |
| [1576](1576-a-late-deal-was-billed-past-the-meter.md) | A late deal was billed past the meter | fixed |
| [1577](1577-corrections-billed-a-stale-share.md) | Corrections billed a stale share | fixed |
| [1578](1578-an-end-day-was-left-out-for-some-rows.md) | An end day was left out for some rows | fixed |
| [1579](1579-a-stated-zone-or-unit-was-passed-over.md) | A stated zone or unit was passed over | fixed |
| [1580](1580-a-sham-passed-if-one-quarter-dipped.md) | A sham deal passed if one quarter dipped | fixed |
| [1581](1581-a-daily-share-of-0.4.0-went-stale-unseen.md) | A daily share of 0.4.0 went stale unseen | fixed |
| [1582](1582-a-run-that-lowers-nothing-leaves-no-trace.md) | A run that lowers nothing leaves no trace | fixed |
| [1583](1583-a-held-adjustment-outlives-a-corrected-run.md) | A held adjustment outlives a corrected run | fixed |
| [1584](1584-a-column-changed-a-readings-meaning-unseen.md) | A column changed a reading's meaning unseen | fixed |
| [1585](1585-a-price-hid-a-unit-or-a-flow.md) | A price hid a unit or a flow | fixed |
| [1600](1600-a-retired-key-was-told-of-later-deals.md) | A retired key was told the price, amount and counterparty of later deals | fixed |
| [1601](1601-a-statement-told-which-of-others-trades-bind.md) | Any member could learn which trades of others bind nobody | fixed |
| [1602](1602-a-copy-of-the-offices-file-had-no-tables.md) | A copy of a running office's file had no tables | fixed |
| [1603](1603-a-restore-after-a-crash-ruined-the-backup.md) | Restoring a sound backup after a crash ruined it | fixed |
| [1604](1604-an-upgraded-office-dropped-trades-from-inboxes.md) | An upgraded office dropped trades from inboxes, and a watch never got them | fixed |
| [1605](1605-an-upgraded-office-billed-a-void-deal.md) | An upgraded office billed a deal that was void | fixed |
| [1606](1606-an-upgrade-called-sound-trades-written-off.md) | After an upgrade, the office advised a closing that could never be repeated | fixed |
| [1607](1607-a-closed-month-gained-a-deal.md) | A closed month gained a deal when a written-off trade returned | fixed |
| [1608](1608-a-lost-commit-hid-a-recovered-deal.md) | One broken connection hid a recovered deal from its parties' own statements | fixed |
| [1609](1609-a-watch-ended-at-a-trade-with-no-proof.md) | A watch ended for good at a trade that was written off before its proof was made | fixed |
| [1610](1610-the-closing-of-an-empty-ledger-was-refused.md) | The closing of a month on an empty ledger was refused | fixed |
| [1611](1611-a-deal-in-9999-stopped-all-corrections.md) | A deal in the year 9999 stopped everybody's corrections in JSON | fixed |
| [1612](1612-a-statement-stayed-with-the-office-that-lacks-a-trade.md) | A statement stayed with the office that lacked a trade | fixed |
| [1613](1613-every-call-waited-for-a-hung-office.md) | Every call waited for a hung office before it asked the next | fixed |
| [1614](1614-many-lost-spans-left-no-corrections.md) | After many lost spans, no corrections could be had | fixed |
| [1615](1615-a-backup-from-before-the-upgrade-was-ruined.md) | A backup from before the upgrade was ruined by the new office's log | fixed |
| [1616](1616-a-compacted-backup-was-ruined.md) | A compacted backup was ruined by the dead office's log | fixed |
| [1617](1617-a-look-at-a-restored-file-ruined-it.md) | One query of a restored file ruined it | fixed |
| [1618](1618-a-stopped-offices-copy-lacked-the-month.md) | A copy of a stopped office's file lacked the month, in silence | fixed |
| [1619](1619-a-database-that-went-back-billed-a-void-deal.md) | A database that went back at the same position billed a void deal | fixed |
| [1620](1620-adjust-took-no-file-of-positions.md) | `deal adjust --without` took no file, and took `all` | fixed |
| [1621](1621-a-stop-during-the-opening-left-a-short-file.md) | A stop during the office's opening succeeded, and left a short file | fixed |
| [1622](1622-a-log-of-another-programs-changes-ruined-a-backup.md) | A log of another program's changes was replayed over a backup | fixed |
| [1660](1660-a-power-cut-left-the-cursor-past-a-lost-deal.md) | A loss of power left a cursor past a deal that its output had lost | fixed |
| [1661](1661-a-flipped-bit-in-a-cursor-skipped-deals.md) | One flipped bit in a cursor skipped deals in silence | fixed |
| [1662](1662-a-listing-took-a-cursor-past-the-end.md) | A listing took a cursor past the ledger's end | fixed |
| [1663](1663-a-stopped-inbox-looked-like-a-lapse.md) | An inbox that was stopped short of its time exited with 0 | fixed |
| [1664](1664-since-dropped-late-news.md) | `inbox --follow --since` dropped the news that a void counts | fixed |
| [1665](1665-a-watch-was-called-current-with-trades-missing.md) | A watch was called up to date, thousands of trades short | fixed |
| [1700](1700-a-listed-void-never-counted.md) | A listed void never counted | fixed |
| [1701](1701-half-an-adjustment-passed-for-billed.md) | Half an adjustment passed for billed | fixed |
| [1702](1702-a-readmitted-member-never-heard-of-a-void.md) | A readmitted member never heard of a void | fixed |
| [1704](1704-the-guides-promised-too-much-of-a-record-and-a-correction.md) | The guides promised too much of a record and of a correction | fixed |
| [1705](1705-a-shared-watch-hid-a-recovered-trade.md) | A shared watch hid a recovered trade | fixed |
| [1706](1706-a-repeated-offer-did-not-hold-a-pages-time.md) | A repeated offer did not hold a page's time | fixed |
| [1707](1707-a-rerun-called-a-period-with-losses-whole.md) | A rerun called a period with losses whole | fixed |
| [1708](1708-a-recovered-adjustment-was-untold-at-another-office.md) | A recovered adjustment was untold at another office | fixed |
| [1709](1709-a-cursor-passed-trades-after-until.md) | Beside a write-off, a cursor passed trades that came after `--until` | fixed |

## The authority, set-up and commands

| Bug | Title | Status |
|---|---|---|
| [17](17-second-first-roster.md) | A mistyped `--roster` made a second first roster, and verdicts differed | fixed |
| [18](18-operator-key-unseen.md) | The authority signed a node's operator key without seeing it | fixed |
| [27](27-last-gateway.md) | A lost last gateway could never be replaced | fixed |
| [36](36-undone-version-reported-as-done.md) | `apply` reported an undone `allow-version` as done | fixed |
| [37](37-a-part-passed-for-the-whole.md) | `handovers` and `statement` passed a part for the whole | fixed |
| [77](77-commands-overwrite-keys.md) | `committee --out` overwrote a key | fixed |
| [84](84-endless-audit.md) | A lying node kept `audit` and `log` running for ever | fixed |
| [126](126-apply-could-not-be-repeated.md) | `apply` of a change of members or gateways could not be repeated | fixed |
| [131](131-a-young-roster-many-epochs-behind.md) | The authority could not propose with a young roster that was many epochs behind | fixed |
| [144](144-octal-numbers-and-stray-words.md) | A leading zero made a number octal, and the examples ignored stray words | fixed |
| [152](152-an-unwritten-key-passes-for-success.md) | Three commands exited 0 when their one result could not be written | fixed |
| [163](163-a-node-under-anothers-name.md) | The writer of a proposal could seat its own node under an honest operator's name | fixed |
| [164](164-a-node-was-proposed-twice.md) | `propose` wrote a replacement that the ledger had to refuse | fixed |
| [168](168-the-roster-in-force-was-lost.md) | A stall during `apply` could lose the roster in force | fixed |
| [173](173-the-authority-over-a-slow-link.md) | `status`, `propose` and `apply` fail over a slow link | fixed |
| [177](177-false-signatures-were-counted.md) | Holders were told of signatures that were not there | fixed |
| [185](185-replacing-a-file-destroyed-a-link.md) | Replacing a file destroyed a symbolic link | fixed |
| [186](186-mistyped-keys.md) | A mistyped public key entered the terms or a grant | fixed |
| [187](187-setup-synced-no-folder.md) | Keys were published before their folder was synced | fixed |
| [188](188-settings-misread-in-silence.md) | Settings and workloads were misread in silence | fixed |
| [189](189-byte-order-marks.md) | A byte order mark made a good file "damaged" | fixed |
| [193](193-audit-did-not-fail.md) | `audit` hung on a full scratch folder, and succeeded without a quorum | fixed |
| [210](210-an-interrupt-blames-the-gateways.md) | Ctrl-C blamed the gateways | fixed |
| [273](273-apply-did-not-ask-again.md) | `apply` retired a node on what `propose` had heard | fixed |
| [279](279-add-node-takes-retired-nodes.md) | `add-node` took retired nodes for new ones | fixed |
| [334](334-a-parent-behind-a-link.md) | Behind a linked folder, `..` led elsewhere | fixed |
| [343](343-a-grant-to-zero.md) | `issue-grant --to 0` had no end | fixed |
| [403](403-commands-at-once-drop-nodes.md) | Runs of `operator add-node` at once exited 0 and dropped nodes | fixed |
| [506](506-a-nodes-operator-could-run-a-gateway.md) | Nothing kept a node's operator from running a gateway | fixed |
| [537](537-an-heir-under-a-second-name.md) | `replace-node` let one operator in under a second name | fixed |
| [711](711-a-lagging-node-hid-the-anchor.md) | One lagging node hid the last anchor | fixed |
| [712](712-a-removed-gateway-barred-its-operator.md) | An operator that had once listed a gateway could add or replace no node | fixed |
| [830](830-a-large-file-crashed-five-commands.md) | A large file crashed five commands | fixed |
| [1500](1500-salvage-ignored-spare-columns.md) | Salvage ignored the spare columns | fixed |
| [1501](1501-salvage-left-out-a-locked-last-block.md) | Salvage left out a last block that the dealers had only locked | fixed |
| [1502](1502-a-grant-kept-its-audit-keys-without-a-quorum.md) | A grant could not give its audit keys back once the ledger was lost | fixed |
| [1504](1504-deposit-again-backed-up-the-old-one.md) | Depositing again backed up the old deposit | fixed |
| [1505](1505-another-ledger-hid-a-useless-deposit.md) | Another ledger hid the alert for a useless deposit | fixed |
| [1507](1507-a-deposit-that-lacked-a-byte-was-refused.md) | A deposit that lacked one byte was refused whole | fixed |
| [1508](1508-salvage-passed-over-a-failed-store-in-silence.md) | Salvage passed over a store that failed in mid-run, with no warning | fixed |
| [1509](1509-the-assembler-could-take-over-a-member.md) | The assembler of a new ledger could take over any old member | fixed |
| [1510](1510-the-assembler-could-have-old-orders-saved-again.md) | The assembler of a new ledger could have old orders saved again | fixed |
| [1511](1511-a-new-ledger-admitted-a-stolen-key-again.md) | A new ledger admitted a stolen key again | fixed |
| [1512](1512-salvage-did-not-say-that-its-roster-was-stale.md) | Salvage with --to did not say that its roster was stale | fixed |
| [1513](1513-a-holder-could-skip-the-check-of-the-audit-key.md) | A holder could check the terms without its audit key | fixed |
| [1518](1518-apply-called-a-refused-anchor-unconfirmed.md) | apply called the refusal of an anchor or a transfer unconfirmed | fixed |
| [1519](1519-a-kept-split-was-sent-for-a-replaced-audit-key.md) | A split that the caller had kept was sent for a replaced audit key | fixed |
| [1520](1520-salvage-stops-at-a-missing-closing-block.md) | Salvage stops at a missing closing block, though later blocks survive | open |
| [1521](1521-a-readmitted-member-could-not-accept.md) | A member that returned to a new ledger could not accept a deal | fixed |
| [1522](1522-salvage-missed-an-audit-key-in-a-snapshot.md) | Salvage missed an audit key that the surviving dealers had | fixed |
| [1523](1523-an-end-in-the-future-passed-every-check.md) | An end in the future passed every party's check | fixed |
| [1524](1524-a-long-retired-key-fetched-the-new-roster.md) | A key that was retired long ago fetched the new ledger's roster | fixed |
| [1525](1525-without-hid-a-forgotten-audit-key.md) | `salvage --without` hid a forgotten audit key | fixed |
| [1527](1527-a-deposit-cut-short-blamed-the-operators.md) | A deposit that was cut short blamed the operators' keys | fixed |
| [1528](1528-terms-could-be-swapped-after-a-holders-check.md) | The terms could be swapped after a holder had checked them | fixed |
| [1720](1720-a-withdrawn-version-rose.md) | A version rose after `apply` had confirmed its withdrawal | fixed |
| [1721](1721-a-hidden-file-among-receipts-stopped-salvage.md) | A hidden file among the receipts stopped salvage | fixed |

## Upgrades between builds

| Bug | Title | Status |
|---|---|---|
| [43](43-liars-raise-the-version.md) | Liars could raise the version past the honest dealers | fixed |
| [128](128-an-old-apply-said-unconfirmed.md) | An old build's `apply` said `unconfirmed` in place of `too_old` | fixed |
| [264](264-old-dealers-refused-lists-with-confirmations.md) | Beside dealers of e4252846, a new gateway served no trade of an earlier epoch | fixed |
| [361](361-a-draw-seated-the-old-build.md) | A draw seated standbys that still ran 8315baf | fixed |
| [369](369-the-upgrade-blamed-honest-gateways.md) | The upgrade from 8315baf had every dealer accuse the gateways | fixed |
| [449](449-periods-beside-earlier-dealers.md) | Periods fail on an idle ledger whose dealers run e4252846 | fixed |
| [508](508-an-earlier-auditor-calls-an-urge-bad.md) | After an urgent renewal, an auditor of e4252846 calls a sound ledger bad | fixed |
| [536](536-the-mark-of-volumes-after-going-back.md) | After going back to e4252846, a node offered no keys while its archive was down | fixed |
| [541](541-an-upgrade-moved-the-archive.md) | An upgrade changed an archive's place in silence | fixed |
| [544](544-two-archives-slowed-an-upgrade.md) | An upgraded node with two archives was long not ready | fixed |
| [581](581-allowing-version-3-went-unchecked.md) | `allow-version` could stop nodes of e4252846 | fixed |
| [584](584-a-standby-believes-an-earlier-dealer.md) | A standby that is cut off with a dealer of e4252846 stays ready | fixed |
| [585](585-status-believes-a-gateway-of-8315baf.md) | `status` says that trades are saved beside gateways of 8315baf | fixed |
| [702](702-an-earlier-node-let-its-mate-retire.md) | A node of e4252846 that lacked its columns let its pool mate retire | fixed |
| [705](705-an-upgrade-step-shredded-the-vault-key.md) | A step of the upgrade could shred the vault key | fixed |
| [706](706-version-3-passed-over-a-replaced-dealer.md) | `allow-version 3` passed over an earlier dealer that had been replaced | fixed |
| [715](715-a-withdrawal-of-version-3-was-not-shown.md) | Holders were not told that `allow-version 2` withdraws version 3 | fixed |

## Status, readiness, the console and alerts

| Bug | Title | Status |
|---|---|---|
| [35](35-status-through-a-partition.md) | `sealed status` said `saving yes` through a partition | fixed |
| [75](75-idle-monitor-connections.md) | Idle connections to the monitor stopped a node | fixed |
| [86](86-console-ignores-seeds.md) | The console ignored `--seed` | fixed |
| [123](123-status-without-the-roster.md) | `sealed status` said `saving yes` while no gateway had the roster in force | fixed |
| [124](124-the-console-missed-full-disks.md) | The console showed full and locked-out dealers as ready | fixed |
| [125](125-an-empty-node-said-stocked.md) | An empty node said that it was stocked | fixed |
| [129](129-the-disk-alert-watched-no-volume.md) | `SealedDiskFilling` did not watch the data volume | fixed |
| [149](149-the-console-misses-a-partition.md) | The console said "Taking trades" through a partition | fixed |
| [156](156-a-false-alarm-about-saving.md) | `sealed status` and the console denied that trades could be saved while they were | fixed |
| [159](159-the-console-doubts-a-certain-outage.md) | The console said that saving was in doubt when no gateway took trades | fixed |
| [175](175-status-crowded-its-own-link.md) | Over a slow link, `status` called a healthy ledger down | fixed |
| [194](194-alerts-missed-outages.md) | Alerts missed outages, and useless nodes said that they were ready | fixed |
| [211](211-the-console-without-a-quorum.md) | Without a quorum the console blamed sound processes | fixed |
| [272](272-ready-with-no-columns.md) | A node with no columns was ready, and its mate could be retired | fixed |
| [278](278-status-says-yes-on-hung-disks.md) | `status` said `saving yes` while hung disks stopped all saving | fixed |
| [370](370-a-gateway-was-ready-while-nobody-voted.md) | A gateway was ready while no quorum voted | fixed |
| [376](376-a-gateway-with-a-wrong-clock-was-ready.md) | A gateway whose clock refused every member was ready | fixed |
| [389](389-ready-with-lost-volumes.md) | A dealer that knew its old columns to be lost said that it was ready | fixed |
| [401](401-no-alert-while-history-opens.md) | A node that waited for its archive raised no alert | fixed |
| [530](530-a-standby-only-stated-its-id.md) | A standby's status was believed on a stated ID | fixed |
| [532](532-lost-volumes-were-not-stuck.md) | The status did not say which archived trades were lost | fixed |
| [534](534-readiness-went-by-the-clock.md) | A fast clock made `/readyz` flap | fixed |
| [535](535-status-crowded-its-link.md) | `status` called healthy nodes silent | fixed |
| [546](546-a-cut-off-dealer-was-ready.md) | A dealer that was cut off stayed ready | fixed |
| [575](575-a-cut-off-standby-was-ready.md) | A standby that was cut off said that it was ready | fixed |
| [576](576-ready-with-no-vault-share.md) | A dealer with no vault share said that it was ready | fixed |
| [577](577-stocked-from-memory.md) | A read-only node was stocked with columns in its memory alone | fixed |
| [580](580-silence-passed-for-the-founding.md) | An empty node of genesis took silence for the founding | fixed |
| [582](582-status-joined-two-quorums.md) | `status` said that trades were saved while no gateway could save one | fixed |
| [651](651-status-did-not-say-unknown.md) | With no node of genesis in reach, `status` did not say `unknown` | fixed |
| [701](701-a-last-line-of-plain-text.md) | A process that failed ended its log with a line of plain text | fixed |
| [703](703-a-page-for-a-gateway-that-works.md) | `SealedBuildTooOld` paged for gateways that version 3 does not bind | fixed |
| [708](708-a-dealer-that-abstained-was-ready.md) | A dealer that still abstained said that it was ready | fixed |
| [716](716-the-console-ignored-unproven-columns.md) | The console showed a node as ready whose archive was gone | fixed |
| [804](804-ready-with-one-copy-of-its-share.md) | A dealer whose key volume had died was ready with one copy of its share | fixed |
| [823](823-a-failed-sample-cleared-the-alert.md) | A sample that failed cleared `SealedVolumeAtRisk` | fixed |
| [829](829-no-alert-for-a-stuck-office.md) | No alert covered a stuck office, and a second ledger silenced one | fixed |
| [956](956-may-stop-allowed-the-last-vote-to-stop.md) | `may-stop` allowed the last vote of a quorum to stop | fixed |
| [1534](1534-nodes-were-stocked-without-the-deposit.md) | Nodes were stocked without the deposit | fixed |
| [1539](1539-four-stalled-requests-took-the-metrics-away.md) | Four stalled requests took a node's metrics away | fixed |

## Guides and packages

| Bug | Title | Status |
|---|---|---|
| [32](32-old-go.md) | `go.mod` allowed a Go whose TLS has known holes | fixed |
| [78](78-runbook-and-the-unit.md) | Steps of the runbook failed under the systemd unit | fixed |
| [165](165-a-firewall-kept-a-node-locked-out.md) | Behind the firewall that the guide described, a locked-out node could not be reset | fixed |
| [166](166-a-replaced-dealer-was-stopped-too-soon.md) | The guides had a replaced node stopped while it held a new seat | fixed |
| [351](351-the-image-trusts-no-certificate.md) | The image trusted no certificate | fixed |
| [713](713-a-command-of-the-runbook-lacked-its-id.md) | The runbook's `sealed read --receipt FILE` exited 2 | fixed |
| [1440](1440-the-runbook-did-not-know-of-salvage.md) | The runbook gave trades up that salvage can recover, and left salvage's files out of the backups | fixed |

## Tests and the lab

| Bug | Title | Status |
|---|---|---|
| [33](33-overlapping-blackouts.md) | A test's second blackout could come before its first had ended | fixed |
| [34](34-a-log-written-without-power.md) | A test of power failures once locked an honest node out | fixed |
| [87](87-one-machine-did-not-run.md) | The documented `one_machine.py` did not run | fixed |
| [98](98-tamperer-met-no-reader.md) | `TestLiars/tamperer` failed often, because the lying gateway met no reader | fixed |
| [105](105-a-test-of-reads-in-real-time.md) | A test of a gateway's reads failed on a starved machine | fixed |
| [110](110-the-lab-timed-its-own-lock.md) | The lab timed its own lock as the ledger's wait | fixed |
| [113](113-the-check-timed-its-own-record.md) | The promise check took its own wait for a hung call | fixed |
| [134](134-an-old-disk-that-changed.md) | The lab's old disk could change after it was taken | fixed |
| [137](137-the-race-detector-crashes-in-simulated-time.md) | The race detector could crash a test that runs in simulated time | fixed |
| [174](174-a-flood-test-failed-on-a-busy-machine.md) | A test of a flooded gateway failed on a busy machine | fixed |
| [257](257-a-twin-waited-for-its-archive.md) | A twin waited for its archive, and never voted | fixed |
| [281](281-a-draft-without-its-suffix.md) | A crash left a draft of the index that no test knew | fixed |
| [790](790-a-slow-link-lost-its-last-bytes.md) | A slow link of the lab lost its last bytes | fixed |
| [1330](1330-the-check-began-a-deadline-in-its-own-queue.md) | The promise check began a call's deadline in its own queue | fixed |
| [1331](1331-the-checks-overload-kept-bad-time.md) | The promise check gave slowed nodes more time when it was busy | fixed |
