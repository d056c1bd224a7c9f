package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// The TypeScript client is held to the same file. Its genesis follows a ledger that ended at 2026-06-01T12:00:00.5Z.
func TestAKeyThatThePredecessorMayHaveSavedIsRefused(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var vectors struct {
		Genesis json.RawMessage
		Mark    string
		Keys    []struct {
			Key string
			Old string // the ID on the old ledger, if the key is refused
		}
	}
	data, err := os.ReadFile("testdata/predecessor.json")
	must(err)
	must(json.Unmarshal(data, &vectors))
	g, err := genesis.Parse(vectors.Genesis)
	must(err)
	l, err := client.Connect(g, client.Options{Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported }})
	must(err)
	defer l.Close()
	keys := share.NewKeys([32]byte{})
	m := l.Member(keys)
	if l.KeyMark() != vectors.Mark || !strings.Contains(m.NewKey(), "/"+vectors.Mark) || m.CheckKey(m.NewKey()) != nil {
		t.Errorf("the mark is %q, and a new key %q", l.KeyMark(), m.NewKey())
	}
	for _, v := range vectors.Keys {
		if err := m.CheckKey(v.Key); errors.Is(err, client.ErrLostKey) != (v.Old != "") {
			t.Errorf("%s: %v", v.Key, err)
		}
		if v.Old == "" {
			// Its time may be that of a fast clock, which no ledger checked when it made an offer.
			_, err := deal.ProposeOnce(within(t, time.Millisecond), m, v.Key, deal.Terms{Expires: time.Now().Add(time.Hour)})
			if errors.Is(err, client.ErrLostKey) == strings.Contains(v.Key, vectors.Mark) {
				t.Errorf("an offer under %s gives %v", v.Key, err)
			}
			continue
		}
		order := client.Order{Reference: v.Key, To: "bob", Body: func(_, _ client.Address) ([]byte, error) { return []byte("x"), nil }}
		_, _, placed := m.Place(t.Context(), order)
		_, withdrawn := m.Withdraw(t.Context(), v.Key)
		_, offered := deal.ProposeOnce(t.Context(), m, v.Key, deal.Terms{Expires: time.Now().Add(time.Hour)})
		for _, err := range []error{placed, withdrawn, offered} {
			if !errors.Is(err, client.ErrLostKey) || !client.IsRefusal(err) || !strings.Contains(err.Error(), v.Old) {
				t.Errorf("%s: %v", v.Key, err)
			}
		}
	}

	// A caller's own nonce stands for a key that has no time and no mark.
	if _, err := deal.Propose(within(t, time.Second), m, deal.Terms{Nonce: deal.Nonce{1}, Expires: time.Now().Add(time.Hour)}); !errors.Is(err, client.ErrLostKey) {
		t.Errorf("an offer with its caller's nonce gives %v", err)
	}
}

func TestNoOfferIsMadeUnderAKeyThatIsDatedAhead(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	maker, _ := g.start(g.install(1))
	terms := g.offerToAnn(time.Now().Add(48 * time.Hour)).Terms
	_, err := deal.ProposeOnce(ctx, maker, maker.NewKey(), terms)
	g.must(err)
	ahead := time.Now().Add(24 * time.Hour).UTC().Format("at:2006-01-02T15:04:05Z/slot")
	if _, err := deal.ProposeOnce(ctx, maker, ahead, terms); !errors.Is(err, client.ErrTooEarly) {
		t.Errorf("with an expiry of its own, it gives %v", err)
	}
}
