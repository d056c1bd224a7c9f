# A consortium that changes

**The problem.** The authority's keys were those of genesis for ever, though their holders will leave. A fifth operator could join only by evicting a node, and a new address meant a new node that fetched the whole history again.
A trial of the operators' guide at 8315baf found all three.

## Replacing the authority

The ledger's part is easy: a decree by the old keys names the new ones. The hard part is everybody else, who checks rosters and anchors from genesis, often with no network. Two things must hold for them.
What new keys sign must verify, and what retired keys sign must not.

The first has one answer. Each decree and roster carries the chain of transfers, about 540 bytes each with five holders. It is coded as an extension in front of a list, so nothing that version 1 wrote changes its bytes.

For the second, the attack that matters is this. A member takes any roster that lists the header's digest among its `earlier` ones. Retired keys can list the true digests, change one card, and have one lying gateway serve the result. The member then encrypts to the thief.

| Where a member could learn of a retirement | Verdict |
|---|---|
| From a new roster that the replacement makes | The first plan, and wrong. The liar simply serves the forged roster in its place, and that claims to descend from the true one. |
| From a mark in the roster's digest or number, which headers already hold | A mark that resists grinding takes half of the digest. |
| From the registry's record, fetched with each roster that is later than the header's | Sound, but it adds a call that can be shed, and nothing keeps the answer over a restart. |
| **From the committee** | Chosen. Every verifier follows the committees already, and keeps the latest in its checkpoint. It costs 116 bytes and no call. The decree calls a round, so the news takes seconds. |

Only the last was built. Three more rules came from trying to break it.

- **Old numbers are no safer.** Retired keys can sign a roster 4 of any content, when their last was 9. So a roster of theirs counts only if a header or the transfer names it. Otherwise the member fetches the one in force.
- **The longest succession must not win.** The first version kept whichever mandate had more transfers. A thief of the old keys can make up any number, and a member that had cached one would have refused the true heirs for good. A succession now counts only if it goes on from the committee's.
- **The heirs sign too.** A key that nobody holds would end the authority, so `apply` wants a threshold of the new keys. The ledger does not, since the old keys could as well hand over to a thief.

**What is left.** Whoever knows only genesis cannot know of a retirement: `sealed verify` without `--anchor`, and a newcomer until its first committee. A transfer that is signed and never ordered looked true to clients, until [bug 214](bugs/214-heirs-of-a-lapsed-transfer.md). Its heirs can still sign anchors.

## Adding and retiring nodes

A winner already offered keys only once it held its columns, so safety did not need more. But a newcomer fetches for days, and would count among the 21 in every round that it won. Worse, retiring its pool mates would leave the seat's columns nowhere.

| Option | Verdict |
|---|---|
| A second decree, once the operator says that the node is stocked | Two ceremonies for each node, on nobody's proof. |
| The node's first rekey is the sign | A node that waits for a lost batch would never replace its key. |
| **A rekey with a one-byte payload** | Chosen. It needs no new note, signature or room on the agenda. |

It is the node's own word. A liar that says so early is a faulty node, and counts as one. `propose retire-node` also asks the nodes that would be left, because the ledger knows only that they once held their columns.

`replace-node` may still leave a pool with only its heir, since a stolen operator's key cannot wait for days. That heir is drawn, and offers no keys until it is stocked.

## Moving a node

A committee holds its dealers' addresses, and never changes. The first idea was a table of forwardings in every node, gateway and command. A node that is behind would then override the fresh addresses of a proven committee with its own stale ones.
So a dealer's move opens a renewal instead: the same dealers, the new address, and no new draw to be bought. Nobody needed new code to dial it. In simulation each of four dealers moved in turn (`TestEveryDealerMoves`).

The operator signs nothing for a move. Its descriptor cannot change, because the key that enlisted the node is long destroyed, and links are pinned to keys, so a false address costs only that node's presence.

## Exit codes

Scripts could not tell an outage from a refusal, since both exit with 1. But the documents of 8315baf promise 1 for `status` without a quorum, and for every failure in general. Changing the default would break those scripts, so the new codes come with `--detailed-exit`, as Terraform's do.

Two codes were needed, and not one. A `submit` without a reference that times out is `unavailable`, and running it again could save a second trade. So 75 means that a retry is safe, and that case gets 76.

## The console with no quorum

Looking at each state in a browser showed what no assertion had. The live gateway was "cut off", and a dealer that had restarted was "catching up" with nothing to fetch. Both only wait for a quorum, and now say so. The chart showed no failed trade, because a member that trades by name fails at the tip's proof, before it submits.
With everything down, the time axis read 00:00:00 throughout, and "every share matched its commitment" was said of none.

## When genesis goes stale

Members reach only gateways, which the roster lists, so moves never concern them. Gateways and commands start from the addresses in genesis. A gateway that ran through every move would have failed at its next restart, months later, unless somebody had given it seeds. So it notes the sitting dealers' addresses that genesis lacks, beside its roster.
Commands keep no state, and a wiped node has lost its own, so `sealed status` says when seeds are needed: once genesis leads to no more pools than may be faulty.

## What has been run

From the built package, the guide's ledger of 4 seats took 16 traders in a closed loop while an operator joined, another retired, a dealer moved and the authority was replaced. Three runs on nine shared cores saved 1,126, 621 and 1,173 trades, and none failed. The median waits were 103, 358 and 102 ms, and the longest 350 ms, 11 s and 315 ms. The second ran at a load average near 300, and failed the test because the script stopped the load before the last handover. The script now waits for it. In each run settlement rebuilt every trade, and so did the counterparty from two dealers, one of them the newcomer.

The same changes were made once by hand on two trial clusters, with four members submitting by command, on a machine whose load average passed 400. No trade failed, and settlement rebuilt all.

| Cluster | Trades | A moved dealer was ready again, after `apply` | Sampled reads from a bare threshold of dealers |
|---|---|---|---|
| 7 seats, 14 nodes, rounds of 8 s, with an archive | 949 | 9 s | 30 of 30, from two newcomers and one other |
| 64 seats, 64 nodes | 244 | 20 s | 8 of 8, from four newcomers and 18 others |

Nothing has been run at the grid's rate, or with 600 nodes. The dashboard's queries are tested against Prometheus, but no Grafana was at hand to draw it.
