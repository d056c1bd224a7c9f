# 196. A sale that could never settle was saved with success

**Status: fixed.**

**Found by.** A model's review of 8315baf, as a new user.

**How it showed.** After the buyer had replaced its key, a body was packed by hand from the profile's `roster.json`. `submit` sent it to the keys in force and exited 0. Settlement refused it as `wrong_parties`. Any other slip in packing would have settled as `other`, with as little warning.

**Cause.** The SDK judged a trade's two addresses, but only readers judged its body.

**Fix.** Every way to make a draft, in both SDKs, refuses a body that begins with `ENRG` and the byte 1, unless it is a valid sale between its author and its counterparty. In Go the check and the verdict share the package `sale`, and the error gives the keys to use. An outbox that holds such a trade from 8315baf returns the same error beside the receipt; no test covers that case.

**Tests.** `TestASaleThatCanNeverSettleIsNotSent`, and its twin in `test/documents.test.ts`.

**Cost.** Those five bytes can no longer begin a body of another type.

**Attempts to break it.** An independent tester switched the fix off, and a test failed.
