package gateway

import (
	"bytes"
	"sync"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func TestCommitteesCostTheDealersLittle(t *testing.T) {
	r := newRig(t, 4)
	for range 4 {
		r.handOver()
	}
	r.until(r.client, "the gateway is in epoch 5", func(s *api.StatusResponse) bool { return s.Epoch == 5 })
	fetches := func() (count int) {
		r.with(func() { count = r.committees })
		return count
	}
	// ask returns the committee that a crowd of callers is given.
	ask := func(as *api.Credential, epoch uint64) uint64 {
		answers := make([][]byte, 20)
		var crowd sync.WaitGroup
		for i := range answers {
			crowd.Go(func() {
				for err := error(code.Overloaded); code.Of(err) == code.Overloaded; {
					answers[i], err = r.client.Committee(r.ctx, as, &api.CommitteeRequest{Epoch: epoch})
				}
			})
		}
		crowd.Wait()
		for _, answer := range answers {
			if !bytes.Equal(answer, answers[0]) {
				t.Fatal("the answers differ")
			}
		}
		c, err := ledger.NewVerifier(r.genesis).Resume(answers[0])
		r.must(err)
		return c.Epoch
	}

	before := fetches()
	if got := ask(nil, 0); got != 5 {
		t.Errorf("the latest is of epoch %d", got)
	}
	if answer, err := r.client.Committee(r.ctx, nil, &api.CommitteeRequest{KnownEpoch: 5}); err != nil || len(answer) > 0 {
		t.Errorf("a caller that has the latest got %d bytes (%v)", len(answer), err)
	}
	_, err := r.client.Committee(r.ctx, nil, &api.CommitteeRequest{Epoch: 2})
	r.want(code.Unauthenticated, err)
	_, err = r.client.Committee(r.ctx, r.as(rigMembers), &api.CommitteeRequest{Epoch: 2})
	r.want(code.UnknownMember, err)
	if fetches() != before {
		t.Error("strangers made the gateway ask the dealers")
	}
	// A slow machine may have the gateway ask a second dealer, but no dealer twice.
	if got := ask(r.as(0), 2); got != 2 || fetches()-before > 4 {
		t.Errorf("got epoch %d, after %d questions to the dealers", got, fetches()-before)
	}
}

func TestTheLatestCommitteeIsEncodedOnce(t *testing.T) {
	f := newFakeDealers(t, 4)
	v := ledger.NewVerifier(f.genesis)
	if err := v.Block(&f.blocks[0]); err != nil {
		t.Fatal(err)
	}
	var c committees
	if first, second := c.encodeLatest(v.LatestProven()), c.encodeLatest(v.LatestProven()); &first.data[0] != &second.data[0] {
		t.Error("two callers got two encodings")
	}
}
