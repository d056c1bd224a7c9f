# 721. On a disk that stalls, a handover stops saving for over 20 s

**Status: open.**

**Found by.** `TestASiegeOnSlowDisksLeavesNoBacklog`, in `make test-slow-disks`, in simulated time. It was not tried on real processes, nor on e4252846.

**How it shows.** That test failed in five runs of thirteen, at 06bf5d80 and since. Each failure had a spell of 20 to 23 s with no receipt. In the two that were logged, it began with the handover's closing block. In the four logged runs that passed, the last trade was saved before that block or with it. Every trade was saved.

**Cause.** Between the closing block and its first vote, a dealer makes about a dozen syncs in a row: for the new secrets, the handover's state, the key shares and its signing record. Each takes a second there, so it voted after 12.7 s. The first batch then took its usual 10 s.
[Bug 239](239-a-late-winner-waits-for-many-syncs.md) has the same cause.

**A wrong guess.** We first took it for a regression of [603](603-one-stall-flooded-a-narrow-link.md), since the journal had two runs that drained in 11 s. The build before fails alike.

**Attempts.** None was built. The order of those writes is what lets a dealer lose power at any of them, and keep its share and its word. To overlap them needs that proof again.

**Tests.** `TestANewCommitteeVotesSoonOnAStallingDisk` is expected to fail, and did 20 times of 20. The siege's test is unchanged, so `make test-slow-disks` still fails now and then. CI runs neither.
