// Package sealtest seals blocks without running the ordering engine.
package sealtest

import (
	"crypto/sha256"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

// Sign returns a seal by every key that is not nil. Keys are indexed by seat.
func Sign(chain seal.Chain, keys []*sign.PrivateKey, height uint64, header, body []byte) seal.Seal {
	s := seal.Seal{Body: sha256.Sum256(body), Parts: seal.Parts{Count: 1}}
	id := s.BlockID(header)
	for seat, key := range keys {
		if key != nil {
			s.Seats.Add(seat)
			s.Signatures = append(s.Signatures, chain.SignVote(key, seal.Precommit, height, s.Round, id))
		}
	}
	return s
}
