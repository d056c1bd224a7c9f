package load

import (
	"cmp"
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

// cheaters are the workload's bad clients. They have connections and a view of
// the gateways of their own, so that honest members share only the cluster with them.
type cheaters struct {
	*Load
	raw []*api.Client // for what the SDK cannot send
}

// An overheard trade is an honest one that cheaters may replay.
type overheard struct {
	draft *client.Draft
	entry history.Trade
}

func (l *Load) cheatAll(ctx context.Context) {
	c := cheaters{Load: l}
	for _, g := range l.gateways {
		raw := api.NewClient(api.Audience{Ledger: l.Genesis.ID(), Gateway: g.Key}, g.Address)
		defer raw.Close()
		c.raw = append(c.raw, raw)
	}
	play(ctx, l, l.Workload.BadTrades(), maxReads, c.cheat)
}

// A ploy is one bad trade in the making.
type ploy struct {
	history.BadTrade
	member   *client.Member
	splitter *client.Splitter
	draft    *client.Draft
	gateway  int
}

func (c cheaters) cheat(ctx context.Context, t workload.BadTrade) {
	p := ploy{member: c.cheater(t.From), gateway: mathrand.IntN(len(c.gateways))}
	p.Trade = history.Trade{
		Index: history.BadIndexes + 2*t.Index, From: int32(t.From), To: int32(t.To), Bytes: int32(t.Bytes),
		Part: int32(c.Part), Due: t.Due, Began: time.Since(c.Start),
	}
	p.Cheat, p.Cheater = t.Cheat, p.From
	for _, seat := range mathrand.Perm(int(c.Genesis.Size()))[:t.Victims] {
		p.Seats.Add(seat)
	}
	var err error
	if p.splitter, err = p.member.Splitter(ctx); err == nil {
		p.draft, err = p.member.Prepare(c.addresses[t.To], c.Bodies.Body(p.Index, t.Bytes))
	}
	if err != nil {
		c.record.Bad(p.BadTrade, err)
		return
	}

	switch t.Cheat {
	case workload.CorruptShare:
		c.submit(ctx, p, corrupted(p.splitter.Split(p.draft), p.Seats))
	case workload.OffPolynomial:
		dealing := p.splitter.Deal(p.draft)
		for seat := range p.Seats.Each() {
			dealing.KeyShares[seat] = group.RandomScalar(rand.Reader)
		}
		p.Junk = p.Seats != 0 // no reader can redo such a split, so all must call it malformed
		c.submit(ctx, p, p.splitter.Seal(dealing))
	case workload.WithholdShare:
		split := p.splitter.Split(p.draft)
		for seat := range p.Seats.Each() {
			split.Sealed[seat] = share.Sealed{}
		}
		c.submit(ctx, p, split)
	case workload.Equivocate:
		c.equivocate(ctx, p)
	case workload.Replay:
		c.replay(ctx, p)
	case workload.Garbage:
		c.garbage(ctx, p)
	}
}

func corrupted(split *client.Split, seats quorum.Seats) *client.Split {
	for seat := range seats.Each() {
		split.Sealed[seat][mathrand.IntN(32)] ^= 1 << mathrand.IntN(8)
	}
	return split
}

// equivocate sends two signed trades with one ID through two gateways at once.
// The victims get each one's key share under the other's commitment.
func (c cheaters) equivocate(ctx context.Context, p ploy) {
	q := p
	q.Index++
	q.gateway = (p.gateway + 1) % len(c.gateways)
	other, err := c.withBody(p, c.Bodies.Body(q.Index, int(q.Bytes)))
	if err != nil {
		c.record.Bad(p.BadTrade, err)
		return
	}
	first, second := p.splitter.Split(p.draft), p.splitter.Split(other)
	for seat := range p.Seats.Each() {
		first.Sealed[seat], second.Sealed[seat] = second.Sealed[seat], first.Sealed[seat]
	}
	var both sync.WaitGroup
	both.Go(func() { c.submit(ctx, q, second) })
	c.submit(ctx, p, first)
	both.Wait()
}

// withBody returns the ploy's draft with another body under the same ID, which the SDK has no way to make.
func (c cheaters) withBody(p ploy, body []byte) (*client.Draft, error) {
	var other share.Draft
	if err := wire.Unmarshal(client.MarshalDraft(p.draft), &other); err != nil {
		return nil, err
	}
	other.Body = body
	other.Sign(c.Members[p.Cheater], p.splitter.Scope().Ledger)
	return p.member.Ledger().UnmarshalDraft(wire.Marshal(&other))
}

// replay sends an honest member's split as the cheater's own, as it is or spoilt
// for the victims. Some originals are still in flight, and some long saved.
func (c cheaters) replay(ctx context.Context, p ploy) {
	if o := c.overheard[mathrand.IntN(len(c.overheard))].Load(); o != nil {
		p.draft, p.Index, p.From, p.To, p.Bytes = o.draft, o.entry.Index, o.entry.From, o.entry.To, o.entry.Bytes
	}
	if mathrand.IntN(2) == 0 {
		p.Seats = 0
	}
	c.submit(ctx, p, corrupted(p.splitter.Split(p.draft), p.Seats))
}

// overhear keeps the latest honest draft, and the last of every thousand.
func (l *Load) overhear(draft *client.Draft, entry history.Trade) {
	o := &overheard{draft, entry}
	l.overheard[0].Store(o)
	count := l.sent.Add(1)
	if count%1000 == 1 {
		l.overheard[1].Store(o)
	}
}

// garbage fails at each depth in turn: decoding, the commitment or its roster, the proof of
// the shares or of the ID, and at last the reader, for whom a valid split of junk is saved.
func (c cheaters) garbage(ctx context.Context, p ploy) {
	dealing, depth := p.splitter.Deal(p.draft), mathrand.IntN(4)
	if p.Junk = depth == 3; p.Junk {
		rand.Read(dealing.Ciphertext)
		p.Seats = 0
		c.submit(ctx, p, p.splitter.Seal(dealing))
		return
	}
	split := p.splitter.Seal(dealing)
	p.Seats = p.splitter.Scope().Size.All()
	switch depth {
	case 0:
		noise := wire.Marshal(split)
		rand.Read(noise[1:])
		p.Gateway, p.Sent = c.gateways[p.gateway].Name, int32(len(noise))
		_, err := c.raw[p.gateway].Submit(ctx, api.NewCredential(c.Members[p.Cheater].Signer()), noise)
		c.record.Bad(p.BadTrade, cmp.Or[error](err, code.BadReceipt.Errorf("a gateway answered noise with a receipt")))
		return
	case 1:
		if mathrand.IntN(2) == 0 || dealing.Commitment.Roster == 0 {
			rand.Read(split.Ciphertext)
		} else {
			dealing.Commitment.Roster-- // sound, but no block may count it
			split = p.splitter.Seal(dealing)
		}
	case 2:
		if o := c.overheard[0].Load(); o == nil || mathrand.IntN(3) == 0 {
			split.Proof[0] = group.RandomScalar(rand.Reader)
		} else {
			split = usurping(p, dealing, p.splitter.Deal(o.draft))
		}
	}
	c.submit(ctx, p, split)
}

// usurping returns the ploy's trade under the ID of an honest one, which may still be in flight. Either it has
// a sound proof for a K that is not that ID's, or it has that ID's K and a proof that lacks its secret.
func usurping(p ploy, own, honest *share.Dealing) *client.Split {
	var draft share.Draft
	_ = wire.Unmarshal(client.MarshalDraft(p.draft), &draft) // the SDK has just made it
	m := own.Commitment
	m.Birth, m.Serial = honest.Commitment.Birth, honest.Commitment.Serial
	dealing := share.Deal(p.splitter.Scope(), m, &draft.Trade, own.Ciphertext)
	if mathrand.IntN(2) == 0 {
		dealing.K = honest.K
	}
	return p.splitter.Seal(dealing)
}

func (c cheaters) submit(ctx context.Context, p ploy, split *client.Split) {
	p.ID, p.Epoch, p.Commitment = split.Commitment.ID(), split.Epoch, split.Commitment.Digest(p.splitter.Scope())
	p.Gateway, p.Sent = c.gateways[p.gateway].Name, int32(len(wire.Marshal(split)))
	receipt, err := p.member.Via(p.Gateway).SaveSplit(ctx, split)
	if err == nil {
		p.Position = receipt.Position
		c.sawPosition(p.Position)
	}
	c.record.Bad(p.BadTrade, err)
}
