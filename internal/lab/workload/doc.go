// Package workload reads the files that describe a run of the lab, and turns
// one into a seeded schedule of trades and reads.
//
// # The fields of a workload
//
// workloads/ has examples. Only name, controllers, sizes and phases are required. An unknown field or value is an
// error, and so is a field that is repeated, in another case, or null.
//
//   - seed: Fixes who sends what size to whom, and when. Bodies and keys are fresh in every run.
//   - controllers: How many members trade.
//   - sender_skew, recipient_skew: Zipf exponents, from 0 (uniform) up. At 1, the busiest of 40,000 sends 9% of all
//     trades.
//   - sizes: [{bytes, weight}], from 1 to 65,536 bytes.
//   - phases: [{seconds, rate, ramp_to, arrivals, burst_every_s}]. arrivals is poisson (the default), even, or
//     burst, in which a period's trades all fall due as it starts.
//   - trades: bare (the default) or deals: see Deals.
//   - hearing: An office runs at each site, and every member follows its inbox there.
//   - sites: {count, rtt_ms}. Whole pools, gateways, offices and members are dealt out to the sites in turn, and any
//     two sites are rtt_ms apart.
//   - member_rtt_ms: The round trip from each member to its own site. The other sites are rtt_ms further.
//   - no_audit_key: The ledger is founded without an audit key, as earlier releases' were.
//   - resend_fraction: Trades sent again through another gateway: half racing the original, half after its receipt.
//   - reads.per_trade: Reads fall due with trades, saved or not, and go by ID. Author and counterparty take half
//     each. A read that falls due before anything is saved waits, with its clock running.
//   - reads.age: recent (the last 1,000 saved; the default), oldest (the first 1,000) or uniform.
//   - reads.unauthorized_fraction: Reads by a stranger to the trade, whom the dealers themselves must refuse.
//   - reads.settlement: A grant holder follows the ledger and rebuilds every trade.
//   - faults: [{at_s, for_s, kind, who, count, delay_ms, liar, rounds, new_audit_key}]: see Faults.
//   - bad_clients: {fraction, rate_multiplier, kinds, victims}: see Bad clients.
//   - expect: Ceilings on p99_ms and heard_p99_ms (for every window), failed_reads and settlement_lag_ms, and a
//     floor on saved_fraction.
//
// Counts of victims are never scaled. To run siege on 16 dealers, change them in a copy; a count above the size of
// its group is an error.
//
// # Deals
//
// A trade's recipient signs an offer, and its sender accepts that through an outbox, under a dated key. The offer
// passes between them at no cost. The note of the terms pads the trade to its size. A size too small for any terms
// gets no note, and one over 4,096 bytes is a plain trade under a key. The parties cancel one deal in 200 as soon as
// it is saved. A cancellation is checked like any trade, and is left out of due, saved and the waits.
//
// # Bad clients
//
// The cheaters are the last fraction of the controllers, who would have been the least busy; honest trades that
// fall to them go to others. Each sends at rate_multiplier times the mean rate of a controller, so 0.05 and 3 add
// 15% to every phase. The honest trades keep their times and sizes, which makes a run comparable with one without
// cheaters. A bad trade draws its kind, a number from victims and that many seats, goes to one gateway and is not
// retried. A cheater that is throttled carries on.
//
//   - corrupt_share: The victims' sealed key shares have a bit flipped.
//   - off_polynomial: The victims' key shares are committed to and sealed, but lie on no polynomial with the rest.
//     If it is saved, settlement must call it malformed_trade.
//   - withhold_share: The victims' sealed key shares are zeros.
//   - equivocate: Two signed trades with one ID, through two gateways at once. The victims get each one's share
//     under the other's commitment.
//   - replay: An honest member's split, in flight or long saved, as it was or spoilt for the victims.
//   - garbage: Noise, a split that fails its commitment or its proof, names a stale roster or claims an honest
//     trade's ID, or a valid split of junk. It ignores victims.
//
// A trade with at most 21 victims is rightly saved, as long as 43 other dealers take it.
package workload
