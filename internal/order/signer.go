package order

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/seal"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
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

// A record is all that a dealer must remember to stay honest.
type record struct {
	last  mark
	votes [2]mark // the last prevote and precommit, to send again after a crash
	lock  mark    // the last precommit for a block

	// forgotten is the last height at which the dealer may have signed something that
	// the record does not show. It signs nothing up to there.
	forgotten uint64
}

func (r *record) Code(c *wire.Codec) {
	c.Version(2)
	c.U64(&r.forgotten)
	for _, m := range []*mark{&r.last, &r.votes[0], &r.votes[1], &r.lock} {
		m.Code(c)
	}
}

// The record's file has two slots, each a checksum and a record, written in
// turn. A torn write spoils only the slot whose signature never left.
const slotSize = 4096

var recordSize = len(wire.Marshal(new(record)))

func encodeSlot(r *record) []byte {
	data := wire.Marshal(r)
	return append(binary.BigEndian.AppendUint32(nil, disk.Checksum(1, data)), data...)
}

func decodeSlot(slot []byte) (r record, ok bool) {
	data := slot[4 : 4+recordSize]
	ok = binary.BigEndian.Uint32(slot) == disk.Checksum(1, data) && wire.Unmarshal(data, &r) == nil
	return r, ok
}

// errSigned refuses a position that is not after the last one signed.
var errSigned = errors.New("already signed at or after this position")

// A signer signs at most once at each position and never goes back. A signature
// costs one fdatasync, before which it does not exist.
type signer struct {
	chain seal.Chain
	key   *sign.PrivateKey

	mu     sync.Mutex
	file   disk.File
	record record
	slot   int64 // the one that holds record
	broken error
}

func openSigner(fsys disk.FS, path string, chain seal.Chain, key *sign.PrivateKey) (*signer, error) {
	s := &signer{chain: chain, key: key}
	_, err := fsys.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = writeRecord(fsys, path, new(record))
	}
	if err == nil {
		s.file, err = fsys.OpenReadWrite(path, disk.Category)
	}
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", path, err)
	}
	// A process that died may have left the file, or its last write, unsynced.
	if err := errors.Join(s.load(), s.file.Sync(), disk.SyncDir(fsys, fsys.PathDir(path))); err != nil {
		s.close()
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return s, nil
}

func writeRecord(fsys disk.FS, path string, r *record) error {
	f, err := fsys.Create(path+".new", disk.Category)
	if err != nil {
		return err
	}
	slot := make([]byte, slotSize)
	copy(slot, encodeSlot(r))
	if _, err = f.Write(slices.Repeat(slot, 2)); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	return fsys.Rename(path+".new", path)
}

func (s *signer) load() error {
	data := make([]byte, 2*slotSize)
	if _, err := s.file.ReadAt(data, 0); err != nil && err != io.EOF {
		return err
	}
	found := false
	for slot := range int64(2) {
		if r, ok := decodeSlot(data[slot*slotSize:]); ok && (!found || r.last.compare(s.record.last.position) > 0) {
			s.record, s.slot, found = r, slot, true
		}
	}
	if !found {
		return disk.ErrCorrupt
	}
	return nil
}

// close has no error to report, since every write has been synced.
func (s *signer) close() { _ = s.file.Close() }

// remembered returns the record as it stands.
func (s *signer) remembered() record {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record
}

// claim durably takes a position for a block.
func (s *signer) claim(m mark) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken != nil {
		return s.broken
	}
	if m.height <= s.record.forgotten || m.compare(s.record.last.position) <= 0 {
		return errSigned
	}
	r := s.record
	if r.last = m; m.step != proposing {
		r.votes[m.step-1] = m
	}
	if m.step == step(seal.Precommit) && !m.block.IsZero() {
		r.lock = m
	}
	_, err := s.file.WriteAt(encodeSlot(&r), (1-s.slot)*slotSize)
	if err == nil {
		err = s.file.SyncData()
	}
	if err != nil {
		s.broken = fmt.Errorf("recording a signature: %w", err)
		return s.broken
	}
	s.record, s.slot = r, 1-s.slot
	return nil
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
	return s.key.Sign(proposalDigest(s.chain, height, round, polka, id)), nil
}

func proposalDigest(chain seal.Chain, height uint64, round, polka int, id seal.BlockID) digest.Hash {
	return digest.Sum(digest.Proposal, chain.Ledger[:], digest.U64(chain.Epoch), digest.U64(height),
		digest.U64(uint64(round)), digest.U64(uint64(polka+1)), wire.Marshal(&id))
}
