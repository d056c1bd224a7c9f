# 1535. A share stayed behind a changed link

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `dir` was a symbolic link that led to a wrong folder for one start. Two handovers after the correction, the share of epoch 1 was still whole there. A key folder that was moved by changing a link kept its twin too.

**Cause.** Both trails noted the path as the config had it, so two folders got one entry, and [802](802-a-mistyped-dir-kept-a-share.md) returned.

**Fix.** The trails note each folder with its links resolved. The key file's own name is kept, since its twins lie beside that name even if it is a link.

**Cost.** A few calls of `lstat` a minute.

**What is left.** A folder that a link led to only under an earlier release was never noted.

**Tests.** `TestAFolderIsRememberedThoughItsLinkHasChanged`.
