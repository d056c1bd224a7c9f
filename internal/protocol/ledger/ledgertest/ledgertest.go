// Package ledgertest grows a real ledger in memory, with no engine or network.
package ledgertest

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/protocol/seal/sealtest"
)

// A Ledger is a chain, and every secret of those who made it.
type Ledger struct {
	Genesis   *genesis.Genesis
	State     *ledger.State
	Blocks    []*ledger.Block // in order, but for those of a leap
	Manifests map[batch.ID]*batch.Manifest
	Operator  *sign.PrivateKey   // of every node
	Authority []*sign.PrivateKey // any two will do
	Gateway   *sign.PrivateKey
	Member    *share.Keys
	Unstocked map[sign.PublicKey]bool // the nodes that lack their columns

	t            testing.TB
	participants map[sign.PublicKey]*handover.Participant
	files        map[sign.PublicKey]*files
	leaps        []*leap
	saved        index
	batches      map[batch.ID]*batch.Batch
	nowMs        uint64
}

type index map[share.ID]bool

func (x index) Saved(ids []share.ID, saved []bool) error {
	for i, id := range ids {
		saved[i] = x[id]
	}
	return nil
}

// New returns a ledger in round 1, with two nodes for each seat.
func New(t testing.TB, seats int) *Ledger { return found(t, seats, genesis.Version, "") }

// WithLongNames is New for a ledger whose nodes have names and addresses of over 200 characters.
func WithLongNames(t testing.TB, seats int) *Ledger {
	return found(t, seats, genesis.Version, strings.Repeat("x", 200))
}

// AtFirstVersion is New for a ledger that is founded at version 1 of the protocol.
func AtFirstVersion(t testing.TB, seats int) *Ledger { return found(t, seats, 3, "") }

// AtSecondVersion is New for a ledger that is founded at version 2, whose trades have the first form.
func AtSecondVersion(t testing.TB, seats int) *Ledger { return found(t, seats, 4, "") }

// Rise allows this build's version of the protocol, and runs the handover that brings it in.
func (l *Ledger) Rise() {
	l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.AllowVersion, Protocol: committee.Version})}})
	l.Handover()
}

func found(t testing.TB, seats, format int, padding string) *Ledger {
	l := &Ledger{
		t: t, Operator: sign.NewKey(), Gateway: sign.NewKey(), Member: share.NewKeys([32]byte{1}), nowMs: 1_800_000_000_000,
		Manifests: make(map[batch.ID]*batch.Manifest), saved: make(index),
		participants: make(map[sign.PublicKey]*handover.Participant), files: make(map[sign.PublicKey]*files),
	}
	g := &genesis.Genesis{Version: format, Name: "test", RoundSeconds: 900, Authority: genesis.Authority{Threshold: 2}}
	for range 3 {
		key := sign.NewKey()
		l.Authority, g.Authority.Keys = append(l.Authority, key), append(g.Authority.Keys, key.Public())
	}
	g.Gateways = []genesis.Gateway{{Name: "gateway", Address: "gateway:1", Key: l.Gateway.Public()}}
	g.Pools, g.FoundingKeys = make([][]committee.Node, seats), make([][]sign.PublicKey, seats)
	var keys, founding []*sign.PrivateKey
	for i := range 2 * seats {
		key, name := sign.NewKey(), fmt.Sprint("n", i)+padding
		keys, founding = append(keys, key), append(founding, sign.NewKey())
		g.FoundingKeys[i%seats] = append(g.FoundingKeys[i%seats], founding[i].Public())
		g.Pools[i%seats] = append(g.Pools[i%seats], committee.Node{Name: name, Operator: name, Address: name + ":1", Key: key.Public(), OperatorKey: l.Operator.Public()})
	}
	g.DrawAlone("test")
	l.check(g.Check())
	for i, key := range keys {
		p, err := handover.NewParticipant(ledger.Rules(g), ratchet.First(key), nil, rand.Reader)
		l.check(err)
		p.Found(founding[i])
		l.participants[key.Public()], l.files[key.Public()] = p, &files{key: ratchet.First(key).Marshal()}
	}
	l.Genesis, l.State = g, ledger.NewState(g)
	l.finishHandover()
	return l
}

func (l *Ledger) check(err error) {
	if l.t.Helper(); err != nil {
		l.t.Fatal(err)
	}
}

// Keys returns a sitting dealer's keys.
func (l *Ledger) Keys(seat int) *handover.Keys {
	c := l.State.Committee
	return l.participants[c.Seats[seat].Key].Keys(c.Epoch)
}

// Signers returns the sitting dealers' signing keys.
func (l *Ledger) Signers() (keys []*sign.PrivateKey) {
	for seat := range l.State.Committee.Seats {
		keys = append(keys, l.Keys(seat).Signing)
	}
	return keys
}

// Compose returns the sealed block that would come next.
func (l *Ledger) Compose(p ledger.Proposal, signers []*sign.PrivateKey) (*ledger.Block, *ledger.State) {
	p.TimeMs = l.nowMs
	b, after, err := l.State.Compose(p, l.saved)
	l.check(err)
	l.Seal(b, signers)
	return b, after
}

// Seal has the keys that are not nil seal b as it stands.
func (l *Ledger) Seal(b *ledger.Block, signers []*sign.PrivateKey) {
	chain := ledger.SealChain(l.State.Ledger, l.State.Committee)
	b.Seal = sealtest.Sign(chain, signers, b.Header.Height, wire.Marshal(&b.Header), wire.Marshal(&b.Body))
}

// Add orders a proposal.
func (l *Ledger) Add(p ledger.Proposal) *ledger.Block {
	b, after := l.Compose(p, l.Signers())
	for i := range b.Body.Entries {
		e := &b.Body.Entries[i]
		for trade := range e.Counted.Each() {
			l.saved[l.Manifests[e.Certificate.Batch].ID(trade)] = true
		}
	}
	l.State, l.Blocks, l.nowMs = after, append(l.Blocks, b), l.nowMs+200
	return b
}

// Decree returns d as the next decree, endorsed. It expires in a day, unless d says when.
func (l *Ledger) Decree(d ledger.Decree) ledger.Note {
	d.Number, d.Follows, d.Succession = l.State.Decrees+1, l.State.Link, l.State.Succession
	d.ExpiresMs = cmp.Or(d.ExpiresMs, l.nowMs+24*60*60*1000)
	for _, key := range l.Authority[:2] {
		d.Endorsements = append(d.Endorsements, genesis.Endorse(key, d.Digest(l.State.Ledger)))
	}
	return ledger.Note{Decree: &d}
}

// NextRoster returns the decree for a roster with the next number. No roster has its digest.
func (l *Ledger) NextRoster() ledger.Note {
	before := l.State.Tip.Roster
	next := ledger.RosterRef{Number: before.Number + 1, Digest: before.Digest}
	next.Digest[0]++
	return l.Decree(ledger.Decree{Act: ledger.ChangeMembers, Roster: next, Amends: before.Digest})
}

// ChangeRoster orders NextRoster.
func (l *Ledger) ChangeRoster() { l.Add(ledger.Proposal{Notes: []ledger.Note{l.NextRoster()}}) }

// Transfer returns the decree that would replace the authority, and its three new keys.
func (l *Ledger) Transfer() (ledger.Note, []*sign.PrivateKey) {
	d := ledger.Decree{Act: ledger.ReplaceAuthority, Succession: l.State.Succession}
	d.Transfer = genesis.Transfer{To: genesis.Authority{Threshold: 2}, Legacy: ledger.LegacyOf(l.State.Tip.Roster, l.State.Anchor)}
	var heirs []*sign.PrivateKey
	for i := range 3 {
		heirs = append(heirs, sign.NewKey())
		d.Transfer.To.Keys = append(d.Transfer.To.Keys, heirs[i].Public())
	}
	for _, key := range l.Authority[:2] {
		d.Transfer.Endorsements = append(d.Transfer.Endorsements, genesis.Endorse(key, d.SuccessionAfter().Digest(l.State.Ledger)))
	}
	return l.Decree(d), heirs
}

// ReplaceAuthority orders a Transfer, runs the handover that it calls, and returns the retired keys.
func (l *Ledger) ReplaceAuthority() (retired []*sign.PrivateKey) {
	note, heirs := l.Transfer()
	l.Add(ledger.Proposal{Notes: []ledger.Note{note}})
	l.FinishHandover()
	retired, l.Authority = l.Authority, heirs
	return retired
}

// Newcomer returns a node of an operator of its own, which takes part in handovers once a decree lists it.
func (l *Ledger) Newcomer(name string) committee.Node {
	key := sign.NewKey()
	p, err := handover.NewParticipant(ledger.Rules(l.Genesis), ratchet.First(key), nil, rand.Reader)
	l.check(err)
	l.participants[key.Public()], l.files[key.Public()] = p, &files{key: ratchet.First(key).Marshal()}
	return committee.Node{Name: name, Operator: name, Address: name + ":1", Key: key.Public(), OperatorKey: sign.NewKey().Public()}
}

// FinishHandover runs a handover that is under way or due.
func (l *Ledger) FinishHandover() { l.finishHandover() }

// Handover runs the next round's draw and handover.
func (l *Ledger) Handover() { l.HandoverWithout() }

// HandoverWithout is Handover while the pools of some seats are silent. It returns the state before the closing block.
func (l *Ledger) HandoverWithout(seats ...int) *ledger.State {
	l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.CallRound})}})
	return l.finishHandover(seats...)
}

func (l *Ledger) finishHandover(silent ...int) (before *ledger.State) {
	for epoch, began := l.State.Committee.Epoch, len(l.Blocks); ; {
		p := l.step(silent)
		if l.State.Committee.Epoch > epoch {
			return before
		}
		before = l.State
		l.Add(p)
		if len(l.Blocks) > began+1000 {
			l.t.Fatal("the handover does not end")
		}
	}
}

// Rekey orders what the nodes post in two seconds, which is every rekey that is due.
func (l *Ledger) Rekey() {
	for range 10 {
		l.Add(l.step(nil))
	}
}

// step returns the notes that are due, but for those of some seats' pools.
func (l *Ledger) step(silent []int) ledger.Proposal {
	var p ledger.Proposal
	if tick, due := l.State.Due(l.nowMs); due && (len(silent) > 0 || l.State.Handover.Status().Phase == handover.Idle) {
		p.Notes = append(p.Notes, tick)
	}
	for id, participant := range l.participants {
		if _, seat, _ := l.Genesis.Node(id); slices.Contains(silent, seat) {
			continue
		}
		in := handover.Input{NowMs: l.nowMs, CaughtUp: true, Ready: !l.Unstocked[id]}
		out := participant.Step(l.State.Handover, in)
		l.files[id].keep(out)
		if out.Rekey != nil {
			out.Notes = append(out.Notes, out.Rekey)
		}
		for _, note := range out.Notes {
			p.Notes = append(p.Notes, ledger.Note{Handover: note})
		}
	}
	return p
}

// Draft returns a new trade, in the form that the sitting committee takes.
func (l *Ledger) Draft() *share.Draft {
	d, err := sharetest.NewDraft(l.State.Committee.Form(), l.Member, l.State.Ledger, l.Member.Address(), []byte(rand.Text()), time.UnixMilli(int64(l.nowMs)))
	l.check(err)
	return d
}

// Splitter returns that of the sitting committee, under the tip's roster.
func (l *Ledger) Splitter() *share.Splitter {
	c := l.State.Committee
	splitter, err := share.NewSplitter(l.State.Scope(c.Epoch), c.Vault[0], c.AuditKey(), c.DeliveryKeys())
	l.check(err)
	return splitter.Under(l.State.Tip.Roster.Number)
}

// Offer returns a batch of the drafts with a bare quorum's acks. The last of
// those refuses the trades in spoiled, which then do not count.
func (l *Ledger) Offer(spoiled batch.Bitmap, drafts ...*share.Draft) ledger.Offer {
	splitter := l.Splitter()
	var splits []*share.Split
	for _, d := range drafts {
		splits = append(splits, splitter.Split(d))
	}
	return l.OfferSplits(spoiled, splits...)
}

// OfferSplits is Offer for trades that are split for the sitting committee already.
func (l *Ledger) OfferSplits(spoiled batch.Bitmap, splits ...*share.Split) ledger.Offer {
	c := l.State.Committee
	scope := l.State.Scope(c.Epoch)
	var trades []*batch.Prepared
	for _, s := range splits {
		p, err := batch.Prepare(scope, s)
		l.check(err)
		trades = append(trades, p)
	}
	b, _ := batch.Build(scope, l.Gateway.Public(), trades)
	cert := &batch.Certificate{Epoch: c.Epoch, Batch: b.ID, Count: len(splits)}
	for seat := range c.Size().Quorum() {
		var refused batch.Bitmap
		if seat == c.Size().Quorum()-1 {
			refused = spoiled
		}
		cert.Acks = append(cert.Acks, batch.NewAck(scope, b.ID, seat, refused, l.Keys(seat).Signing))
	}
	l.Manifests[b.ID] = b.Manifest
	if l.batches == nil {
		l.batches = make(map[batch.ID]*batch.Batch)
	}
	l.batches[b.ID] = b
	return ledger.Offer{Certificate: cert, Manifest: b.Manifest}
}

// Column returns a seat's column of a batch that Offer has made.
func (l *Ledger) Column(id batch.ID, seat int) batch.Column {
	var d batch.Delivery
	l.check(wire.Unmarshal(l.batches[id].Delivery(seat), &d))
	return d.Column
}
