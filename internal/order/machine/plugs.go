package machine

// What consensus.State expects around it, each leading to the Host or nowhere.

import (
	"context"
	"errors"
	"fmt"
	"strings"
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

	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/seal"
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

// A vouchedKey accepts every signature, since the host has checked them in batches.
type vouchedKey struct {
	crypto.PubKey
	address crypto.Address
}

func (k vouchedKey) Address() crypto.Address          { return k.address }
func (k vouchedKey) VerifySignature(_, _ []byte) bool { return true }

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

// A watcher is CometBFT's logger. Log lines are the only way in which CometBFT
// tells of a failed write or a panic, or lets go of its log's file group.
type watcher struct {
	host  Host
	group atomic.Pointer[autofile.Group]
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

func (w *watcher) Error(line string, fields ...any) {
	var cause any
	for i := 0; i+1 < len(fields); i += 2 {
		if fields[i] == "err" || fields[i] == "error" {
			cause = fields[i+1]
		}
	}
	if cause == any(errHostSigns) {
		return
	}
	lower := strings.ToLower(line)
	for _, fatal := range []string{"wal", "flush", "replay", "failed signing", "consensus failure"} {
		if strings.Contains(lower, fatal) {
			w.host.Fail(fmt.Errorf("CometBFT: %s: %v", line, cause))
			return
		}
	}
}
