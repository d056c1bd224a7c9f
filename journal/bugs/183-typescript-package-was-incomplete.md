# 183. The TypeScript package could be packed empty, and could not fetch a trade's roster

**Status: fixed.**

**Found by.** A model's review of 8315baf, as a new user.

**How it showed.** `npm pack` in a fresh clone succeeded, and importing the tarball gave `ERR_MODULE_NOT_FOUND`. For the trade of a newly admitted member, `openEnergy` kept throwing `stale_roster`, and no call fetched that roster.

**Cause.** The tests import `dist` after a build, so nothing ever used the package as it ships. A member fetched rosters only on its way to saving a trade.

**Fix.** A `prepack` script builds. `Member.rosterFor` does what Go's `RosterFor` does.

**Tests.** `test/package.test.ts` packs a copy with nothing built and imports each export. `TestTypeScriptFetchesTheRosterOfATradeThatItReads`.

**Cost.** None.

**Attempts to break it.** None yet.
