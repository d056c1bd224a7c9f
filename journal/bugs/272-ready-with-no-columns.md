# 272. A node with no columns was ready, and its mate could be retired

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of e4252846.

**How it showed.** A standby lost both its folders, and was reset. With 256 columns missing, `/readyz` gave 200, and `retire-node` of its pool's only stocked node was ordered. In one run of three, the tester also lost trades by shredding retired dealers once every listed node was ready and stocked.

**Cause.** Four places decided whether a node holds its columns, each in its own way. `/readyz` and `retire-node` went by the debt, which a lost machine cannot know of. The gauge ignored the debt and the last 64 blocks.

**Fix.** One judge (`internal/node/holdings.go`) says no until the run has shown its columns, and again while it knows of damage, a stuck batch, an archive in doubt, or a gap that is 10 s or 64 blocks old. A dealer must also hold all of earlier epochs. The status carries that as `owes`, so tools of earlier builds heed it too. `retire-node` also needs the node that stays to have the latest block, and not to be locked out.

**Cost.** `/readyz` now fails on a node whose columns fall 10 s behind, or whose archive is down. It still votes and serves.

**Tests.** `TestNoNodeIsReadyWithoutAColumnThatItHeldBeforeItsStart`.
