# 120. A running member kept the gateways that it started with

**Status: fixed.**

**Found by.** Two independent testers, of the clients and of the operators' tools, on real processes at 555d518.

**How it showed.** `settle --follow` and `find --follow` ran while the authority admitted a gateway, and the old one was then lost or removed. After 90 s both were alive, lacked every later trade, and had printed nothing. That was so even when the profile had the new roster, and when the process had fetched it. They went on calling the removed gateway, which reported itself ready. Every long-lived Go `Ledger` and TypeScript `Member` had the same fault.

**Cause.** The list of gateways was built once. A fetched roster served only for names and verdicts, a member that only read fetched none, and the profile was never read again. A gateway's readiness counted links to dealers, which a stranger can hold too.

**Fix.** Both clients [follow the roster's gateways](../../docs/spec/members.md#which-gateways-a-member-uses), also in calls that are under way. They learn of a roster from the blocks that they follow, from a tip that a reader asks for each minute, and from the profile's files. The files are watched whether or not gateways answer, since a removed one still serves blocks. The number never goes back, and a roster that no block has named removes no gateway ([bug 14](14-stale-roster.md)). A gateway that stays keeps its rank, and the others are still shuffled for each call (bug 21). `--follow` says on standard error when a request has gone unserved for `--timeout`. A gateway is not ready if it holds the roster in force and that does not list it.

A program that calls only Go's `Save`, on a `Ledger` with no profile, learns of no roster while its trades are saved, since `Save` then makes no other call. Its caller must use `Resolve` and `Binds` in any case, and those do. One that has no profile and has lost every gateway must connect again with the new roster. A gateway that serves a later roster, which the authority signed and never ordered, can keep a removed gateway on a member's list, beside the others, until the next change, or until a gateway or the profile has the roster in force.

**Tests.** The transcript `follower-gateways.txt` is the testers' case, with the warning. With the list frozen again it printed "settled.json never had 2 lines", and these failed too: `TestAFollowerMovesToTheGatewaysInForce`, `TestAReaderOfOldTradesMovesToTheGatewaysInForce`, `TestACallUnderWayTakesUpANewRosterInTheProfile`, `TestNoOlderRosterBringsAGatewayBack`, `TestARosterThatWasNeverOrderedRemovesNoGateway`, and the three tests in `typescript_gateways_test.go`. `TestGatewaysThatTheCallerNamedStay` is the control. `TestARemovedGatewayIsNotReady` timed out without its fix. Both testers' scripts now end with every trade at both followers, whether the gateway is lost or removed.

`newcomers.txt` demanded that `sealed submit` with an old roster fail after its gateway was removed. It failed only through this bug, since the command had fetched the roster that lists the new gateway, and now it succeeds. The step is there to show that nodes refuse a removed gateway. It now sends the trade through that gateway alone, for the same 2 s, and demands that it stay pending. The next trade's position still shows that nothing was saved.

**Second fix.** An independent tester broke the first in two ways, on real processes at 21bd711.

1. A call that was stuck at a removed gateway never learned the roster, since only the start of a call asked for it. After 140 s, `settle --follow` with a backlog had 1 of 602 trades, and `settle` and both clients' `read` had failed. Now a call that has gone unserved for 5 s asks too. In the tester's script those three succeed after 6 s, and every follower has all 602. `TestACallThatIsStuckAtRemovedGatewaysLearnsTheRoster` and its TypeScript twin timed out without this.
2. A member that had fetched a roster which was never ordered did not look for the one in force, and so missed a gateway that only that one lists. Now it asks each of its gateways for it once a minute. `TestAMemberWithARosterThatWasNeverOrderedSeeksTheOneInForce` and its TypeScript twin timed out without this. On real processes, once the gateway had come back with the roster in force, both clients outlived its loss.

The second fix costs one `Tip` call each 5 s from a member with a stuck read, or about one a second at each gateway while no quorum answers, and one a minute for a stuck trade or a call that was shed. A stuck trade can so tell a `Ledger` that calls only `Save` of a roster. A member that lacks the roster in force may download it from all its gateways at once. None of this was measured under load.

**Third fix.** Two cases were left.

1. If every gateway that a member knew served only a roster that was never ordered, a gateway which that roster removed stayed hidden, and the member was cut off when the others were lost. A roster now keeps the last 1,024 removed gateways, each with the number that removed it, and both clients use those that were removed after the roster in force. `TestARosterThatWasNeverOrderedHidesNoGateway` had been expected to fail, and has a TypeScript twin. The two tests of the search for the roster in force would now pass without that search, so each was given a case that still needs it.
2. A new process whose call gave up within 5 s never asked for the roster, and nor did one whose only call was a trade that gave up within a minute. A call now counts as stuck after half of its time at the latest, and a member's first question waits for no interval. `TestACallWithAShortTimeoutLearnsTheRoster` and its TypeScript twin failed without this.

`newcomers.txt` demanded that `sealed read --timeout 2s` with an old roster fail, which it did only through the second case. The step is there to show that nodes refuse a removed gateway. It now reads through that gateway alone, for the same 2 s, and demands `unavailable`.

The tester's second script, run once on real processes, now ends with both trades at the follower and both saved by TypeScript.

The third fix makes the roster format 4, with about 70 bytes for each removed gateway, and costs at most one more `Tip` call in a member's life, or one each 5 s while calls with short timeouts are stuck.

**Cost.** A member that reads or follows makes one `Tip` call a minute, and downloads each new roster, 3.6 MB at 40,000 members. Neither was measured under load. A profile's two files are looked at each second. In Go, each call that is under way when the gateways change is sent again. In TypeScript, a background check can keep a process from ending for up to 70 s.

**Attempts to break it.** An independent tester, on real processes at 21bd711 and 7d87282 with four dealers, replaced the only gateway 30 times under load. The old one was left running, killed or paused, and no profile was given a roster. Two Go programs built with the race detector and a TypeScript one saved and read back 21,471 trades. No call failed, no trade was lost or doubled, and two followers printed exactly what a new run did. The Go programs ended with no goroutine or connection to spare. TypeScript still held its connections to removed gateways after 80 idle seconds. With the only gateway paused, calls under way passed over a cut, an altered and a missing roster file, and took up the true one: Go in 1 s, and TypeScript in 7 s. A removed gateway's `/readyz` gave 503.

The tester broke the first fix in the two ways above, with no wrong answer. The stuck `read` failed in all five runs. The followers hung in all three with 600 trades to read before the change, and recovered with 100. The hidden gateway cut off both clients in both runs. Each case passed with its trigger left out.

The tester also checked the first fix's change to `newcomers.txt`, and found it as strict as before. With nodes patched to keep a removed gateway, the old and the new transcript each failed at the step that saves, and with that step left out, at the one that reads. That fix's new tests did not fail on one core with random pauses of up to 1.5 s: 25 runs of each in Go, 9 or 10 in TypeScript, 48 of the gateway's, 5 of `follower-gateways.txt` and 3 of `newcomers.txt`.

On the second fix, at dc27813, the tester ran two cases once each. The stuck reads and `settle` succeeded within 7 s, and every follower had all 602 trades. Six more replacements under load lost or doubled none of 4,994 trades, and showed no data race. Its search for the roster in force, its cost in an outage and its new tests were not attacked.

An independent tester then measured the second fix in an outage, once, on real processes at b7d2950 with three of four dealers killed and two gateways. One stuck `read` made 59 `Tip` calls in 30 s, where 6 had been expected. The question is retried at each gateway about once a second for 15 s, and is then due again at once. The read made 254 calls in all, where it had made 198. By reading, `seekInForce` adds nothing then, since it needs a proven tip, and it asks each gateway at most once a minute. The new tests did not fail on one core with random pauses of up to 1.5 s: 30 runs of each in Go, and 10 in TypeScript.

An independent tester tried the third fix on real processes at c3cc39a. New processes with an old roster and timeouts of 1 to 8 s succeeded at a removed gateway in all 24 runs: `read`, `submit`, `find`, `settle`, and TypeScript's `read` and `submit`. **One case still hid a gateway from the Go client, in both runs.** A gateway was removed, and admitted again with the same key at another address, which takes a proposal that is edited by hand. The other gateway served a later roster that was never ordered, and was then lost. `find --follow` dialled only the old address, since `relist` keeps the first entry of each key. TypeScript was not cut off, and nor was Go when the roster in force was served. The fix also has a cost in plain use: a member with an old roster that judges an old trade takes up every gateway that was removed since that trade, until it learns of a later block. With 13 of those silent, `settle` took 3 to 7 s where it had taken 2 s, and 32 to 35 s at 1 Mbit/s where it had taken 28 s. No call failed.

The tester found the three changed tests sound. With the search turned off, both tests of it failed. With the gateway left in place, the new step of `newcomers.txt` failed, and it demands `unavailable` where the old one took any failure. The new Go tests passed 40 times each, and 10 times with the race detector, the TypeScript ones 10 times, and `newcomers.txt` 3 times.

**Fourth fix.** `relist` now compares whole entries, as TypeScript does, so a gateway that has moved with its key is tried at both addresses until a block names the later roster. `TestARosterThatWasNeverOrderedHidesNoGatewayThatMovedWithItsKey` printed `a gateway in force is hidden` without this. In the tester's script, run once on real processes, the follower now has both trades.

An independent tester ran that case again on real processes, and the follower had both trades. With the moved gateway behind a link of 48 kbit/s, one follower had 2,001 trades after 120 s, and another had 1,522 after 131 s and the rest once the link was fast. Two that held only the new address needed 91 and 100 s. By the code, `Via` found a gateway by its name, so a solo try that the new address had earned went to the old one ([bug 161](161-a-moved-gateway-was-chosen-by-name.md)). The runs did not show that this was the cause, and no follower was cut off.
