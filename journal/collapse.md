# Ending the collapse under overload

## The problem

With 600 nodes, 40,000 real clients and no fault, 8315baf saved 23% of `peak`. Receipts rose to about 17,000 a second, fell to about 100 by second 36, and stayed there.
On the same machines 1724c7b had saved everything. Each fix in between was right alone, and none had been tried at that size.

The trigger was that a trade had become dearer to deal, so the peak was now an overload. Four loops then made the overload feed itself:

1. **Slowness fetched the roster.** A stuck call asked for the tip, learnt of a roster, and downloaded 3.6 MB over the uplink that trades needed. Rosters were about 54 of the 93 GB that gateways sent.
2. **Hedges and refusals spread to every gateway.** Connections reached their limit, were closed, and were dialled again. Handshakes took 30% of a gateway's CPU.
3. **The window could not close** below 2,048 trades, however little of the link was left.
4. **Late signatures added bytes,** 4.8 KB a trade for each late seat, which made more seats late.

All four break one rule, which is now the design: [nothing sends more because things are slow, except from a budget](../docs/spec/overload.md). This entry is about the gateway's part in the first three, and about a fifth loop in reads.

## The reproduction

`make test-collapse` plays a small copy: 7 dealers, 4 gateways and 3,000 real clients. Each gateway has an uplink of 40 Mbit/s, and files for half of the clients.
Before any cure it gave this, in one run each on four shared cores:

| Scene | Capacity a second | Worst 10 s, of the capacity | Saved | Also |
|---|---|---|---|---|
| `twice` | 1,147 | 33% | 50.3% | 1.84 trades dealt for each receipt; 42,605 new connections |
| `cpu` | 1,588 | 33% | 55.7% | |
| `twice-no-roster` | | 0% | 14.1% | |
| `calm-no-roster` | | falls to 0 | 42.2% | The load was under the capacity |

Settlement is off in these scenes, because its reads would fill one uplink and hide the capacity. `ARGS=--settle` turns it on.
