// Package show demonstrates, on real processes, the claims that take more than
// one workload of the lab: what survives, what it costs, and what overload does.
//
// It has only tests, behind the build tag show, because they take a whole machine
// for minutes. `make show` runs them, and journal/reports/shown.md has what they printed.
package show
