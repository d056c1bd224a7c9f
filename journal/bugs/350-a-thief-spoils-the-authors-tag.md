# 350. A thief's trade can be hidden from the owner of the key

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** Whoever has a member's key saves a sale with a random author's tag. It binds, and is in the member's statement. `find` leaves it out, and `read`, `prove` and `deal cancel` give `not_authorized`. `inbox` failed with `bad_inbox`, and listed nothing later.

**Cause.** No reader but the author can check that tag. The design took it that an author who spoils it shuts out only itself.

**First fix.** The inbox is fixed. It asks the office for the trade's disclosure, with a signature by the key that signed the trade, and verifies it. Marking the entry unreadable on the office's word was rejected, since an office could then forge entries.

Once the member has replaced a key, the commands `read`, `prove` and `deal cancel` ask the office in the same way, and so does the agent. With 8 reads at once, 3 of 60 were still `not_authorized`, since the office takes few calls of one member. Those are now `overloaded`.

**What that left.** `find` and `Member.Read` do not use the office, and while it is down the others say `not_authorized` too. A grant's holder can `prove` the trade, and `settlement` can void it. A full cure has the author prove its tag to every reader, which changes the format of a trade.

**Fix.** A trade of version 4 names its author's read key. Every reader checks the author's tag against that key, and the verdict checks the key against the card. So a trade that is hidden from its author is malformed or `wrong_read_key`, and binds nobody. A trade from before version 4 stays as it was saved, and needs the office's disclosure.

**Tests.** `TestAMemberReadsWhateverAThiefBindsItTo`. For earlier trades, `TestAnInboxHasWhatAThiefHidFromItsMember`, `TestAnAgentOpensWhatAThiefHidFromItsMember` and `TestTheOfficeDisclosesAHiddenTradeToItsAuthorAlone`.
