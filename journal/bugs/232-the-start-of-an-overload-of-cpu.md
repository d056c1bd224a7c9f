# 232. Where CPU binds, an overload can cut saving to under 80% of the capacity

**Status: open.**

**Found by.** `TestOverload`, and `make test-collapse SCENE=cpu`. In both, gateways share their cores with the dealers.

**How it shows.** `TestOverload` saves 77 to 79% of its best in most runs. `cpu` has had 73 to 84%. The shortfall is in the first 10 to 20 s, and no trade is lost. [The journal](../waits-in-sockets.md#where-it-stands) has every run.

**Cause.** When an overload begins, the CPU also pays for growing heaps, for declining fallbacks, and for work whose receipts come only later. No one of these is most of it. Then trades wait for over 3 s, and thousands a second are refused after their proofs have been paid for. [Refusing the proofs instead](../proofs-first.md#where-cpu-binds) ends that, but not the shortfall at the start.

**Test.** `TestOverload` is expected to fail in some runs, for this reason alone. The scene `cpu` has no such mark, and fails as before.

**At 653d9eb** the scene `cpu` failed, in its one run. Its worst 10 s had 62% of a capacity of 3,454 a second, and the whole overload 69%, so the shortfall was not only at the start. Other tests were running on the machine. The seven scenes that played beside it passed.

**At 1dcaf7e1** `cpu` had 59% and `TestOverload` 65%, in [one run each](../proofs-first.md#where-it-stands). A settlement that began with the flood gave nothing for 30 s.

**At 4e1e7339** `cpu` had 69% of 2,771 a second, in one run. Two other clusters were starting beside it for its first ten seconds or so. The other eleven scenes passed.

**At 8275169f** `TestOverload` had 78% in one run, and `cpu` 42 and 49% of over 4,000 a second. The build before had 71%, and 41 and 42%. [The journal](../start-of-a-flood.md) accounts for the core's time. The stall of settlement became [bug 259](259-a-settlement-that-starts-in-a-flood-stalls.md).

**With [the gateway's own queue](../own-queue.md)** `cpu` had 77% of 1,585 a second, in one run of 30 s on a busy machine. The rule does not reach this bug's cause, which is the gateway's own CPU.
