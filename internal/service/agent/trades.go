package agent

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

// Receipt describes the JSON of a client.Receipt.
type Receipt struct {
	Version   int       `json:"version"`
	Ledger    string    `json:"ledger"`
	ID        client.ID `json:"id"`
	Position  uint64    `json:"position"`
	Epoch     uint64    `json:"epoch"`
	Height    uint64    `json:"height"`
	Time      time.Time `json:"time"`
	Proof     []byte    `json:"proof"`
	Committee []byte    `json:"committee"`
}

// Waiting holds the parameter of the operations that wait for the ledger.
type Waiting struct {
	Wait int `query:"wait" default:"15" minimum:"0" maximum:"300" doc:"Seconds to wait for the ledger's answer. The request stays queued after that."`
}

// until returns the end of a wait that begins now.
func (w Waiting) until() time.Time { return time.Now().Add(time.Duration(w.Wait) * time.Second) }

// Keyed holds the parameter of the operations that could be made twice without it.
type Keyed struct {
	Key string `header:"Idempotency-Key" required:"true" doc:"Your name for this one order, best dated by when you made it, as in at:2027-06-01T12:00:00Z/order-17. A repeat under it gets the first answer."`
}

// An outcome is a receipt, or the entry of a request that is still queued.
type outcome struct {
	Status   int
	Replayed bool `header:"Idempotent-Replayed" doc:"Whether the key had its trade before this request."`
	Body     any
}

func outcomes(api huma.API) map[string]*huma.Response {
	return map[string]*huma.Response{
		"200":     {Description: "It is saved.", Content: jsonOf[Receipt](api)},
		"202":     {Description: "It is not saved yet. It is on the agent's disk, and the agent keeps trying.", Content: jsonOf[OutboxEntry](api)},
		"default": {Description: "Error", Content: jsonOf[Problem](api)},
	}
}

func (a *Agent) routeTrades(api router) {
	route(api, "POST /v1/trades", huma.Operation{
		OperationID: "save", Summary: "Save the body, of 1 to 65,536 bytes, as a trade", MaxBodyBytes: client.MaxBody, Responses: outcomes(api),
	}, a.save)
}

type saveInput struct {
	Keyed
	Waiting
	To       string `query:"to" required:"true" maxLength:"255" doc:"The counterparty's name on the roster."`
	Encoding string `header:"Content-Encoding" doc:"The body is saved as it comes, so a compressed one is refused."`
	RawBody  []byte
}

func (a *Agent) save(ctx context.Context, in *saveInput) (*outcome, error) {
	r := client.Request{Reference: in.Key, To: in.To, Body: in.RawBody}
	if compression.MatchString(in.Encoding) {
		return a.lookUpOr(ctx, r, leastLookup, client.ErrMalformed.Errorf("the Content-Encoding is %q; send the body as it is", in.Encoding))
	}
	if id, terms := deal.Accepts(a.member.Ledger(), in.RawBody); terms != nil {
		return a.placePlainAcceptance(ctx, &deal.Offer{Kind: deal.KindDeal, Deal: id, Terms: *terms}, r, in.until())
	}
	if terms := deal.Cancels(in.RawBody); terms != nil {
		return a.placePlainAcceptance(ctx, &deal.Offer{Kind: deal.KindCancel, Terms: *terms}, r, in.until())
	}
	return a.place(ctx, r, in.until())
}

// compression matches a Content-Encoding that names one. Some libraries name their charset in that header, or say "binary".
var compression = regexp.MustCompile(`(?i)zip|deflate|compress|zlib|zstd|lz|xz|snappy|brotli|\b(br|dcb|dcz)\b`)

// leastLookup is the time that asking the ledger about a key gets, however short the caller's wait.
const leastLookup = 3 * time.Second

// place queues a request, and returns its receipt, or its entry if it still waits at the end of the caller's wait.
func (a *Agent) place(ctx context.Context, r client.Request, until time.Time) (*outcome, error) {
	began := time.Now()
	if err := a.checkBlockage(ctx, r); err != nil {
		return nil, err
	}
	sentByAnother := false // the entry that this request has queued
	for {
		entry, err := a.add(ctx, r)
		behindWithdrawal := err != nil && entry.Withdrawal
		if err != nil && !behindWithdrawal && entry.Key != "" { // another order waits under the key
			return a.lookUpOr(ctx, r, leastLookup, client.ErrKeyWaiting(entry.Key))
		} else if err != nil && !behindWithdrawal {
			return a.lookUpOr(ctx, r, leastLookup, err)
		}
		var result *result
		if !entry.Early {
			result = a.await(ctx, a.queue.track(entry), until)
		}
		switch {
		case result == nil && behindWithdrawal:
			return nil, errInDoubt.Errorf("this order is being withdrawn, and the ledger has not answered yet; repeat the request later for the outcome")
		case result == nil:
			return a.stillQueued(entry)
		case behindWithdrawal || errors.Is(result.err, client.ErrNotQueued):
			sentByAnother = sentByAnother || !behindWithdrawal
			continue // only the ledger can say what has become of the key
		case errors.Is(result.err, client.ErrUnknownFate): // it stays listed until a repeat has the answer, since an earlier caller may have got 202
		case result.err != nil:
			a.discard(ctx, entry.Key)
		}
		answer := *result
		if r.Offer == nil || r.Reference != r.Offer.Reference { // no clock can say which of two callers with no key was the first
			answer.repeated = answer.repeated && a.savedBefore(answer.receipt, began, answer.retried || sentByAnother)
		}
		return outcomeOf(answer)
	}
}

// savedBefore reports whether a trade that an attempt has found is older than a request, which began at a moment of this machine's clock.
// If the clocks are too close to tell, it is older unless an earlier attempt or another process may have made it from that request.
func (a *Agent) savedBefore(receipt *client.Receipt, began time.Time, mayBeOwn bool) bool {
	const slack = 2 * time.Second // between the clocks
	now, _ := a.member.Clock()
	lead := now.Sub(receipt.Time) - time.Since(began)
	return lead > slack || lead >= -slack && !mayBeOwn
}

func (a *Agent) add(ctx context.Context, r client.Request) (entry client.Queued, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err = a.upgrader.around(ctx, func() (err error) {
		entry, err = a.outbox.Add(ctx, r)
		return err
	})
	return entry, err
}

// discard removes a failure that its caller is about to hear of.
func (a *Agent) discard(ctx context.Context, key string) {
	ctx, cancel := context.WithTimeout(ctx, leastLookup)
	defer cancel()
	_ = a.outbox.Discard(ctx, key) // or else it stays listed
}

func (a *Agent) await(ctx context.Context, j *job, until time.Time) *result {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	stepAside(ctx, j, a.queue.stalled, cancel)
	return j.await(ctx)
}

// checkBlockage keeps new requests out of a queue that cannot drain until somebody mends the profile. It asks again
// each time, since that may have been done.
func (a *Agent) checkBlockage(ctx context.Context, r client.Request) error {
	blockage := a.queue.blockedBy()
	if blockage == nil {
		return nil
	}
	receipt, err := a.lookUpRequest(ctx, r)
	switch {
	case receipt != nil, errors.Is(err, client.ErrUnknownID):
		a.queue.unblock()
	case blocks(err):
		return err
	case errors.Is(err, client.ErrUnknownMember): // a look-up names no counterparty, so this is about the member's own key
		return blockage
	}
	return nil
}

// stillQueued answers 202 only for a request that the agent can be expected to save.
func (a *Agent) stillQueued(entry client.Queued) (*outcome, error) {
	if blockage := a.queue.blockedBy(); blockage != nil {
		p := *problemOf(blockage)
		p.Message += "; the request stays queued until that is mended"
		return nil, &p
	}
	return &outcome{Status: http.StatusAccepted, Body: a.describe(entry)}, nil
}

func (a *Agent) lookUpRequest(ctx context.Context, r client.Request) (*client.Receipt, error) {
	return a.lookUpWithin(ctx, r, leastLookup)
}

func (a *Agent) lookUpWithin(ctx context.Context, r client.Request, wait time.Duration) (*client.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var receipt *client.Receipt
	err := a.upgrader.around(ctx, func() (err error) {
		receipt, err = a.outbox.Outcome(ctx, r)
		return err
	})
	return receipt, err
}

// lookUpOr answers a request that cannot be queued. If its key has a trade already, that is the answer, and otherwise the refusal.
func (a *Agent) lookUpOr(ctx context.Context, r client.Request, wait time.Duration, refusal error) (*outcome, error) {
	if errors.Is(refusal, client.ErrTooEarly) {
		return nil, refusal
	}
	receipt, err := a.lookUpWithin(ctx, r, wait)
	// The repeat of a saved request gets neither of these, and only the ledger can say that this is none.
	deniesOrder := errors.Is(refusal, client.ErrReplayed) || problemOf(refusal).Code == errOverLimit
	if receipt == nil && deniesOrder && !errors.Is(err, client.ErrUnknownID) && !client.IsRefusal(err) {
		return nil, client.ErrUnavailable.Errorf("the request is refused (%v), unless it repeats a saved one, which could not be learned (%v)", refusal, err)
	}
	if receipt == nil {
		return nil, refusal
	}
	return outcomeOf(result{receipt: receipt, repeated: true, err: err})
}

func outcomeOf(r result) (*outcome, error) {
	if r.err != nil {
		return nil, problemWith(r.receipt, r.err)
	}
	return &outcome{http.StatusOK, r.repeated, r.receipt}, nil
}

func (a *Agent) send(ctx context.Context, entry client.Queued) (receipt *client.Receipt, repeated bool, err error) {
	if err := a.holdForNewSettings(entry); err != nil {
		return nil, false, err
	}
	err = a.upgrader.around(ctx, func() (err error) {
		receipt, repeated, err = a.outbox.Send(ctx, entry)
		return err
	})
	return receipt, repeated, err
}
