# 211. Without a quorum the console blamed sound processes

**Status: fixed.**

**Found by.** A trial of the guides at 8315baf, as a new user would follow them.

The live gateway was "cut off", dead nodes named no operator, and failed trades showed nowhere. [The journal](../consortium.md#the-console-with-no-quorum) has the causes.

`TestBrowserFollowsACluster`
