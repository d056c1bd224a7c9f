# 121. Once the ledger was dated over a day ahead, no locked-out node could be reset

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes whose clocks were set wrong for a few seconds.

**How it showed.** All clocks went two days ahead, a trade was saved, and the clocks were mended. A dealer then lost its key file. It logged `took up the operator's reset` and stayed locked out, and no log said why. It did not take up a second reset. After the next round it had no share of the vault key.

**Cause.** The fix of [bug 80](80-an-unused-reset-never-expires.md). The tool dated a reset's expiry a day after its own clock, and the ledger judges that by the block's time. The node went by its own clock alone, and so waited a day for a reset that could never be ordered.

**Fix.** `sealed operator reset` takes `--ledger-time`, as `sealed authority sign` does, and the command in a node's alarm has that flag whenever its last block is over an hour ahead. The reset then expires 12 hours after that time, if that is later than usual. Such a ledger's time advances at half speed, so that is a true day. A node judges expiry by the later of its clock and its last block. It refuses a reset that has expired by either, with the reason and the command to run. If one expires on its way, the node says so at once and takes another.

The ledger's and the voters' checks are unchanged. Leaving the expiry to the voters' clocks would need no flag, but they must give way at a height that stalls, and an old copy of any age could then be ordered.

**Tests.** With a node that goes by its clock alone, `TestAResetExpiresByALedgerThatIsDatedAhead` fails where the node takes up the useless reset. `TestAResetLastsADayOnALedgerThatIsDatedAhead` pins the tool's part, and the tests of bug 80 are unchanged. The tester's case passes once it runs the command as the log names it. Without the flag, the node refuses the reset and names that command.

**Cost.** The operator takes the ledger's time from a node's log, and too late a time prolongs the worth of an unused copy. The tool and the runbook say to compare it with `sealed status`. While such a ledger is stopped its time stands still, and so an unused copy does not age.

**Attempts to break it.** An independent tester found no break on real processes with 4 seats. Resets were taken on ledgers dated just under a day, two days and ten years ahead, also after the data folder was lost.
When the ledger jumped past a reset that was on its way, the node said so and took the next, and it kept the vote that the first had brought back. A reset with the flag also restarted a ledger that had stopped for lack of that node's vote.
While the node's own clock is still as wrong as the ledger's time, the command in its log has no `--ledger-time`, and the node refuses the reset that this command makes. Giving the time from `sealed status` works then.
