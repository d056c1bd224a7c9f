package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/rosters"
	"tidewater.example/sealed/internal/storage/member"
)

// rosterPage is the unit in which the liars and the limits of these tests are given.
const rosterPage = 256 << 10

// A pager answers the request for a piece of a roster, given the honest answer.
type pager func(ctx context.Context, offset uint64, honest *api.RosterResponse) (*api.RosterResponse, error)

// A rosterSite has gateways behind one link, which serve a roster of 20,000 cards.
type rosterSite struct {
	*narrowSite
	listed []client.Gateway
	trade  *client.Trade // that needs the roster
	served *member.Served
	liars  []pager        // the parts that gateways take, in the order in which they are first asked for a piece
	forged *member.Served // if set, the gateway that is asked first serves this
	asked  atomic.Int32   // how many have been
	once   time.Duration  // how long the link takes over one copy
}

type pagingGateway struct {
	api.UnimplementedGatewayServiceHandler
	site *rosterSite
	part func() int
}

func (g pagingGateway) Roster(ctx context.Context, r *api.RosterRequest) (*api.RosterResponse, error) {
	s := g.site
	if r.AtLeast > s.served.Number {
		return nil, code.Unavailable.Errorf("this gateway has only roster %d", s.served.Number)
	}
	if s.forged != nil && g.part() == 0 {
		return rosters.Answer(s.forged, r), nil
	}
	page := rosters.Answer(s.served, r)
	if r.Size > 0 && g.part() < len(s.liars) {
		return s.liars[g.part()](ctx, uint64(r.Index)*member.PieceBytes, page)
	}
	return page, nil
}

func withRoster(t *testing.T, gateways int, kbits int64, test func(*testing.T, *rosterSite)) {
	withRosterOf(t, false, gateways, kbits, test)
}

func withRosterOf(t *testing.T, flat bool, gateways int, kbits int64, test func(*testing.T, *rosterSite)) {
	simulate(t, 0, func(t *testing.T, link *narrowSite) {
		r := &client.Roster{Flat: flat, Ledger: link.Genesis.ID(), Number: 1, Cards: make([]client.Card, 20_000)}
		for i := range r.Cards {
			card := &r.Cards[i]
			card.Name = fmt.Sprint("building-", i)
			binary.BigEndian.PutUint32(card.Sign[:], uint32(i))
			copy(card.Read[:], card.Sign[:])
		}
		r.Endorsements = []genesis.Endorsement{genesis.Endorse(readtest.Authority, r.Digest())}
		s := &rosterSite{narrowSite: link, trade: &client.Trade{Roster: r.Ref()}, served: member.Serve(r)}
		s.rate.Store(kbits * 125)
		s.once = time.Duration(s.served.Size()) * time.Second / time.Duration(kbits*125)
		for i := range gateways {
			l := &pipeListener{name: fmt.Sprint("g", i), conns: make(chan net.Conn), closed: make(chan struct{})}
			key := sign.NewKey()
			admit := func(ctx context.Context, _ api.Call, serve func(context.Context) error) error { return serve(ctx) }
			handler := pagingGateway{site: s, part: sync.OnceValue(func() int { return int(s.asked.Add(1)) - 1 })}
			server := api.NewServer(key, handler, admit, slog.New(slog.DiscardHandler))
			go api.Serve(server, l)
			t.Cleanup(func() { server.Close() })
			s.pipes[l.name] = l
			s.listed = append(s.listed, client.Gateway{Name: l.name, Address: l.name, Key: key.Public()})
		}
		test(t, s)
	})
}

func (s *rosterSite) open(t *testing.T, fetchedRoster string) *client.Member {
	l, err := client.Connect(s.Genesis, client.Options{Dial: s.dial, Gateways: s.listed, FetchedRoster: fetchedRoster})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l.Member(readtest.Settlement)
}

// fetchWithin checks that a new member gets the roster in time.
func (s *rosterSite) fetchWithin(t *testing.T, limit time.Duration) {
	began := time.Now()
	if _, err := s.open(t, "").RosterFor(within(t, limit), s.trade); err != nil {
		t.Fatalf("after %v and %d KB: %v", limit, s.carried.Load()/1000, err)
	}
	t.Logf("%v of %v, %d KB; one copy takes %v", time.Since(began), limit, s.carried.Load()/1000, s.once)
}

func TestARosterCrossesASlowLinkFromManyGateways(t *testing.T) {
	t.Parallel()
	for _, kbits := range []int64{140, 300, 2000} {
		t.Run(fmt.Sprint(kbits), func(t *testing.T) {
			withRoster(t, 12, kbits, func(t *testing.T, s *rosterSite) { s.fetchWithin(t, 5*s.once/2) })
		})
	}
}

func TestARosterCrossesAVerySlowLinkFromManyGateways(t *testing.T) {
	t.Parallel()
	fetch := func(t *testing.T, s *rosterSite) { s.fetchWithin(t, 5*s.once) }
	t.Run("one", func(t *testing.T) { withRoster(t, 1, 100, fetch) })
	t.Run("six", func(t *testing.T) { withRoster(t, 6, 100, fetch) })
}

func TestARosterCrossesTheSlowestLinkFromManyGateways(t *testing.T) {
	t.Parallel()
	fetch := func(t *testing.T, s *rosterSite) { s.fetchWithin(t, 5*s.once) }
	t.Run("one", func(t *testing.T) { withRoster(t, 1, 40, fetch) })
	t.Run("twelve", func(t *testing.T) {
		withRoster(t, 12, 40, fetch)
	})
}

func TestADownloadComesBackWhenItsGatewaySays(t *testing.T) {
	t.Parallel()
	withRoster(t, 1, 20_000, func(t *testing.T, s *rosterSite) {
		var sheds, firstPages atomic.Int32
		opens := time.Now().Add(time.Minute)
		s.liars = []pager{func(_ context.Context, offset uint64, honest *api.RosterResponse) (*api.RosterResponse, error) {
			if offset == 0 {
				firstPages.Add(1)
			} else if time.Now().Before(opens) {
				sheds.Add(1)
				return nil, code.Overloaded.After(20*time.Second, "trades come first")
			}
			return honest, nil
		}}
		s.fetchWithin(t, 95*time.Second)
		if sheds.Load() > 3 || firstPages.Load() != 1 {
			t.Errorf("in a minute %d pages were shed for 20 s each, and the first was fetched %d times", sheds.Load(), firstPages.Load())
		}
	})
}

func TestCallsShareADownloadThatOutlivesThem(t *testing.T) {
	t.Parallel()
	withRoster(t, 1, 500, func(t *testing.T, s *rosterSite) {
		m := s.open(t, "")
		var calls sync.WaitGroup
		for range 5 {
			calls.Go(func() {
				_, err := m.RosterFor(within(t, s.once/2), s.trade)
				if !errors.Is(err, client.ErrStaleRoster) || !strings.Contains(err.Error(), "KB have come, the last from g0") {
					t.Errorf("halfway: %v", err)
				}
			})
		}
		calls.Wait()
		time.Sleep(s.once)
		if _, err := m.RosterFor(within(t, time.Second), s.trade); err != nil {
			t.Error(err)
		}
		if carried := int(s.carried.Load()); carried > int(s.served.Size())*11/10 {
			t.Errorf("the link carried %d bytes for a roster of %d", carried, int(s.served.Size()))
		}
	})
}

func TestARosterThatNoGatewayHasHoldsUpNoEarlierOne(t *testing.T) {
	t.Parallel()
	withRoster(t, 2, 100_000, func(t *testing.T, s *rosterSite) {
		m := s.open(t, "")
		_, err := m.RosterFor(within(t, 10*time.Second), &client.Trade{Roster: client.RosterRef{Number: 2}})
		if !errors.Is(err, client.ErrStaleRoster) || !strings.Contains(err.Error(), "no gateway has served it") {
			t.Errorf("the later roster: %v", err)
		}
		if _, err := m.RosterFor(within(t, 4*time.Second), s.trade); err != nil {
			t.Error(err)
		}
	})
}

// dripping holds each page from an offset on.
func dripping(from uint64, delay time.Duration) pager {
	return func(ctx context.Context, offset uint64, honest *api.RosterResponse) (*api.RosterResponse, error) {
		if offset >= from {
			select {
			case <-time.After(delay):
			case <-ctx.Done():
			}
		}
		return honest, nil
	}
}

// endless serves pages of a size, with a pause before each.
func endless(size int, delay time.Duration) pager {
	page := &api.RosterResponse{Piece: make([]byte, size)}
	return func(ctx context.Context, _ uint64, _ *api.RosterResponse) (*api.RosterResponse, error) {
		return dripping(0, delay)(ctx, 0, page)
	}
}

func junk(_ context.Context, _ uint64, honest *api.RosterResponse) (*api.RosterResponse, error) {
	return &api.RosterResponse{Piece: make([]byte, len(honest.Piece))}, nil
}

// The liars are asked first. Each may cost 15 s, and the time that the link takes over 24 pages.
func TestLyingGatewaysCannotHoldUpARoster(t *testing.T) {
	t.Parallel()
	silent := dripping(0, time.Hour)
	for name, liars := range map[string][]pager{
		"silent":              {silent},
		"silent near the end": {dripping(6*rosterPage, time.Hour)},
		"dripping pages":      {dripping(0, 4*time.Second)},
		"dripping bytes":      {endless(1, 900*time.Millisecond)},
		"junk":                {junk},
		"endless":             {endless(rosterPage, time.Millisecond)},
		"several":             {dripping(0, 14*time.Second), silent, endless(rosterPage, time.Millisecond)},
	} {
		for _, kbits := range []int64{2000, 100_000} {
			t.Run(fmt.Sprint(name, " at ", kbits), func(t *testing.T) {
				withRoster(t, len(liars)+1, kbits, func(t *testing.T, s *rosterSite) {
					s.liars = liars
					lead := s.once * 24 * rosterPage / time.Duration(s.served.Size())
					s.fetchWithin(t, 2*s.once+time.Duration(len(liars))*(15*time.Second+lead))
				})
			})
		}
	}
}

// swapping returns liars that pass the lead around. Whichever is tried sends a page of a size at once,
// and then holds its next one until another has been tried.
func swapping(liars, size int) (parts []pager) {
	var last atomic.Int32
	for i := range int32(liars) {
		parts = append(parts, func(ctx context.Context, _ uint64, _ *api.RosterResponse) (*api.RosterResponse, error) {
			if last.Swap(i) == i {
				for last.Load() == i && ctx.Err() == nil {
					time.Sleep(300 * time.Millisecond)
				}
				time.Sleep(2 * time.Second)
			}
			return &api.RosterResponse{Piece: make([]byte, size)}, nil
		})
	}
	return parts
}

func TestLyingGatewaysCannotPassTheLeadBetweenThem(t *testing.T) {
	t.Parallel()
	for _, liars := range []int{2, 5} {
		for _, size := range []int{1, rosterPage} {
			t.Run(fmt.Sprint(liars, " with pages of ", size), func(t *testing.T) {
				withRoster(t, liars+1, 100_000, func(t *testing.T, s *rosterSite) {
					s.liars = swapping(liars, size)
					s.fetchWithin(t, time.Duration(liars)*20*time.Second)
				})
			})
		}
	}
}

// The honest gateway is asked first, and the liar then answers at once with a byte, and later with junk.
func TestALiarDoesNotTakeTheLinkFromAnHonestGateway(t *testing.T) {
	t.Parallel()
	withRoster(t, 2, 300, func(t *testing.T, s *rosterSite) {
		s.liars = []pager{dripping(0, 0), func(ctx context.Context, offset uint64, honest *api.RosterResponse) (*api.RosterResponse, error) {
			if offset == 0 {
				return endless(1, 0)(ctx, offset, honest)
			}
			return endless(rosterPage, 0)(ctx, offset, honest)
		}}
		s.fetchWithin(t, 2*s.once)
	})
}

// A countedConn takes itself off a count when it is closed.
type countedConn struct {
	net.Conn
	uncount func()
}

func (c countedConn) Close() error {
	c.uncount()
	return c.Conn.Close()
}

func TestCloseDuringADownloadLeavesNoConnection(t *testing.T) {
	t.Parallel()
	withRoster(t, 3, 100_000, func(t *testing.T, s *rosterSite) {
		silent := dripping(0, time.Hour)
		s.liars = []pager{silent, silent, silent}
		var open atomic.Int32
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := s.dial(ctx, address)
			if err != nil {
				return nil, err
			}
			open.Add(1)
			return countedConn{conn, sync.OnceFunc(func() { open.Add(-1) })}, nil
		}
		for range 10 {
			l, err := client.Connect(s.Genesis, client.Options{Dial: dial, Gateways: s.listed})
			if err != nil {
				t.Fatal(err)
			}
			if _, err := l.Member(readtest.Settlement).RosterFor(within(t, 22500*time.Millisecond), s.trade); err == nil {
				t.Error("silent gateways served a roster")
			}
			l.Close()
		}
		time.Sleep(time.Second)
		if n := open.Load(); n != 0 {
			t.Errorf("%d connections are still open", n)
		}
	})
}

func TestShortLivedProcessesFetchARosterBetweenThem(t *testing.T) {
	t.Parallel()
	withRoster(t, 1, 500, func(t *testing.T, s *rosterSite) {
		path := filepath.Join(t.TempDir(), "fetched-roster.json")
		for range 3 {
			m := s.open(t, path)
			_, err := m.RosterFor(within(t, s.once*3/4), s.trade)
			m.Close()
			if err == nil {
				return
			}
		}
		t.Error("three runs did not get the roster, although each had time for most of it")
	})
}

// Three liars each hold their answers for a different time.
func TestStaggeredLiarsDoNotPutOffAnHonestGateway(t *testing.T) {
	t.Parallel()
	withRoster(t, 4, 100_000, func(t *testing.T, s *rosterSite) {
		s.liars = []pager{endless(1, 40*time.Second), endless(1, 57*time.Second), endless(1, 28*time.Second)}
		s.fetchWithin(t, 50*time.Second)
	})
}

// The liar's pieces match its own head, which bears the true digest. Its log is five times as long as the true one.
func TestAMadeUpHeadOfAFlatRosterOnlySharesTheLink(t *testing.T) {
	t.Parallel()
	for _, kbits := range []int64{300, 100_000} {
		t.Run(fmt.Sprint(kbits), func(t *testing.T) {
			withRosterOf(t, true, 2, kbits, func(t *testing.T, s *rosterSite) {
				forged := *s.served.Roster
				forged.Cards = slices.Repeat(forged.Cards, 5)
				s.forged = member.Serve(&forged)
				own := forged.Digest()
				s.forged.Head = bytes.Replace(s.forged.Head, own[:], s.trade.Roster.Digest[:], 1)
				s.fetchWithin(t, 3*s.once+2*time.Second)
			})
		})
	}
}

func TestAChangeOfMembersCostsAMemberUnder4KB(t *testing.T) {
	t.Parallel()
	for _, flat := range []bool{false, true} {
		t.Run(fmt.Sprint("flat ", flat), func(t *testing.T) {
			withRosterOf(t, flat, 12, 100_000, func(t *testing.T, s *rosterSite) {
				path := filepath.Join(t.TempDir(), "fetched-roster.json")
				m, before := s.open(t, path), s.served.Roster
				if _, err := m.RosterFor(within(t, time.Minute), s.trade); err != nil {
					t.Fatal(err)
				}
				r := &client.Roster{Flat: flat, Ledger: before.Ledger, Number: 2, Earlier: append(before.Earlier, before.Digest()), Gateways: s.listed}
				r.Cards = append(slices.Clone(before.Cards), client.Card{Name: "new", Address: counterparty, Since: 2})
				r.Cards[7].Until = 2
				r.Endorsements = []genesis.Endorsement{genesis.Endorse(readtest.Authority, r.Digest())}
				s.served = member.Serve(r)
				s.carried.Store(0)
				fetched, err := m.RosterFor(within(t, time.Second), &client.Trade{Roster: r.Ref()})
				if err != nil || !slices.Equal(fetched.Cards, r.Cards) || s.carried.Load() > 4000 {
					t.Errorf("after %d bytes: %v", s.carried.Load(), err)
				}
				t.Logf("%d bytes", s.carried.Load())
				if kept, err := client.LoadRoster(path, s.Genesis); err != nil || !kept.Is(r.Ref()) {
					t.Errorf("a roster with other gateways was not kept: %v", err)
				}
			})
		})
	}
}
