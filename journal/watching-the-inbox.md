# Watching the inbox: the member's side of the push

Figures are measured on three shared Xeon cores with AVX-512 IFMA, unless they say otherwise. Up to 46% of those cores' time was stolen in the later runs, so the waits here are not the system's.

## The problem

A maker heard of a deal by polling the office, and then read the trade through a gateway. The lab showed what that cost: 6.9 calls to gateways for each deal, and 1.4 s until the maker had it,
with a poll each second. An idle member that polled every 5 s moved 343 MB a day. And each read told a gateway who the counterparty was ([bug 92](bugs/92-gateways-learn-the-parties.md)).

A prototype had pushed r with each trade, beside the old listing. Its review found that it showed cancelled and repeated deals as live, passed over trades that a thief had signed in the member's name,
read through a gateway after every handover and reconnection, and opened anybody's trade for whoever got the push. So the watch is the inbox itself, kept open.

## The proof

A proof is a sealed header, an entry's inclusion in that block, and the trade's commitment, path and ciphertext, with r·X masked for each party.
The member unmasks r·X with its read key, and hands it to `Opener.OpenEach`, which is the one rule by which every reader judges a trade. No check was written a second time.

| At 64 seats, for 2 KB | Bytes | Sent |
|---|---|---|
| Header and seal | 3,223 | Once for each block in which the member has a trade |
| Inclusion, with 64 acks | 7,205 | Once for each batch |
| The trade's own part | 2,658 to 2,850 | For each trade |
| A step between committees | 5,423 | Once for each epoch |
| A committee with its proof | 14,559 in epoch 1, and about 9 KB more later | Before the first trade of an epoch |

- **A wrong guess.** I expected to leave the acks out, and announced 2.7 KB for the inclusion. But an entry's leaf hashes its whole certificate, so the acks must travel, though the member only hashes them and takes the seal's word, as settlement does.
  Hashing the certificate apart would save 3 to 4.4 KB of each push. It would change blocks and receipts in both clients, and was not tried.
- **Both parties get a proof,** where the design gave one to the counterparty alone. The second mask is 32 bytes. Without it a member would have to read its own trades through a gateway, or take the office's word for what a thief had signed.
  The price is that a taker opens each of its deals again.
- **The office pays nothing for the masks' points.** Checking the tags has already computed r·A and r·B.
- **Opening costs 646 µs for a lone trade, and 248 µs each when 64 come together** (`BenchmarkOpeningPushes`, one run, without the seal). A member takes all the frames that wait as one batch, so it gets cheaper as it falls behind.
  In the lab, where both parties hear every trade, the watches took 32% of the clients' CPU.
- **A trade that no key of the member's opens** is either for a lost key, or was signed by the member's key before version 4 or by a thief. The office's disclosure tells which, so no gateway is asked.

## Which committee to believe

Missed trades are older than the committee that the member has pinned, and the chain key alone does not vouch for an old committee.

| Option | Verdict |
|---|---|
| Have the sitting dealers confirm each trade's block, as a read does | It tells the gateway the height, which is bug 92 again. |
| Check steps backwards from the pin | Unsound: a forged committee can seal a step to the true successor. |
| Follow steps forwards from a summary in the cursor | Chosen. It makes no call. An office, a taker and 43 old voting keys can together forge an acceptance. |
| Let those steps move the Ledger's pin | Refused. Old keys could then lead the member to save with a false committee. The watch keeps a chain of its own, and the Ledger learns a pushed committee only by its usual rule. |

A bare position has no summary, and scripts and the agent's callers have only that. The watch then starts from the Ledger's checkpoint, if that committee began before the position.
Otherwise the dealers confirm the block that named the first committee, which shows an epoch and no trade. A step that fails drops the chain, so one office's forgery does not shut out the others.

## No deal is shown as live after it has ended

The office's `ended_by` is as of when it made the record. That left three gaps, each found by reading.

1. An office that is restored, or refills, would show a deal as live that was cancelled long ago. The member proves the tip at each dial anyway, to learn the office's key. It now sends that position, and gets no record until the office has reached it.
2. A deal and its cancellation can come in one batch. The watch links them itself.
3. The agent holds trades for its caller. It marks those that a later one ends.

A lying pong could also do lasting harm. One with a far position would make the next office skip trades, so a cursor past the proven end falls back to the last proven trade. One with a far time would lapse every later offer, so a time is capped by the member's clock.

## Failing over

A watch pings every 30 s, and gives up after 40 s of silence. It then waits a random time before it dials. The design had 30 s for that, which is right for 200,000 members and needless for ten, so the time is 1 s for each 6,667 members of the roster.
It proves the tip only after an office has taken the TCP connection, so while all offices are down the members' retries cost gateways nothing.

An office that answers but is 12 s behind is left, unless the ledger itself has no quorum. If every office is behind, a member stays 30 s with the last that it tried, or it would go round them and hear nothing.
An outage is a field of the news, and not an error of the iterator. As an error, the obvious loop would end at the first failure, and never fail over.

Members do not move back to an office that has returned. That would take a probe, or a pause in hearing, and was left.

## What was measured

| | Polling | A watch |
|---|---|---|
| Calls to gateways for a deal, with 4 dealers | 6.9, with 64 dealers on another machine | 1.004 among 400 real clients at 200 a second, and 1.004 and 1.006 among 2,000 at 100 a second, with all files in memory. In five runs that were short of CPU or shared a busy disk, 1.02 to 1.23 |
| From due until heard, worst p99, in that first run | 1.44 to 1.51 s, likewise | 255 ms, of which the receipt took 205 |
| From the block's time until heard, p99, in the two runs in memory | | 81 and 128 ms. On the busy disk, 0.5 to 1.6 s |
| One member catches up on 28,003 deals of 2 KB, by the command | 730 a second | 4,600, 5,400 and 6,000 a second |
| The same, through the agent and a caller in Python | | 5,700 to 6,100 a second in four runs, at 261 to 285 µs each and 50 MB |
| An idle member, a day | 343 MB | About 2.6 MB |
| Hearing again after a site is cut off for 35 s, among 400 members | | 38 s at worst |

The idle figure is scaled from three minutes of a real `inbox --follow`, with 52 bytes of headers for each packet. Pings and pongs take 0.86 MB, and 96 steps 0.56 MB.
The largest part, 1.2 MB, is TCP's probes on the connection to the gateway that proved the tip, if that stays open all day.

The first run with a site cut off reported 402 missed trades. The fault was the lab's: its limit on opening a watch was applied to later news too, so a watcher that was catching up dropped what it had been given.
The first run with 40,000 watches on one machine ran out of ports, so each part of the load now dials from a loopback address of its own. They then opened in 68 s on three cores,
and all 161 deals of a short load were heard, with a p99 of 179 ms after the block.

## What an independent tester broke

A tester, a model that had not written the code, found seven faults, on real processes and with scripted offices. A cursor passed trades that nobody got ([970](bugs/970-a-cursor-passed-discarded-output.md)), or was another's ([971](bugs/971-the-cursor-of-another.md)).
A voided deal stayed live in the agent ([972](bugs/972-a-watch-sees-half-a-void.md)). A thief of the office's key kept its watches ([973](bugs/973-a-watch-outlived-the-offices-key.md)), and one lost trade stopped a member for good ([974](bugs/974-a-lost-trade-stopped-a-watch.md)).
An office could make its watchers flood the gateways ([975](bugs/975-an-office-could-flood-the-gateways.md)), or hold them with frames that say nothing ([976](bugs/976-frames-that-say-nothing-kept-a-watch.md)).

## What was left

- **A plain `inbox` still reads through gateways.** It must list trades of any age, from an office of an earlier release, and during a migration, and the stream serves none of those. It could take proofs where there are any, and fall back otherwise.
- **The TypeScript client has no watch.** It can use the agent.
