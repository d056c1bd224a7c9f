package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// A notice is what a fake gateway says of a handover. The world cannot name a committee before it
// sits, so the fake saves the next trade, hands over, and gives notice along with that trade's receipt.
type notice struct {
	falsify func(*committee.Committee) // or nil, if no handover is coming

	coming          atomic.Pointer[ledger.ProvenCommittee]
	served, claimed atomic.Bool // the hint was fetched, and named by a trade
}

func (n *notice) give(w *readtest.World, response *api.SubmitResponse) error {
	if n == nil || n.coming.Load() != nil {
		return nil
	}
	response.HintWithinMs = 1
	if n.falsify == nil {
		return nil
	}
	w.Handover()
	data, _ := w.Committee(w.Epoch())
	proven, err := ledger.NewVerifier(w.Genesis).Resume(data)
	n.coming.Store(proven)
	return err
}

func (n *notice) hint() []byte {
	if n.falsify == nil {
		return nil
	}
	c := wire.Clone(n.coming.Load().Committee)
	c.First = 0
	for seat := range c.Seats {
		clear(c.Seats[seat].Signing[:])
	}
	n.falsify(c)
	n.served.Store(true)
	return wire.Marshal(c)
}

var hints = map[string]func(*committee.Committee){
	"true":                       func(*committee.Committee) {},
	"with a liar's delivery key": func(c *committee.Committee) { c.Seats[1].Delivery, c.Seats[2].Delivery = c.Draw[0], c.Draw[1] },
	"with another vault key":     func(c *committee.Committee) { c.Vault[0] = c.Seats[0].Delivery },
}

// meetAClosing saves a trade before a closing and one after it. With a true hint the second must fetch no committee.
func meetAClosing(t *testing.T, f *fake, hint string, save func()) {
	n := &notice{falsify: hints[hint]}
	f.set(vice{notice: n})
	save()
	for ctx := within(t, time.Minute); !n.served.Load() && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(2 * time.Second) // nothing shows when the member has taken the hint in
	before := f.count(committees)
	save()
	if fetches := f.count(committees) - before; !n.claimed.Load() || (fetches == 0) != (hint == "true") {
		t.Errorf("the member named its hint: %v, and fetched %d committees at the closing", n.claimed.Load(), fetches)
	}
}

func TestAHintSparesAFetchAndIsNeverTrusted(t *testing.T) {
	t.Parallel()
	for hint := range hints {
		t.Run(hint, func(t *testing.T) {
			t.Parallel()
			w := readtest.New(t, 4)
			f := newFake(t, w, "good")
			m := (&site{World: w, bad: f, good: f}).connect(t, client.Options{Patience: ample}).Member(readtest.Author)
			meetAClosing(t, f, hint, func() {
				receipt, err := m.Submit(within(t, time.Minute), counterparty, body)
				for _, road := range []client.Road{client.KeyRoad, client.VaultRoad} {
					if err == nil && receipt.Epoch == w.Epoch() {
						_, err = m.By(road).ReadReceipt(within(t, time.Minute), receipt)
					}
				}
				if err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

// A member that trades by name hears of the closing from the proof of the tip, before it has split anything.
func TestAHintSparesAFetchForATradeByName(t *testing.T) {
	t.Parallel()
	for hint := range hints {
		t.Run(hint, func(t *testing.T) {
			t.Parallel()
			g := newGrid(t)
			m := g.connect(t, client.Options{Patience: ample, Roster: g.first}).Member(readtest.Author).Via("good")
			meetAClosing(t, g.good, hint, func() {
				to, err := m.Resolve(within(t, time.Minute), "bob")
				g.must(err)
				_, err = m.Submit(within(t, time.Minute), to, body)
				g.must(err)
			})
		})
	}
}

func TestFalseNoticesTakeOneTokenInAnEpoch(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.setBoth(vice{notice: new(notice)})
	l := s.connect(t, client.Options{Patience: time.Hour})
	for range 10 {
		if _, err := l.Member(readtest.Author).Submit(within(t, time.Minute), counterparty, body); err != nil {
			t.Fatal(err)
		}
	}
	if left := l.Tokens(); left < 2 {
		t.Errorf("%.1f tokens are left, of 3", left)
	}
}

func TestARefusalThatCarriesTheCommitteeSparesAFetchAndIsNeverTrusted(t *testing.T) {
	t.Parallel()
	for _, forged := range []bool{false, true} {
		s, m := idleMember(t, 0)
		s.Handover()
		s.bad.set(vice{carried: func(proven []byte) []byte {
			if forged {
				c, _ := ledger.NewVerifier(s.Genesis).Resume(proven)
				c.Seats[1].Delivery = c.Draw[0]
				return c.Encode()
			}
			return proven
		}})
		before := s.bad.count(committees)
		receipt, err := m.Submit(within(t, ample), counterparty, body)
		if err != nil || receipt.Epoch != s.Epoch() {
			t.Fatalf("%+v, %v", receipt, err)
		}
		if fetches := s.bad.count(committees) - before; (fetches > 0) != forged {
			t.Errorf("the committee was forged: %v, and the member made %d fetches", forged, fetches)
		}
	}
}
