package batch

import (
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
)

// PrepareUnchecked is Prepare by a gateway that does not mind whether K is the key behind the ID.
func PrepareUnchecked(scope share.Scope, s *share.Split) *Prepared {
	pieces, tree := s.Leaves(scope.Size)
	return newPrepared(scope, s, pieces, tree)
}

// SetResponse lets a test play a gateway that lies about z.
func (p *Prepared) SetResponse(seat int, z group.Scalar) { p.responses[seat] = z.Bytes() }
