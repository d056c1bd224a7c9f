# 52. A dealer without keys waits behind a draw, and saving stops for 90 s

**Status: fixed.**

**Found by.** An independent seeded search over whole nodes, at 1724c7b.

**Cure.** [Escrow](../escrow.md) replaced the refresh. A late offer is taken in any phase, so no attempt stands in its way. `TestADealerWaitsForNoStalledAttempt` has every earlier scene, and allows 10 s in place of 58. The rest of this file tells how things stood before.

**How it showed.** A review's random faults stopped saving for 91 s, once. An epoch began with a late winner, which has no keys, and a draw followed at once. A winner offered keys and fell silent. The draw lapsed after 45 s, and its retry waited 45 s more. Saving then resumes by itself, and nothing is lost.

**Cause.** A refresh opened only while no other attempt ran, and a request's rest began again when any attempt ended. So the waits added up. Beside 21 silent liars, saving needs every honest dealer's keys.

**Fix.** A dealer may ask while an attempt is Dealing. If a draw's first attempt lapses with a request waiting, one refresh runs before the retry, which keeps the same winners and its whole wait. A rest now counts from the opening of the last refresh, so liars cannot add it to an attempt that they stall. A dealer thus waits for one stalled attempt, 3 s and its own refresh.

**What is left.** A liar can ask for that one refresh while the honest dealer is still down, and stall it too. If the dealer returns as that begins Dealing, it waits for the lapse and the retry, which took 89 s in simulation. Lying proposers in a row can also add their turns to any of these waits ([bug 23](23-liars-in-a-row-take-keys.md)).

- *One refresh before the retry for each seat* was built, and taken out. By reasoning, 21 liars could then hold off a draw for half an hour while one honest dealer cannot offer.
- *A retry that ends early* once only winners that withheld their accepts are missing is defeated by one liar that offers in neither attempt.
- *A wait of 10 s for the accepts of that refresh* has not been built. It would cure the case that is left, but a row of lying proposers could then make an honest dealer's refresh lapse.

**Tests.** `TestSavingResumesWithinAMinuteOfALateWinnersReturnDuringADraw` plays the case with whole nodes, and printed `all honest nodes have been up for a minute, and nothing is saved`. [ADealerWaitsForOneStalledAttemptAtMost](../escrow-tests.md) has the dealer return at five moments of stalled draws and refreshes, and printed waits of 81 to 90 s. [RequestsPutOffARetryOnlyOnce](../escrow-tests.md) checks that liars delay a draw no further. [ADealerWaitsForNoRetryAfterAStalledRefresh](../escrow-tests.md) is expected to fail, with `the dealer waited 89 s for keys`.

**Cost.** A draw whose first attempt lapses can take one refresh longer. Liars' refreshes are as many at most, but slow ones can follow each other with 3 s between. A seat can post one more request in an attempt. The handover's state holds the paused draw and one more number.

**Attempts to break it.** An independent review had 21 liars of 64 ask whenever they could and withhold every accept, in the handover's simulator, while one honest winner was late for all but a retry. The draw closed 159 s after it was due, with the vault key intact. With whole nodes it crashed every honest dealer of four at 12 moments from the opening of the refresh before a retry. Each time saving resumed within a minute, the retry closed and every trade was read. Before the fix, another review ran the first test 15 times, and it failed each time. Given longer, saving resumed by itself after 91 s.
