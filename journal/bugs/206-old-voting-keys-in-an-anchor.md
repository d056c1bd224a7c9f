# 206. Old voting keys could put a false committee in an anchor file

**Status: fixed.**

**Found by.** A model that had not written the code, by reading it. No release had the fault.

**How it showed.** One node of four had the voting keys of epoch 2 and no share of the chain key, while epoch 5 sat. Once it had fooled the survey, the anchor file listed its own committee for epoch 3 in 5 runs of 20. The authority's anchors and rosters' pins come from the same walk.

**Cause.** The second walk was meant to catch a fooled survey, but took each page from one node at random, which could be the thief again.

**Fix.** After the walk, the founders' nodes are asked for the hash of its last committee, until more agree than can lie. If one proves another successor by the same predecessor's seal, the command fails with `bad_committee`. The chain key alone cannot cause that failure. At 64 seats it costs about 22 small calls.

**Tests.** `TestOldVotingKeysPutNoCommitteeInAnAnchor`.

**A second check.** The first ends after 6 s, passes on silence, and looks at the last step only. So `sealed anchor` and `propose anchor` now also need nodes of f + 1 pools of genesis to name the last committee, and otherwise end `unconfirmed` (`TestNeitherSilenceNorOneLiarWitnessesACommittee`).

**What remains.** Those nodes prove no key, since only the ledger says what their keys now are. So a thief who can answer at their addresses still passes, and so does one who silences them and whose node is given as `--seed`. A roster's pin has only the first check, so that silence holds up no removal of a member. A fooled command fails and must be run again.
