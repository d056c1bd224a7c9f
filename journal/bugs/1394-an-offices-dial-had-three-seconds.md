# 1394. A call gave its only office 3 s to connect, whatever `Client.Wait` said

**Status: fixed.**

**Found by.** [The check of version 4](../check-of-version-4.md), where one statement failed so on a starved machine.

**Cause.** The call's own limit lay inside that of the dialer for nodes.

**Fix.** The last office in the order has all of `Wait`. The others keep 3 s, or a lost site would use up the caller's time before the next office was tried.

**Test.** `TestTheLastOfficeHasAllOfTheWaitToConnect`.
