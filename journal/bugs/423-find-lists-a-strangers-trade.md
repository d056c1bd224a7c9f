# 423. `find` lists a stranger's trade

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A past counterparty saved a trade of its own with the secret and the author's tag of an earlier one, and another birth. The first author's `find` listed it.

**Cause.** The tag is bound to R alone.

**First fix.** Such a trade's ID ends as the earlier one's does. `Find` reads it, and leaves it out unless the member is a party.

**What that left.** A search that begins after the earlier trade still lists the copy, and `read` opens it. Reading every match would show a gateway what was found. Binding the tag to the birth would hide new trades from earlier builds, and old tags could still be copied.

**Cost.** 16 bytes of memory for each trade found, and a read for each copy.

**Fix.** From version 4 a tag hashes the trade's ID, so a copy matches no other trade, wherever a search begins. Earlier trades are told apart by R, as above.

**Cost.** Anyone can now make a new tag for another member's read key, as author or as counterparty. That trade binds nobody. `Find` still reads nothing, so it lists such a trade, and names no party. `FindVerified` and `Binds` go by the verdict. [The choice is explained here](../order-keys.md#what-find-lists).

**Tests.** `TestFindListsNoCopyOfATag`, `TestFindListsNoCopyOfATagFromBeforeItsStart` and `TestAPlantedTagNamesNoParty`.
