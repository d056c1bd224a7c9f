package agent

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
)

const (
	outboxPath = "/v1/outbox"
	// kindTrade is the kind of an entry that accepts no offer.
	kindTrade = "trade"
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

// Saving holds the parameters of the operations that save.
type Saving struct {
	Key  string `header:"Idempotency-Key" doc:"Your name for the request, such as an order number. A repeat under it gets the first receipt."`
	Wait int    `query:"wait" default:"15" minimum:"0" maximum:"300" doc:"Seconds to wait for the receipt, before answering 202."`
}

// until returns the end of a wait that begins now.
func (s Saving) until() time.Time { return time.Now().Add(time.Duration(s.Wait) * time.Second) }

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

func (a *Agent) routeTrades(api huma.API) {
	route(api, "POST /v1/trades", huma.Operation{
		OperationID: "save", Summary: "Save the body, of 1 to 65,536 bytes, as a trade", MaxBodyBytes: client.MaxBody, Responses: outcomes(api),
	}, a.save)
	route(api, "GET "+outboxPath, huma.Operation{
		OperationID: "list-outbox", Summary: "List what is not saved yet, and what has failed while no caller waited",
	}, a.listOutbox)
	route(api, "DELETE "+outboxPath+"/{ticket}", huma.Operation{
		OperationID: "withdraw", Summary: "Remove an entry that has failed, or of which nothing has been sent",
	}, a.withdraw)
}

type saveInput struct {
	Saving
	To       string `query:"to" required:"true" maxLength:"255" doc:"The counterparty's name on the roster."`
	Encoding string `header:"Content-Encoding" doc:"The body is saved as it comes, so a compressed one is refused."`
	RawBody  []byte
}

func (a *Agent) save(ctx context.Context, in *saveInput) (_ *outcome, err error) {
	r := &request{OutboxEntry: OutboxEntry{Key: in.Key, Kind: kindTrade, To: in.To}, Body: in.RawBody, Keyless: in.Key == "", Strict: true}
	if r.Keyless {
		r.Key, err = a.chooseKey(r)
	}
	if err == nil {
		err = a.checkEncoding(ctx, r, in.Encoding, in.until())
	}
	if err != nil {
		return nil, err
	}
	if r.Keyless {
		a.deliveries.owe(ctx, r)
	}
	e, err := a.enqueueTrade(r)
	if err != nil {
		return nil, err
	}
	receipt, queued, err := a.await(ctx, r, e, in.until())
	if r.Keyless && queued != nil {
		a.noteUnanswered(r.content(), r.Key)
	} else if !r.Keyless && (receipt != nil || client.IsFinal(err)) {
		a.noteAnswered(r)
	}
	return outcomeOf(receipt, queued, err)
}

// compression matches a Content-Encoding that names one. Some libraries name their charset in that header, or say "binary".
var compression = regexp.MustCompile(`(?i)zip|deflate|compress|zlib|zstd|lz|xz|snappy|brotli|\b(br|dcb|dcz)\b`)

// checkEncoding refuses a compressed body, unless its key has a trade already.
func (a *Agent) checkEncoding(ctx context.Context, r *request, encoding string, until time.Time) error {
	if !compression.MatchString(encoding) || a.queue.waits(a.referenceOf(r.Key)) {
		return nil
	}
	if !r.Keyless {
		ctx, cancel := context.WithTimeout(ctx, lookupTime(until))
		defer cancel()
		if unsent, err := a.provenUnsent(ctx, r); !unsent {
			return err
		}
	}
	return client.ErrMalformed.Errorf("the Content-Encoding is %q; send the body as it is", encoding)
}

func (a *Agent) enqueueTrade(r *request) (*entry, error) {
	defer a.accepting.lock(client.Spellings(r.Key)[0])()
	r.Key = a.referenceOf(r.Key)
	return a.enqueue(r)
}

// enqueue returns a request's entry, or nil if its key's trade is to be answered for without one.
func (a *Agent) enqueue(r *request) (*entry, error) {
	if fate, _ := a.outbox.Fate(r.Key); fate == client.Saved {
		return nil, nil
	}
	e, err := a.queue.add(r)
	if err != nil && !client.IsFinal(err) && a.mayBeSaved(r.Key) {
		return nil, nil // the queue has no room, but to say so would be to say that nothing was sent
	}
	return e, err
}

// leastLookup is the time that fetching a saved trade's receipt gets, however short the caller's wait.
const leastLookup = 3 * time.Second

func lookupTime(until time.Time) time.Duration {
	return min(max(time.Until(until), leastLookup), callTimeout)
}

// await returns the receipt of a request that enqueue took, or its entry if it is still queued after the wait.
func (a *Agent) await(ctx context.Context, r *request, e *entry, until time.Time) (*client.Receipt, *OutboxEntry, error) {
	if e == nil {
		receipt, err := a.repeat(ctx, r, lookupTime(until))
		return receipt, nil, err
	}
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	stepAside(ctx, e.done, a.queue.stalled, cancel)
	return a.queue.await(ctx, e)
}

// repeat answers a request whose key's trade is saved, or may be. If the receipt is out of reach, the error still names the trade.
func (a *Agent) repeat(ctx context.Context, r *request, timeout time.Duration) (*client.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	receipt, err := a.send(ctx, r)
	if receipt != nil {
		a.queue.dropFailed(fingerprint(r.Key), (*entry).damaged)
	}
	order, _, unparsed := r.order()
	if receipt != nil || unparsed != nil || client.IsFinal(err) {
		return receipt, err
	}
	if id, saved := a.outbox.SavedAs(order); saved {
		p := *problemOf(err)
		p.SavedAs = &id
		return nil, &p
	} else if err != nil && problemOf(err).Code == code.NoRoom {
		err = client.ErrUnavailable.Errorf("the trade may be saved, and the agent has no room to find out (%v)", err)
	}
	return receipt, err
}

func outcomeOf(receipt *client.Receipt, queued *OutboxEntry, err error) (*outcome, error) {
	switch {
	case err != nil:
		return nil, problemWith(receipt, err)
	case queued != nil:
		return &outcome{Status: http.StatusAccepted, Body: queued}, nil
	}
	return &outcome{http.StatusOK, receipt.Repeated, receipt}, nil
}

func (a *Agent) send(ctx context.Context, r *request) (*client.Receipt, error) {
	before := a.Roster()
	receipt, err := a.sendByOutbox(ctx, r)
	if receipt == nil {
		err = a.unlessAwaitingDecree(before, err)
	}
	return receipt, err
}

// unlessAwaitingDecree has a request wait while the member's new key is not admitted yet, which is no fault of the request.
// It goes by the roster from before the call that failed, since the decree may have come between the refusal and now.
func (a *Agent) unlessAwaitingDecree(before *client.Roster, err error) error {
	if !errors.Is(err, client.ErrUnknownMember) || len(a.member.Addresses()) == 1 {
		return err
	}
	if _, admitted := before.ByKey(a.member.Address().Sign); admitted {
		return err
	}
	return client.ErrUnavailable.Errorf("the member's new key is not admitted yet (%v)", err)
}

func (a *Agent) sendByOutbox(ctx context.Context, r *request) (*client.Receipt, error) {
	order, offer, err := r.order()
	if err != nil {
		return nil, err
	} else if offer != nil {
		return deal.AcceptAs(ctx, a.outbox, offer, r.Caller)
	}
	receipt, _, err := a.outbox.SubmitOrRepeat(ctx, order)
	if !r.Strict && receipt == nil && client.IsFinal(err) && errors.Is(err, client.ErrMalformed) {
		order.Typed = false // no other spelling has a trade, and e4252846 took any
		receipt, _, err = a.outbox.SubmitOrRepeat(ctx, order)
	}
	return receipt, err
}

// order returns what a request asks of the outbox, and the offer that it accepts, if any.
func (r *request) order() (client.Order, *deal.Offer, error) {
	if r.Kind == kindTrade {
		return client.Order{Reference: r.Key, Typed: true, To: r.To, Body: func(_, _ client.Address) ([]byte, error) { return r.Body, nil }}, nil, nil
	}
	offer, err := deal.ParseOffer(r.Body)
	if err != nil {
		return client.Order{}, nil, err
	}
	return offer.Order(r.Caller), offer, nil
}

func (a *Agent) mayBeSaved(key string) bool {
	fate, _ := a.outbox.Fate(a.outbox.Spelling(key))
	return fate != client.Unsent
}

func (a *Agent) provenUnsent(ctx context.Context, r *request) (bool, error) {
	order, _, err := r.order()
	if err != nil {
		return false, err
	}
	fate, err := a.outbox.LearnFate(ctx, order)
	return fate == client.Unsent, err
}

// An Outbox lists entries, the oldest first.
type Outbox struct {
	Entries []OutboxEntry `json:"entries" nullable:"false"`
}

func (a *Agent) listOutbox(context.Context, *struct{}) (*reply[Outbox], error) {
	entries := slices.DeleteFunc(a.queue.list(), func(e OutboxEntry) bool {
		return e.State == stateFailed && a.queue.dropFailed(e.Ticket, a.superseded)
	})
	a.noteListed(entries)
	return &reply[Outbox]{Outbox{entries}}, nil
}

// superseded reports whether a refusal left an entry's key free, and a corrected request has been saved under it since.
func (a *Agent) superseded(e *entry) bool {
	fate, _ := a.outbox.Fate(a.outbox.Spelling(e.Key))
	return fate == client.Saved && e.Error != nil && e.Error.SavedAs == nil && e.Error.Code != code.Replayed && !e.damaged()
}

type ticketInput struct {
	Ticket string `path:"ticket"`
}

func (a *Agent) withdraw(ctx context.Context, in *ticketInput) (*struct{}, error) {
	a.queue.dropFailed(in.Ticket, a.superseded)
	return nil, a.queue.withdraw(ctx, in.Ticket)
}
