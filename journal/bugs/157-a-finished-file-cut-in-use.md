# 157. A finished log file that was cut short under a running node went unnoticed

**Status: fixed.**

**Found by.** An independent tester of the fix of [bug 146](146-writes-to-a-file-with-no-name.md), on real processes at 380509e. That fix's author had listed it as open.

**How it showed.** In each of three rounds, one running node of four had a finished file halved. Each said `ready` a minute later. Settlement then gave 104 of 199 saved trades, and in a second run 86 of 176, and a restart brought nothing back.

**Cause.** A running node looked only for files that were gone. It read their ends once, after its start.

**Fix.** Each retry of the suspects, at least once a minute, looks at every file's length, and reads the last record of any whose length has changed.

Two other forms failed. To read every file's end in turn, for ever, broke the bound on reads in `TestARecordThatStaysUnreadableCostsOneReadForEachRetry`. To count every refused read as damage made suspects of 72 records of 120 in `TestADiskThatRefusesEveryReadMakesSuspectsOfOneFileOnly`. Neither test changed.

**Tests.** Without the fix, `TestAFinishedFileThatIsCutInUseIsNoticedWithNoReader` printed "the store claims a column that it has lost". With it, the tester's script had each node whole within 16 s, and settled all 167 trades, in its one run.

**Cost.** One `stat` a minute and a few bytes of memory for each file of 256 MiB.

**Attempts to break it.** An independent tester found nothing, on real processes at 3c6b334, with one run of each case. A finished file was emptied on one running node in each of three rounds. Each was whole within 16 s, and all 204 trades were settled. Nodes with 12 files lost one byte of an old file's last column, half of that file, half of it again, and half of every finished file. Each was whole within 14 s with no reader. Three minutes of load with 39 handovers and 20 restarts raised no false alarm. A refused read and a shortage of descriptors were not tried.
