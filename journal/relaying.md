# Relaying between dealers that have no link

**The problem.** [Bug 470](bugs/470-votes-were-not-relayed.md). CometBFT's engine gossiped its votes. The new one sends five messages a dealer for a block, and that must stay so while links are whole.

**What is relayed.** Votes prove themselves, so passing on only those looked enough. But wishes are unsigned, and five honest dealers of seven that each hear only four never leave a round.
So any message can be put in an envelope that its author signs. The machine then treats it as if the author's link had brought it, and the voting rules are untouched.

**Which relay.** These are the longest waits of a batch in ordering's simulator, at seed 1. The honest dealers form a ring in which none has a link to its two neighbours. At seven seats, each such pair has just one honest relay.

| Beside | One relay for all, and the next each second | The relay of the seat's last probe |
|---|---|---|
| Two dead, of 7 | 42 s | 1.3 s |
| Two mute | 7 min | 3.6 s |
| Two liars that seal empty blocks | 26 min | 3.3 s |
| Five mute, of 16 | 21 s | 1.2 s |

The first design was simpler, and our guess was that two relays in three being honest would do. But a turn needs four good choices at once, and dealers that move on in step can miss each other for long.
In the second, only probes take a random way, and everything else answers along a way that has just worked. A lying relay can pass on probes and drop the rest. It then holds that pair until an honest relay brings the next probe.

**What liars can do.** A relay checks the signature before it passes a message on, so whoever brings a forgery is ignored, and no honest relay can be framed.
Serials stop replays before any check. They begin at the wall clock, so a dealer that restarts with its clock set back is not relayed until that has caught up, or the epoch ends.
Each author has 2 MiB a second at each dealer, and a signature counts as 32 KiB. So 21 liars can have a dealer check some 1,300 signatures a second. That figure is computed, and not measured.

**Not relayed.** Handovers' whispers and catching up still need direct links to enough dealers. So did spare columns, until [bug 1920](bugs/1920-a-large-batch-needed-direct-links.md). A relayed proposal is not abridged.
