# 165. Behind the firewall that the guide described, a locked-out node could not be reset

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 6ccef66.

**How it showed.** The operators' guide said that no node dials a gateway. With those packets dropped, founding, rounds and trades all worked. Then a dealer lost its key file and was reset, and it was still locked out 90 s later. It came back 1 s after the rule was removed.

**Cause.** The guide was wrong. A node posts its reset through a gateway, as [the specification](../../docs/spec/keys.md) and the runbook say, because dealers take no note from a key that they do not know.

**Fix.** The guide's list of connections has that one, with what is lost without it, and those of the commands and the console. The system is unchanged. Posting a reset straight to the dealers would take a new method that strangers may call, and was not tried.

**Tests.** `TestTheGuidesGiveTheWholeRule` failed on the old text. It checks only the words. The tester's control, with the packets let through, is the firewall that the guide now describes, and its reset was taken in 0.5 s.

**Cost.** Every node's machine must be able to reach the gateways' port for members.

**Attempts to break it.** None yet.
