// Package machine runs CometBFT's consensus state machine, unmodified, for one
// height. The machine holds Tendermint's rules: when to prevote and precommit
// and for what, when to lock and unlock, when a round is over. It logs each
// input before it acts on it, and replays that log after a crash.
//
// Everything else is its host's: it has no network, store, clock or key. It checks
// each signature and whose turn it is to propose, and takes the host's word only for
// signatures in [Verified]. To CometBFT each height is the first of a chain,
// so blocks carry no last commit and no time, and there
// is no state to rebuild when the ledger jumps ahead.
package machine

import (
	"errors"
	"fmt"
	"os/signal"
	"syscall"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A Wait is a point at which the machine stays until a message or its host moves it on.
type Wait uint8

const (
	ForProposal   = Wait(cstypes.RoundStepPropose)       // a round has begun
	ForPrevotes   = Wait(cstypes.RoundStepPrevoteWait)   // a quorum prevoted, but not alike
	ForPrecommits = Wait(cstypes.RoundStepPrecommitWait) // a quorum precommitted, but not one block
)

// A Host is called from the machine's goroutine, and during Start when the log
// is replayed. It must not call the machine from there.
type Host interface {
	// Waiting says that a wait has begun. Only Expire times it out.
	Waiting(round int, w Wait)
	// Vote asks for a vote. All that led to it is on the disk. The machine counts
	// it only when it comes back through AddVote, like anyone else's.
	Vote(kind seal.Kind, round int, id seal.BlockID)
	// Valid reports whether the block with this hash deserves a prevote.
	Valid(block digest.Hash) bool
	// Fail says that the log could not be written, or that the machine has died.
	Fail(error)
}

// A Vote is one seat's prevote or precommit.
type Vote struct {
	Kind      seal.Kind
	Round     int
	Block     seal.BlockID
	Seat      int
	Signature sign.Signature
}

// A Proposal puts a block to the vote in one round.
type Proposal struct {
	Round int
	// Polka is an earlier round in which a quorum prevoted the block, or -1.
	Polka     int
	Block     *Block
	Signature sign.Signature
}

// A Machine is one seat's state machine at one height. Its methods queue their
// input, which is handled in order, and must be called from one goroutine.
type Machine struct {
	rules   *Rules
	height  int64
	state   *consensus.State
	votes   *cstypes.HeightVoteSet
	reactor *consensus.Reactor
	log     *Log
	watch   *watcher
	ended   chan struct{}
	expire  func(round int, step cstypes.RoundStepType)
}

// ErrDied is given to Host.Fail if the state machine ends before it is stopped.
var ErrDied = errors.New("CometBFT's state machine has died")

// from names the sender of all input. CometBFT syncs its log after each message
// that has no sender.
const from p2p.ID = "host"

// A Setup says which machine to start.
type Setup struct {
	Height    uint64
	Seat      int
	Proposers []int // every seat once, from the proposer of round 0 on
	Verified  *Verified
	Log       *Log // which Recover has prepared for the height
}

// Start replays the log, and enters round 0 if the log does not lead further.
func Start(rules *Rules, s Setup, host Host) (*Machine, error) {
	m := &Machine{rules: rules, log: s.Log, height: int64(s.Height), watch: &watcher{host: host}, ended: make(chan struct{})}
	cfg := config.DefaultConsensusConfig()
	cfg.SetWalFile(s.Log.Path)
	// The stores are nil: they are touched only by a commit, and the host keeps a
	// deciding quorum to itself.
	exec := sm.NewBlockExecutor(nil, m.watch, app{host: host}, &mempool.NopMempool{}, sm.EmptyEvidencePool{}, nil)
	m.state = consensus.NewState(cfg, rules.genesis(s.Height), exec, nil, noTxs{}, sm.EmptyEvidencePool{})

	m.state.Validators = rules.voters(s.Proposers, s.Verified)
	m.votes = cstypes.NewHeightVoteSet(rules.chainID, m.height, m.state.Validators)
	m.state.Votes = m.votes

	clock := newTicker(consensus.NewTimeoutTicker(), m.height, host, m.state.Quit())
	m.expire = clock.expire
	m.state.SetTimeoutTicker(clock)
	m.state.SetLogger(m.watch)
	m.state.SetEventBus(rules.events)
	m.state.SetPrivValidator(voter{host, m.state.Validators.Validators[s.Seat].PubKey})

	// The state machine blocks once 1,000 votes are in a queue that only a reactor
	// can drain. OnStop, ahead of time, leaves this one nothing else to do.
	m.reactor = consensus.NewReactor(m.state, true)
	m.reactor.SetSwitch(noPeers{set: p2p.NewPeerSet()})
	if err := m.reactor.Start(); err != nil {
		return nil, fmt.Errorf("starting the reactor: %w", err)
	}
	m.reactor.OnStop()
	if err := m.state.Start(); err != nil {
		_ = m.reactor.Stop() // fails only if it is not running
		return nil, fmt.Errorf("starting the state machine: %w", err)
	}
	// CometBFT recovers from a panic by ending its goroutine, and tells only its logger.
	go func() {
		defer close(m.ended)
		m.state.Wait()
		if m.state.IsRunning() {
			host.Fail(errors.Join(ErrDied, m.watch.lastError()))
		}
	}()
	m.expire(0, cstypes.RoundStepNewHeight)
	return m, nil
}

// Stop ends the machine and closes its log. The host is not called afterwards.
func (m *Machine) Stop() {
	_ = m.reactor.Stop() // stops the state machine too; fails only if it is not running
	<-m.ended
	// CometBFT leaves two goroutines behind for each log that it opens, and a
	// subscription to SIGHUP that would panic once they are gone. It swallows that
	// signal in any case.
	if group := m.watch.group.Load(); group != nil {
		signal.Ignore(syscall.SIGHUP)
		_ = group.Head.Close() // the file itself is already synced and closed
		if group.MaxIndex() == 0 {
			m.log.finished = uint64(m.height)
		}
	}
}

// Expire ends a wait, unless the machine is past it. ForPrecommits ends the
// round, whatever the machine was waiting for.
func (m *Machine) Expire(round int, w Wait) { m.expire(round, cstypes.RoundStepType(w)) }

// The queueing methods of consensus.State never return an error.

// AddVote counts a vote of the current round or an earlier one. The votes given
// must never include a quorum of precommits for one block.
func (m *Machine) AddVote(v Vote) {
	_, _ = m.state.AddVote(&types.Vote{
		Type:             cmtproto.SignedMsgType(v.Kind),
		Height:           m.height,
		Round:            int32(v.Round),
		BlockID:          cometID(v.Block),
		Timestamp:        never,
		ValidatorAddress: m.rules.validators.Validators[v.Seat].Address,
		ValidatorIndex:   int32(v.Seat),
		Signature:        v.Signature[:],
	}, from)
}

// ExpectQuorum makes the machine count votes for id even from seats that have
// also voted otherwise.
func (m *Machine) ExpectQuorum(kind seal.Kind, round int, id seal.BlockID) {
	// This fails only on a second quorum in one round, and the first then stands.
	_ = m.votes.SetPeerMaj23(int32(round), cmtproto.SignedMsgType(kind), from, cometID(id))
}

// AddProposal offers the current round's proposal and its block.
func (m *Machine) AddProposal(p Proposal) {
	_ = m.state.SetProposal(&types.Proposal{
		Type:      cmtproto.ProposalType,
		Height:    m.height,
		Round:     int32(p.Round),
		POLRound:  int32(p.Polka),
		BlockID:   cometID(p.Block.ID),
		Timestamp: never,
		Signature: p.Signature[:],
	}, from)
	m.AddBlock(p.Round, p.Block)
}

// AddBlock supplies the block that a quorum has prevoted in the current round.
func (m *Machine) AddBlock(round int, b *Block) {
	for i := range int(b.parts.Total()) {
		_ = m.state.AddProposalBlockPart(m.height, int32(round), b.parts.GetPart(i), from)
	}
}
