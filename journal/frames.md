# The way from a controller to a gateway

**The problem.** An independent review of 55a26c1 found that HTTP/2 and Connect cost 417 µs a trade at both ends together, which was more than unsealing. Another found that a connection cost a gateway 60 to 80 KB,
and that every controller would keep one to every gateway: 39,000 each, where 32,768 were admitted. And a few members or addresses could still shut parts of a gateway ([memory](memory.md#attacked-independently)).

All figures here are from a 32-core EPYC shared with other work, at load averages of 100 to 400. They count CPU and bytes. Waits measured there are upper bounds.

## Frames

`GOGC=300 go test ./api -bench Submit -cpu 4`, at d9dfcbd: 7 KB each way, 800 calls at once, CPU of both ends. `SEALED_TEST_WAY=connect` gives the first column.

| | Connect | Frames |
|---|---|---|
| Calls share connections | 193 µs, 181 allocations, 49 KB | 60 µs, 35 allocations, 20 KB |
| One call at a time on each of 800 connections, their handshakes included | 578 to 622 µs | 99 µs |
| A new connection for each call | 1,712 to 1,823 µs | 1,537 µs |

The middle row flatters frames, since the slower run had fewer calls over which to spread its handshakes. With 60,000 calls each, side by side on a busier machine, it was 493 µs against 143. The review's prototype had 24 to 31 µs and 49 µs on an idle machine, with no limits and no protobuf.

| Option | Verdict |
|---|---|
| HTTP/1.1, or fasthttp | One call at a time on a connection, so a burst is a burst of handshakes. HTTP/1.1 had gained only [a tenth](admission.md#the-cost-of-a-call) |
| DRPC | Also one call at a time on a connection. Not built |
| yamux or smux under our own calls | They give streams and windows, and keep goroutines and a keep-alive for each idle connection. Calls, refusals and limits would still be ours. Not built |
| The frames between nodes (`internal/net/peer`) | Made for a few known keys that ping every second, with a connection for each lane |
| Our own frames, as a transport of Connect | Chosen. Connect 2 lets a transport be replaced, so the generated client and handlers serve both ways, and a new procedure needs no code |

- **The goroutine that reads a header runs the gate.** If the call is refused, it skips the body and reads on. If not, it reads the body, starts a new reader and becomes the handler. So a refusal costs no goroutine,
  and a connection cannot start calls faster than the gateway gets round to them. The price is that a gate must not wait before the body is read.
- **The turnstile now stands only before HTTP.** It exists because HTTP makes a goroutine of every call on arrival. Before frames it would have let controllers back into a restarted gateway at ten a second.
- **Answers travel in parts of 32 KiB,** so a receipt does not wait behind 16 MiB of settlement, and an answer can be dropped half way without losing the connection.
- **A writer goroutine lives only while there is something to write.** Writing from the caller's goroutine would save starting it, but a call stuck in a write cannot be cancelled.
- **No TLS resumption.** It would not harm privacy, since the token names the member anyway. But a gateway keeps nothing on disk, so tickets would die with it, and its restart is the one time when many dial at once.
  Go also repeats the key exchange when it resumes. Not measured.

## What a connection keeps

`go test ./api -run Idle -v -idle 2000`, after one trade on each: both ends together keep 39 KB with frames and 109 KB with HTTP/2. What is left is mostly TLS's read buffer and one stack at each end.
With 8,000 idle connections, both ends in one process used 0.015 cores with frames and 0.13 with HTTP/2, over 20 s. We did not trace the 0.015.

Reading `net/http` showed three things that nothing counted. A refused HTTP/2 stream lives until its client takes the refusal, with a goroutine and up to 256 KiB of buffered body, 250 to a connection.
TLS buffers a handshake message of up to 256 KiB at any time. And a connection with such a stream counted as busy, so strangers could have every newcomer turned away.
Charging each HTTP connection its worst case would have left room for a few hundred. So a connection has a weight that follows what it keeps, and the bound on their number follows the limit on open files.

## One gateway for each controller

A Ledger ranks the gateways at random. Hashing the member's key would survive a restart, but a gateway could then choose its key so as to attract a victim.
A process with over 16 calls in flight spreads them as before, because the busiest controller of the peak sends 9% of all trades.

A gateway that has failed is given one call every 3 s. For a busy process that is one call in thousands, but for a controller that trades every 2 s it is most of them, and at a gateway that had lost power each would have waited a second.
So such a call goes to the next gateway too after 250 ms. A controller's first trade at a gateway that has fallen silent still waits a second, unless it has earned a hedge. Under a lasting overload, controllers still try every gateway.

## One rule for a full gateway

A member could hold twice what is free. That is fair when places drain, because the holdings converge. It is not when the holder decides how long to stay: six members in turn each take two thirds of the rest.
By reading, the same worked on the room for trades, with bodies that never come.

| Option | Verdict |
|---|---|
| A smaller factor, or a reserve for those who hold nothing | Raises the price to some hundreds of members, or some dozens of addresses |
| Short deadlines | The place is taken again at once |
| End calls of the largest holder (longest queue drop) | Chosen wherever the caller controls the time. One who holds nothing always gets in. The victim comes from a sample, since a shared lock [once stopped a gateway](admission.md#when-the-gateway-is-the-limit-two-mistakes) |
| The same for questions that are with the dealers | With more members than places, every fetch would be ended before it finished. There a member with no place waits for the next, and nobody passes it |

With dealers that take 100 ms for a page, in simulated time, settlement got every page beside 8, 12 and 100 greedy members, in 124, 200 and 700 ms each. Before, it got 2 of 30 beside eight.
The detour of a member's calls through the strangers' room is gone, and so is refusing a trade before its token is looked at.

A wrong guess: we took a write deadline to free an HTTP/2 handler. It only queues a reset, which a client that reads nothing never lets out. Such a client now loses its connection.
The first version also gave every call that had to give way half a second for all reading and writing. On a starved machine honest callers then lost their refusal, and `TestSixMembersCannotShutOutReads` failed in four runs of ten.
Now a wait for the body is interrupted without harm to the connection, and only an answer that has begun has a deadline.

A second one, found by reading: the room is still full when a block arrives, so under overload each newcomer would have ended a call that was about to send its receipt. A saved trade now keeps its place for 2 s.

## With real processes

Every run is listed. None was at the full peak, and none had 64 dealers. **`gateway_restart` missed its limit of 1 s in both runs, and has yet to be run on a machine that is not starved.**

| Run | Saved | Worst p99 | A gateway's memory and files | What the lab saw of the machine |
|---|---|---|---|---|
| `gateway_restart --scale 0.1 --real-clients`, 4 dealers, 6 gateways, just before 49bb431 | all 130,603 | 5.7 s, from the 39th second to the 52nd. The gateway returns in the 40th. Under 0.42 s in each second after the kill until then | 604 MB, 7,822 | A run queue of 515. The load sent 4.8 s late, on 0.4 cores for each part |
| The same, at 785891a | all 130,603 | 3.6 s, from the 56th second to the 66th. At most 0.54 s in each second from the kill until 15 s after the return | 634 MB, 8,334 | A run queue of 398, and processes that stood still for 2 s |
| 20,000 controllers on one gateway, uniform senders, 3,333 a second for 30 s, 16 dealers, after 785891a | all 95,827 | 42 s: an overload | 1,215 MB, 19,040 | The host took 46% of the time. The load sent 24 s late |

The third run had the lab's own check of open files switched off, so that the gateway had to put connections out. It held 590 MB with 18,900 connections before any trade. Its CPU when idle was not measured, since the backlog outlasted the run.
No timer of the gateway's fires for an idle connection before its ten minutes are up, but the kernel still sends keep-alives.

**Where the CPU goes now.** `peak` for 27 s at 3,000 a second, with shared clients, 16 dealers and one gateway, at 785891a. Of the gateway's 370 µs a trade, about 60 are frames, TLS and TCP to members, 35 tokens, and 15 growing stacks.
Nearly half of the tokens' share is that growth, and most of the rest is each member's first signature. The SDK's transport is about 80 of the load's 750 µs. Among allocations no one place is over 2%.

- Growing a handler's stack once, at its start, gained nothing: stacks took 4.6% of the profile, against 4.2%, though in the third run above. It was dropped. Reusing goroutines, as the review's prototype did, was not tried.
- In the third run the collector took 31% of the gateway, and two fifths of that was scanning the stacks of idle readers. Parking idle connections in the poller without a goroutine would cure that, and was not tried.

## Attacked independently

A model that had not written this code attacked it. Each test below failed before its cure.

| Attack | Before | Cure | Now |
|---|---|---|---|
| A lying gateway answers just before each hedge would win, or refuses just in time (`TestALyingGatewayCannotHoldItsControllers`) | All of 1,000 trades took 1.15 s. The controller never left | A controller scores its gateway, and moves on | At most 10 of 1,000 take over 0.8 s, for each of five lies at three rates |
| The ledger stalls for 5 s (`TestControllersAddLittleToASlowLedger`) | A controller sent its trade to five or six gateways, and so opened as many connections | A third copy waits 3 s | Three copies |
| The ledger is overloaded, at the 2 s that gateways aim for (the same test) | 100 trades were sent 200 to 217 times, which halves what an overloaded ledger saves | The last trade's delay puts off the next hedge | At most 110 |
| The gateway falls silent, or returns and is slow to find the dealers (`TestControllersWaitUnderASecondWhenTheirGatewayFails`) | 1.63 s and 1.41 s. A plain kill and return took 0.63 s | A new Ledger starts with one hedge in hand | At most 0.93 s in 126 runs |
| Strangers with an address for each connection, or 40 members with eleven connections each (`TestManySmallHoldersCannotPutOutIdleControllers`) | They put out 200 and 161 of 200 idle controllers, because the first eleven connections of any holder ranked alike | A second connection ranks behind every first, and strangers are equals only within a quarter | None |
| A lying gateway answers trades with megabytes (`TestAnAnswerToATradeIsNoLargerThanAReceipt`) | A client took up to 32 MiB for each trade in flight | 64 KiB, by frames and by Connect, since the liar chooses which | Refused |

The waits in the fourth row are of whole clusters in simulated time, with four dealers in sites 40 ms apart. The test itself has them 20 ms apart, for a wider margin. Work takes no time there, so it judges the logic and not the cost of 7,000 handshakes.

The first four have one cause. The rules for hedging were made for a busy process, whose other calls show whether another gateway is quicker. A controller has no other calls, so to it every other gateway looked idle and well.

| Option against a gateway that holds its controllers | Verdict |
|---|---|
| Try other gateways now and then, and keep to the quickest | A liar could gather controllers by being quick for a while, and each would need a connection to every gateway. Not built |
| Ping beside a slow call | It tells a dead gateway from a slow ledger, but a liar answers pings. Not built |
| Move on after slow trades, without comparing | Chosen. If the whole ledger or the controller's own link is slow, it costs a handshake a minute, and shows the controller to more gateways. At first the old connection stayed open, so that a slow ledger would have filled every gateway (`TestAControllerThatMovesOnLeavesNoConnectionBehind`) |

**What held.** By reading: a downgrade needs the gateway's own key, a client that reads nothing stops its own connection only, an abort cannot disturb the next frame, and a watchdog ends a dead connection within 15 s.
Over TCP, Go's keep-alives every 15 s should keep a NAT's entry alive. That was not tried on a real NAT.

**What broke and stays so.** In a simulation of the room for questions alone, 600 members who each held 31 places ended all 20 calls for a page of blocks, which hold 32 for 100 ms. So did 1,000 with 20 places and 3,000 with 8. Reads of one trade all got through.
With that many, a fair share is less than one page. The threat model says so.

**Memory.** With real processes, 7 dealers, 2 gateways and uniform senders:

| Run | A gateway | A standby | Waits |
|---|---|---|---|
| 14,000 controllers at 2,500 a second for 45 s, before these cures | 546 MB with 7,076 connections. Live: 132 MB of heap, about half of it TLS, and 32 MB of stacks | 163 MB | Worst p99 1.08 s, on a busy machine |
| 15,000 at 3,333 a second for 60 s, with one gateway killed from the 20th second to the 40th | 671 MB with 14,991 open files | 193 MB | **Missed:** worst p99 17.9 s. All 199,363 were saved. The run queue was over 600, and the load fell behind from the 16th second, by up to 16 s |

So a connection keeps about 15 KB, and most of the process is the collector's headroom of 256 MiB. That cap left out stacks, which Go counts towards its goal, and gave way to half the heap once 512 MiB were live.
It now counts stacks, and holds up to a gigabyte. Neither run had that much live, nor 64 dealers.

**Tests.** `TestStrangersTakeNoPlacesFromMembers` failed in 3 runs of 400, when its newcomer's address hashed to a squatter's account. It now picks an address that does not, and passed 2,000 runs.
`TestAnswersCountAgainstTheirReader` could pass by ending the large reader's call, which it now rules out. `TestAHungGatewayIsShunned` keeps its Ledger from moving on, so that it still depends on shunning.
