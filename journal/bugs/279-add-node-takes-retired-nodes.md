# 279. `add-node` took retired nodes for new ones

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of e4252846.

**How it showed.** After one `replace-node`, `add-node --descriptor` failed for that operator with `has been listed before`.

**Cause.** A descriptor keeps retired nodes, and the registry forgets them.

**Fix.** With no names given, `add-node` leaves out every node that the decrees show was ever listed.

**Cost.** One more search of the decrees.

**Tests.** `TestANodeThatWasReplacedIsNoNewcomer`.
