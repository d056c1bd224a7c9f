# 1773. A request for a WebSocket is refused if TCP cuts it early

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** If the request's first segment had 5 to 13 bytes, the office answered 400. Behind a proxy that cut streams into pieces of 1 or 7 bytes, TypeScript's watch over a WebSocket never connected.

**Cause.** `front.sort` judged by the bytes that the failed TLS handshake happened to read.

**Fix.** It reads on for as long as those are a prefix of the request line.

**Cost.** None. The tester's proxy was not run again.

**Test.** `TestARequestForAWebSocketMayComeInPieces`.
