# The small grid

## The questions, written before the first cluster

One machine measures its own clients above 3,000 deals a second, and its 64 dealers share their cores and pay nothing for a network. So it cannot answer these.

1. At a handover, do members wait for a round trip, for bytes or for CPU?
2. Beside 21 dead dealers, where does a pool's one core go?
3. After the changes to hearing, spares, blocks and the handover, what do `crest`, `site_outage`, `halt` and `dead_handover` take, beside the old build on the same machines?

The smallest cluster that gives each dealer a machine has 64 of one core, four of four cores for the gateways, one of eight for the offices, and eleven of eight for 20,000 real clients and the check.
