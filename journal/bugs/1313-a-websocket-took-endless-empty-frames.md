# 1313. An office's WebSocket took endless frames that carry nothing

**Status: fixed.**

**Found by.** An independent tester, a model, by reading, and then in a test.

**How it showed.** A stranger may send an office 8 KiB before its handshake is done. Over a WebSocket it could send pings or empty messages for the whole 10 s, and the office answered each ping with a write.

**Cause.** The limit counts the stream that the WebSocket carries, and the library consumes those frames beneath it.

**Fix.** A WebSocket may take 4 KiB, and 8 bytes more for each that it carries. That pays for a frame around every byte, and for a proxy's own pings.

**Test.** `TestAWebSocketTakesFewFramesThatCarryNothing`.
