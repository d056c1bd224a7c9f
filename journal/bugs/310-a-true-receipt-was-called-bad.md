# 310. TypeScript called a true receipt bad if it was read as bytes

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `verifyReceipt` said `bad_receipt: cut short`.

**Cause.** The format was chosen by the argument's type.

**Fix.** It is chosen by the first byte, as in Go.

**Cost.** None.

**Tests.** `receipt.test.ts`.
