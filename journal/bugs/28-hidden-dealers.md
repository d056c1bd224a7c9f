# 28. One member and silent liars stopped every read by ID, and settlement

**Status: fixed.**

**Found by.** An independent review of reading, settlement and the commands, at 1724c7b.

**How it showed.** A review had one member ask each gateway 50 times a second about a block that does not exist, beside five liars in 16 seats who ignored look-ups and requests for the registry. Neither the author, the counterparty nor a grant holder could read a saved trade in a minute, and settlement gave nothing. The member alone and the liars alone achieved nothing.

**Cause.** Honest dealers wait half a second before they refuse such a query, and the gateway charges them as much again. Liars answered at once. So the liars ranked first, and the wait before a second dealer is asked grew to 2 s, which is all the time that a look-up has. No honest dealer was ever asked.

**Fix.** The ranking and the wait are now only hints. For a look-up, the registry and old blocks, no wait is longer than a quarter of the call's time, and after the first wait the other dealers come at random (`follow.Search.Wary`). A look-up thus reaches three dealers that no attacker chose, and the client repeats it if all three lie.

**Tests.** `TestOneMemberCannotHideTheHonestDealers`, with both controls. Without the fix it printed `the author has not read the trade after 1m0s`, and the same of the other two readers.

**Cost.** On a ledger whose dealers take over a quarter of a second to answer, a look-up is put to as many as four. The member can still slow such calls by seconds.

**Attempts to break it.** An independent review tried the same member against reads themselves, whose wait was not capped. One liar answered with junk and the others kept silent, so that the reader's next query wanted two answers, and only liars were asked within its 3 s. At 64 seats in simulation, three reads by the vault took 13 to 27 s. A read that wants at most f answers is now wary too, and the same reads took under 4 s. Without that, `TestSilentLiarsAreNotTheOnlyOnesAskedForAReadsLastShare` printed `no dealer answered, though 11 would have`. When all dealers are slow, such a read may be put to four times as many. A second review read the mend for a read that the shorter wait ends too soon, and found none: a read gives up on stragglers only once every seat has been asked, and the reader then asks again. It ran that test 15 times, and found that the random order cannot fail it, since the third pair asked must include an honest dealer. It ran no new attack.
