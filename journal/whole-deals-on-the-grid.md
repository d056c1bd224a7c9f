# Whole deals on the grid

## The question of the first cluster, written before it

Whole deals have run only on one machine, where [clients take half of the cores](whole-deals-with-a-push.md), and so at a tenth of the target at most. One machine cannot hold 200,000 real clients, whose memory alone is over 100 GB, nor 600 nodes' writes at that rate.
So only the grid can say where the time of `crest` goes at its full size, and which role binds first: the members, a gateway, the dealers, or an office that must take in every deal and serve 50,000 watchers.

The smallest cluster that answers this has 600 nodes in whole pools on 64 four-core VMs, 20 gateways of four cores, four offices of eight, 32 eight-core VMs for the clients, and one for settlement and the check.
The steps were rehearsed on one machine, with four dealers.
