# 51. A dealer's third loss of keys in a round stops saving for two minutes

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of keys and the handover confirmed it there.

**Cure.** [Escrow](../escrow.md) replaced the refresh. No dealer loses keys by being away, so the rests and the ration are gone. `TestSavingResumesWithinTenSecondsOfAThirdLossOfKeys` and `TestADealerThatMissesManyHandoversNeverWaitsForItsShares` play the scene with long rounds, and allow 10 s. The rest of this file tells how things stood before.

**How it showed.** In a review, a liar asked for a refresh whenever one honest dealer was down, and in the end fell silent. That dealer's third request for keys rested for 120 s, and nothing was saved meanwhile. Saving then resumes by itself, and nothing is lost.

**Cause.** A seat's requests in one round rested for 3 s, 30 s and then 120 s. That was the only limit on liars' refreshes, and the ledger cannot tell their requests from their victim's: a liar can stay out of a refresh and then ask, just as the victim does.

**Fix.** Every later request rests for 30 s, and the limit on liars is kept apart from the rests. That limit is as before: 2f refreshes in a round, and one for each 120 s of it. With 64 seats and rounds of up to 15 minutes, which is the default, the rests alone keep liars within it. There no liar can make a request rest for over 30 s. Elsewhere all seats' later requests share a ration, which grows by one refresh in 120 s.

**What is left.** In a longer round or a smaller committee, liars can use up the ration, and a third request then waits for up to 120 s as before. By reasoning, no rule on requests cures that within the limit. Two liars can take turns to stay out of a refresh and ask for the next, while a lying gateway shows dealers a batch that gets too few acks. Honest dealers see the same when the asker and that gateway are honest, and liars ack only another gateway's batches. So a rule that always serves the victim within a minute gives liars a refresh a minute. A cure would have to give keys to a dealer that is down.

These were tried or rejected.

- *A third rest of 45 s* gave five liars 25 refreshes in a round, where [LiarsCannotKeepTheLedgerRefreshing](../escrow-tests.md) allows 17.
- *No refresh may take a dealer's keys.* One silent liar could then refuse every refresh.
- *An absent dealer keeps its old keys.* They open the last epoch's shares too, so 21 liars of that epoch and one copy in the next would be 22.
- *A free request for a seat that a refresh left out.* Liars would leave each other out, and use it first.
- *A request is served at once while a batch waits.* A lying gateway can bring that about at will.
- *A request is served at once while too few dealers with keys answer a roll call.* Liars would answer, and withhold only their acks.

**Tests.** [SavingResumesWithinAMinuteOfAThirdLossOfKeys](../escrow-tests.md) runs whole nodes, and printed `all honest nodes have been up for a minute, and nothing is saved`. Three tests play the schedule alone, against five orders of liars' requests. [NoOrderOfRequestsGivesLiarsMoreRefreshes](../escrow-tests.md) checks the limit at four sizes and six periods. [LiarsCannotLengthenAnHonestRestAmongSixtyFour](../escrow-tests.md) checks the default. [LiarsCannotLengthenAnHonestRestInALongRound](../escrow-tests.md) is expected to fail, with `make an honest request rest for 120 s`.

**Cost.** Liars come nearer to their limit. By arithmetic, 21 of them get 48 refreshes in 15 minutes where they got 43, and the limit is 49. Five get 17 in the test, which is their limit. The handover's state has one more number.

**Attempts to break it.** An independent review ran a round of 15 minutes at 64 seats in the handover's simulator, with 21 liars that asked whenever they could. They got 48 refreshes, and the draw opened on time. When they also stalled every attempt they got fewer, but one was nearly always running. The tests of [bug 5](05-refreshes-lose-a-trade.md) still pass. Before the fix, another review ran the first test 15 times, and it failed each time. Given longer, saving resumed by itself after 127 s.
