package office

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/rosters/offices"
)

func TestAProfileListsOneOfficeOrSeveral(t *testing.T) {
	const a, b = "[[office]]\naddress = \"a:1\"\n", "[[office]]\naddress = \"b:1\"\nmember = \"far\"\npriority = 2\n"
	for text, want := range map[string]string{
		`address = "a:1"`:                   "[{a:1  0}]",
		"address = \"a:1\"\nmember = \"m\"": "[{a:1 m 0}]",
		a + b:                               "[{a:1  0} {b:1 far 2}]",
		"":                                  "address",
		a + a:                               "listed twice",
		"member = \"m\"\n" + a:              "a table of its own",
		a + "[[office]]\n":                  "address",
		a + "adress = \"b:1\"\n":            "adress",
	} {
		contacts, err := offices.Parse([]byte(text))
		if got := fmt.Sprint(contacts); err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %s and %v, not %s", text, got, err, want)
		}
	}
}

func TestMembersSpreadEvenlyOverTheOfficesOfOnePriority(t *testing.T) {
	contacts := []Contact{{Address: "far:1", Priority: 1}, {Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}
	orders := make(map[string]int)
	for i := range 6000 {
		ranked := rank(contacts, fmt.Sprint("m", i))
		orders[ranked[0].Address+ranked[1].Address+ranked[3].Address]++
	}
	for order, members := range orders {
		if len(orders) != 6 || members < 900 || members > 1100 || !strings.HasSuffix(order, "far:1") {
			t.Errorf("%d members have %s, which is one of %d orders", members, order, len(orders))
		}
	}
}

func TestACursorsText(t *testing.T) {
	for _, want := range []Cursor{{}, {Position: 7}, {Position: 7, owner: owner{1}}, {7, owner{1}, committee.Summary{Epoch: 3, First: 9}}} {
		text, _ := want.MarshalText()
		var got Cursor
		if err := got.UnmarshalText(append(text, '\n')); err != nil || got != want {
			t.Errorf("%s comes back as %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "-1", "7.", "7.00", "7.0000000000000000.00", "x"} {
		if err := new(Cursor).UnmarshalText([]byte(text)); !errors.Is(err, client.ErrMalformed) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestFailover(t *testing.T) {
	const spread = 4 * time.Second
	down, lied, expired := client.ErrUnavailable.Errorf("down"), ErrBadInbox.Errorf("lied"), ErrExpiredCursor.Errorf("expired")
	for name, c := range map[string]struct {
		offices  int
		partings []parting
		want     string // after each parting, the next office and the longest wait for it
	}{
		"one office":           {1, []parting{{err: down, served: true}, {err: down}, {err: down}, {err: down}, {err: down, served: true}}, "0 4s, 0 8s, 0 16s, 0 30s, 0 4s"},
		"a round has no pause": {3, []parting{{err: down, served: true}, {err: down}, {err: down}, {err: down}}, "1 4s, 2 0s, 0 0s, 1 8s"},
		"the best comes first": {3, []parting{{err: down}, {err: down, served: true}}, "1 0s, 0 4s"},
		"a busy member":        {2, []parting{{err: down, served: true, lull: time.Second}}, "1 1s"},
		"a stale office":       {2, []parting{{err: errStale, served: true}}, "1 0s"},
		"one lies":             {2, []parting{{err: lied}, {err: down}, {err: lied}}, "1 0s, 0 8s, 1 0s"},
		"all refuse":           {2, []parting{{err: lied}, {err: expired}}, "1 0s, expired_cursor: expired"},
		"the only one lies":    {1, []parting{{err: lied, served: true, advanced: true}}, "bad_inbox: lied"},
		"each gets further":    {2, []parting{{err: expired}, {err: lied, advanced: true}, {err: lied, advanced: true}}, "1 0s, 0 8s, 1 0s"},
	} {
		f := newFailover(c.offices)
		var got []string
		for _, p := range c.partings {
			within, err := f.leave(p, spread)
			if err != nil {
				got = append(got, err.Error())
			} else {
				got = append(got, fmt.Sprint(f.office(), " ", within))
			}
		}
		if got := strings.Join(got, ", "); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestTheSlowestFailoverTakesUnder75Seconds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		member, office := net.Pipe()
		defer member.Close()
		go func() {
			_, err := office.Write(officeapi.AppendFrame(nil, &officeapi.Pong{}))
			for err == nil && sleep(t.Context(), 3*time.Second) { // these move nothing on
				_, err = office.Write(officeapi.AppendFrame(nil, &officeapi.Block{}))
			}
		}()
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		err := receive(ctx, member, newQueue(), new(cadence), nil)
		took := time.Since(began)
		if !errors.Is(err, client.ErrUnavailable) || took <= officeapi.PingEvery || took+spreadOf(10_000_000) > 70*time.Second {
			t.Errorf("a silent office gives %v after %v", err, took)
		}
	})
}

func TestAPingCarriesADeadlineOnlyOnceItIsDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		member, office := net.Pipe()
		defer member.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		d, began := deadlines{changed: make(chan struct{}, 1)}, time.Now()
		for _, ms := range []time.Duration{45_000, 40_200, 40_000, 40_000} {
			d.add(began.Add(ms * time.Millisecond))
		}
		go d.ping(ctx, member, routine{began.Add(officeapi.PingEvery)}, time.Now)
		var got []string
		for len(got) < 6 {
			frame, err := officeapi.ReadFromMember(office)
			if err != nil {
				t.Fatal(err)
			}
			wish := time.UnixMilli(int64(frame.(*officeapi.Ping).TimeMs))
			got = append(got, fmt.Sprint(time.Since(began), " ", max(wish.Sub(began), 0)))
			if len(got) != 4 { // the office leaves that one unanswered
				d.pass(wish)
			}
		}
		if want := []string{"30s 0s", "40s 40s", "41s 40.2s", "45s 45s", "1m0s 45s", "1m30s 0s"}; !slices.Equal(got, want) {
			t.Errorf("the pings are %q, not %q", got, want)
		}
	})
}

func TestNoFlippedBitMovesACursor(t *testing.T) {
	for _, want := range []Cursor{{Position: 1234, owner: owner{1}}, {1234, owner{1}, committee.Summary{Epoch: 3, First: 9}}} {
		text, _ := want.MarshalText()
		for bit := range 8 * len(text) {
			damaged := slices.Clone(text)
			damaged[bit/8] ^= 1 << (bit % 8)
			var got Cursor
			if got.UnmarshalText(damaged) == nil && got != want {
				t.Fatalf("%s is read as position %d", damaged, got.Position)
			}
		}
	}
}

func TestAStaleOfficeThatIsNoLongerListedHasAnotherToTurnTo(t *testing.T) {
	old, moved := Contact{Address: "old:1"}, Contact{Address: "new:1"}
	c := &Client{contacts: holding([]Contact{moved})}
	if !c.listsOtherThan(old) || c.listsOtherThan(moved) {
		t.Error("a watch would stay with an office that has left the list, or leave the only one")
	}
}
