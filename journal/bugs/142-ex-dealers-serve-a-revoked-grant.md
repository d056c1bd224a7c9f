# 142. The last committee served a revoked grant

**Status: fixed.**

**Found by.** An independent tester of the core, on real processes at 9bdd797.

**How it showed.** With 4 dealers among 16 nodes and no fault, a grant was revoked about 4 s after a handover. `apply` said that all 4 dealers had the block, and `sealed read` then printed a trade under that grant, in 2 runs of 6. With the ex-dealers cut off from the other nodes it did so in 6 of 6, two seconds later. Once the grace was over, it never did. That breaks B8 and P8, and unlike [bug 93](93-cut-off-dealer-serves-revoked-grant.md) it needs no liar.

**Cause.** For 10 s after its epoch closes a committee still serves readers, who ask it first. It judged a grant by its own registry. But an ex-dealer does not vote on the revocation, and as a standby it may be a second behind.

**Fix.** A dealer that knows its epoch to have closed refuses any query under a key that has a grant. It says `stale_epoch`, as it does after the grace, so both SDKs go on to the sitting dealers as they already did. Parties are served as before, since their right cannot be revoked.

A tester then showed dealers that had missed the seal of their closing block serving on. So a gateway that has that block asks ex-dealers by a new method, `read_past`, and they take its word and refuse in the same way. If the gateway lies, or is cut off with them, it is the case of bug 93, whose file says why withholding grants after precommitting a closing block was rejected.

**Tests.** Without the fix, `TestExDealersServeNoGrant` printed "an ex-dealer answered a grant's query" for each of the three secrets. With the fix, the tester's script was served in 0 of 6 runs with the cut, and 0 of 6 without. Without the second part, `TestExDealersAreToldThatTheirEpochHasClosed` printed "got <nil>, want stale_epoch", and `TestADealerTakesAGatewaysWordThatItsEpochHasClosed` "it answered a grant's query". With it, the second tester's script was served in none of 11 handovers in which two dealers missed the seal.

**Cost.** One new method between gateways and dealers. Settlement turns to the vault 10 s sooner for the trades of an epoch that has closed. If the new dealers cannot yet serve those, it waits for them, where the ex-dealers could have stood in for that long.

**Attempts to break it.** An independent tester ran the finder's script again, and was served in 0 of 12 runs. Through 15 handovers and 3 refreshes, some with ex-dealers killed or paused, `settle --follow` gave all 2,169 trades in order, and 460 reads under a grant in TypeScript and 349 by the command were right. Paused ex-dealers cost up to 4 s.
The tester did break it, with no liar. Two of four dealers heard the others 0.2 s late, and were cut off from the nodes as the closing block was sealed. They served the grant after all four new dealers had its revocation, in all 7 handovers in which they missed that seal, and in none of the 8 in which they had it. The argument of bug 93 does not cover this, since at least one of the two had precommitted the closing block.

Another independent tester tried the second part. The revoked grant was served in none of 16 handovers in which two dealers missed the seal, though in 9 of them the gateway had just restarted or had been paused. The build before it served in 2 of 2. With only two of four dealers left as an epoch closed, both seated again, parties and settlement read in both SDKs in 20 handovers of 20. In 12 the two had missed the seal, and a grant's first read by the command then took about 1.3 s, or 3.5 to 3.9 s if they had restarted. If fewer than two of the new committee were left, neither could read, as before this part. Through 7 handovers and 2 refreshes under load, `settle --follow` gave all 1,222 trades in order, and 271 reads were right. The two new tests passed 500 and 60 runs.
