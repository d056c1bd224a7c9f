# 366. Only the systemd units turned off core dumps

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading the guides.

**How it shows.** A node that was started in any other way could write its shares to a dump, which nothing erases.

**Cause.** The guide asked the operator to see to it.

**Fix.** A node, a gateway and the office set their hard limit to 0. Linux ignores that for a dump that is piped to a program, so they also empty `coredump_filter`. `PR_SET_DUMPABLE` was not chosen, since it also closes `/proc/PID` to the monitoring of the same user.

**Cost.** A crash leaves only its stack traces.

**Tests.** `TestNoSecretOutlastsAHandoverOrAnEscrow` reads each process's limit.
