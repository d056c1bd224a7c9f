# 824. A bucket's secret was cut short, or logged

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** A secret ended at `#` or `;` in silence. One on a line of its own was printed whole in the log, and a file in UTF-16 was refused.

**Cause.** The file was left to the S3 client's reader, whose errors were passed on.

**Fix.** The node decodes the file like any other that people save, and gives it to the same parser with comments only after a space. No error quotes the file, and none quotes a malformed URL of the office's database. The file can no longer name a `credential_process` or single sign-on, which no document offered.

**Tests.** `TestASecretIsReadWholeAndNeverShown`.
