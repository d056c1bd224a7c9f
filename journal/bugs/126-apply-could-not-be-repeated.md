# 126. `apply` of a change of members or gateways could not be repeated

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 555d518.

**How it showed.** After a success the same command failed with `bad_config` and advised to propose again, although the guide says that it is safe to repeat.

**Cause.** `apply` replaces the roster file, and could work out the decree only from the roster before.

**Fix.** Given the roster that the proposal made, or a later one, `apply` takes the decree's digests from that file. It goes on only if the holders' signatures hold for that decree, and leaves the file alone. `show` and `sign` still need the roster before, since a holder must see the change worked out.

**Tests.** The transcript `decrees.txt`, which fails with that error without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester, on real processes at a62f84e, repeated `apply` for the first roster, a new member, a removed gateway and a replaced node. Each succeeded, and a roster that it had written was left alone. It refused a rival proposal, a decree with too few signatures, and a roster that lacked a card or its endorsements. With a later roster it said `replayed`.
