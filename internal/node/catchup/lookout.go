package catchup

import (
	"maps"
	"math/rand/v2"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// LookEvery is how often the driver steps a [Lookout].
	LookEvery = time.Second

	// A tip is stale if it is dated staleAfter ago, or has been the tip for that long. The date alone would
	// trust the node's clock, and the time alone would let liars hand out one old block every few seconds.
	staleAfter = 8 * time.Second
	// lookPause is the time between two questions to random nodes, and between two to the same caller.
	// An idle ledger's tip is stale too, so this is what such a ledger pays.
	lookPause = 15 * time.Second
	// callersAtOnce is how many callers are asked in one step that follows no new block. Otherwise
	// one is, because a node that is catching up needs its link for that.
	callersAtOnce = 8

	// ProofPieces is how many pieces the prover of one step may send: its proof, and a committee with names of ordinary length.
	ProofPieces = 3
	// MaxProof is their bytes.
	MaxProof = ProofPieces * ledger.MaxCommitteePiece

	// MaxStatus bounds the answer of a node that a [Lookout] names. It holds any brief status.
	MaxStatus = 5 << 10
)

// A Lookout decides whom a node asks whether a later committee sits than the one that it knows.
//
// The [Planner] turns to the dealers that the node knows. Those may all have left their seats, and be gone or
// lying since, so none of their answers shows that the node is level. While its tip is stale, a node therefore
// also asks its seeds and random nodes. Any number of those may lie, so it would be slow to find the new
// dealers that way. But they call it if it has a seat among them, under keys that it does not know yet. So it
// also asks each node in whose name a stranger has called.
//
// A proof is large, and a liar can send junk for one. So of those that claim a later committee, one in each step is asked for a few pieces of it.
//
// A Lookout is not safe for concurrent use.
type Lookout struct {
	self   sign.PublicKey
	random *rand.Rand

	height uint64
	moved  time.Time // when the tip last did
	next   time.Time // when to ask a random node and the seeds

	callers map[sign.PublicKey]bool // since the last step
	asked   map[sign.PublicKey]time.Time

	unfinished *committee.Node
	resumed    sign.PublicKey // the last prover that was given a second step
	steps      uint64
	claims     map[sign.PublicKey]claim // that are yet to be put to the proof
}

// A claim is a node's word that the committee of an epoch sits.
type claim struct{ epoch, step uint64 }

// A Look is what the driver should do now.
type Look struct {
	Stale bool // the node's tip is
	Seeds bool // whether to ask them
	Nodes []committee.Node
}

// NewLookout returns the lookout of a node that has just started.
func NewLookout(self sign.PublicKey, random *rand.Rand, now time.Time) *Lookout {
	return &Lookout{
		self: self, random: random, moved: now,
		callers: make(map[sign.PublicKey]bool), asked: make(map[sign.PublicKey]time.Time), claims: make(map[sign.PublicKey]claim),
	}
}

// Called notes that a stranger has a link open in the name of a node of the ledger. Anyone can state any name.
func (l *Lookout) Called(id sign.PublicKey) { l.callers[id] = true }

// Claimed notes the epoch that a node stated when it was asked.
func (l *Lookout) Claimed(id sign.PublicKey, epoch uint64) { l.claims[id] = claim{epoch, l.steps} }

// Prover returns whom to ask for a proof, given the latest epoch that is known. The driver calls it once after each step.
//
// It draws among the newest claims. Liars could always be the first to answer, and could pile up claims beforehand.
func (l *Lookout) Prover(known uint64, nodes []committee.Node) (prover committee.Node, found bool) {
	if l.unfinished != nil {
		prover, l.unfinished, l.resumed = *l.unfinished, nil, l.unfinished.Key
		return prover, true
	}
	maps.DeleteFunc(l.claims, func(_ sign.PublicKey, c claim) bool { return c.epoch <= known })
	if len(l.claims) == 0 {
		return prover, false
	}
	for _, i := range l.random.Perm(len(nodes)) {
		if c, claimed := l.claims[nodes[i].Key]; claimed && (!found || c.step > l.claims[prover.Key].step) {
			prover, found = nodes[i], true
		}
	}
	delete(l.claims, prover.Key)
	return prover, found
}

// Unfinished notes that a prover's pieces were all true, and that more are needed. It is asked again in the next step, once.
func (l *Lookout) Unfinished(prover committee.Node) {
	if prover.Key != l.resumed {
		l.unfinished = &prover
	}
}

// Step takes the height and the date of the node's tip, and all the nodes of the ledger.
func (l *Lookout) Step(now time.Time, height uint64, dated time.Time, nodes []committee.Node) (look Look) {
	defer clear(l.callers)
	l.steps++
	room := callersAtOnce
	if height != l.height {
		l.height, l.moved, room = height, now, 1
	}
	look.Stale = now.Sub(dated) >= staleAfter || now.Sub(l.moved) >= staleAfter
	if !look.Stale {
		clear(l.asked)
		clear(l.claims)
		return look
	}
	look.Seeds = !now.Before(l.next)
	if look.Seeds {
		l.next = now.Add(lookPause)
	}
	anyone := look.Seeds
	if !anyone && len(l.callers) == 0 {
		return look
	}
	for _, i := range l.random.Perm(len(nodes)) {
		n := nodes[i]
		switch {
		case n.Key == l.self || now.Sub(l.asked[n.Key]) < lookPause:
			continue
		case anyone:
			anyone = false
		case l.callers[n.Key] && room > 0:
			room--
		default:
			continue
		}
		l.asked[n.Key] = now
		look.Nodes = append(look.Nodes, n)
	}
	return look
}
