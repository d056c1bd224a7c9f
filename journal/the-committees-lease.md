# How long a member splits for a committee

## The problem

A member split for the last committee that it had seen, however long ago that was, so that a deal takes one call. A gateway refuses a split for an old committee, but it has the bytes by then, and they are wrapped for that committee's audit key.
So each member's first trade after a change of that key was open to a thief of the old one, with a gateway and the vault key, even months later ([bug 988](bugs/988-a-first-split-for-an-old-audit-key.md)).

## The options

| Option | Verdict |
|---|---|
| Ask the gateway who sits before each split | Rejected on paper. The gateway is the attacker, and can leave a later committee out. Only a quorum's answer to a fresh challenge shows that there is none. |
| Believe the office's pong | Rejected on paper. The office holds the audit key, so its theft is the usual reason for a new one. |
| Prove the tip before every split | Rejected on paper. It gives back what one call for each deal gained, which is two round trips and up to 50 ms of waiting for other challenges. |
| Announce a new key one term before it comes into force, so that no member is ever wrong | Rejected on paper. It changes the ledger's rules, and guards no trade sooner: the members who already knew would also use the old key for that term. |
| **A lease: split only within a term of the last proof that the committee sat** | Chosen. A proof of the tip renews it, and so does the receipt of a trade that the call itself made. A kept draft's receipt may be old, so it does not. |

## The term

The term is how long a replaced key still gets new trades. It also decides how many trades wait for a proof. These shares are arithmetic for `crest`, where member i of 200,000 makes 1,565/i deals a second, at random times.

| Term | Deals that prove the tip first |
|---|---|
| 1 minute | 4.7% |
| 2 minutes | 1.9% |
| **5 minutes** | **0.24%** |
| A round of 15 minutes | Under 0.001% |

Five minutes is the shortest of these that leaves the p99 alone. A ledger with shorter rounds uses its round, since a member knows that a committee is likely to have left by then.

The age is taken from the machine's own clocks, and never from a block's time, because an idle ledger's last block is old. Both clocks must agree that the term has not ended: a controller that sleeps stops its monotonic clock.

## What is left

Trades that are first sent within five minutes of the closing can still go to the old key. The threat model and the runbook say so. `SaveSplit` sends a split of any age, as it is told to.
