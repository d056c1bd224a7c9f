# 1420. One false list from an office crashed an agent, or undid its limits

**Status: fixed.**

**Found by.** An independent tester, a model, by reading the fix of [1395](1395-the-agents-limits-missed-other-deals.md) and then on real processes. No release had it.

**How it showed.** A server with the office's key answered the agent's call for its deals, in three ways.

- It listed a delivery that ends in the year 10000. The agent panicked as it stored that.
- It listed the ID of an offer that nobody had accepted. The agent then accepted that offer at 9,000,000 millionths, with a `max_price` of 2,000,000.
- It listed a deal whose ID expires in 2105. The agent refused other deals for that time, also after a restart at an honest office, which called the false one open.

**Cause.** The list has no proofs, but its lines were kept like the deals that the agent had checked itself. Such a deal passes every limit, so that its repeat is never refused.

**Fix.** A delivery must be one that the period can have. A listed deal is marked, so an offer of it is still held to the limits. Its deadline is the time of the list, so an honest office calls a false one lapsed.

**What is left.** Nothing but time bounds the length of the list, so a false office can make an agent write many files. That was read and not run.

**Test.** `TestAControllerNeedsOnlyTheAgent`, in its scene "false office". Each of the three failed without its part of the fix.
