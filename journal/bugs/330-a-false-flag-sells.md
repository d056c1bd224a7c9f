# 330. `--sell=false` signed an offer to sell

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** A script passed the side as a value. With `--sell=false` or `--buy=false` it got a binding offer to sell. The zero time of Go and .NET, given to `--start`, became the next quarter of an hour.

**Cause.** The parser counts a false flag as given, and the command read only `--buy`. A zero time stood for a flag that was left out.

**Fix.** Exactly one side must be true. Every command refuses a zero time, which also made `--until` endless.

**Test.** The transcripts `deals.txt` and `office.txt`.
