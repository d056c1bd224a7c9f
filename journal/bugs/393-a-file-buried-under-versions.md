# 393. A bad sibling could bury a dropped file under 100,000 versions

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** In simulation, with a bucket that lists only its latest 20 versions. It was not run with 100,000.

**Cause.** A node found a file only by listing its name, the newest first, and a listing must be bounded.

**Fix.** A node notes the version of each copy that it has found good, in `pins-*` beside its catalogue, and asks for that first. A node without pins finds no good copy, refills the file, and pins its own. Keeping the oldest versions of a listing was rejected, since a long one outlasts any deadline.

**Tests.** `TestAFileThatIsBuriedBeyondAnyListingIsStillRead`.

**Cost.** 384 bytes of disk for each volume and bucket. Most reads now need no listing.
