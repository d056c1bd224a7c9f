# 871. TypeScript refused an old reference that is no valid key

**Status: fixed.**

**Found by.** An [independent tester](../testing-the-upgrade.md), a model, on real processes. It was in no release.

**How it showed.** Release d4cfc1f8 saved a trade under `at:noon`. After the upgrade, the command gave its receipt. TypeScript said `malformed`, and asked for another form of key, under which the order would have been saved twice.

**Cause.** `place` and `withdraw` checked the key before they asked the list of old references.

**Fix.** They ask the list first, as the specification says. The tester wrote this fix, and nobody else has judged it.

**Test.** `TestTypeScriptAcrossTheSwitchToVersion4`.
