// Package committeetest certifies committees without running a handover.
package committeetest

import (
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/committee"
)

// Certify returns the certificate of c by the first seats of a sharing of its chain key. A
// polynomial with only the key will do. It returns nil for the founders, who have no such key.
func Certify(ledger digest.Hash, c *committee.Committee, chainKey group.Poly) *committee.Certificate {
	if c.Epoch == 0 {
		return nil
	}
	cert := &committee.Certificate{Summary: c.Summary()}
	for seat := range c.Size().Threshold() {
		cert.Seats.Add(seat)
		cert.Vouches = append(cert.Vouches, cert.Summary.Vouch(ledger, seat, new(chainKey.At(seat+1))))
	}
	return cert
}
