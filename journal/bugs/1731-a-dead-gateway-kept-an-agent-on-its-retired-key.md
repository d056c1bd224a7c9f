# 1731. A dead gateway kept an agent on its retired key

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One gateway of three was down when a member's key was replaced. Its agent answered only 202 for 105 seconds, while others saved.

**Cause.** The agent asked with the old key whether that was retired. A refusal ends a call only if every gateway gives it, and a retired key is given no roster, so the question never had an answer.

**Fix.** If the old key has no answer in three seconds, the profile's new key asks, and the agent changes once a quorum says that this one is in force. The old key still asks first, because until the decree it gets an answer in one call, where the new one would be refused by every gateway in turn. The first trade came 8 seconds after the decree.

**Cost.** While the profile has a new key and the old one gets no answer, one more call is under way, for up to 30 seconds at a time.

**Test.** The scene "keys beside a dead gateway" of `TestAControllerNeedsOnlyTheAgent`.
