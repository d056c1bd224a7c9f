# 167. A link that had reached the wrong node was kept for as long as it was wanted

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes.

**How it showed.** Nodes had DNS names and one port. Two dealers of four were restarted on each other's IP address, and DNS followed 5 s later. Nothing was saved for the 190 s that were watched, though every node said that it was ready. When a dealer swapped with its own standby, the gateway reached three dealers from then on, so one more failure stopped saving. Nothing was lost.

**Cause.** A dialler accepts whoever answers. It refused the calls that needed the dealer's key, but the wrong node answered pings, so the link never ended and the name was never looked up again.

**Fix.** While a wanted link's other end states another ID, or lacks a key that is asked of it, the dialler connects to the address again every 2 s and only listens to the introduction. If the right peer answers, it closes its links to the wrong one in every lane. To close such links on a timer would have been simpler, but would cut off a long fetch from an heir at its predecessor's address. The second connection shows no key and is never a link, so it displaces none ([bug 3](03-forwarded-addresses.md)).

Members' connections do not have the fault. Both clients end the handshake unless the other end holds the gateway's key.

**Tests.** `TestLinksToTheWrongPeerEndOnceTheNameIsRight` has another node at the old address, and a liar there that states the right ID. Without the fix each case printed `never came true: the right node answers`. `TestACallToAnHeirOutlastsTheRechecks` guards the heir. On real processes, both of the tester's cases then saved at the first try, and the gateway reached all four dealers. In a first pair of runs, on a disk shared at a load average of 1,200, each also had one later submit time out, at the same moment, and the cause was not traced. With the data in memory, as the tester had it, none did.

**Cost.** One handshake every 2 s for each link in use to an heir, to a starting node or to a dealer that lacks its key. No message or format changes.

**Attempts to break it.** An independent tester did not break it, on real processes with 4 seats, under light load and with the clients' record checked. A dealer's name led to honest dealers, flapped between them and its own node, gave 25 addresses, and answered after 4.5 s. Saving went on, and the rechecks ended once the name was right. The attack of bug 3, at 7 seats, saved 300 trades in 30 s with a longest wait of 124 ms. An heir at a dead dealer's address became stocked and took a seat. A dealer was reset on another IP address while its old copy ran on at the name, and the gateway reached all four dealers after the name was corrected and a round was called. Two dealers swapped addresses with the first name server dead, with lookups of 3 s, and with old and new answers at random, and saving resumed each time. Rechecks that hung for 75 s, at a silent listener and then in lookups, leaked no goroutine or descriptor and did not delay a shutdown. Not tried: 64 seats, and a liar at the old address on a link where no key is asked.
