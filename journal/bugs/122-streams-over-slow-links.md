# 122. `find` and `settle` failed over a healthy slow link

**Status: fixed.**

**Found by.** An independent tester of the clients, on real processes.

**In the end.** Manifests that are too large for the link come in parts, and solo tries are gone. A block's body still comes whole, within the gateway's 90 s. The tests that were expected to fail pass, with their limits unchanged. [The journal](../streams-in-parts.md) has the figures, and the rest of this page is from before that.

**How it showed.** Four dealers and two gateways stood behind a proxy that limited the bytes towards the member. `find` over 25,000 small trades printed nothing at 1 Mbit/s, nor at 2 Mbit/s with six gateways. `settle` ended with `unavailable` at 5 Mbit/s for trades of 2 KB, and at 20 Mbit/s for trades of 64 KB. Bytes flowed at the link's full rate all along.

**Cause.** A page had 2 MiB, and up to 256 entries or 192 MiB were fetched at once, whatever the link. Each call had 15 s, and what had arrived by then was thrown away. Hedges sent the same question to every gateway, which divided the link further. The member's timeout ran for each entry from when it was queued.

**Fix.** A stream has congestion control, in `client/flow.go`, whose [rules](../../docs/spec/reading.md#gateways) size pages and what is in flight, hold back hedges and lengthen calls. An entry that is too large for the link is read trade by trade. The member's timeout counts from when the stream was last served. Only verified answers measure the link, and a prompt one counts for far more than a slow one. The TypeScript client has no streams.

The tester's cases now give this, on real processes. Each ran twice, but for the last.

| Case | Link | Before | Now |
|---|---|---|---|
| `find`, 25,000 trades, 3.2 MB | 1 Mbit/s | no line | all, in 28 s |
| The same with six gateways | 2 Mbit/s | no line | all, in 18 and 20 s |
| `settle`, 25,000 trades of 2 KB, 63 MB | 5 Mbit/s | 31 to 7,699 lines | all, in 102 and 105 s |
| `settle`, 3,000 trades of 64 KB, 208 MB | 20 Mbit/s | 2 to 289 lines | all, in 90 and 92 s |
| The same | 4 Mbit/s | no line | 1,276 lines at the link's rate, when the script stopped it after 200 s |

**What is left.** A block comes whole with its manifests, at about 125 bytes a trade, and a gateway allows 90 s for an answer. A link that needs longer for one block still stops a stream, though a single read succeeds. By the code, so can one below about 25 kbit/s, since a gateway closes a connection that takes 30 s over one write of up to 96 KiB. The simulated link has no such back pressure. A cure needs a call for a part of a block that can be verified alone, which was not tried. `TestFindPassesABlockThatTakesTheLinkTwoMinutes` is expected to fail.

The second fix also lets gateways that drip keep a stream from an honest one that has come back, for up to 105 s each. `TestGatewaysThatDripDoNotKeepAFollowerFromOneThatIsBack` is expected to fail: its follower is served 139 s late. A race between solo tries might cure that, but would lengthen every stream that needs them, and was not tried.

**Tests.** They run in simulated time, over one link that all gateways share. Without the fix, `TestFindOverASlowLink`, `TestSettleOverASlowLink`, `TestSettleOverALinkThatTurnsSlowAndRecovers` and `TestSettleOverASlowLinkBesideGatewaysThatHang` printed `no gateway served the call in time`. `TestGatewaysCannotPassForASlowLink`, `TestAStreamStillTimesOutWhenNoGatewayAnswers` and `TestAFollowerStillReportsThatNoGatewayAnswers` guard against what the fix could break.

**Cost.** On loopback none showed: the medians of five runs of those two settlements were 1.0 and 2.0 s, against 1.1 and 2.2 s before. A stream starts with a page of 4 blocks and a window of 256 KiB, and takes a few round trips to reach its full speed. If its first entry has over 512 KiB, that one may be read trade by trade. In simulation, beside two gateways of three that drip or hang, a short settlement took 1.4 to 4.5 s where it took 1.4 to 2.5 s. While answers take over a second, a gateway that hangs can hold a page or an entry for up to 20 s, where it could for 2 to 5 s, and then holds nothing until it has won a race again. On a slow link a stream connects to every gateway.

**Attempts to break it.** The first version failed beside a gateway that hung on a slow link, because its timeout ended the hedge that was on its way. It also failed over HTTP/2 when the link turned slow, because cancelled answers kept the link full. Over HTTP/2 a frame that took 15 s also ended the connection, and that was not counted as a timeout. Each has a test above.

An independent tester then ran `find` and `settle` on real processes, mostly side by side with the build before the fix, and compared each output with that of an undisturbed run. No trade was skipped or repeated, and no run ended well too early. The fix had brought two faults.

- **After an outage, `find` may never ask the gateway that works.** All gateways were paused during a run, and one went on after 20 s. `find` ended with `unavailable` 40 s later in 12 of 36 runs with three, four or six gateways, and in none of 36 before the fix. It failed in none of 12 with two gateways, nor when all six went on. The first timeout passes for a slow link, so each gateway that hangs holds back the next for 15 to 20 s, until the member's timeout comes.
- **A long delay passes for a narrow link.** With no limit on the rate and a round trip of 3 s, `find` printed 7,089 of 12,000 trades in 100 s, where it had printed all in 14 s. At 5.5 s `settle` printed 360 in 100 s, where it had printed all in 49 s. A call's whole time counts as time on the link, so pages stop growing at 2.5 s, and the window shrinks above 5 s. At 0.6 and 1.2 s a run took at most 4 s longer than before.

The rest held. Four followers gave all of 5,110 trades through three handovers, killed and paused nodes, and a link that turned slow or late. Followers 600 ms away had all of 18,000 trades, saved at 550 a second, when checked 10 s later. Streams finished beside five hung gateways of six, at 1 Mbit/s and on a fast link, where `settle` took 11 to 14 s against 5 to 9 s before. With half of the dealers paused they printed every trade and ended as `unconfirmed`, and without answers they ended within a second of their timeout. The new tests passed 300 times each on a busy machine.

The first of those faults is mended. After a timeout, no gateway holds the others back for longer than its share of the time that is left. `TestAfterAnOutageAStreamAsksEveryGatewayInTime` failed in 13 cases of 18 before. That alone was not enough: the tester's script still failed 4 times in 12, because gateways whose handshakes had timed out were asked again ahead of the rest. They now wait until all have been asked, and the test has that case too. The script then passed 12 times in 12 with six gateways, in 23 to 54 s, where the build before the first fix takes 23 to 26 s.

The second stayed open until the second fix, below. Subtracting the least delay would not do: on a slow link the first answer's time is all transfer, and later ones would then seem to take none.

An independent tester then compared the client before and after the two changes for outages. In simulation, with three or six gateways of which one came back after 20 to 40 s, `find` finished in all 54 cases, where it had failed in 23, and made at most 35 calls for blocks. The changed test passed 48 times in 48, and fails in all 18 cases without the changes. By reading only, a gateway that has not been asked can always start once nothing runs, so the new wait cannot block a race. **But the changes have a cost on a healthy slow link: with many gateways, a smaller block now stops a stream.** By the code, after a timeout the hedges start sooner and divide the link. In simulation, `find` over one block of 256 trades at 24 kbit/s failed in 9 runs of 10 with six gateways and in 3 of 10 with four. Before, it failed in none of 12 and none of 13. With two gateways it failed in neither build. Real processes at 000aee0, with six gateways and 600 trades, gave one run for each build and rate. At 32 kbit/s `find` ended with `unavailable` and no line, while the earlier build had printed 295 when it was stopped after 90 s. At 40 kbit/s it was still printing after 90 s, and at 48 kbit/s both builds printed all.

**Second fix.** It mends both regressions, and raises the time that a block may take from 10 or 20 s to 90 s. No protocol changed.

- A stream notes when each answer begins to arrive, and takes the time in which the link lay silent off its measure. `TestALongDelayDoesNotPassForASlowLink` had been expected to fail, and `TestADelayThatBeginsLateDoesNotPassForASlowLink` failed too.
- Where the timeout would end a page, each gateway that was sending first gets the link to itself, for as long as its bytes keep coming. `TestFindPassesABlockThatTakesTheLinkAMinute` had been expected to fail, and now also has six gateways and a follower. `TestManyGatewaysDoNotKeepABlockFromCrossingASlowLink` is the case of the smaller block. `TestGatewaysThatDripCannotHoldAStream` bounds what liars gain.

Letting any arriving bytes hold back hedges was rejected, since one liar could then hold a stream for 90 s beside an honest gateway. Three attempts failed in simulation. Counting an answer's own bytes showed nothing with six gateways, because no TLS record of 16 KiB was whole in time. Closing only idle connections left the link full of abandoned answers. And HTTP/2 gave up connections that were slowly receiving a frame. A fourth failed on real processes, in 2 of the outage script's 12 runs. It let hedges wait for the latency too, which the first answer after the pause had raised to 10 s. `TestOneLateAnswerDoesNotLetHungGatewaysHoldAStream` has that case. A fifth failed the test of the large block now and then, because the search for the tip connected to all six gateways during each solo try. That search now waits. The runs below came before this last change.

The tester's two scripts, and a third for the last row, gave this on real processes, once each, beside the build before this fix on a very busy machine.

| Case | Before | Now |
|---|---|---|
| `find`, 12,000 trades, 3 s of delay | 3,479 lines in 100 s | all, in 19 s |
| `settle`, the same | 53 s | 27 s |
| `find`, 5.5 s of delay | 1,992 lines in 100 s | all, in 34 s |
| `settle`, the same | 100 lines in 100 s | all, in 46 s |
| `find`, six gateways of which one returns after 20 s, 12 runs | all, in 27 to 58 s | all, in 26 to 46 s |
| `find`, 1,500 trades that were saved at once, six gateways, 32 kbit/s | `unavailable` | all, in 149 s |

**Its cost.** A block that needs a solo try comes only after the member's timeout, so the link spends a minute in vain on each. A stream that no gateway can serve ends up to 105 s late for each gateway that keeps sending. A solo try closes the `Ledger`'s connections, so its other calls are sent again, and two streams on one `Ledger` can spoil each other's solo tries. Over Connect, a dead connection is given up after 25 s, where it was after 15 s, and HTTP/2 frames have 16 KiB, whose cost in CPU was not measured.

**Attempts to break the second fix.** An independent tester ran `find` and `settle` on real processes at c3cc39a, and saw no wrong line. Both printed all of 3,000 trades with 9 s of delay, with 3 s at 1 Mbit/s, and with 6 s at 300 kbit/s. Beside two gateways of three that dripped or answered 9.5 s late, runs on a fast link took at most 7 s, and they finished within 5 s of the honest gateway's return from a pause of 40 s. A build with the race detector showed no race in solo tries. Two costs showed.

- **Gateways that drip keep a follower from an honest one that has come back.** Two dripped, and the third was paused for 120 s. All three followers got their first line 150 s after its return, since nobody else is asked during a solo try. When the two merely hung, that took 0 to 18 s. Likewise, four runs with a timeout ended as `unavailable` after 241 s, although the honest gateway had been back since 75 s. The specification allows both.
- **A very slow link still carries about four times what is needed.** At 32 kbit/s `find` needed 285 to 373 s for 1,500 trades in three runs, with two or six gateways. The build before the fix failed in both of its runs.

The limit of `TestOneLateAnswerDoesNotLetHungGatewaysHoldAStream` was raised from 25 to 37 s after it had failed. The tester found that sound: the specification lets each of five hung gateways hold a call for 5 s, and 300 runs took 15 to 32 s, by the order of the gateways. With the latency put back into the hedges, the test failed in 92 runs of 120. The other 28 took 31 s, so one run can miss that fault. The new tests passed 40 times each, and 10 times with the race detector.

That test now runs its case six times, with the same limit. With the latency put back, 196 of 240 cases failed, and so did the test in all 40 runs. Without that fault, 900 cases took 15 to 33 s.

An independent tester found the repeated test as strict: its case and limit are the same, and any of the six can fail it. It passed all 40 runs, and failed all 40 with the latency put back. The new expected failure ended as expected each time that it was repeated with them.
