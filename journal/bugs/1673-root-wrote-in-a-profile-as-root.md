# 1673. Root's commands stopped an agent, or wrote wherever its user had put a link

**Status: fixed.**

**Found by.** Two independent testers, both models, on real processes of 0.4.0.

**How it showed.** The agent ran as a user of its own, and root ran `replace-key`, as it had run `init`. Once the decree was enacted the agent saved nothing more, and could not start, since `former` was root's.
And that user could put a link in place of `checkpoint` or `former`, after which any command of root's overwrote a file that only root may write.

**Cause.** Root wrote in another user's folder with its own rights. Bug 766 had handed over the outbox's files afterwards, and each later file had to remember that too.

**Fix.** `plain.AsOwnerOf` does each write to a profile on a thread that has the owner's rights to files. The kernel then gives the new files to that user, and judges each link, with no race. `GiveToFolderOwner` is gone.
Checking links by hand would have raced with their owner. Giving the whole process the user's rights would have kept a command from reading root's own input.

Node has no rights for one thread, so TypeScript under root writes its two caches through no link of another user's. That check can be raced, so run such a program as the profile's owner.

A second tester found two more roads: a new file in the outbox, and an agent that root had started. That agent now becomes the profile's owner for good.

**Cost.** One `lstat` for each write by root, and a new thread if the profile is another user's.

**Test.** `TestAKeyThatRootReplacesStaysItsOwners` and `TestALinkInAProfileLeadsRootNowhereThatItsOwnerCannotWrite`.
