# 987. A proposal could bring back a stolen audit key

**Status: fixed.**

**Found by.** An independent tester, a model, by reading and then on real processes.

**How it showed.** After a first audit key had been replaced, a proposal set it again. `sign` signed it and exited with 0, and printed what it prints for a new key.

**Cause.** Holders keep the files of all earlier keys beside their own, and `sign` took any of those as proof that the holder wanted that key.

**Fix.** To set a key, the holder names its file with `--audit-key`. The folder is searched only for a grant, which needs every key.

**Test.** `cmd/sealed/testdata/audit_key.txt`.
