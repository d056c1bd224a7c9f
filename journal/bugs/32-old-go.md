# 32. `go.mod` allowed a Go whose TLS has known holes

**Status: fixed.**

**Found by.** An independent review of what an operator runs, at 1724c7b.

**How it showed.** A review found it by reading. `go.mod` said `go 1.26.0`, so an older Go fetched exactly that release. The review named two flaws in its TLS 1.3, a deadlock by key updates (CVE-2026-32283, mended in 1.26.2) and endless key updates (CVE-2026-56862, mended in 1.26.6). Any stranger reaches that code on a node's port and on a gateway's.

**Cause.** The `go` line named the language's version, and was never raised for fixes in the standard library.

**Fix.** `go.mod` says `go 1.26.8`. An older Go now fetches that release, or refuses to build.

**Tests.** `TestTheModuleNeedsAGoWithMendedTLS` fails on the old line. It does not run the attacks themselves, which would take the old release.

**Cost.** None at run time.

**Attempts to break it.** An independent review looked for other places that name a release. The container image and the README name the same one. The modules of the development tools allow older ones, but build nothing that is deployed.
