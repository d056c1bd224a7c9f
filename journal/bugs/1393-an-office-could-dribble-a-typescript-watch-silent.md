# 1393. Frames that said nothing kept a TypeScript watch from failing over

**Status: fixed.**

**Found by.** An independent tester, a model. Go's watch had the same fault as [976](976-frames-that-say-nothing-kept-a-watch.md).

**How it showed.** An office that sent a block's header every few seconds, and no pong, kept the watch with neither news nor an outage.

**Cause.** The ten seconds for an answer began again with each frame.

**Fix.** The waits since the unanswered ping are added up. Time in which the member was busy still does not count.

**Test.** "frames that answer nothing keep a watch for ten seconds of waiting in all", in `watch.test.ts`.
