package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// anchorFile returns the content of the file that `sealed anchor` would write now.
func (s *site) anchorFile() []byte {
	return (&ledger.AnchorFile{Ledger: s.Genesis.ID(), Decree: s.Anchor(), Lineage: s.Lineage()}).Encode()
}

// anchorVerdicts are those on a receipt that is forged for an epoch, while the ledger is in epoch 4.
var anchorVerdicts = map[uint64]client.Code{3: client.ErrBadReceipt, 4: client.ErrBadReceipt, 5: client.ErrUnconfirmed}

func TestAnAnchorRefusesTheReceiptsOfOldChainShares(t *testing.T) {
	t.Parallel()
	s, thief, early := newRobbedSite(t)
	genuine, _ := submit(t, s.connect(t, client.Options{}).Member(readtest.Author)).MarshalJSON()
	path := filepath.Join(t.TempDir(), "anchor")
	written := os.WriteFile(path, s.anchorFile(), 0o600)
	anchor, err := client.LoadAnchor(path, s.Genesis)
	if err := errors.Join(written, err); err != nil {
		t.Fatal(err)
	}
	if r, err := anchor.VerifyReceipt(genuine); err != nil || r.Unanchored {
		t.Errorf("a true receipt: %+v, %v", r, err)
	}
	for epoch, want := range anchorVerdicts {
		thief.forgesEpoch(s, early, committee.Version, epoch)
		forged := forgedReceipt(t, s, thief)
		if r, err := client.VerifyReceipt(s.Genesis, forged); err != nil || !r.Unanchored || r.Epoch != epoch {
			t.Errorf("from genesis alone: %+v, %v", r, err)
		}
		if _, err := anchor.VerifyReceipt(forged); client.CodeOf(err) != want {
			t.Errorf("a receipt forged for epoch %d: %v", epoch, err)
		}
	}
}

// passesOverItsForgery has the thief show a receipt of a false epoch 3, and answer the member's
// walk to that committee with the true seals up to epoch 4. It returns the ID in the receipt.
func (p *thief) passesOverItsForgery(t *testing.T, s *site, early *readtest.Block) client.ID {
	p.forgesEpoch(s, early, committee.Version, 3)
	forged, err := client.VerifyReceipt(s.Genesis, forgedReceipt(t, s, p))
	if err != nil {
		t.Fatal(err)
	}
	forging := p.get()
	forging.page = func(*api.CommitteeRequest) []byte {
		page, _ := s.Page(nil, 0, 4, 4)
		return page
	}
	p.set(forging)
	return forged.ID
}

func TestACommitteeThatAPagePassesOverIsNotBelieved(t *testing.T) {
	t.Parallel()
	s, thief, early := newRobbedSite(t)
	id := thief.passesOverItsForgery(t, s, early)
	m := s.connect(t, client.Options{Patience: ample / 4}).Member(readtest.Author).Via("bad")
	if _, err := m.Lookup(within(t, ample), id); !errors.Is(err, client.ErrUnknownID) {
		t.Errorf("the look-up of a trade that is not saved gives %v", err)
	}
}

// The link has 80 kbit/s, and the roster is a year old. At four seats, the seals of 600 handovers take about a minute.
func TestANewcomerCrossesASlowLink(t *testing.T) {
	t.Parallel()
	simulate(t, 3, func(t *testing.T, s *narrowSite) {
		o := client.Options{Dial: s.dial, Roster: (&site{World: s.World}).rosterAged(365 * 24 * time.Hour)}
		for _, f := range s.gateways {
			o.Gateways = append(o.Gateways, f.Gateway)
		}
		for range 600 {
			s.Handover()
		}
		var ten ledger.Page
		data, _ := s.Page(nil, 1, 12, 12)
		if err := wire.Unmarshal(data, &ten); err != nil {
			t.Fatal(err)
		}
		allSeals := 60 * int64(len(wire.Marshal(&ten.Steps)))
		s.rate.Store(10_000)
		// run returns the bytes that one run of a controller is sent. It keeps to the first gateway.
		run := func(timeout time.Duration) (int64, error) {
			l, err := client.Connect(s.Genesis, o)
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			before, began := s.carried.Load(), time.Now()
			_, err = l.Member(readtest.Author).Via("g0").Submit(ctx, counterparty, body)
			t.Logf("%d bytes in %v, where the seals take %d", s.carried.Load()-before, time.Since(began), allSeals)
			return s.carried.Load() - before, err
		}
		if sent, err := run(time.Hour); err != nil || sent > allSeals*3/2 {
			t.Errorf("with no anchor, %d bytes and the error %v", sent, err)
		}

		time.Sleep(time.Minute)
		s.gateways[2].anchor.Store(s.Anchor())
		o.Patience = time.Hour // so that the trade itself goes to no other gateway
		if sent, err := run(time.Hour); err != nil || sent > allSeals*3/4 {
			t.Errorf("beside two gateways that hide the anchor, %d bytes and the error %v", sent, err)
		}

		s.gateways[2].anchor.Store(nil)
		o.Patience, o.Checkpoint = 0, filepath.Join(t.TempDir(), "checkpoint")
		runs := 0
		for err := error(client.ErrUnavailable); err != nil && runs < 20; runs++ {
			time.Sleep(time.Minute)
			_, err = run(20 * time.Second)
		}
		if runs == 1 || runs == 20 {
			t.Errorf("runs of 20 s, each from the checkpoint of the last: %d", runs)
		}
	})
}
