package agent

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/agent/notes"
)

const (
	outboxPath = "/v1/outbox"

	// The kinds of the entries that accept no offer.
	kindTrade      = "trade"
	kindWithdrawal = "withdrawal"

	// The states of an entry. One that is saved leaves the outbox.
	stateQueued = "queued"
	stateFailed = "failed"
)

// An OutboxEntry describes a request that has no receipt.
type OutboxEntry struct {
	Ticket   string    `json:"ticket" doc:"Names the entry, for withdrawing it."`
	Key      string    `json:"key" doc:"The order's key. An offer that is accepted with none has one that follows from the offer."`
	Kind     string    `json:"kind" doc:"trade, withdrawal, or the kind of the offer that it accepts: deal or cancel."`
	To       string    `json:"to"`
	QueuedAt time.Time `json:"queued_at"`
	State    string    `json:"state" enum:"queued,failed" doc:"The agent keeps trying an entry until it is saved or has failed."`
	Error    *Problem  `json:"error,omitempty" doc:"Why the last attempt failed."`
}

// An Outbox lists entries, the oldest first.
type Outbox struct {
	Entries []OutboxEntry `json:"entries" nullable:"false"`
}

func (a *Agent) routeOutbox(api router) {
	route(api, "GET "+outboxPath, huma.Operation{
		OperationID: "list-outbox", Summary: "List what is not saved yet, and what has failed while no caller waited",
	}, a.listOutbox)
	route(api, "DELETE "+outboxPath+"/{ticket}", huma.Operation{
		OperationID: "withdraw", Summary: "End the key of a queued order on the ledger, so that it is never saved, or remove an entry that has failed",
	}, a.withdraw)
}

func ticketOf(key string) string { return notes.TicketOf(key) }

func (a *Agent) describe(q client.Queued) OutboxEntry {
	e := OutboxEntry{Ticket: ticketOf(q.Key), Key: q.Key, Kind: kindTrade, To: q.To, QueuedAt: q.QueuedAt, State: stateQueued}
	if q.Withdrawal {
		e.Kind = kindWithdrawal
	} else if q.Offer != nil {
		e.Kind = q.Offer.Kind
	}
	if f := q.Failure; f != nil {
		e.State, e.Error = stateFailed, &Problem{Code: f.Code, Message: f.Message, SavedAs: f.Trade}
	} else if setback := a.queue.setbackOf(q); setback != nil {
		e.Error = problemOf(setback)
	}
	return e
}

// entries also has the queue take up what other processes have left, since whatever is listed as queued must be sent.
func (a *Agent) entries(ctx context.Context) ([]client.Queued, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	entries, err := a.outbox.List(ctx)
	a.queue.adopt(entries)
	return entries, err
}

func (a *Agent) listOutbox(ctx context.Context, _ *struct{}) (*reply[Outbox], error) {
	entries, err := a.entries(ctx)
	described := make([]OutboxEntry, len(entries))
	for i, q := range entries {
		described[i] = a.describe(q)
	}
	return &reply[Outbox]{Outbox{described}}, err
}

type withdrawInput struct {
	Ticket string `path:"ticket"`
	Waiting
}

// withdraw succeeds for a queued order only once the ledger has ended its key. So no status of success can be mistaken for that.
func (a *Agent) withdraw(ctx context.Context, in *withdrawInput) (*struct{}, error) {
	until := in.until()
	for {
		entry, err := a.entryOf(ctx, in.Ticket)
		if err != nil {
			return nil, err
		} else if entry.Failure != nil {
			return nil, a.removeFailed(ctx, entry)
		}
		entry, err = a.outbox.AddWithdrawal(ctx, entry.Key)
		if err != nil {
			return nil, err
		}
		if entry.Early {
			return nil, errInDoubt.Errorf("the order's key reads as a time to come, so the ledger cannot end it until %v before that time; "+
				"the agent sends the order no more and withdraws it then, so repeat this request later for the outcome", client.KeyLead)
		}
		r := a.await(ctx, a.queue.track(entry), until)
		if r == nil {
			return nil, errInDoubt.Errorf("a gateway may have this trade, and the ledger has not answered yet; " +
				"the agent sends it no more and goes on withdrawing it, so repeat this request for the outcome")
		} else if errors.Is(r.err, client.ErrNotQueued) {
			continue
		}
		a.discard(ctx, entry.Key)
		if r.err == nil {
			return nil, nil
		}
		return nil, notWithdrawn(problemWith(r.receipt, r.err))
	}
}

func (a *Agent) entryOf(ctx context.Context, ticket string) (client.Queued, error) {
	entries, err := a.entries(ctx)
	if err != nil {
		return client.Queued{}, err
	}
	// Earlier builds made the ticket from the key as it was spelled.
	i := slices.IndexFunc(entries, func(q client.Queued) bool {
		return ticket == ticketOf(q.Key) || ticket == ticketOf(strconv.Quote(q.Key))
	})
	if i < 0 {
		return client.Queued{}, errNotFound.Errorf("the outbox has no entry with this ticket; it may have been saved")
	}
	return entries[i], nil
}

// removeFailed gives the outcome of a withdrawal that has finished while nobody waited. For any other entry it succeeds
// only if the failure showed the order to be unsaved, since the caller may take success for a withdrawal.
func (a *Agent) removeFailed(ctx context.Context, entry client.Queued) error {
	if err := a.outbox.Discard(ctx, entry.Key); err != nil {
		return err
	}
	keyBinds := entry.Failure.Code == client.ErrReplayed && entry.Failure.Trade != nil
	if keyBinds || entry.Withdrawal && entry.Failure.Code != client.ErrEnded {
		return notWithdrawn(a.describe(entry).Error)
	}
	if !entry.Failure.Code.ShowsUnsaved() {
		p := a.describe(entry).Error
		p.Message = "the entry is removed, but its order may be saved: " + p.Message
		return p
	}
	return nil
}

func notWithdrawn(p *Problem) error {
	if p.Code == client.ErrReplayed {
		return &Problem{Code: errTooLate, Message: "the key has a trade that binds, so it cannot be withdrawn; the entry is removed", SavedAs: p.SavedAs}
	}
	return p
}
