# Rehearsing the runbook

## The problem

The runbook and the alert rules were written from the code, and nobody had followed the one or seen the other fire.

## What we did

We founded the ledger of the operators' guide (4 dealers, 8 nodes), had four writers save 20 KB trades throughout, and went through the page: a lost, a damaged and a full disk (a real one, of 64 MB,
with three starts while it was still full), a move to another disk, two and then three dealers lost, a lost gateway, a handover that stalled and lapsed, an upgrade of every node,
a key restored from its backup, and a dealer replaced after its operator's key was lost too. All 3,989 trades were saved once, and settled.

Prometheus 2.42 scraped all of it, with the rules' minutes cut to 2 s each and the quorum's threshold to 4. Seven of the twelve rules fired. The other five have fired only on made-up series.

| Found | Done |
|---|---|
| Under load, a standby whose dealer is dead always lacks the last 2 s of columns. So `missing_columns` never "falls to 0", and `SealedNodeBehind` fired on two healthy nodes. | A new gauge, `stocked`, is the node's own test of whether it may offer keys. A threshold on the old one would have depended on the load, and hidden one column that can never be had. |
| A node that refills its disk counts old lapses again, which `SealedHandoverLapsed` would take for new. Seen by reading the rule. | The rule passes over a node that was seen catching up. One that does so between two scrapes still fires it. |
| The log names what a handover lacks only when a step begins, so it always says "only 0". | The runbook sends the operator to `sealed status --node`. |
| Replacing a node was one sentence, and `genesis check` then tells its operator not to start it. | It has a section. |
| Plain `sealed status` fails with under 22 dealers, when it is most wanted. | The runbook says which forms still work. |

## What is kept

`TestRunbook` runs the part that needs neither root nor luck, in about 30 s. A limit on the size of files stands in for the full disk. A stalled handover is left out: it depends on who is drawn, and takes 45 s to lapse.
The guide's own test replaces a node. The upgrade is to the same build, as there has been only one format.

`make test-alerts` gives each rule its fault and the healthy case most like it. It is outside `make test`, which would otherwise need Prometheus.

`systemd-analyze verify` (systemd 252) accepts the unit, and `systemd-analyze security` rates its exposure 2.1 of 10. The unit has not been run, nor the image built. The Dockerfile's `go build` line gives a static binary, which ran the rehearsal.
