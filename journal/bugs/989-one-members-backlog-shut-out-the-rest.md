# 989. One member's backlog had a gateway refuse quiet members

**Status: fixed.**

**Found by.** An independent tester, a model, in simulation and then on real processes.

**How it showed.** Simulated dealers carried 4,000 places a second, and 5,000 quiet members offered 1,000. One more member kept 1,500 large trades open. The gateway refused 8,300 of the quiet members' 30,000 trades, and none without that member.
On real processes with slowed dealers it refused 105 of 189 calls of members that had one trade at a time, in runs of 3 s. The build before the gateway had a queue of its own refused 33 of 110. Each was run once.

**Cause.** While the window is open, one member may take two thirds of its 32,768 places. The window then closed to a few thousand, and no queued trade gives way. So nobody got in until that backlog had waited out its 3 s.
The window opened 2 s later, and the member filled it again.

**Fix.** When the window closes on more trades than it holds, each member keeps its oldest trades, up to a quarter of the window. The rest are refused at once. The simulation then refused no quiet member, and the real processes none of 164 calls.

**What is left.** Twenty members that each keep 800 places open lose nothing by that rule. They still had a tenth of the quiet members' trades refused in the simulation.

**Test.** `TestOneMembersBacklogShutsOutNoQuietMember`.
