package join

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/pull"
	"tidewater.example/sealed/internal/net/remote"
)

const (
	// hedgeAfter is how long a source may be silent before another is asked too.
	hedgeAfter = 300 * time.Millisecond
	// giveUpAfter is how long a transfer may go without any piece. The node then asks the committee that sits by that time.
	giveUpAfter = time.Minute
)

// A piece is one request, with the check of its answer.
type piece struct {
	// fetch returns a function that verifies the answer and keeps it.
	fetch func(ctx context.Context, from remote.Node) (keep func() error, err error)
	kept  bool
}

// snapshotPiece returns a piece that the method of that name serves.
func snapshotPiece(r remote.SnapshotRequest, keep func(data []byte) error) *piece {
	return &piece{fetch: func(ctx context.Context, from remote.Node) (func() error, error) {
		data, err := from.SnapshotPiece(ctx, r)
		return func() error { return keep(data) }, err
	}}
}

// sources are the nodes that pieces come from. Many transfers share them, and what is learnt about them.
type sources struct {
	nodes []remote.Node

	mu     sync.Mutex
	served map[string]bool // by address: whether its last request brought a true piece
}

// ranked returns the sources in random order, but with those that have failed last.
func (s *sources) ranked() (ranked []*remote.Node) {
	nodes := follow.Shuffled(slices.Clone(s.nodes))
	s.mu.Lock()
	defer s.mu.Unlock()
	var doubtful []*remote.Node
	for i := range nodes {
		if served, asked := s.served[nodes[i].Addr.Address]; asked && !served {
			doubtful = append(doubtful, &nodes[i])
		} else {
			ranked = append(ranked, &nodes[i])
		}
	}
	return append(ranked, doubtful...)
}

func (s *sources) note(from *remote.Node, served bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.served[from.Addr.Address] = served
}

// pull fetches some pieces.
func (s *sources) pull(ctx context.Context, what string, pieces ...*piece) error {
	left, progress := len(pieces), time.Now()
	t := pull.New(hedgeAfter, pull.Unlimited{}, func(*remote.Node) iter.Seq[*piece] {
		return func(yield func(*piece) bool) {
			for _, p := range pieces {
				if !p.kept && !yield(p) {
					return
				}
			}
		}
	}, time.Now())
	t.SetSources(s.ranked())
	err := t.Run(ctx, func(ctx context.Context, from *remote.Node, p *piece) (func() pull.Outcome, error) {
		keep, err := p.fetch(ctx, *from)
		if err != nil && !errors.Is(err, code.Overloaded) {
			s.note(from, false)
		}
		return func() pull.Outcome {
			if p.kept {
				return pull.Answered
			}
			p.kept = keep() == nil
			s.note(from, p.kept)
			if !p.kept {
				return pull.False
			}
			left, progress = left-1, time.Now()
			return pull.Verified
		}, err
	}, func() bool { return left == 0 || time.Since(progress) > giveUpAfter })
	if err == nil && left > 0 {
		return unobtainable("%s", what)
	}
	return err
}
