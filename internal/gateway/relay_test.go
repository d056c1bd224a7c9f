package gateway

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

func TestLookup(t *testing.T) { simulate(t, 64, testLookup) }

func testLookup(t *testing.T, r *rig) {
	id, position := r.trade(0)
	r.trade(0)
	r.handOver()
	fresh := r.startGateway()
	found := func() {
		t.Helper()
		got, err := r.lookup(fresh, id)
		if r.must(err); got != position {
			t.Fatalf("position %d, want %d", got, position)
		}
	}
	unknown := func(want code.Code) {
		t.Helper()
		_, err := r.lookup(fresh, share.ID{1})
		r.want(want, err)
	}
	for _, m := range []mood{refusing, forging, dead} {
		r.set(m, seats(0, 21)...)
		found()
		unknown(code.UnknownID)
	}
	r.set(dead, seats(0, 42)...)
	found()
	unknown(code.Unavailable)

	// The liars and one dealer that is behind must not make a saved trade unknown.
	r.set(refusing, seats(42, 64)...)
	_, err := r.lookup(fresh, id)
	r.want(code.Unavailable, err)
}

// A gateway gives up on dealers that are silent for 300 ms, as honest ones can be on a busy machine.
func TestRead(t *testing.T) { simulate(t, 10, testRead) }

func testRead(t *testing.T, r *rig) {
	ask := func(epoch uint64, want uint32, avoid quorum.Seats) (answered quorum.Seats, err error) {
		answers, err := r.client.Read(r.ctx, r.as(0), &api.ReadRequest{Query: wire.Marshal(&read.Query{Epoch: epoch}), Want: want, Avoid: uint64(avoid)})
		for _, a := range answers {
			if answered.Add(int(a.Seat)); a.Answer[0] != byte(a.Seat) {
				t.Errorf("the answer of seat %d is credited to seat %d", a.Answer[0], a.Seat)
			}
		}
		return answered, err
	}
	var used quorum.Seats
	// The choice of dealers changes only at a survey, so this takes a few of those.
	for reads := 0; reads < 200 || used != 0b11_1111_1110; reads++ {
		answered, err := ask(1, 4, 0b1)
		if used |= answered; err != nil || answered.Len() != 4 || used.Has(0) {
			t.Fatalf("%d answers, and the seats asked so far were %010b: %v", answered.Len(), used, err)
		}
		time.Sleep(5 * time.Millisecond) // a read takes no simulated time
	}

	r.set(dead, 0, 1, 2)
	r.set(paused, 3, 4, 5)
	if answered, err := ask(1, 4, 0); answered != 0b11_1100_0000 {
		t.Errorf("got the answers of %010b: %v", answered, err)
	}
	if answered, err := ask(1, 4, 0b10_0000_0000); answered != 0b01_1100_0000 || err != nil {
		t.Errorf("with too few left, got the answers of %010b: %v", answered, err)
	}
	_, err := ask(1, 11, 0)
	r.want(code.Malformed, err)

	r.set(honest, seats(0, 10)...)
	r.handOver()
	r.handOver()
	r.until(r.client, "epoch 3 sits", func(s *api.StatusResponse) bool { return s.Epoch == 3 })
	for epoch, want := range map[uint64]code.Code{1: code.StaleEpoch, 2: "", 3: "", 4: code.Unavailable} {
		answered, err := ask(epoch, 4, 0)
		if r.want(want, err); err == nil && answered.Len() != 4 {
			t.Errorf("epoch %d: %d answers", epoch, answered.Len())
		}
	}
}

// A reader must hear that the grace is over, and not wait for ex-dealers that keep silent.
func TestReadAfterTheGrace(t *testing.T) { simulate(t, 10, testReadAfterTheGrace) }

func testReadAfterTheGrace(t *testing.T, r *rig) {
	r.handOver()
	r.until(r.client, "epoch 2 sits", func(s *api.StatusResponse) bool { return s.Epoch == 2 })
	ask := func() ([]*api.Answer, error) {
		return r.client.Read(r.ctx, r.as(0), &api.ReadRequest{Query: wire.Marshal(&read.Query{Epoch: 1}), Want: 7})
	}
	r.set(retired, 0, 1, 2) // they may all be lying
	if answers, err := ask(); len(answers) != 7 {
		t.Errorf("%d answers: %v", len(answers), err)
	}
	r.set(retired, seats(0, 7)...)
	r.set(paused, 7, 8, 9)
	_, err := ask()
	r.want(code.StaleEpoch, err)
}

// Ex-dealers that missed the seal of their closing block would serve a grant that has since been revoked.
func TestExDealersAreToldThatTheirEpochHasClosed(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		ask := func() ([]*api.Answer, error) {
			return r.client.Read(r.ctx, r.as(0), &api.ReadRequest{Query: wire.Marshal(&read.Query{Epoch: 1}), Want: 2})
		}
		r.set(unaware, seats(0, 4)...)
		if answers, err := ask(); len(answers) != 2 {
			t.Errorf("%d sitting dealers answered: %v", len(answers), err)
		}
		r.handOver()
		r.until(r.client, "epoch 2 sits", func(s *api.StatusResponse) bool { return s.Epoch == 2 })
		_, err := ask()
		r.want(code.StaleEpoch, err)
	})
}

func TestBlocks(t *testing.T) {
	r := newRig(t, 4)
	r.set(forging, 0)
	var ids []share.ID
	var late *api.Client // has not seen the first blocks, and makes none of the batches
	for i := range 6 {
		if i == 3 {
			late = r.startGateway()
		}
		id, _ := r.trade(0)
		ids = append(ids, id)
	}
	for _, c := range []*api.Client{r.client, late} {
		for position := uint64(1); position <= 6; position++ {
			page, err := c.Blocks(r.ctx, r.as(0), &api.BlocksRequest{From: &api.BlocksRequest_Position{Position: position}, Limit: 1, WaitMs: 10_000})
			if r.must(err); len(page.Blocks) != 1 {
				t.Fatalf("%d blocks at position %d", len(page.Blocks), position)
			}
			var b ledger.Block
			var m batch.Manifest
			r.must(wire.Unmarshal(page.Blocks[0].Block, &b))
			r.must(wire.Unmarshal(page.Blocks[0].Manifests[0], &m))
			r.must(r.verifier.Block(&b))
			r.must(remote.CheckManifest(r.verifier.Scope(1), b.Body.Entries[0].Certificate.Batch, &m))
			if b.Header.First != position || m.ID(0) != ids[position-1] {
				t.Errorf("asked for position %d, and got the block at %d", position, b.Header.First)
			}

			assembly := batch.NewManifestAssembly(r.verifier.Scope(1), &b.Body.Entries[0].Certificate)
			part, err := c.ManifestPart(r.ctx, r.as(0), &api.ManifestPartRequest{Height: b.Header.Height})
			r.must(err)
			r.must(assembly.Add(0, part))
			for _, beyond := range []*api.ManifestPartRequest{{Height: b.Header.Height, Index: 1}, {Height: b.Header.Height, Entry: 1 << 31}, {}} {
				_, err = c.ManifestPart(r.ctx, r.as(0), beyond)
				r.want(code.Malformed, err)
			}
			for most, manifests := range map[uint32]int{share.MaxCommitmentSize - 1: 0, share.MaxCommitmentSize: 1} {
				page, err = c.Blocks(r.ctx, r.as(0), &api.BlocksRequest{From: &api.BlocksRequest_Position{Position: position}, MaxBytes: most})
				if err != nil || len(page.Blocks) != 1 || len(page.Blocks[0].Manifests) != manifests {
					t.Errorf("a page of at most %d bytes: %v", most, err)
				}
			}
		}
	}

	next := &api.BlocksRequest{From: &api.BlocksRequest_Height{Height: 8}}
	if page, err := late.Blocks(r.ctx, r.as(0), next); err != nil || len(page.Blocks) != 0 || page.Tip != 7 {
		t.Fatalf("past the tip: %v, %v", page, err)
	}
	next.WaitMs = 10_000
	time.AfterFunc(20*time.Millisecond, r.handOver)
	if page, err := late.Blocks(r.ctx, r.as(0), next); err != nil || len(page.Blocks) != 1 {
		t.Fatalf("waiting for the next block: %v, %v", page, err)
	}
}

// A settlement that is told of no later block ends, as if it had every trade.
func TestACutOffGatewayDoesNotClaimTheTip(t *testing.T) {
	r := newRig(t, 7)
	_, position := r.trade(0)
	pastTheTipWith := func(up int) error {
		r.set(dead, seats(up, 7)...)
		r.until(r.client, "the gateway misses the dead", func(s *api.StatusResponse) bool {
			return len(slices.DeleteFunc(s.Seats, func(seat *api.Seat) bool { return !seat.Up })) == up
		})
		_, err := r.client.Blocks(r.ctx, r.as(0), &api.BlocksRequest{From: &api.BlocksRequest_Position{Position: position + 1}})
		return err
	}
	r.must(pastTheTipWith(3)) // enough to read from
	r.want(code.Unavailable, pastTheTipWith(2))
}

func TestOnlyDecreesArePosted(t *testing.T) {
	r := newRig(t, 4)
	decree := func(signer *sign.PrivateKey) []byte {
		d := &ledger.Decree{Number: 1, ExpiresMs: math.MaxInt64, Act: ledger.CallRound}
		d.Endorsements = []genesis.Endorsement{genesis.Endorse(signer, d.Digest(r.genesis.ID()))}
		return wire.Marshal(&ledger.Note{Decree: d})
	}
	r.want(code.Malformed, r.client.Post(r.ctx, []byte("junk")))
	r.want(code.BadNote, r.client.Post(r.ctx, wire.Marshal(&ledger.Note{Handover: []byte{1}})))
	r.want(code.Unauthenticated, r.client.Post(r.ctx, decree(sign.NewKey())))
	r.must(r.client.Post(r.ctx, decree(r.authority)))
	if r.with(func() {}); r.posts != 4 {
		t.Errorf("the dealers got %d posts", r.posts)
	}
}

// Old decrees are public, and a holder whose grant is to be revoked has a reason to replay them.
func TestReplaysDoNotKeepANewDecreeOut(t *testing.T) {
	r := newRig(t, 4)
	post := func(number uint64) error {
		d := &ledger.Decree{Number: number, ExpiresMs: math.MaxInt64, Act: ledger.CallRound}
		d.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, d.Digest(r.genesis.ID()))}
		return r.client.Post(r.ctx, wire.Marshal(&ledger.Note{Decree: d}))
	}
	for range 10 { // the authority repeats itself until its decree is ordered
		var err error
		for err == nil {
			err = post(1)
		}
		r.want(code.Overloaded, err)
		r.must(post(2))
	}
}

// A signed decree that can never be ordered has the same number as the one that is proposed in its place.
func TestReplaysOfARivalDoNotKeepADecreeOut(t *testing.T) {
	r := newRig(t, 4)
	post := func(expiresMs uint64) error {
		d := &ledger.Decree{Number: 1, ExpiresMs: expiresMs, Act: ledger.CallRound}
		d.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, d.Digest(r.genesis.ID()))}
		return r.client.Post(r.ctx, wire.Marshal(&ledger.Note{Decree: d}))
	}
	r.want(code.ExpiredDecree, post(1))
	for range 10 {
		var err error
		for err == nil {
			err = post(math.MaxInt64 - 1)
		}
		r.want(code.Overloaded, err)
		r.must(post(math.MaxInt64))
	}
}

// The holders have once signed a proposal with a false number. It can never be ordered,
// but it must not put every true decree among the old ones that anyone can replay.
func TestADormantDecreeDoesNotKeepLaterOnesOut(t *testing.T) {
	r := newRig(t, 4)
	post := func(number uint64) error {
		d := &ledger.Decree{Number: number, ExpiresMs: math.MaxInt64, Act: ledger.CallRound}
		d.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, d.Digest(r.genesis.ID()))}
		return r.client.Post(r.ctx, wire.Marshal(&ledger.Note{Decree: d}))
	}
	r.must(post(1 << 40))
	for range 10 {
		var err error
		for err == nil {
			err = post(1)
		}
		r.want(code.Overloaded, err)
		r.must(post(2))
	}
}

func TestTheRosterOnlyMovesForward(t *testing.T) {
	r := newRig(t, 4)
	r.fails(code.UnknownMember, r.submit(r.client, rigMembers, r.split(r.draft(rigMembers))))
	_, err := r.client.Submit(r.ctx, nil, nil)
	r.want(code.Unauthenticated, err)
	r.trade(0)

	r.writeRoster(2, r.members[1:], r.authority)
	r.until(r.client, "roster 2 is in force", func(s *api.StatusResponse) bool { return s.Roster == 2 })
	r.trade(rigMembers)
	r.fails(code.UnknownMember, r.submit(r.client, 0, r.split(r.draft(0))))

	m := &members{genesis: r.genesis, path: r.roster}
	_, err = m.reload()
	r.must(err)
	for i, bad := range []struct {
		number uint64
		signer *sign.PrivateKey
	}{{1, r.authority}, {2, r.authority}, {3, sign.NewKey()}} {
		r.writeRoster(bad.number, r.members[:1+i], bad.signer)
		if changed, err := m.reload(); changed || err == nil || len(m.roster.Load().Cards) != rigMembers {
			t.Errorf("roster %d was taken: %v", bad.number, err)
		}
	}
}

func TestANewcomerNeedNotWaitForTheRoster(t *testing.T) {
	r := newRig(t, 4)
	r.writeRoster(2, r.members, r.authority)
	r.trade(rigMembers)
}

func TestAForgedTokenIsRefusedAfterARealOne(t *testing.T) {
	r := newRig(t, 4)
	m, now := &members{genesis: r.genesis, path: r.roster}, time.Now()
	_, err := m.reload()
	r.must(err)
	text := r.as(0).Authorization(m.audience, now)[len("Bearer "):]
	_, err = m.authenticate(text, now)
	r.must(err)
	_, err = m.authenticate(text, now.Add(time.Hour))
	r.want(code.Unauthenticated, err)
	for _, forge := range []func(*api.Token){
		func(t *api.Token) { t.Expires++ },
		func(t *api.Token) { t.Signature[0]++ },
		func(t *api.Token) { t.Member = r.members[1].Address().Sign },
		func(t *api.Token) { t.Member = r.members[rigMembers].Address().Sign },
	} {
		token, _ := api.ParseToken(text)
		forge(&token)
		_, err = m.authenticate(token.String(), now)
		r.want(code.Unauthenticated, err)
	}
}

// An authority may call each round by a decree, which is valid for up to 30 days.
func TestAGatewayForgetsTheDecreesThatItRelayed(t *testing.T) {
	var p posts
	now, replayed := time.Now(), digest.Hash{1}
	for number := range uint64(1000) {
		now = now.Add(time.Minute)
		p.allow(digest.Sum(digest.Decree, digest.U64(number)), now)
	}
	if len(p.allowances) > 1 {
		t.Errorf("it remembers %d decrees", len(p.allowances))
	}

	// A decree that is being replayed is not forgotten, or it would have its burst again.
	for p.allow(replayed, now) {
	}
	p.allow(digest.Hash{2}, now)
	if p.allow(replayed, now) {
		t.Error("another decree renewed the allowance")
	}
}

// A member has made the honest dealers look slow, so the liars rank first and the usual wait is 2 s.
// A reader that lacks one share asks for two answers, and takes none to mean that every dealer is silent.
func TestSilentLiarsAreNotTheOnlyOnesAskedForAReadsLastShare(t *testing.T) {
	simulate(t, 16, func(t *testing.T, r *rig) {
		e := r.gateway.Load().sitting.Load()
		for seat, d := range e.dealers {
			if seat < e.scope.Size.Faulty() {
				r.set(paused, seat)
			} else {
				d.answerDelay.Store(int64(time.Second))
			}
		}
		e.survey()
		q := &read.Query{Epoch: 1, Trades: []int{0}, Secret: read.VaultShares, Text: read.ProvenPieces}
		answers, err := r.client.Read(r.ctx, r.as(0), &api.ReadRequest{Query: wire.Marshal(q), Want: 2})
		r.must(err)
		if len(answers) == 0 {
			t.Error("no dealer answered, though 11 would have")
		}
	})
}
