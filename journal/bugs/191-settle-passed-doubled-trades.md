# 191. `settle --check-all` passed a file with trades doubled or missing

**Status: fixed.**

**Found by.** A model's review of 8315baf, as a new user.

**How it showed.** After `sed -i '1000,1999p' F`, or the same with `d`, `settle --out F --check-all` exited 0. The guide advises that check before billing.

**Cause.** The check verified each line by its own checksum. Only the search for gaps compared lines, and it stops wherever position and count have risen alike, which they still have across a doubled or missing line.

**Fix.** Every line must have the next count and a higher position than the one before, and the first has count 1. A partial check reads one line past its range, so no pair falls between two runs. The error names both lines, and how much of the file to keep. The format is unchanged.

**Tests.** `TestLinesThatAreDoubledMissingOrMovedAreRefused`, which also follows the error's advice and gets the original file back. On a real ledger, files of 30,731 trades that 8315baf wrote, as CSV and as JSON, were cut and resumed byte for byte, and both edits were refused in both formats.

**Cost.** The check now parses three fields of each line. They are cut out of the line, so JSON is not decoded.

**What remains.** The checksum has no key, so it does not stop someone who rewrites the counts and checksums too. Settling again into a new file, and comparing, does.

**Attempts to break it.** An independent tester switched the fix off, and a test failed.
