# 52. A dealer without keys waits behind a draw, and saving stops for 90 s

**Status: open.**

**How it showed.** A review's random faults stopped saving for 91 s, once. An epoch began with a late winner, which has no keys, and a draw followed at once. A winner offered keys and fell silent. The draw lapsed after 45 s, and its retry waited 45 s more. Saving then resumes by itself, and nothing is lost.

**Cause.** A refresh opens only while no other attempt runs. Beside 21 silent liars, saving needs every honest dealer's keys.

**Fix.** None yet, and none was built. The review proposed to end a retry early once only winners that withheld their accepts are missing. By reasoning, one liar that offers in neither attempt defeats that. To run the refresh before the retry would halve the wait, but liars can hold the first attempt for up to 97 s while one honest winner is down. The rule in [bug 51](51-a-third-loss-of-keys.md) would cure both bugs.

**Tests.** `TestSavingResumesWithinAMinuteOfALateWinnersReturnDuringADraw` plays the case with whole nodes. It is expected to fail, with `all honest nodes have been up for a minute, and nothing is saved`. Its control is `TestSavingResumesWithinAMinuteOfALateWinnersReturn`.

**Cost.** None.

**Attempts to break it.** An independent review ran the test 15 times, and it failed as described each time. Given longer, saving resumed by itself after 91 s.
