# 18. The authority signed a node's operator key without seeing it

**Status: fixed.**

**Found by.** An independent review of reading, settlement and the commands, at 1724c7b.

**How it showed.** Anyone may write a proposal. The writer of a `replace-node` put a key of its own in the place of the operator's, and `show` and `sign` printed exactly the honest text. On real processes the writer then reset the new node and took its seat.

**Cause.** The description of a node left out `OperatorKey`. The test of the whole kind found more that was signed and not shown: the link of a first decree, and the milliseconds of the expiry. Neither gave a writer any power.

**Fix.** The description has the operator key, with a warning if genesis does not give it to that operator, the link of every decree, and the exact expiry.

**Tests.** `TestHoldersAreShownEveryFieldThatTheySign` alters each field of a proposal for each act, and demands that the text changes whenever what is signed does. Without the fix it printed `replace-node: the holders sign Proposal.Node.OperatorKey without seeing it`, among others. `operator-key.txt` in `TestTranscripts` has the original forgery.

**Cost.** None.

**Attempts to break it.** An independent review tried to hide text from the holders, with a terminal's control codes in a member's name and in the addresses of a node and a gateway. The name was refused, and the addresses were shown escaped. The first test failed again with the operator key left out.
