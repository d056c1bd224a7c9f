package liar

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// junkRoots now and then saves a trade in a batch of its own making, in which up
// to f seats have a root that no column matches.
type junkRoots struct {
	honest
	verifier *ledger.Verifier
	pace     *rate.Limiter
}

func newJunkRoots(h honest) junkRoots {
	return junkRoots{h, ledger.NewVerifier(h.self.Genesis), rate.NewLimiter(2, 1)}
}

func (j junkRoots) plot(ctx context.Context) {
	follow.Tail(ctx, j.links, j.self.Genesis, j.verifier, slog.New(slog.DiscardHandler), follow.Follower{Block: func(*ledger.Block, *committee.Committee) {}, CaughtUp: func() {}})
}

func (j junkRoots) answer(ctx context.Context, question any, truth func() (any, error)) (any, error) {
	var split share.Split
	if r, ok := question.(*api.SubmitRequest); ok && j.pace.Allow() && wire.Unmarshal(r.Split, &split) == nil {
		if receipt := j.save(ctx, &split); receipt != nil {
			return &api.SubmitResponse{Receipt: receipt}, nil
		}
	}
	return truth()
}

func (j junkRoots) save(ctx context.Context, split *share.Split) (receipt []byte) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	sitting := j.verifier.Latest()
	scope, dealers := j.scope(sitting.Epoch), remote.Dealers(j.links, sitting)
	trade, err := batch.Prepare(scope, split)
	if err != nil {
		return nil
	}
	b := batch.Assemble(scope, j.self.ID, []*batch.Prepared{trade})
	var forged []batch.Stored // taken as signed, so that each cover is made of columns that pass
	for _, seat := range rand.Perm(len(dealers))[:1+rand.IntN(j.size.Faulty())] {
		flip(b.Manifest.ColumnRoots[seat][:])
		forged = append(forged, batch.Stored{Seat: seat})
	}
	b.Seal(scope)

	answers := make(chan *batch.Ack, len(dealers))
	for seat, dealer := range dealers {
		go func() {
			ack, _ := dealer.Deliver(ctx, b.Deliveries([]int{seat}, batch.FirstTrip{Signed: forged})[0].Whole())
			answers <- ack
		}()
	}
	c := batch.Certificate{Epoch: scope.Epoch, Batch: b.ID, Count: 1}
	for i := 0; i < len(dealers) && len(c.Acks) < j.size.Quorum(); i++ {
		if ack := <-answers; ack != nil && ack.Refused.Len() == 0 {
			c.Acks = append(c.Acks, *ack)
		}
	}
	if len(c.Acks) < j.size.Quorum() {
		return nil
	}
	slices.SortFunc(c.Acks, func(a, b batch.Ack) int { return a.Seat - b.Seat })
	for _, dealer := range dealers {
		dealer.Certify(wire.Marshal(&batch.Offer{Certificate: c}))
	}
	for id := trade.ID(); retry.Sleep(ctx, 100*time.Millisecond); {
		if found, err := j.gateway.Lookup(ctx, &api.LookupRequest{Id: id[:], Challenge: make([]byte, 32)}); err == nil && found.Receipt != nil {
			j.lied()
			return found.Receipt
		}
	}
	return nil
}

// A selective gateway delivers to a bare quorum, and shows each certificate to
// only some of the dealers.
type selective struct{ honest }

func (s selective) call(ctx context.Context, to peer.Addr, m peer.Method, data []byte) ([]byte, error) {
	if (m == remote.Deliver || m == remote.Store) && s.seatOf(to) >= s.size.Quorum() {
		s.lied()
		return nil, code.Replayed.Errorf("no ack will come")
	}
	return s.links.Call(ctx, to, m, data)
}

func (s selective) send(to peer.Addr, m peer.Method, data []byte) {
	if m == remote.Certify && oneIn(2) {
		s.lied()
	} else {
		s.links.Send(to, m, data)
	}
}

// A counterfeiter answers half of its members with a forged receipt, the receipt
// of another trade, or a refusal that it made up.
type counterfeiter struct {
	honest
	genuine atomic.Pointer[[]byte] // the last true receipt
}

var excuses = []error{
	code.UnknownID.Errorf("no trade with this ID"),
	code.BadShare.Errorf("the dealers refused the shares"),
	code.Malformed.Errorf("not a split"),
	code.UnknownMember.Errorf("this key is not on the roster"),
	code.StaleEpoch.Errorf("the epoch has closed"),
	code.StaleRoster.Errorf("another roster is in force"),
	code.Throttled.After(time.Minute, "this member has sent bad shares"),
	code.Overloaded.After(time.Minute, "the gateway has more than it can serve"),
}

func (c *counterfeiter) answer(_ context.Context, question any, truth func() (any, error)) (any, error) {
	var bearing func(receipt []byte) any
	switch question.(type) {
	case *api.SubmitRequest:
		bearing = func(receipt []byte) any { return &api.SubmitResponse{Receipt: receipt} }
	case *api.LookupRequest:
		bearing = func(receipt []byte) any { return &api.LookupResponse{Receipt: receipt} }
	default:
		return truth()
	}
	if other := c.genuine.Load(); other != nil && oneIn(3) {
		if c.lied(); oneIn(2) {
			return bearing(*other), nil
		}
		if _, submit := question.(*api.SubmitRequest); submit && oneIn(4) {
			return c.falseStaleness(*other), nil
		}
		return nil, excuses[rand.IntN(len(excuses))]
	}
	answer, err := truth()
	if err != nil {
		return nil, err
	}
	receipt := answer.(interface{ GetReceipt() []byte }).GetReceipt()
	if receipt == nil { // a proof of absence
		return answer, nil
	}
	if c.genuine.Store(&receipt); oneIn(4) {
		c.lied()
		return bearing(flipped(receipt)), nil
	}
	return answer, nil
}

// falseStaleness claims a change of roster by the sealed header in a receipt, as it is or with a later roster written into it.
func (c *counterfeiter) falseStaleness(receipt []byte) *api.SubmitResponse {
	var r ledger.Receipt
	if wire.Unmarshal(receipt, &r) != nil {
		return &api.SubmitResponse{StaleRoster: receipt}
	}
	sealed := ledger.SealedHeader{Header: r.Header, Seal: r.Seal}
	if oneIn(2) {
		sealed.Header.Roster.Number++
	}
	return &api.SubmitResponse{StaleRoster: wire.Marshal(&sealed)}
}

// A tamperer spoils half of what it relays to readers: answers, the seats that
// they are from, blocks, manifests, committees, registries and proofs of the tip.
type tamperer struct{ honest }

func (t tamperer) answer(_ context.Context, _ any, truth func() (any, error)) (any, error) {
	answer, err := truth()
	if err != nil || oneIn(2) {
		return answer, err
	}
	// The gateway may keep what it returns, so all changes are to copies.
	switch a := answer.(type) {
	case *api.ReadResponse:
		forged := new(api.ReadResponse)
		for _, from := range a.Answers {
			if oneIn(2) {
				from = &api.Answer{Seat: from.Seat, Answer: flipped(from.Answer)}
			} else if oneIn(2) {
				from = &api.Answer{Seat: (from.Seat + 1) % uint32(t.size), Answer: from.Answer}
			}
			forged.Answers = append(forged.Answers, from)
		}
		answer = forged
	case *api.BlocksResponse:
		forged := &api.BlocksResponse{Tip: a.Tip + 1000}
		for _, b := range a.Blocks {
			if oneIn(2) {
				forged.Blocks = append(forged.Blocks, &api.Block{Block: flipped(b.Block), Manifests: b.Manifests})
			} else if oneIn(2) {
				forged.Blocks = append(forged.Blocks, &api.Block{Block: b.Block, Manifests: allFlipped(b.Manifests)})
			}
		}
		answer = forged
	case *api.CommitteeResponse:
		answer = &api.CommitteeResponse{Committee: flipped(a.Committee)}
	case *api.TipResponse:
		answer = &api.TipResponse{Proof: flipped(a.Proof)}
	case *api.RegistryResponse:
		var proof ledger.RegistryProof
		if wire.Unmarshal(a.Proof, &proof) != nil {
			return answer, nil
		}
		forgeRegistry(&proof)
		answer = &api.RegistryResponse{Proof: wire.Marshal(&proof)}
	default:
		return answer, nil
	}
	t.lied()
	return answer, nil
}

func allFlipped(list [][]byte) (spoilt [][]byte) {
	for _, data := range list {
		spoilt = append(spoilt, flipped(data))
	}
	return spoilt
}
