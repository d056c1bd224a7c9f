# 346. A settlement could be short or damaged with no word

**Status: fixed.**

**Found by.** A review by a model, from reading.

**How it shows.** `--follow` fell silent when its grant ended, and exited 0 when it was stopped. A run checked only a part of a file of over 256 MiB.

**Cause.** Both were choices, each defended by a sentence in the guide.

**Fix.** Standard error, or the office's log, says where trades are left out. A follower still waits for a new grant, but fails if it is stopped meanwhile. Every run checks every line.

**Cost.** Each run reads its whole file once.

**Test.** The transcript `extended.txt`, and `TestEveryRunChecksEveryLine`.
