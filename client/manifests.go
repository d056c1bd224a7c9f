package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/net/failover"
	"tidewater.example/sealed/internal/net/pull"
	"tidewater.example/sealed/internal/protocol/batch"
)

// A manifestPart names one part of the manifest of one of a block's entries.
type manifestPart struct{ entry, index int }

// unanimous returns a refusal if every gateway has given one, and otherwise nil.
func unanimous(all []*gateway, refusals *sync.Map) (refusal error) {
	for _, g := range all {
		given, ok := refusals.Load(g)
		if !ok {
			return nil
		}
		refusal = given.(error)
	}
	return refusal
}

// pullManifests fetches the manifests of a verified block that was too large to come with them.
// The member's timeout ends it only if no part has come for that long.
func (m *Member) pullManifests(ctx context.Context, b *block, link *failover.Congestion) error {
	l := m.ledger
	assemblies := make([]*batch.ManifestAssembly, len(b.Body.Entries))
	var missing []manifestPart
	for entry := range assemblies {
		assemblies[entry] = batch.NewManifestAssembly(l.verifier.Scope(b.Header.Epoch), &b.Body.Entries[entry].Certificate)
		for index := range assemblies[entry].Parts() {
			missing = append(missing, manifestPart{entry, index})
		}
	}
	var failure atomic.Pointer[error] // the latest
	failure.Store(new(error(failover.ErrNoAnswer)))
	var refusals sync.Map // the gateways that have refused the member, with their errors
	excuse := func() error {
		return code.Unavailable.Errorf("no gateway has served the manifests of block %d in time [%v]", b.Header.Height, *failure.Load())
	}
	served, reported := time.Now(), time.Now()
	fetch := func(ctx context.Context, g *gateway, p manifestPart) (func() pull.Outcome, error) {
		began, done := time.Now(), l.pool.Piece(g)
		data, err := g.API.ManifestPart(ctx, m.credential, &api.ManifestPartRequest{Height: b.Header.Height, Entry: uint32(p.entry), Index: uint32(p.index)})
		done()
		if err != nil && ctx.Err() == nil {
			failure.Store(new(fmt.Errorf("%s: %w", g.Name, err)))
		}
		if failover.RefusesMember(err) && failover.RetryAfter(err) == 0 {
			refusals.Store(g, err)
		} else {
			refusals.Delete(g)
		}
		return func() pull.Outcome {
			if assemblies[p.entry].Add(p.index, data) != nil {
				return pull.False
			}
			missing, served = slices.DeleteFunc(missing, func(other manifestPart) bool { return other == p }), time.Now()
			link.MeasurePart(len(data), time.Since(began))
			return pull.Verified
		}, err
	}

	wanted := func(*gateway) iter.Seq[manifestPart] { return slices.Values(missing) }
	t, sources := pull.New(link.PartsInterval(l.pullInterval()), failover.PullBudget{Budget: &l.pool.Budget, Served: &served}, wanted, time.Now()), m.calls.Sources(failover.Listing)
	var refusal error
	err := t.Run(ctx, fetch, func() bool {
		t.SetSources(sources())
		refusal = unanimous(sources(), &refusals)
		if m.calls.Delay > 0 && time.Since(monotonic.Later(served, reported)) >= m.calls.Delay {
			m.calls.Delayed(excuse())
			reported = time.Now()
		}
		return len(missing) == 0 || refusal != nil || m.calls.Timeout > 0 && time.Since(served) >= m.calls.Timeout
	})
	if len(missing) > 0 {
		return cmp.Or(refusal, fmt.Errorf("%w (%w)", excuse(), cmp.Or(err, context.DeadlineExceeded)))
	}
	b.manifests = make([]batch.Manifest, len(assemblies))
	for entry, a := range assemblies {
		b.manifests[entry], err = a.Manifest()
		if err != nil {
			return code.BadBlock.Errorf("block %d orders a batch that is not valid: %v", b.Header.Height, err)
		}
	}
	return nil
}
