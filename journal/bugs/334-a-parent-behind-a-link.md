# 334. Behind a linked folder, `..` led elsewhere

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** With `database = "../books.db"` in a linked folder, the books were made beside the link, readable by all. A node would have started on an empty folder.

**Cause.** `filepath.Join` and `filepath.Abs` remove `..` as text, where the system goes to the parent of the link's target.

**Fix.** `plain.Abs` resolves a path up to its last `..`. Every setting, the outbox and `dev` use it. A setting whose data lies only at the other place is refused, with both names.

**Cost.** Whoever relied on the old reading must move the data, or write the path in full.

TypeScript's `openProfile` made the same mistake, as another tester found, and now leaves `..` to the system.

**Test.** `files.test.ts`, and `TestParentsAreThoseOfALinksTarget`.
