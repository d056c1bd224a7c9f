package signing

// A lock's proof is its block and a quorum of prepares. A proposer needs one to get past the lock, so it is
// kept in both places. It has no checksum, because the block's ID and the signatures are checked.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/storage/disk"
)

// maxFile is the size that the file can reach. A new proof goes after the last only if it would not fit before.
const maxFile = proofsAt + 3*(ibft.MaxMessage+pageSize)

// An extent is a range of whole pages of the file.
type extent struct{ from, to int }

// beside returns room for a new proof that leaves the one in e alone, so that a torn write cannot harm it.
func (e extent) beside(size int) extent {
	if proofsAt+size <= e.from {
		return extent{proofsAt, proofsAt + size}
	}
	return extent{e.to, e.to + size}
}

// frame returns whole pages that hold a proof after its length.
func frame(proof []byte) []byte {
	pages := make([]byte, (4+len(proof)+pageSize-1)/pageSize*pageSize)
	binary.BigEndian.PutUint32(pages, uint32(len(proof)))
	copy(pages[4:], proof)
	return pages
}

// A proof is as it was found, unchecked. One from the CometBFT engine lacks its block's path.
type proof struct {
	ibft.Proven
	isComet bool
}

const proofVersion = 4

func (p *proof) Code(c *wire.Codec) {
	version := uint8(proofVersion)
	c.U8(&version)
	switch version {
	case proofVersion:
		p.Proven.Code(c)
	case cometPolka:
		p.decodeComet(c)
	}
	if p.Votes == nil || p.Block == nil {
		c.Fail("not the proof of a lock")
	}
}

func encodeProof(lock ibft.Proven) []byte { return wire.Marshal(&proof{Proven: lock}) }

// proofs returns all that may be a proof in the directory. One can begin at any page.
func (f files) proofs() (found [][]byte) {
	for name, first := range map[string]int{recordName: proofsAt, cometSpareName + "-0": 0, cometSpareName + "-1": 0} {
		info, err := f.fs.Stat(f.path(name))
		if err != nil {
			continue
		}
		content, _ := f.readPages(f.path(name), int(min(info.Size(), maxFile)))
		for at := first; at+4 < len(content); at += pageSize {
			length, rest := binary.BigEndian.Uint32(content[at:]), content[at+4:]
			if uint64(length) <= uint64(len(rest)) {
				found = append(found, rest[:length])
			}
		}
	}
	return found
}

// check returns the lock of a record with its proof, if data is that.
func (s *Store) check(data []byte, r ibft.Record) (lock ibft.Proven, ok bool) {
	var p proof
	named := r.Lock.Votes
	if named == nil || wire.Unmarshal(data, &p) != nil || p.Votes.Kind != named.Kind || p.Votes.Round != named.Round || p.Votes.Block != named.Block {
		return lock, false
	}
	if p.isComet {
		p.Block.Path = cometPath(s.cfg.Chain, r.Height)
	}
	return p.Proven, ibft.Keys{Chain: s.cfg.Chain}.Proves(r.Height, p.Proven)
}

// findProof completes the record's lock, if it can. It also protects the mirror's slot
// that proves this lock, or else the one that proves the lock in the mirror's own record.
func (s *Store) findProof(mirrored ibft.Record) {
	spares := [][]byte{s.cfg.Mirror.Spare(0), s.cfg.Mirror.Spare(1)}
	for _, r := range []ibft.Record{mirrored, s.record} {
		for slot, data := range spares {
			if _, ok := s.check(data, r); ok {
				s.freeSpare = 1 - slot
			}
		}
	}
	for _, data := range slices.Concat(spares, s.files.proofs()) {
		if lock, ok := s.check(data, s.record); ok {
			s.record.Lock = lock
			return
		}
	}
}

// LockedBodies returns the unchecked bodies that a directory has for a header of an epoch. It has the true one if the dealer
// committed that block, a quorum did too, and the dealer has not gone on to a later height. It may run beside a Store.
func LockedBodies(fsys disk.FS, dir string, epoch uint64, header []byte) (bodies [][]byte) {
	for _, data := range (files{fsys, dir, epoch}).proofs() {
		var p proof
		if wire.Unmarshal(data, &p) == nil && bytes.Equal(p.Block.Header, header) {
			bodies = append(bodies, p.Block.Body)
		}
	}
	return bodies
}
