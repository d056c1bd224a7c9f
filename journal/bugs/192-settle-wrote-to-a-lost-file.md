# 192. `settle --follow` wrote trades into a file that was gone

**Status: fixed.**

**Found by.** Two models' reviews of 8315baf, on real processes.

**How it showed.** After `gzip F`, or `cp F G; mv G F`, the next trade was in no file, and the run exited 0. After logrotate's `copytruncate`, it wrote a CSV with no header, which the next run called damaged.

**Cause.** That of [bug 146](146-writes-to-a-file-with-no-name.md), outside the node: writes through a descriptor succeed whatever has become of the name.

**Fix.** Before each line, and after the final sync, the run checks that the path still names its file and that the length is what it wrote. Otherwise it fails, and says how to go on. Opening a new file was rejected. The file is the only bookmark, so a run that was restarted on an empty one would settle every trade a second time.

**Tests.** `TestAFileThatIsTouchedInUseStopsTheRun`.

**Cost.** Three more system calls for each line, which were not timed. An idle run notices only at the next trade, or at its end.

**Attempts to break it.** The review's script, which replaces, rotates and empties the file of a real run, passes.
