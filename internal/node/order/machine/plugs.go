package machine

// What consensus.State expects around it, each leading to the Host or nowhere.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/libs/autofile"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/seal"
)

// timeout is the shape of CometBFT's unexported timeoutInfo. Its TimeoutTicker
// interface mentions that type, so only a generic type can implement it.
type timeout = struct {
	Duration time.Duration         `json:"duration"`
	Height   int64                 `json:"height"`
	Round    int32                 `json:"round"`
	Step     cstypes.RoundStepType `json:"step"`
}

// A ticker leaves all timing to the host.
type ticker[T ~timeout] struct {
	height  int64
	host    Host
	expired chan T
	quit    <-chan struct{}
}

// newTicker takes a stock ticker only to learn its type of timeout.
func newTicker[T ~timeout](_ interface{ Chan() <-chan T }, height int64, host Host, quit <-chan struct{}) *ticker[T] {
	return &ticker[T]{height, host, make(chan T, 64), quit}
}

func (t *ticker[T]) Start() error         { return nil }
func (t *ticker[T]) Stop() error          { return nil }
func (t *ticker[T]) SetLogger(log.Logger) {}
func (t *ticker[T]) Chan() <-chan T       { return t.expired }

func (t *ticker[T]) ScheduleTimeout(info T) {
	if asked := timeout(info); asked.Step != cstypes.RoundStepNewHeight {
		t.host.Waiting(int(asked.Round), Wait(asked.Step))
	}
}

func (t *ticker[T]) expire(round int, step cstypes.RoundStepType) {
	select {
	case t.expired <- T(timeout{Height: t.height, Round: int32(round), Step: step}):
	case <-t.quit:
	}
}

// errHostSigns tells CometBFT that no signature will come by this road.
var errHostSigns = errors.New("left to the host")

// A voter passes on the votes that CometBFT wants signed.
type voter struct {
	host Host
	key  crypto.PubKey
}

func (v voter) GetPubKey() (crypto.PubKey, error)             { return v.key, nil }
func (v voter) SignProposal(string, *cmtproto.Proposal) error { return errHostSigns }

func (v voter) SignVote(_ string, vote *cmtproto.Vote) error {
	v.host.Vote(seal.Kind(vote.Type), int(vote.Round), protoID(vote.BlockID))
	return errHostSigns
}

func protoID(id cmtproto.BlockID) seal.BlockID {
	return sealID(id.Hash, id.PartSetHeader.Total, id.PartSetHeader.Hash)
}

// app answers the two calls that CometBFT makes before a commit.
type app struct {
	proxy.AppConnConsensus
	host Host
}

func (app) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return new(abci.ResponsePrepareProposal), nil
}

func (a app) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if a.host.Valid(digest.Hash(req.Hash)) {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
}

type noTxs struct{}

func (noTxs) TxsAvailable() <-chan struct{} { return nil }

type noPeers struct {
	p2p.Switcher
	set p2p.IPeerSet
}

func (n noPeers) Peers() p2p.IPeerSet { return n.set }

// A watcher is CometBFT's logger. The values that CometBFT logs are the only way in
// which it tells of a failed write, or lets go of its log's file group. The watcher goes
// by their types, and never by the text of a line.
type watcher struct {
	host  Host
	group atomic.Pointer[autofile.Group]
	last  atomic.Pointer[error]
}

func (w *watcher) With(...any) log.Logger { return w }
func (w *watcher) Debug(string, ...any)   {}
func (w *watcher) Warn(string, ...any)    {}

func (w *watcher) Info(_ string, fields ...any) {
	for _, field := range fields {
		if group, ok := field.(*autofile.Group); ok {
			w.group.Store(group)
		}
	}
}

// Error fails the host if a cause is an error of the file system.
func (w *watcher) Error(line string, fields ...any) {
	if slices.Contains(fields, any(errHostSigns)) {
		return
	}
	for _, field := range fields {
		err, _ := field.(error)
		if _, ofDisk := errors.AsType[*fs.PathError](err); ofDisk {
			w.host.Fail(fmt.Errorf("CometBFT: %s: %w", line, err))
		}
	}
	logged := fmt.Errorf("%s %v", line, fields)
	w.last.Store(&logged)
}

// lastError returns the last error that CometBFT logged, or nil. It explains a death.
func (w *watcher) lastError() error {
	if err := w.last.Load(); err != nil {
		return *err
	}
	return nil
}
