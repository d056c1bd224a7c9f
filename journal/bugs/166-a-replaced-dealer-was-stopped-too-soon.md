# 166. The guides had a replaced node stopped while it held a new seat

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 6ccef66.

**How it showed.** The guides let an operator stop and wipe a replaced node once `sealed status` showed the next round and trades were being saved. The tester had the decree ordered while a draw was open. In 2 runs of 2 both signs then showed, with the old node a dealer of the new round. Wiping it would have used up one of the 21 faults.

**Cause.** A replacement does not touch a draw that is open, so that nobody can steer one. The guides' rule overlooked that.

**Fix.** Both guides add a third sign: `sealed status` no longer lists the old node. The system is unchanged.

**Tests.** `TestTheGuidesGiveTheWholeRule` failed on the old text. It checks only the words. `newcomers.txt` in `TestTranscripts` shows that `sealed status` lists a replaced node for as long as it sits.

**Cost.** A replaced node may have to stay up for one more round.

**Attempts to break it.** An independent tester reran the case on real processes at 458558a, with 7 dealers under load and one of them dead. The old rule was met while the replaced node sat, and the new rule was not. After one more `call-round` it was. The tester at once wiped the old node and killed a second dealer. Saving went on, and settlement matched all 37 receipts. That was one run.
