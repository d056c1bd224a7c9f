# 179. TypeScript's `submit` could send a trade to a later counterparty

**Status: fixed.**

**Found by.** Two independent testers of the fix of bug 158, on real processes at 0b14e59. That commit had brought the bug.

**How it showed.** A program refilled one address object for each of several calls of `submit`, without waiting between them. Every call got a receipt, but every trade went to the last counterparty, who could read it. That happened in 2 runs of 2.

**Cause.** The second fix of [bug 158](158-calls-outlive-their-deadline.md) made `submit` yield before it signs. It had copied the body by then, and not the address.

**Fix.** It copies both keys of the address before it yields.

**Tests.** "A trade goes to the address as it was when submit was called", in `deadline.test.ts`, fails without the fix.

**Cost.** None.

**Attempts to break it.** Both testers proposed this copy, and with it saw each trade reach its own counterparty, in 6 runs of 6.
