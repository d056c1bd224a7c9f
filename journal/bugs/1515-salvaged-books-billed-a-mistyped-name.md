# 1515. Salvaged books gave a mistyped name an empty statement

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `statement --books --member bakrey` exited 0 with no line.

**Cause.** Only the office's server checked the name, against the roster.

**Fix.** The books record every name of the roster, and refuse any other as `unknown_member`.

**Cost.** Books of 0.4.0 have no names, so they refuse a name that is in no trade, even that of a member.

**Test.** `TestSalvagedBooksRefuseWhatAnOfficeRefuses`.
