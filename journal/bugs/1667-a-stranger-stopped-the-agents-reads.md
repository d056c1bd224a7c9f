# 1667. One request with no token stopped all of the agent's reads

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** `GET /openapi.json` with a length and no body kept the inbox from answering for as long as its socket stayed open, while health said 200.

**Cause.** That path took all eight places of the limiter by its claimed length, and the server had a deadline only for the header.

**Fix.** That path takes no place, and only a POST is weighed by its length. Every read and write has a deadline. A connection that has shown no token is closed after one answer, and their number is bounded.

The first fix closed the oldest of 512 after 250 ms. A second tester's 3,000 honest requests from Python's asyncio, which opens all its connections before it writes, then lost 512 to 1,536. The second bounded them by the limit on open files, and a third tester's 15,000 silent connections took the agent to 280 MB. The bound is now 1,024, and the grace 2 s. Further connections wait in the kernel's queue, so a flood can delay a new caller by about 8 s, and no caller that keeps its connection.

**Test.** `TestStrangersTakeNoPlaceThatACallerNeeds` and `TestOnlySoManyStrangersStayConnected`, in simulated time.
