# 232. Where CPU binds, an overload can cut saving to under 80% of the capacity

**Status: open.**

**Found by.** `TestOverload`, and `make test-collapse SCENE=cpu`. In both, gateways share their cores with the dealers.

**How it shows.** `TestOverload` saves 77 to 79% of its best in most runs. `cpu` has had 73 to 84%. The shortfall is in the first 10 to 20 s, and no trade is lost. [The journal](../waits-in-sockets.md#where-it-stands) has every run.

**Cause.** When an overload begins, the CPU also pays for growing heaps, for declining fallbacks, and for work whose receipts come only later. No one of these is most of it.

**Test.** `TestOverload` is expected to fail in some runs, for this reason alone. The scene `cpu` has no such mark, and fails as before.
