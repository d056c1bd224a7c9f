# The check of version 2 on separate machines

## The question

Do the promises hold when the nodes have their own kernels, disks and network, and those fail for real? On one machine every loss of power is a file system that we shut down ourselves, every partition is a rule on a loopback,
and 128 nodes compete for 32 cores, so a late answer cannot be told from a starved one. Ordering, escrow, the watermarks and archives have all been replaced since the last check on separate machines, and archives have never met a true loss of power.

The smallest cluster that answers it has twelve VMs. Eight hold the nodes, with 8 of the 64 seats each: a larger share, beside 11 liars, would pass the 21 that may be faulty. Two hold the gateways, so that one can be lost. One holds a bucket, and one the clients and their record.
