# 825. Requests departed from S3's rules on checksums and retries

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** Under Object Lock every put was refused. One 503, or one dropped connection, kept a node unready for about 20 s.

**Cause.** A put had no `Content-MD5`, and no request was repeated.

**Fix.** Every put has that header. A request that is safe to repeat gets up to three attempts, from a budget of one retry a second for each bucket.

**Tests.** `TestAPutHasTheChecksumThatObjectLockRequires`, `TestAPassingErrorIsRetriedAndALastingOneIsNot`.
