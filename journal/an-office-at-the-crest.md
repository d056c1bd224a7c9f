# An office at the crest

**The problem.** On the grid's second visit the ledger saved 20,000 deals a second, and all 1,301,154 were heard, but after a median of 17 s and a p99 of 86 s. The limit is 2 s.
Each of four offices had eight EPYC cores, SQLite and 50,000 watchers. [slow-offices](slow-offices.md) had worked: only 2,800 of the slowest office's watchers left it during the load.

The evidence is one run, and comes from two of the four offices. Each gave its position every 2 s, one sample of `top`, and a profile of its first process from 35 to 55 s. Workers were not profiled.

## What rate an office held

| Office | Taken by its host | Until the handover at 47 s | After it | Behind at the load's end |
|---|---|---|---|---|
| The quietest | 1% in its busiest 10 s | 19,700 a second, mostly within 2 s of the ledger | 16,900 a second | About 5 s |
| The noisiest | 44% | About 7,000 a second | 7,000 to 10,000 a second | 36 s and growing |

**So eight quiet cores just hold the crest, and have nothing left with which to catch up.** The handover cost the quietest office 4 s, which it made up only when the load had ended.
The noisiest one explains the p90 of 60 s and the p99.

In `site_outage` the same quiet office held only about 13,000 a second, while its watchers grew to 73,000. Its machine was 18% idle there.

**The noisiest office does not explain the median.** A deal is heard through its counterparty's office, and about a fifth of all deals waited over 16 s at the noisiest one.
The other two lost 10 and 12% in their busiest 10 s. By subtraction, over half of their deals waited that long too, in the office or in the members' machines. Their positions were not fetched.

**The 398,781 outages are not failures.** A watch reports one at each pong of an office that is over 12 s behind, and the lab counts each. The lab keeps only the code, so a few may have been failed dials.

## Where the time went

The quietest office took in about 348,000 deals during its profile, with 89.5 s of CPU. That is 257 µs a deal, and the whole run gives 262.
The floor is an estimate: the time in the vector kernels, hashes and ciphers that today's protocol needs, with the database's and the files' writes as they are.

| µs a deal | Spent | Floor |
|---|---|---|
| Splitting the trade again: 64 shares, 64 pieces and about 230 hashes | 54 | 28 |
| Checking both parties' tags and the three wraps: four multiplications by a party's key, and three by a fixed point | 46 | 41 |
| Finding its secret and decrypting it: one multiplication by the trade's point, and three by a fixed one | 25 | 21 |
| The author's signature | 9 | 8 |
| Receiving 22 columns, checking them and decoding them | 27 | 8 |
| Judging the deal, with the maker's signature | 17 | 7 |
| The commit | 18 | 18 |
| Making and storing its proof | 13 | 7 |
| Reading it back for the watchers, and again for the totals | 14 | 0 |
| The collector's marking | 19 | 0 |
| The rest, with the news for the workers | 15 | 2 |
| **The first process** | **257** | **about 140** |

It allocated 89 KB for each deal of 2 KB, and collected 388 times. Allocating took 26 µs, which is spread over those rows.

| The machine's eight cores, in the sample at 45 s | Cores |
|---|---|
| The first process | 4.6 |
| Four workers, which made about 10,000 pushes a second, so 100 µs for each | 1.0 |
| The grid's tunnel | 1.1 |
| Idle | 1.2 |

**An office that was behind still had idle cores, and its positions show why.** They rose by exact multiples of 1,025: in all 12 samples of the quietest office from 51 to 74 s, and in 29 of the noisiest one's 32 rises from 14 s on.
That is the judges' queue of 1,024 and the trade that wakes them. So the queue was full at every round, and the stream was waiting for the judges, and not for gateways.
A round judged on four cores, then wrote the proofs, and then made the rows. That is about 16 ms of work end to end, yet a round took 60. The rest was presumably its waits for a core, behind up to 256 entries that were being rebuilt.

**Being behind at a handover makes an office slower.** The old dealers' key shares are gone, so its backlog is read through the vault. In the noisiest office's profile, combining the vault's shares was 38% of those reads, which is about 95 µs more for each deal.
The dealers pay for each of those shares too.

## What would hold 30,000 a second

By arithmetic from those figures, and without the tunnel:

| Cores in use | 20,000 a second | 30,000 |
|---|---|---|
| The first process, as on the grid | 5.1 | 7.7 |
| The first process at its floor | 2.8 | 4.2 |
| Pushing to 50,000 of 200,000 members | 1.0 | 1.5 |
| Pushing to all of them, when the other offices have failed | 4 | 6 |

| Option | Verdict |
|---|---|
| Less work alone | Not enough. 30,000 take 9.2 cores today and 5.7 at the floor, which would leave eight cores little for the network and for catching up. The changes below take a first part of that gap. |
| **Sixteen dedicated cores** | Chosen, and now in [what to buy](../docs/hardware.md). They would be 58% busy at 30,000 a second beside 50,000 watchers. The commit is the longest stage that one thread must do, and would take 54% of it. **This has not been run.** |
| Workers on other machines | They would take away only 1.5 cores of 9.2, and would need the files of proofs over the network. More offices spread the watchers as well, with no new code. |
| Rebuilding on other machines | This is the way beyond one machine, since it is 62% of the first process, and `Member.WithShard` already divides it. Each helper would hold the grant and the audit key, and the office would bill on its word. The one writer then binds, near 55,000 a second. Not built. |
| Offices that share their rebuilding | The same saving with no more machines, but a slow office would then slow all, and one stolen office could make the others bill a malformed trade. Rejected. |
| Push before splitting again, or check only a sample | It saves 54 to 100 µs. But the office would push or bill trades that settlement calls malformed. Rejected. |
| Share the doublings of r·A and u·A | 312 doublings in place of 504 for each party, and 16 more additions. I expected 7 µs. [The prototype](prototypes/shared-doublings.patch) took 32 to 33 µs a deal against 33 to 36, which is not worth new constant-time arithmetic. |
| Reuse s·U as u·S for the audit key's wrap | About 3 µs, for a second path in the one rule that judges a trade. Not built. |
| Let members leave a slow office sooner | The others had no room. With room it would cut the p99, which one noisy host now sets. |

Cores do not cure a host that takes 44% of them, so an office needs dedicated ones more than a dealer does: a quorum leaves a slow dealer out, and nothing leaves a member's office out within 2 s.

## The changes

`BenchmarkCatchUp` opens each trade, judges it, stores its proof and commits it, with 256 entries being opened at once. It has no network, no columns and no watchers, and so allocates under half of what a real office does.
It ran on three cores of a Xeon whose load average was 30 to 120, so only CPU times are given, and only the two of one pair compare. Each row is measured against the row above it. None of this has run on the grid.

| Change | µs of CPU a deal, before and after, in each pair | Verdict |
|---|---|---|
| Rounds of 4,096, with proofs written and rows made beside the judges | 268 and 268; 202 and 211; 242 and 246; and 238 and 198 while the machine's load was falling | No gain shown, so it is [a patch](prototypes/larger-rounds.patch). |
| **One set of rows for the pieces of all trades in a batch** | 268 and 251; 198 and 192; 211 and 198; 246 and 232 | Kept: 3 to 6%, and 10 KB less for each deal. |
| **A busy office keeps up to a second of garbage** | 251 and 239; 232 and 222; and 198 and 200 at 4,000 deals a second, where it should do nothing | Kept: 4 to 5%. |

The larger rounds aim at the grid's idle cores, and the benchmark could not show those: with its three cores to itself, the old code used 2.9 of them. Try the patch on eight or sixteen quiet cores before anything else here.
It could gain the idle sixth of the grid's machine, and would let four times as many bodies wait in memory.

A fixed `GOGC` of 400 was not used, since an idle office would then keep four times its roster in garbage.

## What stands in the way

- Opening a trade takes 134 µs, of which about 100 is its floor. Less would take another protocol, with fewer multiplications by the parties' keys.
- The rest of the allocation is mostly copies of the columns on their way in, and each trade's polynomials and hashes.
- Each commit is read back twice, although its rows were just in memory. That keeps pushes and totals from differing from the tables, and costs 14 µs.
- Every worker decodes all the news. The next visit should profile a worker, and fetch the positions of all offices.
