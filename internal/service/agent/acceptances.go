package agent

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

type acceptInput struct {
	Key string `header:"Idempotency-Key" doc:"Your name for this one acceptance, best a dated one. With none, the offer itself names the order."`
	Waiting
	RawBody []byte
}

// An acceptor is the record, in agent/keys, of the request that accepts an offer with no dated key. The ledger gives a key one
// offer, and only this record gives an offer one key. If it is lost, a second key saves a second trade, and the deal still counts once.
type acceptor struct {
	Key   string `json:"key"`             // the caller's, or empty
	Under string `json:"under,omitempty"` // the order's; empty in the records of earlier builds, which used the offer's reference
}

var errBeingAccepted = client.ErrReplayed.Errorf("another request is accepting this offer, which counts once; repeat that one for the outcome")

// accept needs no key, since an offer names its own acceptance. But only a key says that a repeat is a retry, which gets the receipt with no error.
func (a *Agent) accept(ctx context.Context, in *acceptInput) (*outcome, error) {
	until := in.until()
	offer, err := deal.ParseOffer(in.RawBody)
	if err != nil {
		return nil, err
	}
	request, err := offer.Request(a.member, "") // claim checks the key, which an earlier build may have taken though it is invalid now
	if err != nil {
		return nil, err
	}
	key := bareOf(in.Key)
	other, busy := a.accepting.LoadOrStore(request.Offer.Reference, key)
	if !busy {
		defer a.accepting.Delete(request.Offer.Reference)
	} else if other != key {
		request.Reference = cmp.Or(key, request.Reference)
		return a.lookUpOr(ctx, request, leastLookup, errBeingAccepted)
	}
	var waiter *client.Waiter // of requests with no key that come together, only the oldest can be the first
	if key == "" && !busy {
		waiter = a.outbox.NewWaiter(request)
		defer waiter.Close()
	}
	request.Reference, err = a.claim(ctx, request, key)
	if err != nil {
		return nil, err
	}
	out, err := a.placeWithinLimits(ctx, offer, request, until)
	if err != nil || key != "" || out.Status != http.StatusOK {
		return out, err
	}
	receipt := out.Body.(*client.Receipt)
	if waiter == nil || out.Replayed && !waiter.Owns(receipt) {
		return nil, problemWith(receipt, deal.ErrAcceptedBefore(receipt))
	}
	return outcomeOf(result{receipt: receipt})
}

// placePlainAcceptance holds a trade whose body accepts or cancels a deal to the limits, since it binds the member whichever operation saves it.
// The member's side goes by its own name, because the request may name any counterparty.
func (a *Agent) placePlainAcceptance(ctx context.Context, offer *deal.Offer, r client.Request, until time.Time) (*outcome, error) {
	before := a.Roster()
	naming, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	name, err := a.member.Name(naming)
	if err != nil {
		return nil, a.unlessAwaitingDecree(before, err)
	}
	offer.Maker = offer.Seller
	if name == offer.Seller {
		offer.Maker = offer.Buyer
	}
	return a.placeWithinLimits(ctx, offer, r, until)
}

// placeWithinLimits refuses no acceptance that is queued or saved already, as one from before a restore or from the command may be.
func (a *Agent) placeWithinLimits(ctx context.Context, offer *deal.Offer, r client.Request, until time.Time) (*outcome, error) {
	done, refusal := a.commitAcceptance(ctx, offer, r.Reference)
	defer done()
	if refusal != nil && !a.acceptanceWaits(ctx, r) {
		return a.lookUpOr(ctx, r, min(max(time.Until(until), leastLookup), callTimeout), refusal)
	}
	return a.place(ctx, r, until)
}

// claim returns the key under which a caller's acceptance is saved, unless another request has accepted the offer or is doing so.
func (a *Agent) claim(ctx context.Context, r client.Request, key string) (under string, err error) {
	name := answerName("acceptor", r.Offer.Reference)
	var first acceptor
	claimed := a.answers.read(name, &first) == nil // a record that is damaged counts as lost
	earlier := r
	earlier.Reference = cmp.Or(first.Under, r.Offer.Reference)
	if claimed && bareOf(first.Key) == key {
		return earlier.Reference, nil
	}
	if !claimed && a.acceptedByEarlierBuild(r, key) {
		return r.Offer.Reference, nil
	}
	if key != "" {
		if r.Reference, err = client.BareKey(key); err != nil {
			return "", err
		}
	}
	if claimed {
		if refusal := a.checkUnaccepted(ctx, earlier); refusal != nil {
			return r.Reference, a.unlessSaved(ctx, r, refusal)
		}
	}
	if err := a.checkEarlierUse(ctx, r, key); err != nil {
		return "", err
	}
	if _, dated, _ := client.KeyTime(key); dated {
		return r.Reference, nil
	}
	if _, taken := a.waiting(ctx, r.Reference); !taken || a.acceptanceWaits(ctx, r) { // or else the outbox refuses this request
		_ = a.answers.replace(name, acceptor{Key: key, Under: r.Reference}) // the outbox reports a disk that takes nothing
	}
	return r.Reference, nil
}

// unlessSaved returns a refusal only if the request's key has no trade, since that trade is the answer otherwise.
func (a *Agent) unlessSaved(ctx context.Context, r client.Request, refusal error) error {
	if errors.Is(refusal, client.ErrUnavailable) { // which claims nothing
		return refusal
	}
	receipt, err := a.lookUpRequest(ctx, r)
	switch {
	case receipt != nil:
		return nil
	case errors.Is(err, client.ErrUnknownID), client.IsRefusal(err):
		return refusal
	}
	return err
}

// checkUnaccepted refuses an offer if its earlier acceptance waits in the outbox, or has taken effect.
func (a *Agent) checkUnaccepted(ctx context.Context, earlier client.Request) error {
	if a.acceptanceWaits(ctx, earlier) {
		return errBeingAccepted
	}
	receipt, err := a.lookUpRequest(ctx, earlier)
	switch {
	case err == nil:
		return problemWith(receipt, deal.ErrAcceptedBefore(receipt))
	case receipt != nil && !errors.Is(err, client.ErrWrittenOff), errors.Is(err, client.ErrUnknownID), errors.Is(err, client.ErrTooEarly):
		return nil
	}
	return err
}

// acceptedByEarlierBuild reports whether an earlier build took this very offer under the key. Its record then keeps the key from any other
// offer, so the repeat needs no trade of its own. Release 0.2.0 noted only a fingerprint of the offer, which checkEarlierUse cannot look up.
func (a *Agent) acceptedByEarlierBuild(r client.Request, key string) bool {
	var used answer
	name, err := a.answers.find("accept", key, &used)
	if err == nil && used.Reference == "" && used.Request == fingerprint(r.Offer.Reference) {
		used.Reference = r.Offer.Reference
		err = a.answers.rewrite(name, used)
	}
	return err == nil && used.Reference == r.Offer.Reference
}

// checkEarlierUse refuses a key under which an earlier build accepted another offer. The ledger knows that trade only by the offer's reference.
func (a *Agent) checkEarlierUse(ctx context.Context, r client.Request, key string) error {
	var used answer
	if _, err := a.answers.find("accept", key, &used); err != nil || used.Reference == "" || used.Reference == r.Offer.Reference {
		return nil
	}
	if _, waits := a.waiting(ctx, used.Reference); waits {
		return client.ErrUnavailable.Errorf("the acceptance of another offer waits under the Idempotency-Key %q; repeat this request for the answer", key)
	}
	r.Reference = used.Reference
	receipt, err := a.lookUpRequest(ctx, r)
	switch {
	case errors.Is(err, client.ErrUnknownID), errors.Is(err, client.ErrEnded):
		return nil
	case receipt != nil:
		return problemWith(receipt, errKeyTaken(key))
	}
	return err
}

// acceptanceWaits reports whether this very acceptance is queued. Another request under its key may fail, and so make way for it.
func (a *Agent) acceptanceWaits(ctx context.Context, r client.Request) bool {
	entry, waits := a.waiting(ctx, r.Reference)
	return waits && entry.Offer != nil && r.Offer != nil && entry.Offer.Reference == r.Offer.Reference
}

func (a *Agent) waiting(ctx context.Context, key string) (client.Queued, bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	entry, found, _ := a.outbox.Find(ctx, key) // the ledger is asked next
	return entry, found && entry.Failure == nil
}
