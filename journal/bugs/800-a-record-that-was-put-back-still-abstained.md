# 800. A signing record that was put back did not end the abstention

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of d4cfc1f8, with a control.

**How it showed.** Two dealers of four started before their data volumes were mounted, or with a mistyped `dir`. They were then restarted on their true folders, and nothing was saved in 70 s.

**Cause.** The start on the empty folder wrote its abstention to the watermark, and the next start joined that to the true record. The two blocks that would end it needed these dealers.

**Fix.** The watermark marks such an abstention as provisional, and a file that is as late as the watermark's copy ends it. An abstention for a lost watermark is no longer written to the file. [Files that are only away](../files-that-are-away.md) has the options, and the one case that still waits.

**Tests.** `TestACopyThatIsPutBackEndsTheAbstention` and `TestAStartOnTheWrongFolderCostsOnlyTimeAndLeavesNoShare` fail without the fix. `TestOnlyARecordAsLateAsTheMirrorEndsTheAbstention` and `TestOneCopyThatIsPutBackDoesNotEndAnAbstentionForBoth` try its guards.
