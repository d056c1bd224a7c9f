# 188. Settings and workloads were misread in silence

**Status: fixed.**

**Found by.** A model's review of 8315baf, through its commands.

**How it showed.** A process was ready with a seed that had no port, an empty port in `listen`, `dir = '~/data'`, both `dir` and `DIR`, an origin with its default port, or an expired certificate. A run of the lab passed when its limit was repeated, in another case, or `null`. A search for more found `$VARIABLE` and stray spaces in paths, `--dir=~/x`, `--seed`, a scrub rate of 0 that meant 50, and unknown settings of a profile in TypeScript.

**Cause.** Values were checked for their shape alone, and both decoders ignore case.

**Fix.** Each is refused with the setting's name. Config files, profiles and flags share one check for each kind of value. A running gateway logs that its certificate is running out. Workloads go through `strictjson.UnmarshalHandwritten`. [The choices](../files.md) are in the journal.

**Tests.** `TestNoSettingIsMisreadInSilence`, `TestAnOriginMustBeOneThatBrowsersSend`, `TestACertificateMustBeInForce`, `TestTheLogSaysWhenTheCertificateRunsOut` and `TestAWorkloadLosesNoLimitInSilence`. The workloads' own tests had relied on the last of two fields winning, and now build the same workloads with each field once.

**Cost.** A process with such a setting does not start until it is corrected.

**Attempts to break it.** An independent tester switched off the checks of a workload's fields and of a config's table, and a test failed for each.
