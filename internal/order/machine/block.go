package machine

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/merkle"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	gogo "github.com/cosmos/gogoproto/types"

	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/seal"
)

// never is the time of every block, proposal and vote.
var never = time.Unix(0, 0).UTC()

// Rules is what the machines of one epoch share. It is safe for concurrent use.
type Rules struct {
	chainID    string
	params     types.ConsensusParams
	validators *types.ValidatorSet // by seat, of equal power
	vouched    *types.ValidatorSet // the same, with keys that check nothing
	hash       []byte              // of validators
	events     *types.EventBus
}

// NewRules prepares for chain's committee.
func NewRules(chain seal.Chain) (*Rules, error) {
	r := &Rules{
		chainID:    chain.ID(),
		params:     *types.DefaultConsensusParams(),
		validators: new(types.ValidatorSet),
		vouched:    new(types.ValidatorSet),
		events:     types.NewEventBus(),
	}
	for seat, key := range chain.Keys {
		v := types.NewValidator(ed25519.PubKey(key[:]), 1)
		// The host decides whose turn it is. Distinct priorities only keep CometBFT
		// from breaking ties by address, which panics if two seats share a key.
		v.ProposerPriority = int64(seat)
		twin := v.Copy()
		twin.PubKey = vouchedKey{v.PubKey, v.Address}
		r.validators.Validators = append(r.validators.Validators, v)
		r.vouched.Validators = append(r.vouched.Validators, twin)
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
		Version:         sm.InitStateVersion,
		ChainID:         r.chainID,
		InitialHeight:   int64(height),
		LastBlockTime:   never,
		Validators:      validators,
		NextValidators:  validators,
		LastValidators:  new(types.ValidatorSet),
		ConsensusParams: r.params,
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
	block.Populate(sm.InitStateVersion.Consensus, r.chainID, never, types.BlockID{},
		r.hash, r.hash, r.params.Hash(), nil, nil, r.validators.Validators[0].Address)
	parts := must(block.MakePartSet(types.BlockPartSizeBytes))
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
