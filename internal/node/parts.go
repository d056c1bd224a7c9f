package node

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/internal/base/pacer"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/wake"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/node/backlog"
	"tidewater.example/sealed/internal/node/consensus"
	"tidewater.example/sealed/internal/node/custody"
	"tidewater.example/sealed/internal/node/depositor"
	"tidewater.example/sealed/internal/node/join"
	"tidewater.example/sealed/internal/node/permit"
	"tidewater.example/sealed/internal/node/supply"
	"tidewater.example/sealed/internal/protocol/attest/challenges"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/evidence"
	"tidewater.example/sealed/internal/storage/spares"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/watermark"
)

// The parts of a node. Each holds only parts that are declared before it, and none holds the node.
// The one way back is a term, which the rotation lists and which holds its dealer.

// A process is one run of a node: its config, its lifetime and the room on its disk.
type process struct {
	Config
	self    sign.PublicKey
	metrics *metrics

	ctx     context.Context
	fail    context.CancelCauseFunc
	running tasks
	pacer   *pacer.Pacer // of all background work

	room     room
	writes   writes
	readOnly *readOnly // nil unless the node runs on an overlay
}

// A replica is the node's copy of the ledger, and what it knows of how current that is. Every later part embeds it.
type replica struct {
	*process

	store  *store.Store
	cold   *cold.Reader // of what the store has dropped
	spares *spares.Store
	mark   *watermark.File
	before watermark.Mark // as the node found it at its start

	view    atomic.Pointer[view]
	floor   atomic.Pointer[floor]
	changed wake.Signal // the tip moved, a term began, or the node caught up
	arrived wake.Signal // a manifest was stored

	caughtUp  atomic.Bool // a quorum was seen to be no further along
	answering atomic.Bool // that, or all that could be reached were
}

// sources knows which other nodes to ask, which are ahead, and which have lied.
type sources struct {
	*replica

	plan      *plan
	lookout   *lookout
	contacts  *contacts
	fetcher   *fetch.Fetcher
	ahead     atomic.Pointer[committee.Committee] // the latest that other nodes have proven, or nil
	foreigner atomic.Pointer[string]              // a dealer that lately answered for another ledger
}

// A rotation lists the node's terms, and ends each when its committee has been succeeded.
type rotation struct {
	*replica

	terms     terms
	attended  atomic.Uint64 // the first epoch that the terms do not yet reflect
	succeeded atomic.Uint64 // the last epoch that was seen to seal a block while the one before was slow to close here
}

// A server sends history to those who ask for it.
type server struct {
	*replica

	snapshots    *join.Server
	sittingProof atomic.Pointer[encodedCommittee]
	lookingBack  *slots // for dealers and gateways that read history
	repairing    *slots // for the repairs of dealers and winners
	standingBy   *slots // for standbys that are answered from the spares
	trailing     *slots // for others that do either
	following    *slots // for others that ask for the tip
	recalling    *slots // for dealers and gateways that read what the store has dropped
	replaying    *slots // for others that do

	supplying *pacer.Queue                   // for the repairs that have their slots
	decoding  *pacer.Queue                   // for the standbys that have theirs
	supplied  [quorum.MaxSeats]atomic.Uint64 // by pool, the last block whose columns it was given from the spares
}

// A follower moves the replica's tip, and fetches the blocks and manifests that it lacks.
type follower struct {
	*replica
	sources  *sources
	rotation *rotation
	keyless  func() bool // the keeper's Keyless

	extending sync.Mutex // held while the tip moves, and by those who need it still
	queue     blockQueue
	offers    offers
	feeds     feeds
	blockLost atomic.Bool // the last attempt to mend blocks came to one that no node sent
}

// An accuser convicts the gateways that forge, tells other nodes, and hears their accusations.
type accuser struct {
	*replica
	sources *sources

	forgeries forgeries
	hearing   *slots // for accusations of gateways
}

// A backfill fetches or rebuilds the columns that the replica lacks.
type backfill struct {
	*replica
	sources  *sources
	rotation *rotation
	follower *follower
	accuser  *accuser

	proof      proof
	strain     strain // of this node as a dealer
	depositor  *depositor.Depositor
	archiver   atomic.Pointer[archiver.Archiver] // nil if the node keeps everything, or runs read-only
	judged     wake.Signal                       // holes was replaced
	judgedTips trail                             // only for watchHoles
	filled     wake.Signal                       // a column was fetched
	gathering  *semaphore.Weighted               // bytes of the columns that may be gathered at once
	idlers     sync.Map                          // by key, until when a pool mate is not waited for
	supplies   supply.Record                     // whether the dealers' spares have lately helped
	backlog    backlog.Backlog                   // the gaps that could not be filled
	holes      atomic.Pointer[holes]
	reasons    [permit.Permissions]atomic.Uint32 // the last permit.Fact against each, of those that go through decide
}

// A dealer opens terms, hands them batches, ballots, notes and questions, and holds what they share.
type dealer struct {
	*replica
	sources  *sources
	rotation *rotation
	server   *server
	follower *follower
	accuser  *accuser
	backfill *backfill

	anchors    anchorChecks
	covers     covers
	vouching   *vouching
	early      earlyBallots
	pace       consensus.Memory
	evidence   evidence.Folder
	challenges *challenges.Batcher[*attestedTip]
	opening    *slots
	storing    *slots
	questions  *slots
	decreeing  *slots // for strangers' decrees

	lookingAhead *slots
}

// A node starts and stops its parts, routes requests to them, and reports on them.
type node struct {
	*replica
	sources  *sources
	rotation *rotation
	server   *server
	follower *follower
	accuser  *accuser
	backfill *backfill
	dealer   *dealer
	keeper   *custody.Keeper

	load atomic.Pointer[remote.LoadReply] // of its machine in the last second, or nil
}

func newNode(self sign.PublicKey) *node {
	r := &replica{process: &process{self: self, pacer: pacer.New()}}
	r.floor.Store(&floor{certain: true})

	n := &node{replica: r}
	n.sources = &sources{replica: r, plan: newPlan(self), lookout: newLookout(self), contacts: newContacts(), fetcher: fetch.New(self, random.New())}
	n.sources.fetcher.SetPace(r.pacer.Queue())
	n.rotation = &rotation{replica: r}
	n.server = &server{
		replica:     r,
		lookingBack: newSlots(lookBackSlots),
		repairing:   newSlots(r.pacer.Turns()),
		supplying:   r.pacer.Queue(),
		standingBy:  newSlots(1),
		decoding:    r.pacer.Share(standbysShare),
		trailing:    newRationedSlots(outsiderSlots, outsiderTurns),
		recalling:   newRationedSlots(coldSlots, coldTurns),
		replaying:   newRationedSlots(outsiderSlots, outsiderSlots/2),
		following:   newRationedSlots(outsiderSlots, outsiderTurns),
	}
	n.follower = &follower{replica: r, sources: n.sources, rotation: n.rotation}
	n.accuser = &accuser{replica: r, sources: n.sources, hearing: newRationedSlots(hearings, 1)}
	n.backfill = &backfill{
		replica: r, sources: n.sources, rotation: n.rotation, follower: n.follower, accuser: n.accuser,
		gathering: semaphore.NewWeighted(maxGathered),
	}
	n.backfill.holes.Store(new(holes))
	n.dealer = &dealer{
		replica: r, sources: n.sources, rotation: n.rotation, server: n.server, follower: n.follower, accuser: n.accuser, backfill: n.backfill,
		covers:     covers{searching: newRationedSlots(maxSearches, searchesPerGateway)},
		vouching:   newVouching(),
		challenges: challenges.NewBatcher[*attestedTip](),
		opening:    newSlots(openingSlots()),
		storing:    newSlots(openingSlots()),
		questions:  newSlots(questionSlots()),
		decreeing:  newSlots(1),

		lookingAhead: newRationedSlots(lookAheadSlots, 1),
	}
	return n
}
