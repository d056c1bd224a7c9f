package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tidewater.example/sealed/internal/code"
)

// Submit saves a new trade with a counterparty, and returns its verified receipt.
// It is Prepare and then Save. After a *PendingError, save its Draft: to submit
// again could make two trades.
func (m *Member) Submit(ctx context.Context, to Address, body []byte) (*Receipt, error) {
	d, err := m.Prepare(to, body)
	if err != nil {
		return nil, err
	}
	return m.Save(ctx, d)
}

// A PendingError says that a trade may or may not have been saved, or may yet be.
// Lookup tells whether it has been so far. Saving the Draft again settles it.
// It is safe to log, since a Draft shows nothing of its trade.
type PendingError struct {
	ID    ID
	Draft *Draft
	Err   error
}

func (e *PendingError) Error() string {
	return fmt.Sprintf("%v; trade %v may yet be saved", e.Err, e.ID)
}

func (e *PendingError) Unwrap() error { return e.Err }

// Save saves a draft, unless it is saved already, and returns its one receipt.
// Every error is a *PendingError, even a refusal by all: a gateway that has seen
// the split can save it, whatever it says.
//
// While no gateway has room for one of a member's trades, its others wait unsent.
// So use one Member for all of them, or copies of it.
func (m *Member) Save(ctx context.Context, d *Draft) (*Receipt, error) {
	ctx, stop := m.timed(ctx) // the wait in line counts too
	defer stop()
	turn := &turn{line: m.line}
	if err := turn.wait(ctx); err != nil {
		return nil, &PendingError{ID: d.ID(), Draft: d, Err: err}
	}
	// Splitting is our own work, and should not count as a gateway's silence.
	if m.ledger.met() {
		if sp, err := m.ledger.splitter(); err == nil {
			sp.encoded(d)
		}
	}

	// Our splits are sound, so bad_share is a lie or bad luck, and not a refusal.
	id, p := d.ID(), policy{duty: saving, refusal: code.Malformed, standsBack: turn.standsBack}
	attempt := func(ctx context.Context, g *gateway) (*Receipt, error) {
		sp, err := m.ledger.splitterFrom(ctx, g)
		if err != nil {
			return nil, err
		}
		receipt, err := m.send(ctx, g, id, sp.encoded(d))
		if errors.Is(err, code.StaleEpoch) {
			err = m.ledger.moveOn(ctx, g, sp.Scope().Epoch, err)
		}
		if errors.Is(err, code.BadShare) {
			d.dropSplit() // in case this machine miscomputed it
		}
		return receipt, err
	}
	receipt, err := anyGateway(ctx, m, p, attempt)
	for ; err == errStoodBack; receipt, err = anyGateway(ctx, m, p, attempt) {
		if err := turn.wait(ctx); err != nil {
			return nil, &PendingError{ID: id, Draft: d, Err: err}
		}
	}
	turn.end()
	if err != nil {
		return nil, &PendingError{ID: id, Draft: d, Err: err}
	}
	return receipt, nil
}

func (m *Member) send(ctx context.Context, g *gateway, id ID, split []byte) (*Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	proof, err := g.api.Submit(ctx, m.credential, split)
	if err != nil {
		return nil, err
	}
	return m.ledger.receiptFrom(ctx, g, id, proof)
}

// lookupGrace is how long Lookup waits for gateways that are out of reach, once
// all the others deny knowing a trade.
const lookupGrace = 5 * time.Second

// Lookup returns the receipt of a saved trade.
//
// Nothing can prove that a trade is not saved. ErrUnknownID means that every
// gateway within reach says so, and a trade still in flight may yet be saved.
func (m *Member) Lookup(ctx context.Context, id ID) (*Receipt, error) {
	return m.lookup(ctx, id, lookupGrace)
}

func (m *Member) lookup(ctx context.Context, id ID, grace time.Duration) (*Receipt, error) {
	p := policy{duty: listing, refusal: code.UnknownID, grace: grace}
	return anyGateway(ctx, m, p, func(ctx context.Context, g *gateway) (*Receipt, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		proof, err := g.api.Lookup(ctx, m.credential, id[:])
		if err != nil {
			return nil, err
		}
		return m.ledger.receiptFrom(ctx, g, id, proof)
	})
}

// Splitter returns the splitter for the latest committee known.
func (m *Member) Splitter(ctx context.Context) (*Splitter, error) {
	return anyGateway(ctx, m, policy{duty: listing}, m.ledger.splitterFrom)
}

// SaveSplit sends a split, as it is, once and to one gateway. After
// ErrStaleEpoch, Splitter has moved on. Most callers want Save.
func (m *Member) SaveSplit(ctx context.Context, s *Split) (*Receipt, error) {
	g := m.newRace(policy{duty: saving}, time.Now()).lanes[0].gateway
	receipt, err := m.send(ctx, g, s.Commitment.ID(), encodeSplit(s))
	if errors.Is(err, code.StaleEpoch) {
		m.ledger.moveOn(ctx, g, s.Epoch, err)
	}
	return receipt, err
}

// Shares returns a draft's share for each sitting dealer, unsealed. Keep them as
// secret as the trade: with what faulty dealers may hold, a single one opens it.
func (m *Member) Shares(ctx context.Context, d *Draft) ([]Share, error) {
	sp, err := m.Splitter(ctx)
	if err != nil {
		return nil, err
	}
	return sp.Shares(d), nil
}

// CheckShare checks a Share in JSON against the commitment that it carries. It
// takes no key and no network.
func CheckShare(data []byte) error {
	var s Share
	if err := json.Unmarshal(data, &s); err != nil {
		return code.Malformed.Errorf("not a share: %v", err)
	}
	return s.Check()
}
