package agent

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/storage/plain"
)

// answers remembers the offer that each Idempotency-Key got. A repeat then needs no ledger, which has only a pledge of the offer.
type answers struct {
	records
	signing namedLocks // by a bare key
	noting  sync.Once  // see noteEarlierOffers
	losses  doubtfulLosses
}

// An answer is what the first request under a key asked for, and the offer that it got, if any.
type answer struct {
	Request string      `json:"request"`         // a fingerprint; empty once the offer's terms are erased
	Offer   *deal.Offer `json:"offer,omitempty"` // then with no more of them than the nonce and the expiry

	Reference string `json:"reference,omitempty"` // of the offer that an earlier build accepted under the key
}

func answerName(operation, key string) string { return fingerprint([]string{operation, key}) }

// find reads the answer under any spelling of a key, and returns its name, or else the name for the bare key.
// Earlier builds stored a key as it was spelled.
func (s *answers) find(operation, key string, first *answer) (name string, _ error) {
	for _, spelling := range append([]string{key}, client.Spellings(bareOf(key))...) {
		name = answerName(operation, spelling)
		if err := s.read(name, first); !errors.Is(err, fs.ErrNotExist) {
			return name, err
		}
	}
	return answerName(operation, bareOf(key)), fs.ErrNotExist
}

// bareOf returns a key's bare spelling, or the key itself if only an earlier build would take it.
func bareOf(key string) string {
	bare, _ := client.BareKey(key)
	return cmp.Or(bare, key)
}

// An offering is a request to sign an offer.
type offering struct {
	operation, key string
	request        any
	expires        time.Time // as the request gives it, or zero
	terms          func() (deal.Terms, error)
	sign           func(deal.Terms) (*deal.Offer, error)
}

// once returns the offer that the first request under a key got. A request that fails does not use up its key.
func (s *answers) once(ctx context.Context, o offering) (*deal.Offer, error) {
	var first answer
	name, asked, err := "", fingerprint(o.request), fs.ErrNotExist
	if o.key != "" {
		unlock, busy := s.signing.lockWithin(ctx, bareOf(o.key))
		if busy != nil {
			return nil, busy
		}
		defer unlock()
		name, err = s.find(o.operation, o.key, &first)
	}
	isNew := errors.Is(err, fs.ErrNotExist)
	switch {
	case errors.Is(err, errDamaged):
		return nil, errDamaged.Errorf("%s fails its checksum, so an offer may have been signed under this key; "+
			"once you know that it has expired unaccepted, remove the file, and repeat the request", s.path(name))
	case err != nil && !isNew:
		return nil, err
	case first.Request == asked:
		return first.Offer, plain.SyncDir(s.dir) // its writer may not have got that far
	}
	terms, err := o.terms()
	if err != nil {
		return nil, err
	} else if !isNew {
		return first.withTerms(terms, o)
	}
	offer, err := o.sign(terms)
	if err == nil && o.key != "" {
		err = s.create(name, answer{Request: asked, Offer: offer})
	}
	return offer, err
}

// withTerms returns an answer's offer if its signature is of these terms, however the request has spelled them.
func (a answer) withTerms(terms deal.Terms, o offering) (*deal.Offer, error) {
	offer := *a.Offer
	terms.Start, terms.End = terms.Start.UTC(), terms.End.UTC()
	if offer.Kind == deal.KindDeal { // the terms of a cancellation have both, and only those tell two equal deals apart
		terms.Nonce, terms.Expires = offer.Nonce, offer.Expires
	}
	offer.Terms = terms
	if _, err := offer.Body(); err != nil || !o.expires.IsZero() && o.expires.Unix() != offer.Deadline().Unix() {
		return nil, errKeyTaken(o.key)
	}
	return &offer, nil
}

// keepErasing erases the terms of expired offers each hour, until the context ends. A repeat brings them again.
func (s *answers) keepErasing(ctx context.Context) {
	for ctx.Err() == nil {
		names, _ := s.names() // what fails is tried again
		for i := 0; i < len(names) && ctx.Err() == nil; i++ {
			var a answer
			if s.read(names[i], &a) == nil && a.Offer != nil && a.Request != "" && time.Now().After(a.Offer.Deadline()) {
				a.Request, a.Offer.Terms = "", deal.Terms{Nonce: a.Offer.Nonce, Expires: a.Offer.Expires}
				_ = s.rewrite(names[i], a)
			}
		}
		select {
		case <-time.After(time.Hour):
		case <-ctx.Done():
		}
	}
}

func errKeyTaken(key string) error {
	return client.ErrReplayed.Errorf("the Idempotency-Key %q belongs to a different request; give each its own", key)
}
