# 26. A few bytes from anyone on the path killed a TypeScript controller

**Status: fixed.**

**Found by.** An independent review of a member's own machine, at 1724c7b.

**How it showed.** A review sat on the path to one gateway, with no key. It held back the TLS handshake until the call had ended at another gateway, and then sent it with junk behind it. The process died of an uncaught exception, and with it any draft that was only in memory.

**Cause.** `pinned` took its error listener off the socket when it handed that to Node's agent, and the agent adds none if the request has been aborted.

**Fix.** The socket keeps one error listener for its whole life.

**Tests.** `TestTypeScriptOutlivesJunkAfterAHandshake` mounts the attack on real processes, beside a control without the junk. Without the fix it printed "Unhandled 'error' event" and `ERR_SSL_WRONG_VERSION_NUMBER`.

**Cost.** None.

**Attempts to break it.** An independent review read the socket's whole life, and found no moment without an error listener. It reran the attack, and mounted no new one.
