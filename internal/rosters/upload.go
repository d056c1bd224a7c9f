package rosters

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/pull"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/member"
)

// Upload hands a gateway a roster's head, and then the pieces that it asks for.
func Upload(ctx context.Context, g *api.Client, r *member.Served) error {
	sent := make(map[uint32]bool)
	for {
		missing, err := g.PutRoster(ctx, &api.PutRosterRequest{Head: r.Head})
		if err != nil || len(missing) == 0 {
			return err
		}
		missing = missing[:min(len(missing), pull.MaxWindow)]
		for _, index := range missing {
			if sent[index] || uint64(index)*member.PieceBytes >= r.Size() {
				return code.Unavailable.Errorf("the gateway asks for a piece that it has been sent, or that does not exist")
			}
			sent[index] = true
		}
		var pieces errgroup.Group
		for _, index := range missing {
			pieces.Go(func() error {
				_, err := g.PutRoster(ctx, &api.PutRosterRequest{Head: r.Head, Index: index, Piece: r.Piece(r.Size(), index)})
				return err
			})
		}
		if err := pieces.Wait(); err != nil {
			return err
		}
	}
}

// Anyone who has the head of a roster that is not ordered can make up flat ones from it, so a Staging keeps only a few such uploads, of a bounded size.
const (
	maxUnproven      = 4
	maxUnprovenBytes = 32 << 20
)

// A Staging holds the rosters that have been uploaded to a gateway, until a block names one.
// Only the authority can add to them. It is safe for concurrent use, and its zero value is empty.
type Staging struct {
	mu      sync.Mutex
	partial []*member.Assembly
	whole   []*member.Roster
}

// Put takes one request of an Upload, at a gateway that holds a roster. It returns some of the pieces that are missing.
func (s *Staging) Put(g *genesis.Genesis, v *ledger.Verifier, held *member.Roster, request *api.PutRosterRequest) (missing []uint32, err error) {
	head, err := member.ParseHead(request.Head, g)
	if err != nil {
		return nil, code.Malformed.Errorf("the roster's head: %v", err)
	}
	if head.Disowned(v) {
		return nil, code.Unauthenticated.Errorf("roster %d is signed by keys that the authority has retired", head.Ref().Number)
	}
	if !head.Proven() && head.LogSize() > held.LogSize()+maxUnprovenBytes {
		return nil, code.TooLarge.Errorf("so large a change needs protocol version 2; copy the roster to the gateway")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	named := head.Ref()
	if named.Number < held.Number || held.Is(named) || s.find(named) != nil {
		return nil, nil
	}
	if held.Is(ledger.RosterRef{Number: held.Number, Digest: named.Digest}) || slices.Contains(held.Earlier, named.Digest) {
		return nil, code.Malformed.Errorf("the roster's head bears the endorsements of an earlier roster")
	}
	a := s.assemblyOf(head, held)
	if len(request.Piece) > 0 {
		if _, err := a.Add(int(request.Index), request.Piece); err != nil {
			return nil, code.Malformed.Errorf("piece %d: %v", request.Index, err)
		}
	}
	r, err := a.Roster()
	if r != nil || err != nil {
		s.partial = slices.DeleteFunc(s.partial, func(other *member.Assembly) bool { return other == a })
	}
	if err != nil {
		return nil, code.Malformed.Errorf("the roster: %v", err)
	}
	if r != nil {
		s.whole = append(s.whole, r)
	}
	for index := range a.Missing() {
		if len(missing) == pull.MaxWindow {
			break
		}
		missing = append(missing, uint32(index))
	}
	return missing, nil
}

func (s *Staging) assemblyOf(head *member.Head, held *member.Roster) *member.Assembly {
	var unproven []int
	for i, a := range s.partial {
		if a.Key() == head.Key() {
			return a
		}
		if !a.Proven() {
			unproven = append(unproven, i)
		}
	}
	if len(unproven) == maxUnproven {
		s.partial = slices.Delete(s.partial, unproven[0], unproven[0]+1)
	}
	a := member.NewAssembly(head, held)
	s.partial = append(s.partial, a)
	return a
}

// Whole returns the rosters whose uploads are complete.
func (s *Staging) Whole() []*member.Roster {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.whole)
}

// Add takes a roster that was uploaded earlier.
func (s *Staging) Add(r *member.Roster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.whole = append(s.whole, r)
}

// Take returns the roster that a verified block names, or nil if that has not been uploaded. It forgets the earlier ones.
func (s *Staging) Take(named ledger.RosterRef) *member.Roster {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.partial = slices.DeleteFunc(s.partial, func(a *member.Assembly) bool { return a.Ref().Number < named.Number })
	s.whole = slices.DeleteFunc(s.whole, func(r *member.Roster) bool { return r.Number < named.Number })
	return s.find(named)
}

func (s *Staging) find(named ledger.RosterRef) *member.Roster {
	for _, r := range s.whole {
		if r.Is(named) {
			return r
		}
	}
	return nil
}
