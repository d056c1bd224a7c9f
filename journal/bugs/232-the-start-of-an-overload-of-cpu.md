# 232. Where CPU binds, an overload can cut saving to under 80% of the capacity

**Status: open.**

**Found by.** `TestOverload`, and `make test-collapse SCENE=cpu`. In both, gateways share their cores with the dealers.

**How it shows.** `TestOverload` saves 77 to 79% of its best in most runs. `cpu` has had 73 to 84%. The shortfall is in the first 10 to 20 s, and no trade is lost. [The journal](../waits-in-sockets.md#where-it-stands) has every run.

**Cause.** When an overload begins, the CPU also pays for growing heaps, for declining fallbacks, and for work whose receipts come only later. No one of these is most of it.

**Test.** `TestOverload` is expected to fail in some runs, for this reason alone. The scene `cpu` has no such mark, and fails as before.

**At 653d9eb** the scene `cpu` failed, in its one run. Its worst 10 s had 62% of a capacity of 3,454 a second, and the whole overload 69%, so the shortfall was not only at the start. Other tests were running on the machine. The seven scenes that played beside it passed.
