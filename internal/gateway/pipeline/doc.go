// Package pipeline is a gateway's side of saving trades in one epoch, as a state
// machine with no socket, clock or goroutine.
//
// A trade waits in a queue until the next beat, or for longer if the dealers have all that they
// can take. An admission.Controller decides when it is cut into a batch. The driver
// builds the batch, has the dealers sign for their columns, delivers it, and reports each
// dealer's answer. Acks become certificates, which are offered again and again until a block orders them.
// Every trade ends exactly once: in [Pipeline.Ordered], or as a [Failure].
//
// # A change of roster
//
// A block that names a new roster fails every trade in the pipeline with stale_roster, since no later block could
// count it. Batches that are on their way still get a certificate, which is offered until a block has listed it.
//
// # The beat
//
// A gateway cuts its waiting trades at each multiple of its beat on the wall clock, so gateways cut together
// without talking to each other. It cuts a full batch sooner if half of another waits behind it. It sends the
// certificates of one beat together, the newest first. An epoch has one further cut, as soon as seven eighths as many
// trades have come as its predecessor's closing refused.
//
// The beat is 100, 200 or 400 ms. A gateway times each beat until its block, and subtracts the least such time of
// the epoch, which leaves the time spent in work and queues. The beat doubles when even the least of the last six
// is over one and a half beats, and halves when the median of the last sixteen is under one and a quarter, or all of the last four are under half of what would double it. Up to a
// beat is no queue: it is what a busy gateway takes to send a beat's trades, and a longer beat would only add to
// it. While the gateway's own machine is over two thirds busy, the limits are a half and a quarter of a beat.
// Otherwise the beat is never so long that its trades overflow a batch. It also doubles at once while new calls
// wait over two beats for the gateway's CPU.
//
// A ledger is crowded while blocks list 14 batches or more for each beat, as with that many gateways, and for 10 s after
// that. So a pause, as at a handover, does not end it. A gateway then asks each dealer once a second how busy its machine is, with
// the method `load`. It goes by the busiest of the least busy quorum, and takes silence for 75%. The beat halves to 100 ms only
// under 50%. It goes back to 200 ms, for 10 s at least, at 75%, or if the gateway's own machine is busy, or if the time in
// work and queues is over 300 ms. It is 400 ms while that time is over 1.5 s.
//
// Any gateway also asks while one of its batches has waited a second for a block. At 90% the beat doubles without waiting for
// blocks, if a beat has under 128 trades. A crowd with such small batches then keeps to 400 ms while the load is over 75%.
// A load of over 75% counts only if over half of the dealers have it, since liars and one busy machine are in every quorum.
//
// A dealer has work for a block once it has a certificate, but no sooner than three quarters of a beat after the
// last proposal. For up to half a beat after that certificate it also waits for batches that it was delivered and
// that have no certificate yet. Here the beat is the shortest that the waiting offers name. A dealer uses only its
// own monotonic clock. It does not wait at all once its certificates fill a block. Notes alone wait until 300 ms after
// the last proposal that listed a batch, so that they share the next block of trades. A block of notes alone starts no wait.
//
//   - A gateway withholds certificates, or names a long beat: Half of their own beat, for each block.
//   - A gateway's clock is wrong, or it offers certificates all the time: More blocks, but no more than one in 60
//     ms.
//   - Dealers lie about their load: It stays between the least and the greatest of the honest dealers' loads.
//   - Lying proposers delay six blocks in a row: The beat stretches until blocks are quick again.
//
// # The first trip
//
// A batch with under 32 KiB of ciphertext is delivered at once, with covers of f spares. A larger one first goes to
// every seat as a public part. Once q seats have signed, the gateway waits half as long again and 10 ms, but at
// most 1 s, for the rest. It waits twice as long again while they could save each dealer ⌈f/3⌉ spares or more. It
// does not wait for a seat that has missed even that longer wait in its last eight trips. It then delivers, with
// the signatures that it has checked. If q can no longer sign, it delivers at once. A seat's delivery waits for its
// answer to the public part, and is whole only if that failed.
//
// From its first trip on, a batch counts among the few that a gateway may have unacknowledged, and both trips count
// toward the time by which the controller judges the dealers. So an overload makes a gateway send less. A
// dealer checks public parts in a queue of their own, so that its signatures do not wait for unsealing.
//
// The column of a seat that has not signed goes to two relays, up to t columns in all. Where the dealers are at several sites it goes to a
// relay at each, unless the controller sees an overload. Those further columns come from a budget of 4 MiB a second.
//
// Liars can have every dealer fetch f spares, by not signing. They can delay a batch by the wait above.
//
// # The reserve
//
// For a batch of 16 trades or more, the gateway holds ⌊6f/7⌋ seats in reserve, or f − 1 while its beat is
// stretched. It takes those that owe it the most answers, and a seat that has not signed owes one more. Among equals
// it takes the last to sign. They are sent only their public parts. They acknowledge nothing, and serve those trades by the vault. The gateway calls
// them up with deliveries when the other seats can no longer give a quorum to a trade that may be good, or have not
// done so within 30 ms more than three times what the first f + 1 acks took, and at most 2 s after those. For each
// batch in which refusals force a call-up, or would have, two later ones have no reserve, up to 16 ahead. A trade
// is still saved only with q acks, each from a dealer that made the whole check.
//
// The reserve shrinks, down to ⌈f/3⌉ seats, while the last ack of a quorum often comes long after the first f + 1, as it does
// when hosts stall now and then. It does not shrink in an overload or while the machine is busy, nor by a seat that is far behind.
// While it has shrunk, up to 0.5 s of each batch's wait for stragglers is left out of the time by which the controller judges the dealers.
//
// At the time of a call-up the gateway leaves out the seats that owe their signature, or the answer to an earlier batch. They are called
// up after as long again, and at most 2 s.
//
// If a quorum has answered a batch of 128 trades or more, and at most a twelfth of them need further acks, those go
// into a second batch instead, which has no reserve. A gateway has one such batch unanswered at a time.
//
// Liars that answer just too late can force a call-up for every batch. Its acks then take four times as long, and
// 30 ms more, and every seat unseals it. They take twice that if the batch needs a seat that is behind.
//
// # When a gateway certifies
//
// This is policy, and safety does not rest on it. A trade without a certificate is ready if q acks accept it, lost
// if they no longer can, and otherwise in doubt.
//
//   - A certificate covers all the ready trades. It lists no ack that they could do without.
//   - It is issued as soon as a trade is ready, unless the gateway chooses to linger while others are in doubt.
//   - A certificate is small if it leaves more trades in doubt than it covers. A batch gets two small ones at most.
//   - At a deadline the gateway gives up on the silent seats, which ends all doubt.
//   - A batch whose trades are all lost gets a bare certificate: any q acks, which need accept nothing. So does a
//     batch that made a first trip, if it has no certificate 2 s after q seats answered. Dealers put a certificate
//     on their agenda if its batch has not been listed, whatever it accepts. The listing ends the batch's charge to
//     the gateway's quota and its place among the pending batches, so cheaters cannot use those up.
package pipeline
