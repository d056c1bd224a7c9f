package peer

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// admitsOnly gives one ID the standing of an insider, by whatever key is stored in the result.
func admitsOnly(l *Links, id sign.PublicKey, key *sign.PrivateKey) *atomic.Pointer[sign.PrivateKey] {
	var current atomic.Pointer[sign.PrivateKey]
	current.Store(key)
	l.Admit(func(p Party) Standing {
		if p.ID == id && p.Holds(current.Load().Public()) {
			return Insider
		}
		return Stranger
	})
	return &current
}

func TestRequestsGoOnlyToTheHolderOfTheKey(t *testing.T) {
	client, server, to := pair(t)
	var arrived atomic.Int32
	server.Handle(vote, func(context.Context, Caller, []byte) ([]byte, error) {
		arrived.Add(1)
		return nil, nil
	})
	voting := sign.NewKey()
	dealer, anyone := Addr{Key: to.Key, Address: to.Address, Holds: voting.Public()}, Addr{Key: to.Key, Address: to.Address}

	client.Send(dealer, vote, nil)
	want(t, code.Unauthenticated, errOf(client.Call(t.Context(), dealer, vote, nil)))
	want(t, "", errOf(client.Call(t.Context(), anyone, vote, nil)))
	if arrived.Load() != 1 || client.Up(dealer) || !client.Up(anyone) {
		t.Fatalf("%d requests arrived, and the dealer is up: %v", arrived.Load(), client.Up(dealer))
	}

	server.Show(to.Key, voting)
	eventually(t, "the dealer is up", func() bool { return client.Up(dealer) })
	want(t, "", errOf(client.Call(t.Context(), dealer, vote, nil)))
	if links := len(server.hosted()); links != 1 {
		t.Errorf("a change of keys took %d links", links)
	}
}

func TestStandingEndsWithTheKey(t *testing.T) {
	first, second := sign.NewKey(), sign.NewKey()
	id := first.Public()
	node, _ := start(t, first, "")
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	current := admitsOnly(server, id, first)
	thief, _ := start(t, first, "")
	want(t, "", errOf(node.Call(t.Context(), to, echo, nil)))
	want(t, "", errOf(thief.Call(t.Context(), to, echo, nil)))

	// The node is a block ahead of the server, and has erased the key that the server expects.
	node.Show(id, second)
	want(t, "", errOf(node.Call(t.Context(), to, echo, nil)))

	current.Store(second)
	want(t, "", errOf(node.Call(t.Context(), to, echo, nil)))
	want(t, code.Unauthenticated, errOf(thief.Call(t.Context(), to, echo, nil)))
}

func TestRetiredKeysDisplaceNoLinkThatHasStanding(t *testing.T) {
	retired, current := sign.NewKey(), sign.NewKey()
	node, _ := start(t, retired, "")
	node.Show(retired.Public(), current)
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	admitsOnly(server, retired.Public(), current)
	entered, release := blocks(server, wait)
	survived := make(chan error, 1)
	go func() { survived <- errOf(node.Call(t.Context(), to, wait, nil)) }()
	eventually(t, "the call arrives", func() bool { return entered.Load() == 1 })

	for range 2 * maxStrangers {
		dialAs(t, retired, to)
	}
	eventually(t, "the oldest are evicted", func() bool { return len(server.hosted()) == maxStrangers+1 })
	release()
	want(t, "", <-survived)
}

// A liar's address can lead to an honest server, by a DNS name or a plain TCP relay. The links that
// a client opens to such liars must not displace its real link to that server.
func TestLinksMeantForOthersDisplaceNoRealLink(t *testing.T) {
	for name, meant := range map[string]sign.PublicKey{"a lying node": sign.NewKey().Public(), "a lying seed": {}} {
		t.Run(name, func(t *testing.T) {
			key := sign.NewKey()
			client, _ := start(t, key, "")
			server, to := start(t, sign.NewKey(), "127.0.0.1:0")
			admitsOnly(server, key.Public(), key)
			entered, release := blocks(server, wait)
			survived := make(chan error, 1)
			go func() { survived <- errOf(client.Call(t.Context(), to, wait, nil)) }()
			eventually(t, "the call arrives", func() bool { return entered.Load() == 1 })

			var liar Addr
			for range maxLinksOfKey {
				liar, _ = freezer(t, Addr{Key: meant, Address: to.Address})
				want(t, "", errOf(client.Call(t.Context(), liar, public, nil)))
			}
			release()
			if err := <-survived; err != nil {
				t.Errorf("the real link was closed: %v", err)
			}

			// A change of keys shows none on those links either.
			client.Show(key.Public(), key, sign.NewKey())
			liar, _ = freezer(t, Addr{Key: meant, Address: to.Address})
			want(t, code.Unauthenticated, errOf(client.Call(t.Context(), liar, echo, nil)))
			client.Show(key.Public(), key, sign.NewKey())
			want(t, code.Unauthenticated, errOf(client.Call(t.Context(), liar, echo, nil)))
		})
	}
}

// A nameServer is TCP on which every address leads to the one that was last stored.
type nameServer struct {
	TCP
	leadsTo atomic.Pointer[string]
	dials   atomic.Int32
}

func (s *nameServer) Dial(ctx context.Context, _ string) (net.Conn, error) {
	defer s.dials.Add(1)
	return s.TCP.Dial(ctx, *s.leadsTo.Load())
}

// misled returns a client whose every address leads, for now, to a given server.
func misled(t *testing.T, server *Links) (*Links, *nameServer) {
	names := new(nameServer)
	names.leadsTo.Store(new(server.Address()))
	client, err := New(sign.NewKey(), Options{Sockets: names})
	want(t, "", err)
	t.Cleanup(func() { client.Close() })
	return client, names
}

// A node moves, and its name leads for a while to whoever has its old IP address.
func TestLinksToTheWrongPeerEndOnceTheNameIsRight(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ statesID, keyAsked bool }{
		"another node":                   {keyAsked: true},
		"another node, asked for no key": {},
		"a liar that states the ID":      {statesID: true, keyAsked: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			right, to := start(t, sign.NewKey(), "127.0.0.1:0")
			right.Handle(public, func(context.Context, Caller, []byte) ([]byte, error) { return []byte("right"), nil })
			wrong, _ := start(t, sign.NewKey(), "127.0.0.1:0")
			if c.statesID {
				wrong.Show(to.Key, sign.NewKey())
			}
			client, names := misled(t, wrong)
			anyone := Addr{Key: to.Key, Address: to.Address}
			want(t, "", errOf(client.Call(t.Context(), anyone, public, nil)))
			if c.keyAsked {
				want(t, code.Unauthenticated, errOf(client.Call(t.Context(), to, echo, nil)))
			}

			names.leadsTo.Store(new(right.Address()))
			eventually(t, "the right node answers", func() bool {
				reply, _ := client.Call(t.Context(), anyone, public, nil)
				return (!c.keyAsked || errOf(client.Call(t.Context(), to, echo, nil)) == nil) && string(reply) == "right"
			})
		})
	}
}

// History is fetched from whoever answers at a replaced node's address, however long that takes.
func TestACallToAnHeirOutlastsTheRechecks(t *testing.T) {
	t.Parallel()
	heir, _ := start(t, sign.NewKey(), "127.0.0.1:0")
	entered, release := blocks(heir, wait)
	client, names := misled(t, heir)
	survived := make(chan error, 1)
	go func() {
		survived <- errOf(client.Call(t.Context(), Addr{Key: sign.NewKey().Public(), Address: heir.Address()}, wait, nil))
	}()
	eventually(t, "one recheck is over and the next has begun", func() bool { return entered.Load() == 1 && names.dials.Load() >= 3 })
	release()
	want(t, "", <-survived)
}

// A node that is starting listens before it states its ID.
func TestKeysAreShownOnceThePeerStatesItsID(t *testing.T) {
	key, serverKey, id := sign.NewKey(), sign.NewKey(), sign.NewKey().Public()
	client, _ := start(t, key, "")
	server, _ := start(t, serverKey, "127.0.0.1:0")
	admitsOnly(server, key.Public(), key)
	to := Addr{Key: id, Address: server.Address()}
	want(t, code.Unauthenticated, errOf(client.Call(t.Context(), to, echo, nil)))
	server.Show(id, serverKey)
	eventually(t, "the client has standing", func() bool { return errOf(client.Call(t.Context(), to, echo, nil)) == nil })
	if links := len(server.hosted()); links != 1 {
		t.Errorf("it took %d links", links)
	}
}

// A request is judged before Admit is set, waits for a lock, and is served afterwards. Its
// sender has proved no key, so it must not be served under the ID that it has merely stated.
func TestARequestThatCrossesAdmitIsAStrangers(t *testing.T) {
	key := sign.NewKey()
	server, err := New(key, Options{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	server.Handle(vote, func(_ context.Context, from Caller, _ []byte) ([]byte, error) {
		t.Errorf("a method that is closed to strangers was served under an unproven ID, with standing %d", from.Standing)
		return nil, nil
	})
	stranger, _ := start(t, sign.NewKey(), "")
	to, gateway := Addr{Key: key.Public(), Address: server.Address()}, sign.NewKey().Public()
	want(t, code.Unauthenticated, errOf(stranger.Call(t.Context(), to, vote, nil)))

	server.door.Lock() // as whenever another link is accepted, ends, or changes its ID
	stranger.Show(gateway)
	done := make(chan error, 1)
	go func() { done <- errOf(stranger.Call(t.Context(), to, vote, nil)) }()
	g := server.hosted()[0]
	eventually(t, "the ID is heard", func() bool { return g.other.Load().ID == gateway })
	eventually(t, "the request is being judged", g.busy.Load)
	time.Sleep(100 * time.Millisecond)
	server.Admit(func(Party) Standing { return Stranger })
	server.door.Unlock()
	want(t, code.Unauthenticated, <-done)
}

func TestAProofHoldsOnlyWhereItWasMade(t *testing.T) {
	key := sign.NewKey()
	keys, id := []sign.PrivateKey{*key}, key.Public()
	server, to := start(t, key, "127.0.0.1:0")
	admitsOnly(server, id, key)
	elsewhere, _ := bindingOf(dialTLS(t, to), true)

	for name, forge := range map[string]func(here binding, servers introduction) introduction{
		"another link's": func(binding, introduction) introduction { return elsewhere.introduce(id, keys, introduction{}) },
		"the server's":   func(_ binding, servers introduction) introduction { return servers },
		"another ID's": func(here binding, _ introduction) introduction {
			return introduction{id, here.introduce(sign.PublicKey{1}, keys, introduction{}).proofs}
		},
	} {
		conn := dialTLS(t, to)
		here, _ := bindingOf(conn, true)
		servers, err := exchange(conn, introduction{})
		if err != nil {
			t.Fatal(err)
		}
		payload := wire.Marshal(new(forge(here, servers)))
		frames := append(header{kind: kindIntroduction, size: uint32(len(payload))}.append(nil), payload...)
		conn.Write(header{kind: kindCall, method: echo.ID}.append(frames))
		if h, err := next(conn); err == nil && h.kind != kindRefusal {
			t.Errorf("%s proof was taken", name)
		}
		io.Copy(io.Discard, conn) // returns when the server closes the link
	}
}

// Keys change while links are being dialled. Whichever comes first, each end hears the last.
func TestNoIntroductionIsLostInAHandshake(t *testing.T) {
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	server.Handle(vote, func(context.Context, Caller, []byte) ([]byte, error) { return nil, nil })
	for range 100 {
		client, _ := start(t, sign.NewKey(), "")
		id, key := sign.NewKey().Public(), sign.NewKey()
		admitsOnly(server, id, key)
		client.Up(to)
		for range rand.IntN(20) {
			server.Show(to.Key, sign.NewKey())
			client.Show(id, sign.NewKey())
		}
		server.Show(to.Key, key)
		client.Show(id, key)
		to.Holds = key.Public()
		eventually(t, "the server's last key is heard", func() bool { return client.Up(to) })
		want(t, "", errOf(client.Call(t.Context(), to, vote, nil)))
		client.Close()
	}
}

func FuzzIntroduction(f *testing.F) {
	wiretest.Fuzz(f, func(t *testing.T, m *introduction) {
		if len(wire.Marshal(m)) > maxIntroduction {
			t.Error("it decodes, but is too long to send")
		}
	}, &introduction{proofs: make([]proof, MaxShown)})
}

// A starting node cannot tell which IDs are true, and anyone can state a new one on each link.
func TestAStartingNodeKeepsOnlySoManyLinks(t *testing.T) {
	t.Parallel()
	key := sign.NewKey()
	server, err := New(key, Options{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	for range maxWhileStarting + maxStrangers {
		conn := dialRaw(t, Addr{Address: server.Address()})
		conn.Write(header{kind: kindPing}.append(nil))
		if _, err := next(conn); err != nil {
			t.Fatal(err)
		}
	}
	open := slices.DeleteFunc(slices.Clone(server.hosted()), func(g *guest) bool { return g.ctx.Err() != nil })
	if len(open) > maxWhileStarting {
		t.Errorf("the starting node keeps %d links", len(open))
	}
}

// Every node of an idle ledger asks its seeds now and then, and is a stranger there. If those
// that are put out came back unasked, they would keep putting out each other and everyone else.
func TestThoseWhoHaveAskedASeedDoNotCrowdIt(t *testing.T) {
	t.Parallel()
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	server.Admit(func(Party) Standing { return Stranger })
	seed := Addr{Address: to.Address}
	var nodes []*Links
	for range 3 * maxStrangers {
		node, _ := start(t, sign.NewKey(), "")
		eventually(t, "the seed answers", func() bool { return errOf(node.Call(t.Context(), seed, public, nil)) == nil })
		nodes = append(nodes, node)
	}

	slow := Method{ID: 5, Name: "slow", Lane: Fetch, MaxReply: 1, Public: true}
	_, release := blocks(server, slow)
	time.AfterFunc(2*maxBackoff, release)
	auditor, _ := start(t, sign.NewKey(), "")
	if _, err := auditor.Call(t.Context(), seed, slow, nil); err != nil {
		t.Fatalf("the auditor was put out: %v", err)
	}
	eventually(t, "a node that was put out is answered again", func() bool { return errOf(nodes[0].Call(t.Context(), seed, public, nil)) == nil })
}

// Only so many links are strangers', which bounds a queue for a public method that has no reply.
// A standby must not join that queue as a stranger, and then free the link's place by proving its key.
func TestProvingAKeyLeavesNoStrangersMessageWaiting(t *testing.T) {
	server, to := start(t, sign.NewKey(), "127.0.0.1:0")
	server.Admit(func(p Party) Standing { return map[bool]Standing{true: Outsider}[p.Holds(p.ID)] })
	decree := Method{ID: 5, Name: "decree", Lane: Bulk, Public: true}
	var waiting sync.Map
	server.Handle(decree, func(ctx context.Context, _ Caller, _ []byte) ([]byte, error) {
		waiting.Store(ctx, true)
		<-ctx.Done()
		return nil, nil
	})
	count := func() (all, open int) {
		for ctx := range waiting.Range {
			if all++; ctx.(context.Context).Err() == nil {
				open++
			}
		}
		return all, open
	}
	for range 2 * maxStrangers {
		key, conn := sign.NewKey(), dialTLS(t, to)
		if _, err := exchange(conn, introduction{}); err != nil {
			t.Fatal(err)
		}
		var frames []byte
		for call := range uint32(forStrangers.calls) {
			frames = header{kind: kindCall, method: decree.ID, call: call}.append(frames)
		}
		here, _ := bindingOf(conn, true)
		proof := wire.Marshal(new(here.introduce(key.Public(), []sign.PrivateKey{*key}, introduction{})))
		frames = append(header{kind: kindIntroduction, size: uint32(len(proof))}.append(frames), proof...)
		before, _ := count()
		conn.Write(header{kind: kindMessage, method: echo.ID}.append(frames)) // which has the link judged again
		eventually(t, "a call arrives", func() bool { all, _ := count(); return all > before })
	}
	if _, open := count(); open > maxStrangers {
		t.Errorf("%d requests of strangers are waiting", open)
	}
}
