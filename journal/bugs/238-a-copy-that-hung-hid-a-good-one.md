# 238. A copy that opened and then hung hid a good one

**Status: fixed.**

**Found by.** An independent tester, who read the fix of [bug 222](222-abandoned-reads-swamped-an-archive.md) beside that of [217](217-junk-hid-a-true-copy.md). No release had the fault.

**How it showed.** An archive had two copies of a file. It gave the first one's table, and never its pages. Every read then ran out of time at that copy. No answer was wrong.

**Cause.** Since that fix, a file stayed open after any read that ran out of time. So the search among its copies never went on.

**Fix.** Such a file is forgotten if the archive listed another copy of it. A file with one copy stays open, and so does one whose read was cancelled.

**Tests.** `TestReadsGetPastACopyThatOpensAndThenHangs` passed before the fix of 222, and failed with it.

**What is left.** A copy that was alone when it was opened stays in use until a read of it fails, though another is put meanwhile.
