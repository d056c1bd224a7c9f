package batch

import "tidewater.example/sealed/internal/crypto/group"

// SetResponse lets a test play a gateway that lies about z.
func (p *Prepared) SetResponse(seat int, z group.Scalar) { p.responses[seat] = z.Bytes() }
