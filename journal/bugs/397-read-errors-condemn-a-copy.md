# 397. Three read errors, at any distance, condemned a good copy

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading. A tester then saw 11 to 17 needless versions beside a link that broke transfers.

**How it showed.** The log called intact files false, and nodes put them again.

**Cause.** The count of errors was never reset, and the verdict was never reviewed.

**Fix.** A good read resets it. A copy is passed over only after failing for a whole wait, and is tried again after 16.

**Tests.** `TestReadErrorsThatPassCondemnNoCopy`.

**Cost.** A copy that can never be read is replaced after five minutes, and not 90 s.
