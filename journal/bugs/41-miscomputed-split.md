# 41. An honest controller's miscomputed split got a receipt, and its draft was dropped

**Status: fixed.**

**Found by.** An independent review of reading, settlement and the commands, at 1724c7b, as it examined the admitted limit that junk gets a receipt.

**How it showed.** A review found it by reading. A split whose ciphertext is junk still matches its commitments, so dealers save it. The outbox then dropped the draft, and every reader found `malformed_trade`.

**Cause.** Nothing checked a split's contents between computing it and sending it.

**Fix.** Both SDKs open each new split by the readers' own rule before they send it. Opening it after the receipt would be too late, because the ID is then spent. If it does not open, the SDK splits again, in Go with new tables. A second failure means a draft that was itself miscomputed, or a broken machine: the call ends with `malformed`, and `Flush` goes on to the other drafts and reports that one.

**Tests.** Without the fix, `TestAMiscomputedSplitIsNeverSent`, which spoils the table for the vault key, printed "the draft is gone, and reading its trade gives malformed_trade". `TestAMiscomputedDraftIsNeverSent` and `TestTypeScriptSendsNoSplitThatDoesNotOpen` got receipts. `TestAMiscomputedDraftHoldsUpNoOther` covers `Flush`. No test spoils a single split in TypeScript.

**Cost.** Every save pays one opening. `BenchmarkTrade` gives 0.27 ms for that at 64 seats and 2 KB, beside 0.09 ms for the draft and 0.19 ms for the split, on a shared machine.

**Attempts to break it.** An independent review looked for sound trades that the check would hold back. Those of 1 and 65,536 bytes, to another member and to oneself, were saved by both SDKs. It checked the change to `hide` in `cmd/sealed/hidden_test.go`: the cheat sends the same draft, goes on until it has a verified receipt for that ID, and the script is unchanged.
