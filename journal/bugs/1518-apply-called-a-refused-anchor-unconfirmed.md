# 1518. apply called the refusal of an anchor or a transfer unconfirmed

**Status: fixed.**

**Found by.** It was known from [the open finds](../open-finds.md), by a model.

**How it showed.** `apply` waited out its timeout and said that the decree's fate was unknown, although the ledger could never order it. For a new audit key it said only that the decree was on the ledger.

**Cause.** Both acts depend on the newest anchor, which no registry holds. Nodes serve an anchor, but one that was signed need not have been ordered.

**Fix.** If the first offer does not bring such a decree in, `apply` follows the links of the decrees back to the last anchor, which proves it, and judges by that. After an audit key it says that the key waits for the next committee.

**Cost.** One search of the decrees, of at most 20 s. If that is cut short, or the anchor is of a committee that never sat, the answer is still `unconfirmed`.

**Test.** `TestAnAnchorOrATransferThatTheLedgerMustRefuseIsRefused`, and the transcripts `anchors.txt` and `deposit.txt`.
