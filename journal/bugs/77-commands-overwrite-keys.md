# 77. `committee --out` overwrote a key

**Status: fixed.**

**Found by.** An independent review of what an operator runs, at 1724c7b.

**How it showed.** `sealed committee --out PROFILE/key` replaced that member's key, although the guide says that no command does. By reading, a node also shredded whatever file its config named as `founding_key`.

**Cause.** Neither looked at the file before it replaced or destroyed it.

**Fix.** `committee` replaces only a file that holds a committee. A node destroys the file only if it holds the founding key that genesis lists for that node, even with one line damaged, or is blank or unreadable. Genesis lists none for a later node, so that one goes by the name `founding.key`; a first attempt kept such files, which `TestGuides` caught. Any other file is left, with a warning.

**Tests.** `overwriting.txt` in `TestTranscripts` points the commands that write a file at a member's key. Without the fix `committee` ended with `exit code 0`; the others were safe. `TestOnlyTheFoundingKeyIsDestroyed` printed `an operator's key was destroyed`.

**Cost.** A damaged checkpoint must be moved away before `committee --out` can replace it.

**Attempts to break it.** An independent review pointed `committee --out` at a symbolic link to a key, and at a folder. Both were refused. `TestOnlyTheFoundingKeyIsDestroyed` failed again with the fix taken out.
