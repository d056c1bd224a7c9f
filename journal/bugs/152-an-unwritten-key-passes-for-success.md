# 152. Three commands exited 0 when their one result could not be written

**Status: fixed.**

**Found by.** An independent tester of the clients, on the real command at 9bdd797.

**How it showed.** `sealed authority keygen >/dev/full` exited 0, so a script would have gone on with an empty public key.

**Cause.** The error of the write was dropped. By reading, `genesis assemble` and `genesis draw` did the same with the ID that they print.

**Fix.** All three return it. The files that they have made stay.

**Tests.** Without the fix, the transcript `usage.txt` of `TestTranscripts` printed "exit code 0" for `keygen`. The other two have no test.

**Cost.** None.

**Attempts to break it.** An independent tester saw `keygen` exit with 1 on a full device. With standard output closed it exits with 0, since Go's runtime then opens `/dev/null` in its place. The other two commands were only read.
