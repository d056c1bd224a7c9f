# 1641. An offer whose deal was cancelled was open, and its acceptance succeeded

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Both parties cancelled a deal before it was accepted. The offer's state stayed `open`, and its acceptance got 200, though nothing was billed.

**Cause.** The office looked for an ending only beside an acceptance, and an acceptance asks nobody.

**Fix.** The office names every ending. A profile notes each cancellation that it signs or accepts, and asks the office before it accepts such a deal. Another copy still does not know ([1649](1649-another-copy-accepts-a-cancelled-offer.md)).

**Cost.** One `lstat` for each acceptance, and an empty file for each cancellation.

**Test.** `TestAnOfferWhoseDealWasCancelledIsNotAccepted`.
