# 51. A dealer's third loss of keys in a round stops saving for two minutes

**Status: open.**

**How it showed.** In a review, a liar asked for a refresh whenever one honest dealer was down, and in the end fell silent. That dealer's third request for keys rested for 120 s, and nothing was saved meanwhile. Saving then resumes by itself, and nothing is lost.

**Cause.** A seat's requests in one round rest for 3 s, 30 s and then 120 s. That is the only limit on liars' refreshes, and the ledger cannot tell their requests from their victim's: a liar can stay out of a refresh and then ask, just as the victim does.

**Fix.** None yet. A third rest of 45 s passes the test, but gave five liars 25 refreshes in a round, where `TestLiarsCannotKeepTheLedgerRefreshing` allows 17. These were rejected by reasoning.

- *No refresh may take a dealer's keys.* One silent liar could then refuse every refresh.
- *An absent dealer keeps its old keys.* They open the last epoch's shares too, so 21 liars of that epoch and one copy in the next would be 22.
- *A free request for a seat that a refresh left out.* Liars would leave each other out, and use it first.

One rule would cure this and bug 52, since what sets the victim apart is that saving has stopped: *a request that has waited for 30 s, while no trade was ordered, opens a refresh at once, and a running draw starts again afterwards with the same winners.* Liars cannot stop trades while every honest dealer has keys. But an idle ledger looks the same, and there liars would get a refresh every 30 s and could hold up draws. To tell the two apart, 22 dealers would have to say that a batch has waited, which a lying gateway can bring about. That is a new note and a new phase, and has not been built.

**Tests.** `TestSavingResumesWithinAMinuteOfAThirdLossOfKeys` is expected to fail, with `all honest nodes have been up for a minute, and nothing is saved`. Its control is `TestSavingResumesWithinAMinuteOfASecondLossOfKeys`.

**Cost.** None.

**Attempts to break it.** An independent review ran the test 15 times, and it failed as described each time. Given longer, saving resumed by itself after 127 s.
