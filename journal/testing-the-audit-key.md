# Testing the audit key

A model that wrote none of it read [the audit key](audit-key.md), and then aimed one fault at a time at it. It also read the gateway's admission of trades.
The clusters had 4 dealers and 8 nodes as real processes, on four shared cores. Each was run once. No person has checked the arguments.

## What broke

| Bug | What happened | Now |
|---|---|---|
| [985](bugs/985-a-lost-audit-key-ended-all-billing.md) | Two trades under a key that nobody had stopped the office for good, even once they were written off. | Fixed |
| [986](bugs/986-a-proposal-could-divert-the-audit-key.md) | Whoever wrote a proposal could have the audit key sealed to itself, and leave no trace on the ledger. | Fixed |
| [987](bugs/987-a-stolen-audit-key-could-be-set-again.md) | Holders signed the return of a stolen key as they would a new one. | Fixed |
| [988](bugs/988-a-first-split-for-an-old-audit-key.md) | A member's first trade after a change is split for the old key too, however late it comes. | Open |
| [989](bugs/989-one-members-backlog-shut-out-the-rest.md) | One member's backlog had the gateway refuse quiet members. | Fixed for one such member |

None of the first four is in the arithmetic. Two came from following the runbook past its last line, and two from asking who writes the file that a holder signs.

## What held

| Fault | Result |
|---|---|
| 31 changes of key while two agents saved 1,071 trades, with four kills of a node and the office, and a grant that was issued, revoked and issued again | No save failed. The office's key and the late grant settled the same bodies as were sent. The author, the counterparty and a grantee read a sample of 26 alike, in Go and in TypeScript. A 33rd key was refused. |
| A search of that cluster's files outside the authority's folder | None had an audit key's secret, in binary or in hexadecimal. No file of a node or a gateway, no log and no file of proofs had a sampled body. |
| Three keys decreed while the standbys were down, so that the handover stalled | All three began at one epoch, the last of them counted, and all four deals were settled. |
| A grant and a new key, signed under one number and applied at once | One was ordered, and the other got `replayed`. |
| Ledgers of 8315baf, e4252846 and d4cfc1f8 that were upgraded, given a key and a late grant, and restarted | All six trades of each were read by all three readers, and `audit` passed. |
| A false box in genesis | Each holder's `genesis check` failed. With that ignored, `settle` stopped with `no_audit_key`, and the same grant issued again cured it. |
| 1,024 grants, and keys up to the limit of 4,096 boxes | Each decree fitted in a block, both SDKs read, and one more key was refused. |
| The operators' guide word for word, and then an heir of the authority with no audit key | The heir could sign no grant until the office had exported the key. |
| `audit.key` saved in ten other ways | Eight gave the same key, and an empty file was refused. The tenth failed on the tester's own quoting. |

By reading, a box leaks nothing to a chosen grant key: its pad hashes the shared point, and the identity is refused. A trade's two splits have different pads for different audit keys.

## Wrong guesses

- A lapsed or repeated handover was expected to misnumber the eras. It cannot, since each committee copies its predecessor's and adds what the registry has beyond them.
- A call with no `Content-Length` takes 13 places, and a probe's batch had 8. By reading, such trades kept a probe from ending, at one trade for each round trip.
  The simulation showed a loss of only 6%, and its control with 8 places refused as many quiet members. That control is how bug 989 was found. A probe's batch has since grown to 17 places for another reason.
- The first simulation of admission showed nothing, because its dealers answered any load in the same time.

## Left as it is

- `apply` returns when a new key is ordered, and not when it is in force. Only `sealed status` shows that a handover is keeping it waiting.
- A holder who skips `genesis check --audit-key` has no later guard before trades are saved. The first sign of an assembler's own key is then a grant that cannot be signed.
- Lying dealers were not run against the admission. By reading, every batch leaves the count of places in flight when a quorum answers, when it closes, or after two minutes. That count is made anew at each step, so it cannot leak.
