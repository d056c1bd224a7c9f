# 165. Behind the firewall that the guide described, a locked-out node could not be reset

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 6ccef66.

**How it showed.** The operators' guide said that no node dials a gateway. With those packets dropped, founding, rounds and trades all worked. Then a dealer lost its key file and was reset, and it was still locked out 90 s later. It came back 1 s after the rule was removed.

**Cause.** The guide was wrong. A node posts its reset through a gateway, as [the specification](../../docs/spec/keys.md) and the runbook say, because dealers take no note from a key that they do not know.

**Fix.** The guide's list of connections has that one, with what is lost without it, and those of the commands and the console. The system is unchanged. Posting a reset straight to the dealers would take a new method that strangers may call, and was not tried.

**Tests.** `TestTheGuidesGiveTheWholeRule` failed on the old text. It checks only the words. The tester's control, with the packets let through, is the firewall that the guide now describes, and its reset was taken in 0.5 s.

**Cost.** Every node's machine must be able to reach the gateways' port for members.

**Attempts to break it.** An independent tester reran both cases on real processes at 458558a. The old firewall still keeps the node locked out, and the new one let the reset through in 0.3 s. It then ran 7 dealers and 2 gateways under load, with rules that dropped a gateway's packets to a gateway, and a member's to anything but a gateway. Through two handovers, a replacement, settlement and a reset with one gateway down, no packet was dropped. Nodes dialled a gateway only for the reset. The console was not tried.
