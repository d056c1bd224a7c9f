# Proving a committee without its history

## The problem

A client believed a committee by the chain of seals from genesis: 13 KB for each epoch, and an epoch every 15 minutes, on an idle ledger too. Every test ran for minutes, so none noticed.
Independent reviews of 55a26c1 measured a controller at one year: 513 MB of heap, and 409 MB rewritten at each handover while its trades waited. A gateway downloaded 121 GB to start. By their arithmetic a receipt was 450 MB.

## Options

| Option | Proof of any epoch | Verdict |
|---|---|---|
| Keep the chain, and let receipts start from a known committee (`JSONSince`) | Grows | It was there. It helps neither a stranger with only genesis nor a new controller. |
| An accumulator of all committees in each closing block, as one review proposed | Logarithmic, given a trusted recent header | Not built. It proves the past from the present, but nothing proves the present from genesis. |
| A threshold signature by the chain key, which handovers already carry along | Constant | **Built** (8cfdf55). The design is that of an independent review, and a second one attacked it before it was built. |

A compact threshold signature would be smaller than our 2.3 KB: FROST needs two rounds and nonces that must survive crashes, and BLS needs a pairing curve for the chain key. Neither was tried. The certificate here is just
22 Schnorr proofs, one in each re-sharing that a handover orders anyway. It adds 64 bytes to each, and no message or wait.

## What was decided while building it

- **The closing block holds the certificate.** It could be rebuilt from the notes, but then proving an old epoch would mean replaying it. This way any node proves any epoch from three blocks, and a follower of blocks needs no request. It costs 2.3 KB an epoch.
- **One self-contained answer, and no deltas.** A client that knows the committee before could skip the founding step and that committee's keys, 5.5 KB of 22. That would take a second format and state on both sides, in two languages.
  The one answer is also the checkpoint, the pin in a proposal, and the file for `sealed evidence`. The price is about 22 KB for each controller at a handover, where a succession was 13 KB or more: 0.9 GB for 40,000, from one buffer.
- **The checkpoint is checked, not trusted.** Checking takes milliseconds, so the file needs no checksum, and damage, staleness and another ledger's file are one case.
- **Committees that leave are dropped, and only those asked for are cached.** One cache of 64 for both would have had every controller grow for its first 16 hours.
- **The receipt on the wire did not change.** The client adds the proof when it writes the receipt out. Seals in receipts are now cut to 43 signatures, which saves up to 1.3 KB of each.
- **A search for the tip keeps its old questions open.** Stopping at the first proof of a later committee would let quick liars serve true committees one epoch at a time, 175,000 times.
- **A seed gives a node a committee, not blocks.** A new node replays from genesis, and the dealers of each epoch that it passes may be long gone. It asks its seeds for the latest committee, and fetches blocks, manifests and columns from those 64.
- **The roster carries the pin, and its signers check the proof.** A bare summary would have let one proposer stop every member. A pin is therefore only as fresh as the last change of the roster.

## Figures

`make test-age` prints the [table](../docs/performance.md#what-newcomers-pay). The nodes in it are scripted; the gateway, the SDK and every signature are real.

A receipt of a full batch in a full block takes 22,853 bytes with 43 acks, and 24,302 with 64. If every ack also refuses shares up to the batch's end, it takes 32,494: the block's entry covers the acks, so none can be left out.
The TypeScript SDK takes 255 ms of CPU for a receipt when it checks signatures in JavaScript, as it must in a browser. Under Node it tries the platform's Ed25519 first, and takes 75 ms (best of ten, on an overloaded machine).
Parsing genesis takes 45 ms more. The 22 vouches still run in JavaScript, so it is far from the 10 ms that Go meets. WebCrypto was not used, since every check would have to become asynchronous.

## Wrong guesses

- **"The seat need not be in a vouch, since the shares must interpolate."** True for soundness. But a vector that reverses the vouches was accepted now and then: among seats 1, 4 and 5, the first and last have the same Lagrange weight.
  Anyone could make a second certificate from the first. The seat is now in the context (80e1763, `TestVouchesCannotChangePlaces`).
- **"A receipt can show who sat."** It now has the voting keys but not the names, and only of its own epoch. So `sealed evidence` takes a committee's file.
- **"22 KB, by arithmetic."** The first measurement was 23.6 KB for a batch of one, because the receipt's own seal had all 64 signatures.

## What it costs in trust

Forging a committee took 43 voting keys of one epoch. Now 22 shares of the chain key from one epoch do too, and no pin stops them until that key can be replaced. Those 22 dealers could already read every trade.
The [threat model](../docs/threat-model.md#what-it-takes-to-fool-a-client) has the cases.

## Attacked independently

A model that had not written it attacked 80e1763. Nothing made a false committee or a false `too_old` with 21 liars in each committee. Four things broke, and each test below failed before its cure.

- **A pin did not protect a trade's receipt.** Receipts from before the pin must verify, so a gateway with the 43 voting keys of any old epoch could drop a new trade and answer with a receipt of that epoch. Go and TypeScript both took it.
  A draft now remembers the pin at its making (`TestAPinnedMemberTakesNoReceiptFromBeforeItsTradeWasMade`). Comparing the trade's birth with the block's time would cover drafts on disk too, but would refuse true receipts to a member whose clock is fast.
- **One false committee shut out all true ones.** A later summary had to begin above the pin's height. A thief of 43 voting keys chose a height of 2⁵⁰, and the checkpoint would have kept it. That rule stopped nobody, since a certified
  committee after a true pin meets it anyway, and a thief of the chain key picks any height. It is gone (`TestAVerifierThatOldVotingKeysFooledRecovers`).
- **One lying node could pad a proof** with the other 21 true signatures of each seal. An honest gateway would relay it, and keep the founding step until it restarted. By arithmetic that takes the receipt above from 22,853 to 25,541 bytes, past its 24 KB.
  A step must now have exactly a quorum.
- **Vouches had blinded an old test.** The liar that re-shares another secret was now refused for lacking a vouch. With the comparison against its shares taken out, every test of the handover passed; at 63197bd one failed.
  That liar now vouches, and `TestAResharingMustBeOfItsDealersShares` tries each key alone.

The threat model also said too little, and now says more: a pin does not guard old receipts and blocks, gateways and commands have no pin, and the winners of a lapsed attempt can hold the chain key too.

These held, by reading:

- The re-sharings of a lapsed or retried attempt vouch for the sitting committee, so a certificate made from them is merely another true one.
- Every seal, vouch and claim is bound to the ledger and the epoch. A stale proof is refused below the pin, and is otherwise true.
- Go and TypeScript check the same things in a proof, and both verify signatures by ZIP-215.
- A peer's `too_old` becomes `unavailable` on all four paths by which errors arrive: links, frames, Connect and TypeScript.
- The walk of all handovers cannot be made to skip a step, since it ends at the first answer that is of the wrong epoch.
