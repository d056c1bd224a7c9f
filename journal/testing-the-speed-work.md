# Testing the changes that were made for speed

A model that wrote none of them looked for a doubled trade, a wrong or leaked read, a missed deal, a halt, and a loop that sends more because things are slow. It found two ways for one party to hold others up, and nothing that loses or leaks.

## What broke

| Bug | Who could do what |
|---|---|
| [1260](bugs/1260-one-members-backlog-shut-out-keys-with-no-time.md) | On a long ledger, one busy member could have a gateway refuse all keys with no time. |
| [1261](bugs/1261-one-silence-bound-a-member-to-a-gateway.md) | A lying gateway could keep its members, and delay two thirds of their trades. |

Each was a new rule that undid an older one: rations that spare quiet members, and leaving a slow gateway for good.

## What held

| Aimed at | How | Result |
|---|---|---|
| Repeats of a key, the settle stream and the office | One run of 110 s with real processes: 4 dealers on 8 nodes, 3 gateways and an office. Three copies of a profile sent 180 undated and old keys 1,375 times, beside 1,088 deals. There were 3 handovers, 3 kills of all nodes, 13 of a node, gateway, office or `settle --follow`, and 10 pauses of a gateway or the office | Each key had one trade. The followed file, the inbox and a watch had all 1,268 positions once, in order. The statement's amounts were exact |
| Looking ahead in the index | `TestNoRepeatSlipsBetweenSearchesAndCheckpoints` runs searches, surveys and checkpoints at once | No saved ID passed for new. The test fails if a new table leaves the answers standing |
| d4cfc1f8 beside this build | Real processes, with no, one and both gateways replaced, two of four nodes, and a handover | The earlier client saved, and both builds read and settled the same 21 trades |

That ledger was far too small to put IDs in the index's tables, or to switch the budget for strays on. Only the tests of the store and of the gateway reach those.

## What was only read

- **Lists.** A vault share is left for later only after the reader's right has been checked, and each query has its own copy of what the dealer holds. A remembered header is of a final block, and an answer is sealed to its query.
- **The archiver's planner.** Its steps up to a drop were laid beside the old loop's, and no difference was found. The last checks are the same.
- **The reserve and the beat.** Liars that acknowledge at once can shrink the reserve, and hide up to 0.5 s of a queue. Both end once the gateway is full or behind. One lying gateway can make a ledger count as crowded, which holds every beat at 200 ms.
- **Slow offices.** A member that has just left a slow office, and meets one that is refilling, hears nothing for up to 8 minutes among 200,000 members, though a third may be well. It is told of the outage. A lying office gains nothing by saying that it advances, since it could already say that it is up to date.

## What is left

On a long ledger, acceptances that name no key share 4,000 trades a second, because an offer's own reference has no time. The measurements of deals all use dated keys.
