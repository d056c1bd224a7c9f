# 189. A byte order mark made a good file "damaged"

**Status: fixed.**

**Found by.** A model's review of 8315baf, through its commands.

**How it showed.** A receipt, genesis, card or TOML file that a Windows tool had saved was refused, with advice to get a fresh copy.

**Cause.** Every loader took its bytes for plain UTF-8.

**Fix.** `text.Decode` honours a mark of UTF-8 or UTF-16 for JSON, TOML, PEM, key files and typed keys. TypeScript does the same for a profile's files, and ignores the mark in a string. A key's line may end in spaces. A trade's bytes are never decoded. [The choices](../files.md) are in the journal.

**Tests.** The transcript `windows.txt` saves each kind of file again, on a running cluster, and `files.test.ts` opens such a profile. The shared vectors had demanded that a mark be refused. They now demand that one is taken and two are refused.

**Cost.** One copy of each document that is read, and one npm package for Node.

**Attempts to break it.** An independent tester switched the fix off, and a test failed. The script that showed the fault passes on real processes.
