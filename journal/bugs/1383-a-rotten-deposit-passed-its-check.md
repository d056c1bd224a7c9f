# 1383. A rotten backup of the deposit passed its yearly check

**Status: fixed.**

**Found by.** An independent tester, a model, by altering the file of a real cluster.

**How it showed.** Two of a copy's three dealings were damaged, and salvage takes two. `sealed operator open-deposit --check` printed a warning and exited with 0, so a script would have kept that backup.

**Cause.** The check shared its path with the making of a part, which rightly takes whatever a damaged copy still has.

**Fix.** `--check` fails unless the copy is whole.

**Test.** `cmd/sealed/testdata/deposit.txt`.
