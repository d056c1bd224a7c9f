# A controller on the agent alone, and its limits

## The problem

A trial of 0.3.0 from its documents found three things. Two ordinary members made a deal for 1 GWh in one minute of 2020, worth a billion, and the office billed it.
The release for 32-bit ARM has only the agent, which could not make a key or a card. And a controller could learn neither its own name nor what had become of an offer.

## Where the limits are judged

| Option | Why not, or why |
|---|---|
| In the verdict, so that a deal past a limit binds nobody | Every reader would need each member's limits as of each position, which is a new registry on the ledger. A verdict would also stop depending on its trade alone. |
| At the office | The parties would hold a receipt for a deal that is silently not billed. |
| In the agent, before it signs (chosen) | It costs the ledger nothing, and stops a slip in units and a stolen token. It does not stop a stolen key. |

The limits have a file of their own. Earlier builds refuse a `profile.toml` with a setting that they do not know, and a profile is shared with the command.

## Energy is limited over all deals together

The first design held each deal against the limit by itself, which needs no state. But a controller in a loop, or a thief, makes a thousand deals of 10 kWh as easily as one of 10 MWh.

| Where the sum could come from | Cost | |
|---|---|---|
| The office's statement for the member | A call for each offer, and no offer in an outage. It knows nothing of open offers. | No |
| The records of offers in `agent/keys` | They exist, but their terms are erased at the expiry, and acceptances under dated keys have none. | No |
| A file for each commitment | One more synced file for each offer and acceptance, removed three days after the delivery. | Chosen |

A commitment's file had the amount and the times, and neither the price nor the counterparty. A market-maker pays that file too. It was not measured apart.

An offer that lapses must stop counting, or a house that offered its surplus in vain could not offer it again.
Nothing is released until a new deal would be refused. The agent then asks the office about the commitments in the way, 48 in a call. A member within its limits makes no call.

A repeat must not be refused because time has passed or a limit was lowered, since its caller would take a deal that stands for one that failed. So a deal that counts already passes, and before an
acceptance is refused its key is looked up on the ledger, for the agent that was restored without its folder.

## Money is limited too

Power, price and horizon were bounded apart, and their product was 1.4 million ([1668](bugs/1668-the-default-limits-let-a-token-ruin-a-household.md)).

| What to bound | Verdict |
|---|---|
| Each deal's value | A loop passes it, as it would a limit on each deal's energy. |
| The net of income and cost | A thief offsets a real purchase by a sale that nobody accepts. |
| The value of both sides | A house with a large roof would be stopped by its income, which ruins nobody. |
| What the member pays, over all that counts (chosen) | It needs no new state but the price, which a commitment's file now has. The file still names no counterparty. |

The default of 5,000 is a judgement: a year's contract for 14 MWh at 0.35. It bounds what is outstanding. A thief whom nobody notices can run up that much again every three days.
A sale at a price of zero costs nothing by this measure, and gives away at most what the meter shows, since an adjustment lowers the rest.

## Deals that pass the agent by

At first the agent counted only its own deals ([1395](bugs/1395-the-agents-limits-missed-other-deals.md)). The table above had ruled out the office, but the two sources do not exclude each other.

| How to learn of other deals | Verdict |
|---|---|
| Ask the office before each deal | It is exact, but costs a proof of the tip and a handshake for each party to each deal, which is 40,000 of each in a second at the peak. |
| Follow the inbox from a stored cursor | A new folder, or a backup that is over a week old, needs proofs that the office has dropped. Reading those trades shows a gateway whose they are. |
| List the deals at the start and daily, and watch in between (chosen) | By default that is two calls a day, and one more idle watcher for each agent, of about 22 KB at the office. A controller that also waits for its inbox has each trade pushed twice. None of this was measured on a fleet. |
| Have the command leave a note in the profile (chosen too) | It is the only way to know of the command's open offers, and has no delay. |

The first version refused every deal until a folder had had a census. The test of an outage failed, and rightly: a new agent has always queued acceptances while the ledger is out of reach.
So only a folder that is known to be a copy refuses. The agent knows that by the time at which a file's inode last changed, which no backup program can set.

Three cases have no fix in the agent. An open offer that another holder of the key has signed is recorded nowhere that the agent could ask. Two holders can each make a deal in the same moment,
and only a limit on the ledger could order them. And while no office answers, a deal that was made elsewhere cannot be learned, so the only safe answer would be to stop all deals in every outage of the office.

## The count is computed

Testers of 0.4.0 passed the limit in six ways, and used it up in two (bugs 1680 to 1689). The count was one set of files that had to be told of every event, and a file was the condition for counting.
It is now computed from two sets in memory. One has the standing deals, which each list replaces and the watch adds to. The other has what the profile has signed or accepted.
An acceptance names its entries in the outbox, so whether it can still bind is asked when that matters, and no refusal has to be reported. The folder is only a copy for the next run, and has a mark while it lacks nothing.

| How to tell a folder that lacks something | Verdict |
|---|---|
| The time of an inode's last change, as before | `chown` changes it, and a restore in place skips the file. |
| A digest of the commitments in a file | A restore brings back a digest that fits. A crash between the two writes makes a sound folder look damaged. |
| A file that is written anew with each commitment | It costs a second sync for each deal, under one lock. rsync also skips a file of the same size and second. |
| An empty file whose name has its inode's number and time of birth, renamed with each commitment (chosen) | It needs no sync and no free block. A restore must create the old name, and so a new inode. The folder's identity is in the name too, because `cp -al` keeps a file's. |

A snapshot of the whole disk keeps every identity, and nothing on that disk can tell. Nor is it noticed if somebody deletes one commitment's file by hand.

A review proposed more: to store a cursor, and to let an offer lapse when the watch passes its deadline. Neither was built, and neither was measured.
A stored cursor saves the list at a start, but the span that the limits allow moves each day, so lists are needed anyway, and a folder whose files came from two backups would be trusted.
A watch does not say which written-off trades its office lacks, so it would be a second judge of an offer's fate. The agent still asks the office, but now in steps of 480, and only until the new deal fits.

The rule that a new folder deals while no office answers is reversed. The test of an outage had used new folders, and now has an office list their deals first.

## What the count still missed

A tester of that design passed the limit in three ways, and used it up in two (bugs 1690 to 1694). Two parts had still been told of events. An offer was stored and then taken back, and the command had to report its refusals.
An offer is now reserved in memory until its pledge is saved, and a command's acceptance is judged by the outbox and by a lock that ends with its process.

| How a trial can find its own key's offer | Verdict |
|---|---|
| Pledge first, and judge only the real offer | A request that is refused would use up its key, and cost a trade. |
| Look the pledge up before each refusal | It costs a call, and makes `over_limit` unknown in an outage. |
| Store the key's hash in each commitment | The office's list and the records of 0.4.0 lack it. |
| Give the terms the expiry of each like deal, and compare the IDs (chosen) | An ID begins with its expiry, and the nonce comes from the key. It needs no state and no call, and runs only after a refusal. |

The command could have renamed the commitments' own mark. But it would race with the agent's removal of that mark on a full disk, and could so keep a mark alive that must go. So the notes have their own.
A note that is removed or restored away before the agent has taken it is lost. Its deal comes back with the office's list, but an open offer does not.

## An offer's fate

The inbox could say it only to a caller that had followed it from before the offer was made. The agent does not know that position, since signing an offer makes no call, and a guess from the
longest life of an offer would say `lapsed` of an accepted offer once that limit had been lowered. The office has a unique index by deal, so it got a call that uses it. A deal's ID begins with its
expiry, so the agent needs no record of the offer. The accepting trade is then fetched by a short watch, because a read would show a gateway whose it is.

That no trade accepts a deal rests on the one index. Statements prove absence by the sums of whole lists, which this call does not.

## Replacing the key

An agent used to need a restart, and could not trade from then until the holders had signed. It now keeps the key that it started with, looks at the profile every 5 s, and asks for the roster in force
only while the profile has another key. There is no HTTP operation for it, since whoever had the token could then lock the owner out.

## What went wrong on the way

Wrapping Huma's API in a type that counts answers hid the configuration that Huma finds by a type assertion, and unknown parameters were taken again. `TestBadRequestsAreRefusedWithNoLedger` caught it.
