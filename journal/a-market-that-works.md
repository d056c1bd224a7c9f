# One market that works

## The problem

In a trial of 0.3.0, buyers had to be told their seller, and sent requests and offers as plain trades. That took 3.9 trades of the ledger for each deal. An offer cannot be taken in
part or withdrawn, so a seller that offered 1 kWh to three buyers could sell 3.

## The design

| Choice | Why | The other way |
|---|---|---|
| The market is the other party of every deal | A house needs one name, and one deal for each quarter. | Pairing houses needs several deals for each, and shows each house its neighbours' habits. |
| The market offers, and the house accepts | The house's key for the quarter lets the ledger itself refuse a second sale. | If houses signed their bids as offers, none could be filled in part, and the price would be fixed before the bids were known. |
| A house learns the URL, and a token, by a trade | It costs two trades for each house, once, and the ledger has then shown each side who the other is. | A list of URLs and passwords would be a second roster. |
| One price from supply and demand, between the grid's tariffs | Every bid is filled, so each house's deals can be checked against its forecast. | An auction with limit prices is closer to a wholesale market, and would have doubled the example. |

## Runs

`tools/market_day.py` kills a process every half second on average. All runs had two cores, which other tests shared, and four dealers with a handover each minute.

- **5 houses:** 480 deals in 480 trades, in 60 s and through 115 kills. 7 of 169 deliveries were short, and `sealed deal adjust` was killed 6 times. Two offices printed the same bytes, and all invoices agreed with the calculation.
- **100 houses, first try: it did not end.** After 13 minutes and 1,373 kills, 98 controllers had finished, and the run was stopped. The controller stored nothing, which is safe, but after each kill it
  repeated all 96 acceptances from the first. Once few controllers were left, each was killed sooner than it could get through them. The kills were left as they are, and the controller now notes which offers it has yet to accept.
- **100 houses, second try:** 9,599 deals in 9,599 trades, and 200 trades to join, in 230 s. It killed controllers 154 times, their agents 165, the market 8, its agent 9 and the office 16.
  No house sold more than its surplus. 203 of 1,961 deliveries were short, the adjustment was killed 10 times, and it took exactly two trades for each. Two offices printed the same bytes, and all 100 invoices agreed. This is one run, with one seed.
