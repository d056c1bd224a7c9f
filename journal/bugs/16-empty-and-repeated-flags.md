# 16. An empty `--ref` saved a trade twice, and a repeated `--to` paid another member

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of reading, settlement and the commands confirmed it there.

**How it showed.** A script ran `sealed submit --ref "$ORDER"` with the variable unset, and ran it again after a crash. The trade was saved at two positions. `--to m1 --to m2` saved the trade for m2 and said nothing. Both were seen on real processes.

**Cause.** The parser takes an empty text for a flag that was left out, and lets the last of two values win.

**Fix.** `cli.Run` refuses an empty text and a repeated flag with exit code 2, for every command of both programs. Flags that take a list may still be repeated. The first form of this fix broke `sealed-lab run --parts`, which passed an empty `--profiles=` to its children. It now leaves that flag out.

**Tests.** `usage.txt` in `TestTranscripts` tries both mistakes on several commands. Without the fix it gets exit code 1, from the step after parsing. The two original cases were run again on a real cluster, where nothing is saved now.

**Cost.** A script that passed an empty flag to mean its default must leave the flag out.

**Attempts to break it.** An independent review found two kinds of flag that still took an empty value. `member init --genesis ''` made a profile whose genesis was the current folder. And a list dropped an empty item in silence, so `genesis assemble --authority "$A" --authority "$B"` could leave out a holder. The check now looks at the arguments themselves, and also refuses a list that ends in a comma. `usage.txt` has these cases, and got `exit code 0` without the mend. A second reader tried a dozen more command lines, and none that was sound was refused. An empty item at the start of a list of keys is refused as a bad key. One at the start or in the middle of `--seed` passes this check.
