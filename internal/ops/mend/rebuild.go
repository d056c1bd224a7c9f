package mend

import (
	"encoding/binary"
	"iter"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/seal"
)

// These bound the search for one record.
const (
	maxGuesses          = 1 << 16
	quickGuesses        = 16
	maxGuessedBytes     = 1 << 30
	maxVoteGuesses      = 256
	maxSignatureGuesses = 8
	maxSignatureChecks  = 500_000
)

// An encoded seal is what its signers voted for, their seats, a count, and their signatures.
const (
	seatsSize, countSize = 8, 4
	signatureSize        = len(sign.Signature{})
)

var unsignedSealSize = len(wire.Marshal(new(seal.Seal)))

// An attempt is a vote among some of a record's copies.
type attempt struct {
	copies  []remnant
	guesses int
}

func (a attempt) versions(size int) iter.Seq[[]byte] {
	return guesses(cut(a.copies, 0, size), min(a.guesses, maxGuessedBytes/size))
}

// attempts takes copies in the order of their likeness. One of another record spoils a vote, and nothing tells it from a
// true one for sure. So each copy is tried alone, and then more and more of them together, with few guesses. The long
// searches follow: among the copies that are sure, among those up to the widest gap in likeness, and among all.
func attempts(copies []remnant) (quick, long []attempt) {
	var sure, beforeGap int
	var gap float64
	for i, c := range copies {
		quick = append(quick, attempt{copies[i : i+1], 1})
		if c.likeness == 1 {
			sure++
		} else if i > sure && copies[i-1].likeness-c.likeness > gap {
			beforeGap, gap = i, copies[i-1].likeness-c.likeness
		}
	}
	for count := 2; count <= len(copies); count++ {
		quick = append(quick, attempt{copies[:count], quickGuesses})
	}
	for _, count := range distinct([]int{sure, beforeGap, len(copies)}) {
		long = append(long, attempt{copies[:count], maxGuesses})
	}
	return quick, long
}

// rebuildManifest returns the manifest with this ID, or nil.
func rebuildManifest(scope share.Scope, id batch.ID, copies []remnant) *batch.Manifest {
	quick, long := attempts(copies)
	for _, a := range slices.Concat(quick, long) {
		if m := a.manifest(scope, id); m != nil {
			return m
		}
	}
	return nil
}

func (a attempt) manifest(scope share.Scope, id batch.ID) *batch.Manifest {
	var sizes []int
	for _, c := range a.copies {
		sizes = append(sizes, c.length, decodedSize(c.data, new(batch.Manifest)))
	}
	for _, size := range distinct(sizes) {
		for guess := range a.versions(size) {
			m := new(batch.Manifest)
			if wire.Unmarshal(guess, m) == nil && remote.CheckManifest(scope, id, m) == nil {
				return m
			}
		}
	}
	return nil
}

// unsealed is the part of a block that is the same on every node.
type unsealed struct{ *ledger.Block }

func (u unsealed) Code(c *wire.Codec) {
	u.Header.Code(c)
	u.Body.Code(c)
}

// rebuildBlock returns the sealed block that follows chain, or nil.
func rebuildBlock(chain ledger.Chain, copies []remnant) *ledger.Block {
	quick, long := attempts(copies)
	s := sealer{chain: ledger.SealChain(chain.Ledger, chain.Committee), checksLeft: maxSignatureChecks}
	for i, a := range slices.Concat(quick, long) {
		if i >= len(quick) { // the quick attempts share one budget, and each long one has its own
			s.checksLeft = maxSignatureChecks
		}
		if b := a.block(chain, &s); b != nil {
			return b
		}
	}
	return nil
}

func (a attempt) block(chain ledger.Chain, s *sealer) *ledger.Block {
	sizes := []int{votedSize(a.copies)}
	for _, c := range a.copies {
		sizes = append(sizes, decodedSize(c.data, unsealed{new(ledger.Block)}), c.sealOffset(len(chain.Committee.Seats)))
	}
	for _, size := range distinct(sizes) {
		for guess := range a.versions(size) {
			b := new(ledger.Block)
			if wire.Unmarshal(guess, unsealed{b}) != nil || b.Header.Previous != chain.Tip.Hash() || digest.Of(digest.BlockBody, &b.Body) != b.Header.Body {
				continue
			}
			b.Seal = s.rebuild(&b.Header, a.copies, size)
			if chain.Check(b) == nil {
				return b
			}
		}
	}
	return nil
}

// votedSize returns where the seal begins by what most copies say, for when no single copy shows that.
func votedSize(copies []remnant) int {
	longest := 0
	for _, c := range copies {
		longest = max(longest, c.length)
	}
	for guess := range guesses(cut(copies, 0, longest), 1) {
		return decodedSize(guess, unsealed{new(ledger.Block)})
	}
	return 0
}

// sealOffset returns where the seal begins by the record's length and the count of signatures, or 0.
func (c remnant) sealOffset(seats int) int {
	for count := 1; count <= seats; count++ {
		at := c.length - count*signatureSize
		if at >= unsignedSealSize && at <= len(c.data) && binary.BigEndian.Uint32(c.data[at-countSize:]) == uint32(count) {
			return at - unsignedSealSize
		}
	}
	return 0
}

// decodedSize returns the size of the value with which data begins. If that is damaged, the size may be wrong.
func decodedSize(data []byte, v wire.Value) int {
	_ = wire.Unmarshal(data, v) // other bytes follow, which is an error too
	return len(wire.Marshal(v))
}

// distinct returns each value once, in order of appearance, and leaves out the zero value.
func distinct[T comparable](values []T) []T {
	var zero T
	seen := map[T]bool{zero: true}
	return slices.DeleteFunc(values, func(v T) bool {
		again := seen[v]
		seen[v] = true
		return again
	})
}

// A sealer puts a seal together from single signatures. Nodes hold different seals
// of one block, by other signers or of other rounds, so a vote on their bytes would not do.
type sealer struct {
	chain      seal.Chain
	checksLeft int
}

// rebuild returns a seal of h from those at an offset in the copies, or one with no signatures.
func (s *sealer) rebuild(h *ledger.Header, copies []remnant, at int) seal.Seal {
	if s.checksLeft <= 0 {
		return seal.Seal{}
	}
	candidates := make([][]string, len(s.chain.Keys)) // by their index in a seal
	for i := range candidates {
		from := at + unsignedSealSize + i*signatureSize
		candidates[i] = versionsOf(cut(copies, from, from+signatureSize), maxSignatureGuesses)
	}
	for _, vote := range versionsOf(cut(copies, at, at+unsignedSealSize-seatsSize-countSize), maxVoteGuesses) {
		var found seal.Seal
		if wire.Unmarshal(append([]byte(vote), make([]byte, seatsSize+countSize)...), &found) != nil {
			continue
		}
		s.collect(&found, h, candidates)
		if len(found.Signatures) == s.chain.Size().Quorum() {
			return found
		}
	}
	return seal.Seal{}
}

// collect gives an unsigned seal the signatures that hold for its round and its block, up to a quorum.
// A seal lacks at most f seats, so a seat's signature lies at most f places before the seat's number.
func (s *sealer) collect(found *seal.Seal, h *ledger.Header, candidates [][]string) {
	n := s.chain.Size()
	vote := s.chain.VoteBytes(seal.Precommit, h.Height, found.Round, found.BlockID(wire.Marshal(h)))
	for seat, key := range s.chain.Keys {
		if signed := len(found.Signatures); signed == n.Quorum() || seat-signed > n.Faulty() {
			return
		}
		for _, candidate := range distinct(slices.Concat(candidates[max(0, seat-n.Faulty()) : seat+1]...)) {
			signature := sign.Signature([]byte(candidate))
			valid := s.verify(key, vote, signature)
			if valid {
				found.Seats.Add(seat)
				found.Signatures = append(found.Signatures, signature)
				break
			}
		}
	}
}

func (s *sealer) verify(key sign.PublicKey, vote []byte, signature sign.Signature) bool {
	if s.checksLeft <= 0 {
		return false
	}
	s.checksLeft--
	one := sign.NewBatch(1)
	one.Add(key, vote, signature)
	valid, _ := one.Verify()
	return valid
}

// versionsOf returns the copies of some bytes as they are, and then guesses, each once.
func versionsOf(copies [][]byte, limit int) (versions []string) {
	for _, c := range copies {
		versions = append(versions, string(c))
	}
	for guess := range guesses(copies, limit) {
		versions = append(versions, string(guess))
	}
	return distinct(versions)
}
