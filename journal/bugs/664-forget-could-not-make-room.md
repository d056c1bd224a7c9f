# 664. `Forget` could not make room on a full disk

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A controller's disk was full. It forgot ten references to make room, each call failed, and it could not trade. With e4252846 it could.

**Cause.** `Forget` appends to two files before it removes the slip.

**Fix.** If there is no room, it first removes a slip whose deletion frees its reference anyway, and then appends.

**Cost.** None. A draft stays until there is room, since its trade is not listed.

**Tests.** `TestForgetMakesRoomOnAFullDisk`.
