# 1520. Salvage stops at a missing closing block, though later blocks survive

**Status: open.**

**Found by.** It is what [1503](1503-one-lost-trade-allowed-no-books.md) has left. A model showed it in a unit test.

**How it showed.** If no folder has the block that closes an epoch, salvage gives the trades before it, and fails. Nodes keep closing blocks even when they drop old history, so that takes the loss of all copies that can be collected.

**Cause.** That block is the only one that lists the next committee, whose keys check the later seals and name the later audit key.

**Fix.** None yet. A later closing block that the chain key proves would let the walk resume an epoch further on. But old shares of the chain key can forge such a block, so salvage would need an anchor too, and it would still lose the epoch between. A receipt carries its committee's signing keys, and not its audit key.

**Test.** `TestSalvageGoesOnPastAMissingClosingBlock`, which is expected to fail.
