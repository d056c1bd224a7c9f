# Attacks on the waits, the spares and the consortium's decrees

A model that wrote none of them read the diffs from d155c83d, and tried each for a fork, a lost trade, a leak, a halt, or more traffic when slow. Three attacks worked.
Two of them began at a cost that the author had written down and judged small. Playing each out showed what it meant: a void receipt, and a trade that went to a thief.

| Attack | How | Result |
|---|---|---|
| A late winner is restored without its watermark, beside one liar | Whole nodes in simulation | **A fork.** The cure of [bug 207](bugs/207-a-lost-watermark-follows-a-standby-into-its-seat.md) was taken out. |
| The heirs of a lapsed transfer sign a roster | Both SDKs | **A leak,** [bug 214](bugs/214-heirs-of-a-lapsed-transfer.md). Fixed. |
| Liars flap their links, in four patterns with seven tricks | Ordering's simulator, at 13 and 64 seats | **Waits of 3 s** with one trick, [bug 215](bugs/215-liars-that-pass-for-dead.md). Fixed. |
| A dealer moves to the address of a retired one that still sits, and all lose power | Whole nodes, 4 runs | Held: one renewal, and every trade is read. |
| A blackout follows each of add-node, retire-node and call-round, and the newcomer is wiped once | Whole nodes, 4 runs | Held: it and one other dealer of four serve every trade. |
| 25 bad inputs to the four new `propose` commands | A cluster of 8 nodes | Each was refused by name. |
| A flipped bit, a blank sector or a truncation under a section's guide | 300 stores, 30,000 excerpts | Held: 15,804 were refused, and none was wrong. |
| Signatures from tables against the library | The existing fuzzer, 4,297 runs, and the ZIP-215 tests | The same verdicts. |
| Storms on new seeds, after all three changes | 78 trials, 5,363 outages | No fork or loss. Seed 661489000003 halted as bug 207 does: a late winner had lost its watermark, beside a silent dealer. |

## Read, and not run

- **Padding a succession.** A decree's digest leaves out the transfers' signatures, so a proposer might fill the 32 KiB and end all replacements. It cannot, since a stranger's or a repeated signature is refused.
- **Columns from the spares.** A standby checks each against the manifest, and ignores another seat's. A lying pool mate can take the one copy for a block, and the pool then rebuilds as it used to.
- **Second batches.** A trade is withdrawn only while it has no quorum, and the ledger counts it once if both batches order it. Cheaters can cause one second batch for each first.
- **Call-ups.** A reserve that is behind is still called, one wait later.
- **A feigned return** can only shorten a long turn, once for each seat.
- **A slow store.** Liars with a gateway can propose full blocks, and the next wait is then four times what one takes to store, up to 2 s. Nobody has measured how near they come.

## Left as it is

- `replace-node` can leave a pool with only an heir that has no columns, as [the design](consortium.md#adding-and-retiring-nodes) says.
- With rows that are chosen for the whole run, links of 8 ms and flapping liars, the p99 of 300 s at 64 seats was 2.4 s, although no wait grew. The promise of 2 s is for a whole epoch.
- The gateways' fallbacks were not attacked.
