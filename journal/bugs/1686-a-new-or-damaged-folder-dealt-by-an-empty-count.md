# 1686. A new or damaged folder dealt by an empty count

**Status: fixed.**

**Found by.** An independent reviewer, a model, who read the documents of 0.4.0.

**How it showed.** While no office answered, an agent on a new folder waited 5 s and then signed whatever the member had sold before. But a mere change of the files' owner stopped all deals.

**Cause.** A folder was marked when it was first opened, by a time that `chown` changes too.

**Fix.** A folder is marked only once an office has listed the deals, and a damaged record takes the mark away. The mark goes by the inode's number and time of birth. See [the entry on limits](../a-controllers-limits.md#the-count-is-computed).

**Cost.** A new agent whose profile names an office answers 503 to offers and acceptances until that has answered once.

**Test.** `TestOnlyAFolderThatLacksNothingIsComplete`, `TestAFolderOfTheLastReleaseOpensWhole`, and the scene "other deals" of `TestAControllerNeedsOnlyTheAgent`.
