# 408. A bucket's `credentials` counted from the working folder

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A node with `credentials=s3` beside its config did not start.

**Cause.** Paths inside a URL were passed over.

**Fix.** That one counts from the config's folder, like all others.

**Tests.** `TestABucketsCredentialsCountFromTheConfigFile`.

**Cost.** A config that relied on the working folder must name the file in full.
