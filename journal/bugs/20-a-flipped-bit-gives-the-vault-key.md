# 20. One flipped bit at an honest dealer gave 21 liars the vault key

**Status: fixed.**

**Found by.** An independent review of secrecy, at 1724c7b.

**How it showed.** A review flipped one bit of one sealed value in one node's copy of the state, at 64 seats. The node then published a sub-share of an honest dealer: in a complaint, in a plea after the closing block, or in its answer to a liar's false plea. The liars hold 21 more of those, so they had a 22nd share, and with it the vault key and the chain key. The review named two more paths by reading, and a fourth was found while fixing them.

**Cause.** The check of a sub-share failed open. Whatever went wrong in it, the result was "bad", and "bad" publishes a sub-share. The four paths were these.

1. A flip in a re-sharing in memory, or in the arithmetic that checks it.
2. Such a flip that reaches a snapshot.
3. A flip in the node's own re-sharing key. Its complaint then shows a point that is a known step from the true one.
4. A flip in a dealer's copy of a lying winner's key. Its re-sharing is then truly bad, and a late opening publishes it.

**Fix.** A node keeps each re-sharing's signature, in snapshots too. It sends a complaint, a plea or an answer only if the complaint convicts a second time, under the key that the ledger lists, and against a fresh decoding that still bears that signature. A node in doubt stays silent. That closes the first three paths. The first attempt kept a checksum in memory and used the node's own key, which leaves the second and third.

For the fourth, a re-sharing carries the hash of the keys that it is sealed to, and the ledger refuses it unless those are the keys on the ledger. The dealer's two computations now cover the signed note, so no moment is left between their comparison and the signature.

**Tests.** `TestOneFlippedBitGivesAwayNoSubShare` printed `21 outgoing and 21 incoming dealers have the vault key and the chain key` in eight cases without the fix, which cover the first three paths. `TestAResharingToTheWrongKeysIsRefused` printed `got <nil>, want node-3-0 blamed`. No test plants a fault in the arithmetic. The defence is against one fault: a machine that miscomputes in the same way twice counts among the 21.

**Cost.** A re-sharing grows by 32 bytes, and by 96 more in a snapshot. Each true complaint is checked twice. A node in doubt has no shares until a refresh.

**Attempts to break it.** An independent review flipped every bit of one node's snapshot in turn, at 4 seats, during a handover and after it, while a liar sent that node a false plea. Of 76,128 snapshots, 54,262 decoded, and none drew a complaint, a plea or an answer. With the check of the signature taken out, a shorter form of that attack and `TestOneFlippedBitGivesAwayNoSubShare` both failed. Faults in the arithmetic were not tried.
