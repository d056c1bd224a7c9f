# 530. A standby's status was believed on a stated ID

**Status: fixed.**

**Found by.** It was what the fix of [274](274-another-node-answers.md) left.

**How it showed.** In a test, whoever listened at a standby's address and stated its ID was `ready`, and so let its pool mate be retired.

**Cause.** No header proves a node's present key, so a stranger did not know which key to demand.

**Fix.** Dealers serve the node keys, and a key that t of them name must be held on the link that carries the status. Otherwise `status` says `key unproven` in place of `ready`, `retire-node` does not count the node, and `audit --node NAME` fails. A node that fails is asked once more, since it may have just rekeyed. Putting the keys under the header would have needed a new version of the protocol.

**Tests.** `TestAStandbyIsReadyOnlyUnderItsKey`. On real processes every standby stayed `ready` at each step of an upgrade from e4252846.

**Cost.** `status` fetches 64 bytes a node from 22 dealers, or 0.8 MB for 600 nodes. With fewer than 22 dealers in reach no standby is called ready.

**What is left.** While t dealers run e4252846, which cannot be asked, the stated ID may do. The console, `log` and `handovers` still go by that ID.
