# 95. Old shares of the chain key fool a newcomer, or `sealed verify`

**Status: open.**

**How it showed.** It is what remains of bug 12. A thief with 22 shares of the chain key from any one epoch, which is beyond the fault model, proves a committee of its own to whoever is not yet anchored. That is a member with only a roster's pin or with a checkpoint over 30 days old, a gateway that is starting, an operator's command, the authority's check of a new pin, and `sealed verify`. It can then read that member's trades, and give receipts for trades that are not saved. Those with no pin at all are also open to 43 old voting keys.

**Cause.** A proof of a committee has the same size at any age because the chain key, which never changes, vouches for it.

**Fix.** None was attempted. Someone who has only genesis cannot tell the true history from one that a thief has continued from an old epoch with that epoch's secrets, since both are made in the same way. So no proof removes the attack. One can only raise its price from 22 shares to 43 voting keys, by checking every seal since genesis. That is 22 KB an epoch, or 770 MB for each year of the ledger's age, for each newcomer and in each receipt, unless a recursive proof system compresses it, which this project lacks. The same 22 dealers held the vault key, so secrecy is lost by then in any case. What helps is a recent checkpoint from a trusted source, which anchors a member from its start.

**Tests.** `TestOldChainSharesDoNotFoolANewcomer` and `TestOldChainSharesDoNotForgeAReceiptFromGenesis` are expected to fail, with "gave a receipt of epoch 1099511627777 for a trade that is not on the ledger". `TestOldChainSharesDoNotFoolARestartedController` is their control.

**Cost.** None.

**Attempts to break it.** An independent review ran both expected failures as ordinary tests, and each prints its symptom and nothing else. It found that the argument shows less than that no fix exists. It holds for someone with only genesis, against a thief of voting keys. But the member in `TestOldChainSharesDoNotFoolANewcomer` has a roster that pins the sitting committee, and would be safe if it went from that pin one seal at a time. That fix has not been tried. To keep a newcomer's cost bounded it needs a date for the pin that the thief cannot choose, which a roster does not carry today.
