# 1734. The guide's cure for a wrong card left the member unable to buy

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A wrong card was removed and the right one admitted under the same name, as the operators' guide said. The member's orders then got `lost_key`.

**Cause.** Each earlier card of a name is taken for the member's own key, under which an order may have been saved. Only that key can ask, so the member cannot learn that the wrong card saved nothing. Skipping such cards would let a true loss save an order twice, so the rule is right and the guide was wrong.

**Fix.** The guide advises another name, and gives the wait and the command that the same name needs. No code has changed.

**Cost.** None.

**Test.** None, since only the guide has changed.
