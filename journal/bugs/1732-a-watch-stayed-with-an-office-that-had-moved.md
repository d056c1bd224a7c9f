# 1732. A watch stayed with an office that had moved

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The office was moved as the runbook says. A running agent's calls went to the new one, but a wait for its inbox got 503 for as long as the controller asked. `sealed inbox --follow` had the same fault.

**Cause.** A client of the offices kept the list that it was opened with, and a watch dials for ever. The agent opened a new client for each call, and the watch for its limits compared the file's text, but nothing renewed the inbox's watch.

**Fix.** A client that is opened from a profile reads the list for each call and before each connection of a watch. A list that cannot be read leaves the last one in force. The comparison of texts is deleted. A watch begins at the office that answered last, and becomes that choice once it is up to date, so the agent's calls and watches share one. A watch keeps a connection that works, even to an office that is no longer listed.

**Cost.** One small file is read for each call and each connection, and none for a trade that a watch hears.

A second tester moved an office that was cut off from the gateways, and still answered members. The watch counted one office in the new list, and so stayed with the stale one, while the agent sold past its limit. It now asks whether the list has any other (`TestAStaleOfficeThatIsNoLongerListedHasAnotherToTurnTo`).

**Test.** `TestAWatchDialsTheOfficesThatAreListedNow`.
