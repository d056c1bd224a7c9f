# 1611. A deal in the year 9999 stopped everybody's corrections in JSON

**Status: fixed.**

**Found by.** Two independent testers, both models, on real processes.

**How it showed.** Two members made a deal for the last hour of 9999. Corrections in JSON, in Berlin's zone, then failed with "year outside of range", and listed no later correction of anybody.

**Cause.** That hour lies in the year 10000 there, which JSON's times cannot hold. Items, salvaged books and the query for such a month had the same fault.

**Fix.** Such a time stays in UTC, and a period that ends past 9999 is cut there.

**Cost.** None.

**Test.** `TestACorrectionForTheLastHourOf9999CanBeWrittenInAnyZone`.
