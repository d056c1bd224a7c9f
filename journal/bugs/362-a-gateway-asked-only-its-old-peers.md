# 362. A gateway asked only the gateways of its old roster

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** A gateway was down while another was admitted and a member was removed. It returned, stayed on its old roster for good, and served the removed member.

**Cause.** `fetchRoster` took its sources from the roster that it was trying to replace.

**Fix.** While it lacks the roster in force, a gateway fetches the registry that the last header names, and asks those gateways too. One that was removed while it was down learns that in the same way, and is no longer ready.

**Cost.** One small request to a dealer for each registry, while the roster is lacking.

**Tests.** `TestAGatewayFindsTheRosterFromTheLedger`.
