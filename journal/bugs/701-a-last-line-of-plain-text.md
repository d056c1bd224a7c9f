# 701. A process that failed ended its log with a line of plain text

**Status: fixed.**

**Found by.** An independent tester, a model, on a node with a full disk.

**How it showed.** After the line `stopped`, with its error, came the same error as text, which breaks N131.

**Cause.** Every command's error is printed as it exits, and so was that of a node, a gateway and the office.

**Fix.** An error that the log has is not printed again. A config that is refused before the log begins still gets a line of text, as from any command.

**Tests.** `TestANodeThatFailsLogsNothingButJSON` runs the real program, and failed before the fix.
