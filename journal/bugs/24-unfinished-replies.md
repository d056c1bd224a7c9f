# 24. Replies that never ended took a node's memory

**Status: fixed.**

**Found by.** An independent review of links and catch-up, at 1724c7b.

**How it showed.** In a review, 537 standbys each had a real dealer call them, by an accusation or by a vote that named a later epoch. Each sent most of a large reply, and then a byte now and then. The dealer grew from 77 to 2,407 MiB in 27 s, and the attack was called off there.

**Cause.** A link's reader made room for a reply on its header's word, up to 12 MB, and held it until the last byte came, however long ago the call had ended. Any byte kept the link alive. Gateways call nodes through the same code.

**Fix.** The room belongs to the call, and not to the reader, which copies each TLS record into it. When the call ends the room is let go at once, and the rest of the reply is discarded as it comes. This is in `internal/net/peer`, so it holds for gateways and commands too. A link that falls silent within a reply is given up after 4 s, and one that nobody has used for five minutes is closed whatever its peer sends. A node also limits a reply of columns to what the batch's manifest allows, which bounds what the calls that are still open hold.

The review's fix closed a link whose reply was unfinished a second after its call. That was not taken, because on a narrow link honest replies often outlast their calls, and the other calls on that link would fail with it.

**Tests.** `TestAReplyHoldsNoRoomOnceItsCallHasEnded` has 24 peers trickle at a process that only asks, as a gateway does. Without the fix it printed `162031 KiB are still held`. `TestAnAbandonedReplyDoesNotCostItsLink` guards the narrow link, and `TestACallerCanLowerTheLimitOnAReply` the lower limit. `TestUnfinishedRepliesDoNotAddUp`, in `make test-mob`, is the review's attack on a real dealer. Without the fix it printed `went from 83 to 2407 MiB in 27s`, and with it `asked for 738 replies, and went from 86 to 349 MiB in 1m20s`.

**Cost.** Each reply of over 16 KiB is copied once more in memory.

**Attempts to break it.** An independent review tried the attack on a real gateway, which had too few dealers and so turned to 537 lying standbys. It is kept as `TestUnfinishedRepliesDoNotAddUpAtAGateway`, in `make test-mob`. The gateway had at most 384 MiB in 80 s. With the fix taken out it passed 600 MiB, and the attack was called off. The review also ran 64 real dealers with bursts of 65,000-byte trades, five wiped disks, a paused gateway and a handover. No honest reply was over its limit, and all 1,500 trades were saved and read again.
