package committee

import (
	"encoding/hex"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
)

// A Summary is the part of a committee that every version of the protocol can read. Its
// layout never changes, and its hash is the committee's. So a verifier can follow the
// committees, and check their seals, with no more than summaries and voting keys.
type Summary struct {
	Version      uint32
	Epoch, First uint64
	// ChainKey is the public half of the shared key that draws committees, and is zero in
	// epoch 0. NextChainKey is zero unless the committee is about to replace that key.
	ChainKey, NextChainKey group.Encoded
	VotingKeys             digest.Hash
	Whole                  digest.Hash // of the committee's encoding, which a later version may change
}

// Summary returns the summary of c.
func (c *Committee) Summary() Summary {
	s := Summary{Version: c.Version, Epoch: c.Epoch, First: c.First, Whole: digest.Of(digest.CommitteeWhole, c)}
	if len(c.Draw) > 0 {
		s.ChainKey = c.Draw[0]
	}
	s.VotingKeys = digestVotingKeys(c.SigningKeys())
	return s
}

// HasVotingKeys reports whether keys are the committee's voting keys, by seat.
func (s *Summary) HasVotingKeys(keys []sign.PublicKey) bool {
	return digestVotingKeys(keys) == s.VotingKeys
}

func digestVotingKeys(keys []sign.PublicKey) digest.Hash {
	joined := make([]byte, 0, len(keys)*len(sign.PublicKey{}))
	for i := range keys {
		joined = append(joined, keys[i][:]...)
	}
	return digest.Sum(digest.VotingKeys, joined)
}

// Hash is how a closing block names the committee.
func (s *Summary) Hash() digest.Hash { return digest.Of(digest.Committee, s) }

// MarshalText returns the summary's encoding in hexadecimal.
func (s Summary) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, wire.Marshal(&s)), nil }

// UnmarshalText reverses MarshalText.
func (s *Summary) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return wire.Unmarshal(data, s)
}

func (s *Summary) Code(c *wire.Codec) {
	c.U32(&s.Version)
	c.U64(&s.Epoch)
	c.U64(&s.First)
	s.ChainKey.Code(c)
	s.NextChainKey.Code(c)
	s.VotingKeys.Code(c)
	s.Whole.Code(c)
}

// codeKeys codes the list of shared keys: a vault key for each era, with the first birth
// of its trades; the audit keys, if any; the chain key; and the next chain key, or nothing. Version 1 of the protocol
// has one era, which begins at 0, and never replaces the chain key. Epoch 0 has no keys.
func (c *Committee) codeKeys(w *wire.Codec, limit int) {
	eras := min(len(c.Vault), 1)
	w.Int(&eras, 1)
	if eras == 1 {
		var firstBirth uint64
		w.U64(&firstBirth)
		wire.List(w, &c.Vault, limit)
		if firstBirth != 0 || len(c.Vault) == 0 {
			w.Fail("the first era has no key, or does not begin at 0")
		}
	}
	c.codeAuditEras(w)
	wire.List(w, &c.Draw, limit)
	wire.List(w, new([]group.Encoded), 0)
}
