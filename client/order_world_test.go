package client_test

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/oldrefs"
)

// A life is one seed of TestAKeyHasOneTrade: a ledger in memory and in simulated time, on which ann orders from bob and
// carl with the real SDK. This file has what can happen to the ledger, the cards and the thief. The callers are in order_random_test.go.
type life struct {
	*grid
	post   *post
	random *rand.Rand

	cards      []*annsCard
	proposal   *client.Roster // signed and not ordered, or nil
	nextCard   *client.Keys   // ann's on the proposal, or nil
	losesCards bool           // in some lives only, since a lost card cuts most calls short
	seeds      byte           // of the keys that have been made

	switched bool   // version 4 has begun
	list     string // the path of the list of old references, once it is made
	held     []func()

	lostBlocks sync.Map               // the heights of the trades that are written off
	meanwhile  atomic.Pointer[func()] // runs before the next split reaches the ledger

	orders  []*intention
	keys    int // how many have been made
	word    int // the card that first_card names, or 0
	running map[int]*client.Member
	depth   int // of the calls under way, since one may run in the midst of another
	answers []answerGiven
	told    map[string]int
}

// An annsCard is one of ann's keys.
type annsCard struct {
	keys         *client.Keys
	retiredAt    time.Time
	lost, stolen bool
}

func newLife(t *testing.T, seed uint64) *life {
	l := &life{random: rand.New(rand.NewPCG(seed, 1)), seeds: 100, running: map[int]*client.Member{}, told: map[string]int{}}
	l.switched, l.losesCards = seed%2 == 0, seed%3 == 0
	world := readtest.New
	if !l.switched {
		world = readtest.AtSecondVersion
	}
	l.grid, l.post = newSimulatedGridOn(t, world(t, 4))
	l.cards = []*annsCard{{keys: readtest.Author}}
	l.replaceKeys("carl", l.newSeed())
	l.post.set(vice{gate: l.interleave, relays: l.reachable})
	return l
}

func (l *life) newSeed() byte {
	l.seeds++
	return l.seeds
}

func (l *life) present() int { return len(l.cards) - 1 }

func (l *life) oneIn(n int) bool { return l.random.IntN(n) == 0 }

func pick[T any](l *life, among ...T) T { return among[l.random.IntN(len(among))] }

// interleave lets other things happen between a call's look-ups and the arrival of its split.
func (l *life) interleave(_ context.Context, procedure string) error {
	if procedure != api.GatewayServiceSubmitProcedure {
		return nil
	}
	if do := l.meanwhile.Swap(nil); do != nil {
		(*do)()
	}
	return nil
}

// reachable lets too few dealers answer for a trade that is written off.
func (l *life) reachable(q *read.Query) quorum.Seats {
	if _, lost := l.lostBlocks.Load(q.Height); lost && len(q.Trades) > 0 {
		return 1
	}
	return l.Size.All()
}

func (l *life) pass(d time.Duration) {
	time.Sleep(d)
	if !l.oneIn(3) { // or the ledger is idle
		emptyBlock(l.World)
	}
}

// handOver begins a new epoch. On an earlier ledger it may be the switch to version 4.
func (l *life) handOver(rise bool) {
	if rise {
		l.rise()
		l.switched = true
	} else {
		l.Handover()
	}
}

// propose has the authority sign a roster that gives a member a new key. Any earlier proposal is never ordered.
func (l *life) propose(name string) {
	seed := l.newSeed()
	l.proposal, l.nextCard = l.withNewKeys(name, seed), nil
	l.proposal.Endorsements = []genesis.Endorsement{genesis.Endorse(readtest.Authority, l.proposal.Digest())}
	l.must(l.proposal.Verify(l.Genesis))
	if name == "ann" {
		l.nextCard = client.NewKeys([32]byte{seed})
	}
}

// order puts the proposal into force. If that retires ann's card, she may have lost it.
func (l *life) order(lost bool) {
	l.enact(l.proposal)
	if l.nextCard != nil {
		blocks := l.Blocks()
		old := l.cards[l.present()]
		old.retiredAt, old.lost = time.UnixMilli(int64(blocks[len(blocks)-1].Header.TimeMs)), lost && !l.hasOldKeyAhead()
		l.cards = append(l.cards, &annsCard{keys: l.nextCard})
	}
	l.proposal, l.nextCard = nil, nil
}

func (l *life) replace(name string, lost bool) {
	l.propose(name)
	l.order(lost)
}

// hasOldKeyAhead reports whether the earlier build has taken a key that is still ahead of the ledger.
// To lose the card then can double its order, which is a stated limit.
func (l *life) hasOldKeyAhead() bool {
	return slices.ContainsFunc(l.orders, func(o *intention) bool { return time.Until(o.latestOld) > 10*time.Minute })
}

// toggleCarl removes carl from the roster, or admits him again.
func (l *life) toggleCarl() {
	_, isMember := l.inForce.ByName("carl")
	r := l.withNewKeys("carl", l.newSeed())
	if isMember {
		r.Cards = r.Cards[:len(r.Cards)-1]
	}
	l.proposal, l.nextCard = r, nil
	l.order(false)
}

// steal has a thief with one of ann's cards fill the slot of a key: with a sale, with one to
// nobody, or with one that bears no tag of hers. Its client names whichever roster is in force.
func (l *life) steal(card int, key string) {
	if !l.switched {
		return
	}
	l.cards[card].stolen = true
	keys := l.cards[card].keys
	birth := uint32(share.Undated)
	if at, dated, _ := client.KeyTime(key); dated {
		birth = share.BirthAt(at)
	}
	bob, _ := l.inForce.ByName("bob")
	signer, to := pick(l, keys, keys, readtest.Stranger), pick(l, bob.Address, addressOf(99), addressOf(99))
	d, err := share.NewDraftIn(keys.Slot(l.Genesis.ID(), birth, key), signer, l.Genesis.ID(), to, []byte("stolen"), crand.Reader)
	l.must(err)
	_, err = l.Save(0, l.Splitter().Under(l.inForce.Number).Split(d))
	l.must(err)
}

// writeOff loses one of the latest trades.
func (l *life) writeOff() {
	blocks := slices.DeleteFunc(slices.Clone(l.Blocks()), func(b *readtest.Block) bool { return b.Header.Trades == 0 })
	if len(blocks) == 0 || !l.switched || l.needsList() {
		return
	}
	h := blocks[max(0, len(blocks)-1-l.random.IntN(2))].Header
	l.lostBlocks.Store(h.Height, true)
	l.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: h.First, Last: h.First}}})
}

// deliver lets every split that a gateway has held reach the ledger.
func (l *life) deliver() {
	l.post.deliver()
	for _, save := range l.held {
		save()
	}
	l.held = nil
}

// saveAsEarlierBuild stands for a build before version 4, which is taken to be right: it makes one draft for
// a key. Its trade arrives, is held or is dropped. It reports whether its caller was told that the trade binds nobody.
func (l *life) saveAsEarlierBuild(o *intention, key string) (ended bool) {
	if at, dated, _ := client.KeyTime(key); dated && at.After(o.latestOld) {
		o.latestOld = at
	}
	if o.oldDrafts[key] == nil {
		keys := l.cards[l.present()].keys
		bob, _ := l.inForce.ByName("bob")
		origin := sharetest.Origin{Mark: oldrefs.MarkOf(key)}
		crand.Read(origin.Order[:])
		content, _ := plainOrder.of(key).Body(keys.Address(), bob.Address)
		o.oldDrafts[key] = sharetest.MarkedDraft(keys, l.Genesis.ID(), bob.Address, content, origin)
	}
	d := o.oldDrafts[key]
	split := l.Splitter().Split(d)
	save := func() { _, _ = l.Save(0, split) } // it fails once its epoch has ended
	switch pick(l, arrives, arrives, unanswered, delayed, dropped) {
	case unanswered:
		save()
	case delayed:
		l.held = append(l.held, save)
	case arrives:
		save()
		holds := func(b *readtest.Block) bool { return b.Header.Trades > 0 && b.Manifest.ID(0) == d.ID() }
		block := l.Blocks()[slices.IndexFunc(l.Blocks(), holds)]
		parties, err := l.inForce.Verdict(d.From(), d.To, block.Header.Roster)
		l.must(err)
		l.answers = append(l.answers, answerGiven{key: key, wish: plainOrder, id: d.ID(), code: codeIf(parties.Refusal != "", client.ErrEnded)})
		return parties.Refusal != ""
	}
	return false
}

func codeIf(holds bool, c client.Code) client.Code {
	if holds {
		return c
	}
	return ""
}

func (l *life) needsList() bool {
	return l.Genesis.Founders().Version < committee.KeyedVersion && l.list == ""
}

// upgrade runs the member's step, for a member that has lost all its slips. Before the switch that must be refused.
func (l *life) upgrade() {
	if !l.needsList() {
		return
	}
	path := filepath.Join(l.t.TempDir(), "list")
	m := l.open(l.present(), l.first).WithOldReferences(path)
	defer m.Close()
	_, err := m.Upgrade(within(l.t, ample), client.UpgradeOptions{})
	switch {
	case err == nil:
		l.list = path
	case l.switched || !errors.Is(err, client.ErrOldLedger):
		l.t.Errorf("the upgrade fails: %v", err)
	}
}

// open starts a process of ann's with one of her cards, and with those before it that are not lost.
func (l *life) open(card int, roster *client.Roster) *client.Member {
	keys := l.nextCard
	if card < len(l.cards) {
		keys = l.cards[card].keys
	}
	m := l.connect(l.t, client.Options{Roster: roster, Dial: l.post.dial, Patience: time.Second}).Member(keys)
	for _, c := range l.cards[:card] {
		if !c.lost {
			m = m.Formerly(c.keys)
		}
	}
	return m
}

// newKey returns one with no time, which a thief can guess, or one that is dated somewhere near now.
func (l *life) newKey() string {
	l.keys++
	name := fmt.Sprint("order-", l.keys)
	if l.oneIn(3) {
		return name
	}
	return keyAt(time.Now().Add(pick(l, 0, 0, -time.Hour, 9*time.Minute, 9*time.Minute, time.Hour)), name)
}
