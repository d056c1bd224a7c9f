# What a process keeps

An independent review of 55a26c1 killed dealers, gateways and consoles, all in one way: a limit counted bytes on the wire, and the process kept what it had decoded.
The attacks' figures are that review's, or those of a second review of the same commit. The cures have small regression tests, each seen to fail first. Only the last was measured again on real processes.

## Handshakes

Go parses a certificate of up to 256 KiB before anyone is authenticated. An empty URI in it takes two bytes to send and about 150 to keep, and 120 handshakes killed a dealer.
Nodes had since stopped asking for client certificates. That left whoever dials, and the client's hello, whose list of protocols grows eightfold.

A handshake now reads at most 4 KiB from a server and 8 KiB from a client. The review's trial cure had 4 KiB both ways, but a browser may have to send a post-quantum hello of about 2 KB twice.
Checking the certificate's size in `VerifyConnection` would come after it had been parsed.

- Between nodes the limit lasts until the introductions are over, since TLS buffers a handshake message at any time, and a stranger counts among the 1,024 handshakes until then.
- `net/http` does not say when a handshake is over. Doing it in the listener would hide new connections from the limit on their number. So a gateway lifts the limit in `VerifyConnection`,
  one message early. A stranger can still have it buffer 256 KiB there, but must send every byte. Browsers no longer resume sessions.

## Padding

A gateway keeps 256 blocks, and each pointed into the reply that had brought it. One dealer sent each true block among 255 junk ones, and both gateways died within 46 s, with no warning.
Refusing blocks that were not asked for names that liar, but is not enough: junk can have the right heights, or come as attachments. So whatever outlives a reply is now copied by `wire.Clone`.
In the test, 16 blocks kept 18 MB alive before.

The same pointer was in the verifier, which keeps successions for ever, in the observer behind the console, and in a node's catching up, where the state keeps parts of a block. The last two were found by reading, and have no test of their own.
Manifests and columns from attachments are encoded afresh by the store. A reply of a tip or a registry is bounded, and only the latest is kept.

Not examined: what a gateway's HTTP/2 side keeps for each connection, the consensus engine's messages, and the TypeScript client.

## Unknown fields, and a decoy

A console kept each second of a gateway's status for five minutes, and protobuf kept unknown fields inside it: 623 MB after 20 s. The Go client now discards them.

A batch was charged to its gateway's disk quota once, at a size that nobody had checked, so a small decoy with the same header made it free: 296 MiB against a quota of 64. A larger repeat now pays the difference.

## Strangers' questions

Strangers shared one room with members, and each address could take two thirds of what was free. Eight addresses held all of it with unread pages of successions, each charged at under a third of its size: 3.5 GB.
Calls without a token now have their own room of 128 MiB, a page is charged its real size, and members send their token. A token that is not good counts as none, so a wrong clock does not hide a new committee.

A few addresses can still fill the strangers' room, and so keep out `Status` and `Post`. The review also proposed a short deadline for such writes. That was left out, because a stranger can take a place again as soon as it loses it.

## Old blocks

Each call for old blocks had the gateway fetch a whole page, under no limit but memory, on the links by which it follows the tip. With 330 calls open, one member took a one-core gateway's median from 0.14 s to 3.5 s.
These fetches, and those of the registry, now pass the same kind of limiter as reads, a request for one block fetches one block, and old blocks use the lane for repairs.
Such a limiter closes only once trades take 1 to 2 s, so these two also have low ceilings: 16 pages, and 128 single blocks or registries. The ceilings are a judgement, and no others were tried.

The review's program was run against 01e0741 and 4934a0f side by side: four dealers, a gateway on one core, 500 trades a second, and one member with 330 calls open for 20 s. Each was run once, on a busy machine.
The ranges are over the two halves of the attack.

| The member asks for | Before: median, p99 | After: median, p99 |
|---|---|---|
| Nothing | 0.14 s, 0.25 s | 0.14 s, 0.25 s |
| Whole pages | 1.8 to 2.0 s, 3.6 to 5.9 s; a fifth of the trades queue up | 0.23 to 0.28 s, 0.45 to 0.65 s |
| Single blocks | 0.24 s, 0.5 to 0.6 s | 0.21 to 0.34 s, 0.4 to 0.9 s |

Single blocks, which the review used, did not slow the old gateway much here, so that row shows no gain. Either way one member can still double everyone's latency at such a gateway.

## Attacked independently

A reviewer who wrote none of this looked for harm to honest use, and then for new ways to halt. The trials ran one real gateway on fake dealers, once each. Nothing was run at the peak load.

- **Broke.** Six members filled the room for questions with 512 calls that waited for block 2⁴⁰. A member's call for successions was then refused with its token, and served without it.
  Both SDKs send the token, so their members could not have traded after a handover. The room could be filled in this way before. Such a call now tries the strangers' room too,
  which gives nobody more than leaving out the token would. Reads, look-ups and streams are still shut out. Charging a waiting call less would only make the attack take more calls.
- **Not cured.** With dealers that took 100 ms for a page, an honest member got 30 of 30 pages beside four greedy members, 14 beside six, 2 beside eight and 1 beside twelve.
  The guess had been that three would do, holding 11, 4 and 1. They cannot keep that up, since only a member with at most one place may take the last.
- **Held.** The longest honest introduction fits in 3 of the 4 KiB, and now has a test. `TestOneLiarCannotKeepAFollowerBehind` still fails without the scout.
  By reading: an honest node's blocks always pass the check of heights, and a gateway cannot move a charge to another's quota, because a batch's ID covers its gateway.
