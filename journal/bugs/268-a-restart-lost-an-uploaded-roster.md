# 268. A restart lost a roster that the gateway had confirmed

**Status: fixed.**

**Found by.** An independent tester, a model, in a record of 146 saves that ended as `stale_roster`. e4252846 has it too.

**How it showed.** The gateways were cut off from the nodes while the authority changed the members, and restarted before the cut healed. `apply` had said that all had the roster. Nobody could trade by name until it was delivered again.

**Cause.** A gateway kept an upload only in memory until a block named it.

**Fix.** It writes the upload beside its own roster before it confirms, takes that up at a start, and removes it once its own file has caught up. It still serves none that no block has named. The first fix confirmed even when the write failed, as a second tester showed on a full disk. And a failed write of the roster in force was never repeated. It now is, every 2 s.

Having `apply` wait until each gateway serves the roster was the other way. That reports the halt, and does not prevent it.

**What no fix reaches.** If every gateway that has the roster is lost, only the authority has it. `apply` names the gateways that it missed, and `status` says when none has it.

**Cost.** One more write of the roster at each change of members.

**Tests.** `TestAnUploadedRosterOutlastsARestartBeforeItsBlock`.
