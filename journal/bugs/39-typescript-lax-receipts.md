# 39. TypeScript accepted receipts that Go refuses

**Status: fixed.**

**Found by.** An independent review of what clients and gateways believe, at 1724c7b.

**How it showed.** A review wrote a receipt's position 4 as `3.99999999999999999` or `40000e-4`, or added `"__proto__":{}`. TypeScript verified each, so a person could be shown something that the proof does not cover.

**Cause.** `receiptFile` compared what `JSON.parse` had rounded, and looked names up through the prototype.

**Fix.** It parses as strictly as genesis and rosters are parsed, and takes only the receipt's own fields.

**Tests.** The three cases in `clients/typescript/test/receipt.test.ts` failed without the fix, beside a control.

**Cost.** None.

**Attempts to break it.** An independent review gave both SDKs 21 forms of one receipt in JSON, with escaped, repeated, missing and inherited names, other forms of numbers and times, and bytes before and after. They agreed on each.
