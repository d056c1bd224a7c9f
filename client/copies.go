package client

import (
	"context"
	"errors"
	"iter"

	"tidewater.example/sealed/internal/base/code"
)

// withoutCopies leaves out the trades that only bear a copy of the member's tag. A reader of a trade can save another
// with the same secret and tags and another birth, whose ID then ends alike. Only such a trade is read, to see whose it is.
func (m *Member) withoutCopies(ctx context.Context, found iter.Seq2[Entry, error]) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		secrets := make(map[[16]byte]bool)
		for e, err := range found {
			secret, copied := [16]byte(e.ID[len(e.ID)-16:]), false
			if err == nil && secrets[secret] {
				copied, err = m.isCopy(ctx, e.ID)
			}
			if err != nil {
				yield(Entry{}, err)
				return
			}
			secrets[secret] = true
			if !copied && !yield(e, nil) {
				return
			}
		}
	}
}

func (m *Member) isCopy(ctx context.Context, id ID) (bool, error) {
	t, err := m.Read(ctx, id)
	switch {
	case errors.Is(err, code.MalformedTrade) || errors.Is(err, code.WrittenOff):
		return true, nil
	case err != nil:
		return false, err
	}
	return m.keysOf(t.Author) == nil && m.keysOf(t.To.Sign) == nil, nil
}
