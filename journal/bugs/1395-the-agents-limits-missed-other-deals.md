# 1395. The agent's limits missed the command's deals, and those since a backup

**Status: fixed.**

**Found by.** It was a stated limit of the first design.

**How it showed.** `sealed deal` bought up to the member's limit with the agent's own profile, and the agent then bought as much again. So did an agent whose folder had been restored from a backup.

**Cause.** The agent counted only what it had signed itself, by files in its own folder.

**Fix.** The command leaves the agent a note of each offer. The agent has the office list the member's deals, and then watches for more. A restored folder takes no new deal until it has that list.
[The entry on limits](../a-controllers-limits.md#deals-that-pass-the-agent-by) has the options, and the cases that no agent can know of.

**Test.** `TestAControllerNeedsOnlyTheAgent`, in its scene "other deals".
