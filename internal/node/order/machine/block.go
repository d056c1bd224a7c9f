package machine

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/merkle"
	cmtstate "github.com/cometbft/cometbft/proto/tendermint/state"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	gogo "github.com/cosmos/gogoproto/types"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/seal"
)

// never is the time of every block, proposal and vote.
var never = time.Unix(0, 0).UTC()

// The version and the limits on a block are hashed into every block's ID. They are written
// out so that a new release of CometBFT, with other defaults, cannot change an ID.
var (
	version = cmtstate.Version{Consensus: cmtversion.Consensus{Block: 11}}
	params  = types.ConsensusParams{
		Block:     types.BlockParams{MaxBytes: 4 << 20, MaxGas: -1},
		Validator: types.ValidatorParams{PubKeyTypes: []string{ed25519.KeyType}},
	}
)

// PartSize is the length of the pieces whose root is in a block's ID.
const PartSize = 64 << 10

// Rules is what the machines of one epoch share. It is safe for concurrent use.
type Rules struct {
	chainID    string
	validators *types.ValidatorSet // by seat, of equal power
	hash       []byte              // of validators
	events     *types.EventBus
}

// NewRules prepares for chain's committee.
func NewRules(chain seal.Chain) (*Rules, error) {
	r := &Rules{chainID: chain.ID(), validators: new(types.ValidatorSet), events: types.NewEventBus()}
	for seat, key := range chain.Keys {
		v := types.NewValidator(ed25519.PubKey(key[:]), 1)
		// Distinct priorities keep CometBFT from breaking ties by address, which panics
		// if two seats share a key. Each height sets its own order of proposers.
		v.ProposerPriority = int64(seat)
		r.validators.Validators = append(r.validators.Validators, v)
	}
	r.hash = r.validators.Hash()
	// Publishing blocks on a bus that has not started, and is free on one that has stopped.
	if err := r.events.Start(); err != nil {
		return nil, fmt.Errorf("starting the event bus: %w", err)
	}
	return r, r.events.Stop()
}

// genesis returns the state of a chain that begins at height.
func (r *Rules) genesis(height uint64) sm.State {
	validators := r.validators.Copy()
	return sm.State{
		Version:         version,
		ChainID:         r.chainID,
		InitialHeight:   int64(height),
		LastBlockTime:   never,
		Validators:      validators,
		NextValidators:  validators,
		LastValidators:  new(types.ValidatorSet),
		ConsensusParams: params,
	}
}

// A Block is the ledger's header and body, wrapped in a block of CometBFT's.
// The wrapping depends on nothing but chain and height, so it is never sent and
// CometBFT parses no bytes that a peer chose.
type Block struct {
	ID           seal.BlockID
	Header, Body []byte

	wrapping types.Header
	parts    *types.PartSet
}

// Block wraps a header and a body.
func (r *Rules) Block(height uint64, header, body []byte) *Block {
	block := types.MakeBlock(int64(height), []types.Tx{header, body}, new(types.Commit), nil)
	block.Populate(version.Consensus, r.chainID, never, types.BlockID{},
		r.hash, r.hash, params.Hash(), nil, nil, r.validators.Validators[0].Address)
	parts := must(block.MakePartSet(PartSize))
	id := seal.BlockID{
		Hash:  digest.Hash(block.Hash()),
		Parts: seal.Parts{Count: parts.Total(), Root: digest.Hash(parts.Hash())},
	}
	return &Block{ID: id, Header: header, Body: body, wrapping: block.Header, parts: parts}
}

// Unsigned returns the block's seal for a round, without its signatures.
func (b *Block) Unsigned(round int) seal.Seal {
	h := &b.wrapping
	lastID := h.LastBlockID.ToProto()
	fields := [][]byte{
		must(h.Version.Marshal()),
		must(gogo.StdStringMarshal(h.ChainID)),
		must(gogo.StdInt64Marshal(h.Height)),
		must(gogo.StdTimeMarshal(h.Time)),
		must(lastID.Marshal()),
	}
	for _, hash := range [][]byte{h.LastCommitHash, h.DataHash, h.ValidatorsHash, h.NextValidatorsHash,
		h.ConsensusHash, h.AppHash, h.LastResultsHash, h.EvidenceHash, h.ProposerAddress} {
		fields = append(fields, must(gogo.StdBytesMarshal(hash)))
	}
	const dataHash = 6
	_, proofs := merkle.ProofsFromByteSlices(fields)
	s := seal.Seal{Round: round, Body: sha256.Sum256(b.Body), Parts: b.ID.Parts}
	for i, sibling := range proofs[dataHash].Aunts {
		s.Path[i] = digest.Hash(sibling)
	}
	return s
}

// must is for encoders, which fail only on values that we never build.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func cometID(id seal.BlockID) types.BlockID {
	if id.IsZero() {
		return types.BlockID{}
	}
	return types.BlockID{Hash: id.Hash[:], PartSetHeader: types.PartSetHeader{Total: id.Parts.Count, Hash: id.Parts.Root[:]}}
}

func sealID(hash []byte, count uint32, root []byte) seal.BlockID {
	id := seal.BlockID{Parts: seal.Parts{Count: count}}
	copy(id.Hash[:], hash)
	copy(id.Parts.Root[:], root)
	return id
}
