# 186. A mistyped public key entered the terms or a grant

**Status: fixed.**

**Found by.** A model's review of 8315baf, through its commands.

**How it showed.** Of 60 keys with one wrong digit, `genesis assemble` took 31 as a holder's and 22 as a grant's. The holders never change, so the threshold could be out of reach for good. `issue-grant` also took the `read` key of a card, and the ledger ordered a grant that nobody could use.

**Cause.** A key was checked only for being a point of the curve.

**Fix.** These keys are printed and typed with a checksum of the key and its use. `authority public-key` and `member grant-key` print that form from any key file. `revoke-grant` still takes bare digits, since the key must be on the ledger. [The choices](../files.md) are in the journal.

**Tests.** `TestNoSlipOfTheHandGivesAnotherKey` tries every wrong, missing and swapped digit, and every truncation. The transcript `typed.txt` covers the commands.

**Cost.** A public key that an older build printed must be printed again. No file changes.

**Attempts to break it.** An independent tester switched the fix off, and a test failed. The script that showed the fault passes on real processes.
