# 351. The image trusted no certificate

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** In a chroot with the image's files, the guide's database URL failed with an unknown authority.

**Cause.** The last stage held the program alone.

**Fix.** It copies the build stage's bundle. No image has been built, since no container engine is at hand.

**Test.** `TestTheImageHasCertificatesWhereGoLooksForThem`, which reads the recipe.
