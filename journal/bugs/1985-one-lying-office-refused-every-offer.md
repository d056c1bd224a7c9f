# 1985. One lying office had every offer refused

**Status: fixed.**

**Found by.** An independent tester, a model, with a patched office and the unchanged command.

**How it showed.** The first office said that every deal had ended. `sealed deal accept` refused each sound offer with a final `bad_offer`, although an honest office was listed second.

**Cause.** An office's word on an ending was taken unproven. That had mattered only for deals that the profile itself had offered to cancel, until [1649](1649-another-copy-accepts-a-cancelled-offer.md) let an office's word make that note.

**Fix.** The member reads the trade that the office names. If that is no cancellation of the deal, it asks the other offices, and one that knows of no ending overrules the first.
To demand a proof always would not do, since an office names no trade for a void that the other party's half has completed. So the word stands if no other office answers.

**Cost.** A refusal reads one trade, and that of a voided deal also asks every office. A lying second office can now hide a void, as a lying first one could.

**Test.** `TestOneOfficesWordOnAnEndingGivesWayToTheLedgerAndToAnother`.
