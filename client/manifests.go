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
	"tidewater.example/sealed/internal/net/pull"
	"tidewater.example/sealed/internal/protocol/batch"
)

// A manifestPart names one part of the manifest of one of a block's entries.
type manifestPart struct{ entry, index int }

// A streamBudget lets a stream that is starved use the trickle, even if gateways have asked it to wait.
type streamBudget struct {
	pullBudget
	served *time.Time
}

func (b streamBudget) Pay(stalled bool, now time.Time) pull.Payment {
	return b.pullBudget.Pay(stalled || now.Sub(*b.served) >= shedPatience*b.patience, now)
}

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
func (m *Member) pullManifests(ctx context.Context, b *block, link *congestion) error {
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
	failure.Store(new(error(errNoAnswer)))
	var refusals sync.Map // the gateways that have refused the member, with their errors
	excuse := func() error {
		return code.Unavailable.Errorf("no gateway has served the manifests of block %d in time [%v]", b.Header.Height, *failure.Load())
	}
	served, reported := time.Now(), time.Now()
	fetch := func(ctx context.Context, g *gateway, p manifestPart) (func() pull.Outcome, error) {
		began := time.Now()
		g.health[listing].begin()
		data, err := g.api.ManifestPart(ctx, m.credential, &api.ManifestPartRequest{Height: b.Header.Height, Entry: uint32(p.entry), Index: uint32(p.index)})
		g.health[listing].end(began, errAbandoned, time.Now())
		l.release(g)
		if err != nil && ctx.Err() == nil {
			failure.Store(new(fmt.Errorf("%s: %w", g.Name, err)))
		}
		if refusesMember(err) && retryAfter(err) == 0 {
			refusals.Store(g, err)
		} else {
			refusals.Delete(g)
		}
		return func() pull.Outcome {
			if assemblies[p.entry].Add(p.index, data) != nil {
				return pull.False
			}
			missing, served = slices.DeleteFunc(missing, func(other manifestPart) bool { return other == p }), time.Now()
			link.measurePart(len(data), time.Since(began))
			return pull.Verified
		}, err
	}

	wanted := func(*gateway) iter.Seq[manifestPart] { return slices.Values(missing) }
	t, sources := pull.New(link.partsInterval(l.pullInterval()), streamBudget{pullBudget{&l.budget}, &served}, wanted, time.Now()), m.sources(listing)
	var refusal error
	err := t.Run(ctx, fetch, func() bool {
		t.SetSources(sources())
		refusal = unanimous(sources(), &refusals)
		if m.delay > 0 && time.Since(later(served, reported)) >= m.delay {
			m.delayed(excuse())
			reported = time.Now()
		}
		return len(missing) == 0 || refusal != nil || m.timeout > 0 && time.Since(served) >= m.timeout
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
