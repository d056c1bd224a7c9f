# 1821. A crowd's hellos keep an office that is short of CPU from admitting anybody

**Status: fixed.**

**Found by.** Its author, a model, who looked for bug 1760's mistake in the office's other queues, on real processes.

**How it showed.** An office with 15,000 watchers was restarted on one core, which it shared with three busy loops. After 70 s, 7,669 watchers had returned, and in the next 60 s none did.

**Cause.** Hellos waited with no bound, first to be handed to a worker and then for its threads. A member waits for 10 s. Once the wait was longer, every handshake was for a caller who had left, and their next attempts kept it so.
In a second run 8,000 of the office's sockets had been closed by their members.

**Fix.** A process answers two or three hellos at a time, in order, and drops one that has waited for 4 s. While over 64 wait to be handed to a worker, the first process drops those that arrived over 2 s ago. The kernel says when that was, so the time in its queue counts.
The turns alone were not enough: returns still stood still for 30 s, since the queue had moved to the hand-over. With both, about 170 watchers returned in every second. One run of each.

**Cost.** A worker answers hellos on two threads, or three on twelve cores or more, where it used four. Offices on other systems than Linux have no workers, and only the turns.

**Test.** `TestAHelloWaitsForItsTurnButNotUntilItsSenderHasLeft` and `TestAHelloThatHasWaitedTooLongIsPassedOverOnlyInACrowd`.
