package follow

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/net/remote"
)

// crowdedHedges is how many times longer a Search waits for each source beyond its Crowd.
const crowdedHedges = 15

// A Search puts one question to as few nodes as it can.
type Search struct {
	Sources []remote.Node // in order of preference
	Width   int           // how many good answers it should take
	Hedge   time.Duration // how long to wait before bringing in more sources

	// Crowd, if set, is how many open questions are sure to include an honest node's. Further copies
	// of a large answer would only divide a slow link, so beyond it sources are brought in slowly.
	Crowd int

	// Hasty gives up on stragglers once no source is left to bring in, some have
	// been of use, and a whole wait has passed in silence.
	Hasty bool

	// Wary is for an order and a Hedge that liars can influence. No wait is then longer than a
	// quarter of the time that the search has, and after the first the other sources come at random.
	Wary bool
}

// Ask calls ask on the sources until take has had enough, and returns
// Unavailable if they run out first. A source whose answer was of no use is
// replaced at once. Only ask runs concurrently.
func Ask[T any](ctx context.Context, s Search, ask func(context.Context, remote.Node) (T, error),
	take func(from remote.Node, answer T, err error) (useful, enough bool)) error {
	type result struct {
		from   remote.Node
		answer T
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(s.Sources))
	next, waiting, wanted := 0, 0, s.Width
	start := func(n int) {
		for ; n > 0 && next < len(s.Sources); n-- {
			from := s.Sources[next]
			next++
			waiting++
			go func() {
				answer, err := ask(ctx, from)
				results <- result{from, answer, err}
			}()
		}
	}
	if deadline, ok := ctx.Deadline(); ok && s.Wary {
		s.Hedge = max(min(s.Hedge, time.Until(deadline)/4), time.Millisecond)
	}
	hedge := time.NewTicker(s.Hedge)
	defer hedge.Stop()
	start(s.Width)
	for silent, crowded := false, 0; waiting > 0; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-hedge.C:
			spent := next == len(s.Sources)
			if s.Hasty && spent && silent && wanted < s.Width {
				return code.Unavailable.Errorf("%d of %d nodes are silent", waiting, len(s.Sources))
			}
			if s.Wary {
				s.Wary, s.Sources = false, slices.Clone(s.Sources)
				Shuffled(s.Sources[next:])
			}
			silent = spent
			if s.Crowd == 0 || waiting < s.Crowd {
				start(max(1, wanted))
				continue
			}
			crowded++
			if crowded%crowdedHedges == 0 {
				start(1)
			}
		case r := <-results:
			waiting, silent = waiting-1, false
			useful, enough := take(r.from, r.answer, r.err)
			if enough {
				return nil
			}
			if useful {
				wanted--
			}
			if !useful || waiting == 0 {
				start(1)
			}
		}
	}
	return code.Unavailable.Errorf("%d nodes together could not give enough", len(s.Sources))
}

// Shuffled returns the nodes in random order, in place.
func Shuffled(nodes []remote.Node) []remote.Node {
	random.Shared.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}
