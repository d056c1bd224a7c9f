package share

import "tidewater.example/sealed/internal/crypto/group"

func (d *Draft) Salt() []byte { return d.salt[:] }

// Posing returns keys that claim another address, with the secret of its read key.
func (k Keys) Posing(a Address, read group.Scalar) *Keys {
	k.address, k.read = a, read
	return &k
}
