# 1691. Once its folder was removed, a running agent missed the command's offers

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, before the release of 0.4.1.

**How it showed.** `agent` was removed under a running agent, which went on signing. The command offered 9,000 Wh and the agent as much, under a limit of 10,000.

**Cause.** The command took a missing `agent/notes` for a profile with no agent, and only a start made that folder.

**Fix.** The command makes the folder if the profile has `agent` or `agent.token`. The agent takes notes every 5 s, and no longer only each hour or before a deal. If it finds their folder removed, it has an office list the deals again.

**Cost.** An idle agent reads one small folder twice every 5 s. After such a removal new deals get 503 while no office answers.

**Test.** `TestACommandTellsAnAgentWhoseFolderIsRemoved` and `TestAFolderThatIsRemovedUnderTheAgentIsWrittenAgain`.
