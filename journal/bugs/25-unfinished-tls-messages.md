# 25. Unfinished TLS messages took a node's memory

**Status: fixed.**

**Found by.** An independent review of links and catch-up, at 1724c7b.

**How it showed.** In a review, 537 standbys each made eight links to a real dealer, and on each sent all but the last byte of a TLS handshake message of 256 KiB. The dealer grew from 71 to 2,896 MiB.

**Cause.** A link limited what TLS could read only until the introductions were over. But TLS takes handshake messages at any time, and keeps each until it is whole. No allowance counted those bytes.

**Fix.** At both ends of a link, the socket gives TLS at most 18 KiB and one more read without a byte of a frame coming out, and otherwise ends the link. An honest peer's record is smaller. A gateway's port for members already weighs such bytes against its limit on connections.

**Tests.** Without the fix, `TestAnUnfinishedTLSMessageEndsItsLink` printed `the link stays open, and holds the message`. `TestUnfinishedTLSMessagesDoNotAddUp`, in `make test-mob`, is the review's attack. Without the fix it printed `4296 links stayed open, and the dealer went from 86 to 2899 MiB`, and with it `0 links stayed open, and the dealer went from 83 to 145 MiB`. In its control, all 4,296 honest links stayed open.

**Cost.** None.

**Attempts to break it.** An independent review tried to have an honest link closed. In the run of 64 real dealers that [bug 24](24-unfinished-replies.md) describes, none reached the limit. By reading, TLS allows no data between the parts of a handshake message, so a liar cannot renew the limit within one. The first test failed again with the fix taken out.
