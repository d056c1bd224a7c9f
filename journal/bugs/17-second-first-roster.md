# 17. A mistyped `--roster` made a second first roster, and verdicts differed

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. Three independent reviews confirmed it there: of what clients and gateways believe, of a member's own machine, and of reading.

**How it showed.** On a running ledger, a review admitted a member with a mistyped `--roster`. `propose`, `sign` and `apply` all succeeded, and `apply` said that the new file was roster 1 and should be copied to everybody. Settlement with that file called a good trade `unknown_author`. Signing the first roster again to correct a card had the same effect.

**Cause.** The first roster took effect with no decree. Headers named number 0 until the first change, every signed roster covered number 0, and so nothing on the ledger told two first rosters apart.

**Fix.** The first roster is a decree like every other, and the ledger takes only one. Under a header with number 0 nobody is a member, whichever roster the reader holds, in Go and in TypeScript. A founding now starts the nodes and a gateway first, and admits the members through that gateway, so a gateway may start without its roster file. It then serves no member and is not ready. A local cluster orders its first roster before it reports that it is ready. The review had tried a record beside each holder's key. That was not taken, since it fails if the record is lost, or if two disjoint sets of holders can sign.

**Tests.** The transcript `first-roster.txt` repeats the mistake on real processes, and then has the holders sign a second first roster all the same. Without the fix, `propose` exited with 0. `TestTwoFirstRostersGiveOneVerdict` found two verdicts under roster 0. `TestHeadersNameTheRosterInForceAndItOnlyMovesForward` printed "the ledger takes a second roster before it has named the first". `TestGuides` and `TestRunbook` found a ledger in the new order. `TestARivalFirstRosterGivesNoVerdict` replaces a test which demanded only that the reader of a rival be stopped at the second roster. When a roster was made to cover any other of its number, it printed "with a roster 1 of 0 cards, under roster 1" and the verdict `unknown_author`. The vectors in `parties.json` have a row for number 0.

**Cost.** A founding has one more decree, and the nodes must run before members are admitted. A gateway whose roster's path is mistyped no longer exits: it logs a warning and stays unready. The simulated clusters judge no trade's parties, and order no roster.

**Attempts to break it.** An independent review found that the fix had opened bug 13 again. A gateway that starts without its roster's file has no pin, and did not take the pin when the file came. With old voting keys, `TestOldVotingKeysDoNotFoolAGatewayWhoseRosterComesLate` printed "the gateway is ready in epoch 2 at block 1099511627776". Such a gateway now starts afresh, within its process, unless the roster pins the very committee that it follows. That drops its connections once, before it has ever been ready. A second review read this mend, and found no hole: the gateway starts afresh at most once for a roster that stays, and registers no metric twice. Its test passed 10 times of 10 under the race detector on a busy machine.

The review also read every test that the fix changed, and every caller that gives a local cluster a decree. The tests are as strict as before, and no decree has become a repeat of the first roster's. By reading only: `Binds` reports nothing for a trade under a header of number 0, which settlement refuses. A member can have a roster then only in a local cluster that is not yet ready, since `apply` writes none before its decree is ordered.
