# The check of 06bf5d8, on one machine

A model that had written none of the system ran [the promise check](../promise-check/README.md) with `-archive`, and with files on a disk.
At 16 dealers, with seed 1799507666, one ledger met all 57 scenes. **P44 broke once, by [bug 651](bugs/651-status-did-not-say-unknown.md). Every other promise that it tests held.**
