//go:build typescript

// The build tag typescript adds the tests of the second client. They need Node, and a plain `go test` should need
// only Go. `make test` sets the tag. See journal/typescript.md.

// These tests drive the client in clients/typescript, which must be built: run
// `make test-typescript`. Here it meets the same liars as the Go client does.

package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/profiles"
)

const typescriptDir = "../clients/typescript"

// A script is test/driver.ts, running. It keeps one member for each profile.
type script struct {
	*testing.T
	in  *json.Encoder
	out *json.Decoder
}

// A task is one call for a script to make.
type task struct {
	StopFile string `json:"stopFile,omitempty"` // whose making aborts the call

	Profile    string          `json:"profile"`
	Verb       string          `json:"verb"`
	Key        string          `json:"key,omitempty"`
	To         string          `json:"to,omitempty"`
	Body       []byte          `json:"body,omitempty"`
	Draft      []byte          `json:"draft,omitempty"`
	ID         client.ID       `json:"id"`
	Receipt    json.RawMessage `json:"receipt,omitempty"`
	Road       string          `json:"road,omitempty"`
	TimeoutMs  int64           `json:"timeoutMs,omitempty"`
	PatienceMs int64           `json:"patienceMs,omitempty"`
	NoRoster   bool            `json:"noRoster,omitempty"`
	Terms      *deal.Terms     `json:"terms,omitempty"`
	Offer      *deal.Offer     `json:"offer,omitempty"`

	Cursor      string `json:"cursor,omitempty"`
	ReadExpired bool   `json:"readExpired,omitempty"`
}

type reply struct {
	Code            code.Code
	Message, Author string
	Key             string
	ID              client.ID
	Repeated        bool
	Body, Draft     []byte
	Receipt, Offer  json.RawMessage
	Verdict         verdict
	News            news
}

func newScript(t *testing.T) *script {
	cmd := exec.CommandContext(t.Context(), "node", typescriptDir+"/dist/test/driver.js")
	cmd.Stderr = t.Output()
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	return &script{t, json.NewEncoder(in), json.NewDecoder(out)}
}

func must(t *testing.T, errs ...error) {
	if t.Helper(); errors.Join(errs...) != nil {
		t.Fatal(errors.Join(errs...))
	}
}

// expect makes a call, which must end in the given code, or succeed if that is empty.
func (s *script) expect(want code.Code, r task) reply {
	s.Helper()
	got := s.call(r)
	if got.Code != want {
		s.Fatalf("%s by road %q: got %q, want %q", r.Verb, r.Road, got.Message, want)
	}
	return got
}

func (s *script) call(r task) (got reply) {
	s.Helper()
	must(s.T, s.in.Encode(r), s.out.Decode(&got))
	return got
}

// saves makes a call, and has Go verify the receipt that it gives.
func (s *script) saves(g *client.Genesis, r task) *client.Receipt {
	s.Helper()
	receipt, err := client.VerifyReceipt(g, s.expect("", r).Receipt)
	must(s.T, err)
	return receipt
}

func (s *script) reads(profile string, id client.ID, road string, want []byte) reply {
	s.Helper()
	got := s.expect("", task{Profile: profile, Verb: "read", ID: id, Road: road})
	if !bytes.Equal(got.Body, want) {
		s.Fatalf("road %q gave another trade", road)
	}
	return got
}

// The seeds of readtest's members.
const ann, bob, settlement, stranger = 1, 2, 3, 5

// profile makes a new one, so its member has learned nothing yet.
func (s *site) profile(t *testing.T, seed byte, gateways ...*fake) string {
	dir := t.TempDir()
	roster := &client.Roster{Ledger: s.Genesis.ID(), Cards: []client.Card{
		{Name: "ann", Address: readtest.Author.Address()}, {Name: "bob", Address: counterparty},
	}}
	for _, g := range gateways {
		roster.Gateways = append(roster.Gateways, g.Gateway)
	}
	roster.Endorsements = []genesis.Endorsement{genesis.Endorse(readtest.Authority, roster.Digest())}
	_, err := profiles.Create(dir, [32]byte{seed}, "genesis", "roster")
	must(t, err, roster.Save(filepath.Join(dir, "roster")), os.WriteFile(filepath.Join(dir, "genesis"), s.Genesis.JSON(), 0o600))
	return dir
}

func scripted(t *testing.T, n quorum.Size) (*site, *script) {
	t.Parallel()
	return newSite(t, n), newScript(t)
}

// inARow returns count seats.
func inARow(from, count int) quorum.Seats { return quorum.Size(count).All() << from }

// asked returns the rungs that were climbed since it was last called.
func asked(w *readtest.World) (rungs []string) {
	for _, q := range w.Queries() {
		if q.Secret == read.Confirmation { // which is no part of the ladder
			continue
		}
		rungs = append(rungs, []string{"-", "keys", "vault", "proven"}[q.Secret]+"+"+[]string{"-", "pieces", "runs", "columns"}[q.Text])
	}
	return slices.Compact(rungs)
}

func TestTypeScriptStaysOnTheFirstRung(t *testing.T) {
	s, ts := scripted(t, 64)
	r := ts.saves(s.Genesis, task{Profile: s.profile(t, ann, s.good), Verb: "submit", To: "bob", Body: body})
	check := func(profile, road string, want ...string) {
		t.Helper()
		if got, rungs := ts.reads(profile, r.ID, road, body), asked(s.World); got.Author != "ann" || !slices.Equal(rungs, want) {
			t.Errorf("road %q: a trade of %q, by %q", road, got.Author, rungs)
		}
	}
	for _, who := range []byte{ann, bob, settlement} {
		profile := s.profile(t, who, s.good)
		check(profile, "any", "keys+pieces")
		check(profile, "vault", "vault+pieces")
	}
	s.Handover()
	profile := s.profile(t, bob, s.good)
	check(profile, "any", "keys+pieces")
	s.Break(readtest.Faults{Erased: 1})
	check(profile, "any", "keys+pieces", "vault+pieces")
	check(profile, "any", "keys+pieces", "vault+pieces") // what one read found must not mark the next

	// The ex-dealers are not asked first once their grace must be over, but they are if the new ones give no share.
	r = ts.saves(s.Genesis, task{Profile: s.profile(t, ann, s.good), Verb: "submit", To: "bob", Body: body})
	s.HandoverAgo(time.Minute)
	check(s.profile(t, bob, s.good), "any", "vault+pieces")
	s.good.set(vice{read: func(q *read.Query) *api.ReadResponse {
		if q.Epoch == r.Epoch || q.Secret == read.Confirmation {
			return nil
		}
		return new(api.ReadResponse)
	}})
	check(s.profile(t, bob, s.good), "any", "keys+pieces")

	// Their word alone is not enough, since a thief of their keys could give it.
	s.good.set(vice{read: func(q *read.Query) *api.ReadResponse {
		if q.Epoch == r.Epoch {
			return nil
		}
		return new(api.ReadResponse)
	}})
	ts.expect(code.Unavailable, task{Profile: s.profile(t, bob, s.good), Verb: "read", ID: r.ID, TimeoutMs: 2000})
}

// A bare threshold of honest dealers is up, and the liars always answer first.
func TestTypeScriptLiarsCostOnlyTime(t *testing.T) {
	liars := maps.Clone(readtest.Liars)
	liars["medley"] = readtest.Medley
	for name, lie := range liars {
		sizes := []quorum.Size{4, 7}
		if name == "medley" {
			sizes = []quorum.Size{64}
		}
		for _, n := range sizes {
			t.Run(fmt.Sprint(n, " ", name), func(t *testing.T) {
				s, ts := scripted(t, n)
				drafts, _ := s.Trade(11, 700)
				s.Break(readtest.Faults{Liars: inARow(1, n.Faulty()), Lie: lie, Down: inARow(1+n.Faulty(), n.Faulty())})
				for _, road := range []string{"any", "vault"} {
					ts.reads(s.profile(t, bob, s.good), drafts[9].ID(), road, drafts[9].Body)
				}
			})
		}
	}
}

func TestTypeScriptAvoidsLiars(t *testing.T) {
	s, ts := scripted(t, 7)
	drafts, _ := s.Trade(1, 100)
	for _, name := range []string{"wrong shares", "wrong text", "wrong unless proven"} {
		for road, want := range map[string]string{"any": "keys+pieces", "vault": "vault+pieces"} {
			s.Break(readtest.Faults{Liars: inARow(2, 2), Lie: readtest.Liars[name]})
			profile := s.profile(t, settlement, s.good)
			ts.reads(profile, drafts[0].ID(), road, drafts[0].Body)
			first := asked(s.World)
			ts.reads(profile, drafts[0].ID(), road, drafts[0].Body)
			if second := asked(s.World); len(first) < 2 || !slices.Equal(second, []string{want}) {
				t.Errorf("%s: asked for %q, and then for %q", name, first, second)
			}
		}
	}
}

// The liars answer first unless they are avoided, so a read that avoided them would stay on the first rung.
func TestTypeScriptCannotBeMarked(t *testing.T) {
	s, ts := scripted(t, 7)
	drafts, _ := s.Trade(2, 100)
	s.Break(readtest.Faults{Liars: inARow(2, 2), Lie: readtest.WrongShares})
	profile := s.profile(t, bob, s.good)
	for _, d := range drafts {
		ts.reads(profile, d.ID(), "any", d.Body)
		if rungs := asked(s.World); !slices.Equal(rungs, []string{"keys+pieces", "proven+runs"}) {
			t.Errorf("asked for %q", rungs)
		}
	}
}

func TestTypeScriptForgedColumnRoots(t *testing.T) {
	forged := inARow(5, 2)
	for name, f := range map[string]readtest.Faults{
		"of honest dealers": {Down: inARow(1, 4)},
		"of liars":          {Down: inARow(3, 2), Liars: forged, Lie: func(*read.Query, *read.Holding, *read.Disclosure) {}},
	} {
		t.Run(name, func(t *testing.T) {
			s, ts := scripted(t, 7)
			s.Break(f)
			d := s.Draft(3000)
			_, err := s.Save(forged, s.Splitter().Split(s.Draft(300)), s.Splitter().Split(d))
			must(t, err)
			ts.reads(s.profile(t, ann, s.good), d.ID(), "any", d.Body)
			ts.reads(s.profile(t, ann, s.good), d.ID(), "vault", d.Body)
		})
	}
}

// Every reader must reach the verdict that Go's does: see TestCheatingAuthors in internal/protocol/read.
func TestTypeScriptCheatingAuthors(t *testing.T) {
	s, ts := scripted(t, 4)
	verdict := func(want code.Code, split *share.Split, down quorum.Seats, lie func(*readtest.Block) readtest.Liar) {
		t.Helper()
		b, err := s.Save(0, split)
		must(t, err)
		for _, f := range []readtest.Faults{{}, {Liars: 1, Lie: lie(b), Down: down}} {
			s.Break(f)
			for _, road := range []string{"any", "vault"} {
				ts.expect(want, task{Profile: s.profile(t, bob, s.good), Verb: "read", ID: split.Commitment.ID(), Road: road})
			}
		}
	}

	// A polynomial of its own: nobody can redo the split.
	own := s.Splitter().Deal(s.Draft(100))
	own.F[1] = group.RandomScalar(rand.Reader)
	own.F.AtSeats(own.KeyShares)
	verdict(code.MalformedTrade, s.Splitter().Seal(own), 0, func(*readtest.Block) readtest.Liar { return readtest.WrongShares })

	// A hidden debt: the counterparty's tag is junk.
	hidden := s.Draft(100)
	hidden.Readers[1][0]++
	hidden.Sign(readtest.Author, s.Genesis.ID())
	_, err := s.Save(0, s.Splitter().Split(hidden))
	must(t, err)
	ts.expect(code.MalformedTrade, task{Profile: s.profile(t, settlement, s.good), Verb: "read", ID: hidden.ID()})

	// It saves junk, and a liar hands out the pieces of a ciphertext that opens.
	draft := s.Draft(100)
	junk := s.Splitter().Deal(draft)
	rand.Read(junk.Ciphertext)
	verdict(code.MalformedTrade, s.Splitter().Seal(junk), 0, func(*readtest.Block) readtest.Liar {
		return func(q *read.Query, _ *read.Holding, d *read.Disclosure) {
			if q.Text == read.Pieces {
				d.Pieces = nil
				for _, other := range s.Splitter().Shares(draft) {
					d.Pieces = append(d.Pieces, read.Piece{Seat: other.Seat, Bare: other.Piece})
				}
			}
		}
	})

	// It encrypts under another point than r·X, and a liar steers the bare vault
	// shares there. Seats 0 and 1 interpolate as 2·x₀ − x₁.
	steered, fake := s.Draft(100), group.HashToScalar(digest.Query)
	sp, err := share.NewSplitter(s.Splitter().Scope(), sharetest.Public(fake), s.Verifier.Latest().AuditKey(), s.Verifier.Latest().DeliveryKeys())
	must(t, err)
	verdict(code.MalformedTrade, sp.Split(steered), inARow(2, 2), func(b *readtest.Block) readtest.Liar {
		var x0, half group.Scalar
		x0.Add(&fake, &s.Holding(b, 1, 1).Vault.Secret).Mul(&x0, half.Invert(new(group.ScalarOf(2))))
		return func(q *read.Query, _ *read.Holding, d *read.Disclosure) {
			if q.Secret == read.VaultShares {
				d.Parts[0].Share = sharetest.Times(x0, steered.R)
			}
		}
	})
}

func TestTypeScriptBelievesOnlyAProvenAbsence(t *testing.T) {
	s, ts := scripted(t, 7)
	drafts, _ := s.Trade(1, 100)
	for _, v := range falseDenials(s) {
		s.bad.set(v)
		ts.expect(code.Unavailable, task{Profile: s.profile(t, bob, s.bad), Verb: "read", ID: drafts[0].ID(), TimeoutMs: 500})
	}
}

func TestTypeScriptRefusals(t *testing.T) {
	s, ts := scripted(t, 7)
	drafts, _ := s.Trade(1, 100)
	id := drafts[0].ID()
	ts.expect(code.UnknownID, task{Profile: s.profile(t, bob, s.good, s.bad), Verb: "read"})
	ts.expect(code.NotAuthorized, task{Profile: s.profile(t, stranger, s.good), Verb: "read", ID: id})
	s.Break(readtest.Faults{Down: inARow(0, 2)})
	ts.expect(code.NotAuthorized, task{Profile: s.profile(t, stranger, s.good), Verb: "read", ID: id})

	// Less than a quorum that is sure proves no refusal, least of all to the holder of a new grant.
	unconfirmed := func(f readtest.Faults) {
		t.Helper()
		s.Break(f)
		ts.expect(code.Unconfirmed, task{Profile: s.profile(t, stranger, s.good), Verb: "read", ID: id})
	}
	unconfirmed(readtest.Faults{Down: inARow(0, 4)})
	unconfirmed(readtest.Faults{Down: inARow(0, 2), Unsure: inARow(2, 1)})
	s.Grant(readtest.Stranger, 1)
	unconfirmed(readtest.Faults{Down: inARow(0, 3), Liars: inARow(3, 2), Lie: readtest.Liars["denies"], Unaware: inARow(5, 2)})
	s.Break(readtest.Faults{Liars: inARow(3, 2), Lie: readtest.Liars["denies"], Unaware: inARow(5, 2)})
	ts.reads(s.profile(t, stranger, s.good), id, "any", drafts[0].Body)

	// Too few are honest to rebuild the trade, and too few deny it to be believed.
	s.Break(readtest.Faults{Down: inARow(0, 3), Liars: inARow(3, 2), Lie: readtest.Liars["denies"]})
	ts.expect(code.Unavailable, task{Profile: s.profile(t, bob, s.good), Verb: "read", ID: id, TimeoutMs: brief.Milliseconds()})

	s.Break(readtest.Faults{}) // a member sends no split until a quorum has proved the tip
	s.bad.set(vice{receipt: func([]byte) ([]byte, error) { return nil, code.UnknownMember.Errorf("who?") }})
	if got := ts.expect(code.UnknownMember, task{Profile: s.profile(t, ann, s.bad), Verb: "submit", To: "bob", Body: body}); got.Draft == nil {
		t.Error("a trade that a gateway saved and then refused is not called pending")
	}

	profile := s.profile(t, ann, s.good)
	path := filepath.Join(profile, "roster")
	roster, err := os.ReadFile(path)
	must(t, err, os.WriteFile(path, bytes.Replace(roster, []byte(`"bob"`), []byte(`"eve"`), 1), 0o600))
	ts.expect(code.BadConfig, task{Profile: profile, Verb: "prepare", To: "eve", Body: body})
}

// The forger is the only gateway, so the read can end in nothing but its deadline.
func TestTypeScriptTakesNoForgedRefusal(t *testing.T) {
	s, ts := scripted(t, 4)
	drafts, _ := s.Trade(1, 300)
	profile := s.profile(t, bob, s.bad)
	ts.reads(profile, drafts[0].ID(), "any", drafts[0].Body)
	for guess := range 4 {
		attempts := s.forgeRefusals(drafts[0], guess)
		stop, ctx := filepath.Join(t.TempDir(), "stop"), t.Context()
		go func() { // the read has two seconds from the first forgery, however long it takes to get there
			for attempts.Load() == 0 && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(2 * time.Second)
			os.WriteFile(stop, nil, 0o600)
		}()
		ts.expect(code.Unavailable, task{Profile: profile, Verb: "read", ID: drafts[0].ID(), TimeoutMs: ample.Milliseconds(), StopFile: stop})
		if attempts.Load() == 0 {
			t.Error("the forger was never asked")
		}
	}
}

func TestTypeScriptRefusesADamagedDraft(t *testing.T) {
	s, ts := scripted(t, 4)
	profile := s.profile(t, ann, s.good)
	draft := ts.expect("", task{Profile: profile, Verb: "prepare", To: "bob", Body: body}).Draft
	draft[len(draft)-1] ^= 1
	ts.expect(code.Malformed, task{Profile: profile, Verb: "save", Draft: draft})
}

func TestTypeScriptRefusesAnExposedKey(t *testing.T) {
	s, ts := scripted(t, 4)
	profile := s.profile(t, ann, s.good)
	must(t, os.Chmod(filepath.Join(profile, "key"), 0o644))
	ts.expect(code.BadConfig, task{Profile: profile, Verb: "prepare", To: "bob", Body: body})
}

func TestTypeScriptNamesAGapOnlyIfEveryGatewayFails(t *testing.T) {
	s, ts := scripted(t, 4)
	drafts, _ := s.Trade(1, 300)
	s.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	hiding := vice{relays: func(*read.Query) quorum.Seats { return 1 }}
	s.bad.set(hiding)
	for s.bad.count(api.GatewayServiceReadProcedure) == 0 { // a new member starts at a random gateway
		ts.reads(s.profile(t, bob, s.bad, s.good), drafts[0].ID(), "any", drafts[0].Body)
	}
	s.good.set(hiding)
	ts.expect(code.WrittenOff, task{Profile: s.profile(t, bob, s.bad, s.good), Verb: "read", ID: drafts[0].ID()})
}

func TestTypeScriptFailsOver(t *testing.T) {
	for name, v := range map[string]func(*site) vice{
		"silent":      func(*site) vice { return hung },
		"unavailable": func(*site) vice { return refusing(code.Unavailable.Errorf("no")) },
		"denies all":  func(*site) vice { return refusing(code.UnknownMember.Errorf("who?")) },
		"forges receipts": func(*site) vice {
			return vice{receipt: func(r []byte) ([]byte, error) { r[len(r)-10] ^= 1; return r, nil }}
		},
		"sends another's receipt": func(s *site) vice {
			other, _ := s.Trade(1, 10)
			return vice{receipt: func([]byte) ([]byte, error) { return s.Receipt(other[0].ID()) }}
		},
		"forges committees": func(*site) vice { return forgesCommittees },
	} {
		t.Run(name, func(t *testing.T) {
			s, ts := scripted(t, 4)
			s.bad.set(v(s))
			alone := code.Unavailable
			switch name {
			case "denies all":
				alone = code.UnknownMember
			case "forges committees":
				alone = code.BadCommittee
			}
			ts.expect(alone, task{Profile: s.profile(t, ann, s.bad), Verb: "submit", To: "bob", Body: body, TimeoutMs: brief.Milliseconds()})

			before := s.bad.count(committees)
			s.good.set(vice{gate: func(context.Context, string) error { // so that the bad one has its turn
				if s.bad.count(committees) == before {
					return code.Unavailable.Errorf("after you")
				}
				return nil
			}})
			profile := s.profile(t, ann, s.bad, s.good)
			r := ts.saves(s.Genesis, task{Profile: profile, Verb: "submit", To: "bob", Body: body, PatienceMs: patience.Milliseconds()})
			ts.reads(profile, r.ID, "any", body)
		})
	}
}

func TestTypeScriptWaitsAsTold(t *testing.T) {
	s, ts := scripted(t, 4)
	const wait = 700 * time.Millisecond
	var told atomic.Pointer[time.Time]
	s.good.set(vice{gate: func(_ context.Context, procedure string) error {
		if procedure != submits {
			return nil
		} else if told.CompareAndSwap(nil, new(time.Now())) {
			return code.Overloaded.After(wait, "later")
		} else if waited := time.Since(*told.Load()); waited < wait {
			t.Errorf("came back after %v", waited)
		}
		return nil
	}})
	ts.saves(s.Genesis, task{Profile: s.profile(t, ann, s.good), Verb: "submit", To: "bob", Body: body})
}

func TestTypeScriptSettlesATradeInDoubt(t *testing.T) {
	s, ts := scripted(t, 4)
	profile := s.profile(t, ann, s.bad)
	first := ts.saves(s.Genesis, task{Profile: profile, Verb: "submit", To: "bob", Body: body})
	s.bad.set(vice{receipt: func([]byte) ([]byte, error) { return nil, code.Unavailable.Errorf("lost") }})
	pending := ts.expect(code.Unavailable, task{Profile: profile, Verb: "submit", To: "bob", Body: body, TimeoutMs: brief.Milliseconds()})
	s.bad.set(vice{})
	for range 3 {
		s.Handover()
	}
	if r := ts.saves(s.Genesis, task{Profile: profile, Verb: "save", Draft: pending.Draft}); r.Position != first.Position+1 {
		t.Errorf("saved at position %d", r.Position)
	}
	if r := ts.saves(s.Genesis, task{Profile: profile, Verb: "submit", To: "bob", Body: body}); r.Position != first.Position+2 || r.Epoch != 4 {
		t.Errorf("the next trade is at position %d of epoch %d", r.Position, r.Epoch)
	}
}

func TestTypeScriptTakesNoReceiptFromBeforeItsTradeWasMade(t *testing.T) {
	s, ts := scripted(t, 4)
	s.Handover()
	submit := task{Profile: s.profile(t, ann, s.bad), Verb: "submit", To: "bob", Body: body}
	ts.expect("", submit) // which pins the member to epoch 2
	var forged atomic.Bool
	s.bad.set(vice{receipt: func(genuine []byte) ([]byte, error) {
		if forged.Swap(true) {
			return genuine, nil
		}
		return s.backdates().receipt(genuine)
	}})
	if r := ts.saves(s.Genesis, submit); r.Epoch != 2 {
		t.Errorf("it took a receipt of epoch %d", r.Epoch)
	}
}

func TestTypeScriptPinsTheGatewaysKey(t *testing.T) {
	s, ts := scripted(t, 4)
	s.bad.Key = sign.NewKey().Public()
	got := ts.expect(code.Unavailable, task{Profile: s.profile(t, ann, s.bad), Verb: "lookup", TimeoutMs: brief.Milliseconds()})
	if s.bad.count(committees) > 0 || !bytes.Contains([]byte(got.Message), []byte("does not hold the gateway's key")) {
		t.Errorf("spoke to an impostor: %s", got.Message)
	}
}

func TestTypeScriptFetchesACommitteeOnceForManyTrades(t *testing.T) {
	s, ts := scripted(t, 4)
	ts.saves(s.Genesis, task{Profile: s.profile(t, ann, s.good), Verb: "burst", To: "bob", Body: body})
	if got := s.good.count(committees); got != 1 {
		t.Errorf("%d fetches for eight trades", got)
	}
}
