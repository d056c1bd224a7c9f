package order

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
)

// A step is a place in a round at which a dealer signs. The votes' steps have
// the numbers of their kinds.
type step uint8

const proposing step = 0

// A position orders everything that a dealer signs.
type position struct {
	height uint64
	round  int
	step   step
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.height, q.height), cmp.Compare(p.round, q.round), cmp.Compare(p.step, q.step))
}

// A mark is a position and the block that was signed for there.
type mark struct {
	position
	block seal.BlockID
}

func (m *mark) Code(c *wire.Codec) {
	c.U64(&m.height)
	c.Int(&m.round, seal.MaxRound)
	c.U8((*uint8)(&m.step))
	m.block.Code(c)
}

// errSigned refuses a position that is not after the last one signed.
var errSigned = errors.New("already signed at or after this position")

// A signer signs at most once at each position and never goes back. A signature
// costs one fdatasync here and one, at the same time, in the mirror. Before both it does not exist.
type signer struct {
	chain  seal.Chain
	key    *sign.PrivateKey
	layout recordFile
	mirror Mirror // or nil

	mu     sync.Mutex
	file   disk.File
	record record
	slot   int // the one that holds record
	broken error
}

// openSigner resumes from r, which it first writes to a new file. That mends any damage.
// It also makes r durable, which a sync of the old file might not: after a failed sync,
// the kernel may go on serving pages that it has given up writing.
func openSigner(f recordFile, mirror Mirror, r record, chain seal.Chain, key *sign.PrivateKey) (*signer, error) {
	if err := f.replace(&r); err != nil {
		return nil, fmt.Errorf("replacing %s: %w", f.path, err)
	}
	if mirror != nil {
		if err := mirror.SetRecord(f.epoch, r.last.height, wire.Marshal(&r)); err != nil {
			return nil, err
		}
	}
	file, err := f.fs.OpenReadWrite(f.path, disk.Category)
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", f.path, err)
	}
	return &signer{chain: chain, key: key, layout: f, mirror: mirror, file: file, record: r}, nil
}

// close has no error to report, since every signature has been synced.
func (s *signer) close() { _ = s.file.Close() }

// remembered returns the record as it stands.
func (s *signer) remembered() record {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record
}

// allows reports whether a position is after all that the dealer may have signed.
func (r *record) allows(p position) bool {
	return p.height > r.forgotten && p.compare(r.last.position) > 0
}

// claim durably takes a position for a block.
func (s *signer) claim(m mark) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken != nil {
		return s.broken
	}
	if !s.record.allows(m.position) {
		return errSigned
	}
	r := s.record
	if r.last = m; m.step != proposing {
		r.votes[m.step-1] = m
	}
	if m.step == step(seal.Precommit) && !m.block.IsZero() {
		r.lock = m
	}
	if err := s.writeBoth(&r); err != nil {
		s.broken = fmt.Errorf("recording a signature: %w", err)
		return s.broken
	}
	s.record, s.slot = r, 1-s.slot
	return nil
}

// writeBoth makes r durable in the file and in the mirror. A crash may leave either ahead of the
// other. That is no sign of a rollback, and does no harm, since a start takes the later of the two.
func (s *signer) writeBoth(r *record) error {
	if s.mirror == nil {
		return s.write(r, 1-s.slot)
	}
	mirrored := make(chan error, 1)
	go func() { mirrored <- s.mirror.SetRecord(s.layout.epoch, r.last.height, wire.Marshal(r)) }()
	err := s.write(r, 1-s.slot)
	return errors.Join(err, <-mirrored)
}

// write makes r durable in a slot, and only then gives it to the slot's witness.
func (s *signer) write(r *record, slot int) error {
	if _, err := s.file.WriteAt(s.layout.encode(r, slotSize), int64(slotAt(slot))); err != nil {
		return err
	}
	if err := s.file.SyncData(); err != nil {
		return err
	}
	_, err := s.file.WriteAt(s.layout.encode(r, pageSize), int64(witnessAt(slot)))
	return err
}

func (s *signer) vote(kind seal.Kind, height uint64, round int, id seal.BlockID) (sign.Signature, error) {
	if err := s.claim(mark{position{height, round, step(kind)}, id}); err != nil {
		return sign.Signature{}, err
	}
	return s.chain.SignVote(s.key, kind, height, round, id), nil
}

// repeat signs again a vote that is in the record. Ed25519 gives the same bytes.
func (s *signer) repeat(m mark) sign.Signature {
	return s.chain.SignVote(s.key, seal.Kind(m.step), m.height, m.round, m.block)
}

func (s *signer) propose(height uint64, round, polka int, id seal.BlockID) (sign.Signature, error) {
	if err := s.claim(mark{position{height, round, proposing}, id}); err != nil {
		return sign.Signature{}, err
	}
	return s.chain.SignProposal(s.key, height, round, polka, id), nil
}
