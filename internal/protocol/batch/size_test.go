package batch

import (
	"testing"

	"tidewater.example/sealed/internal/base/wire"
)

// What fits in a block depends on it.
func TestACertificatesSizeIsThatOfItsEncoding(t *testing.T) {
	var c Certificate
	for _, refused := range []Bitmap{nil, {0, 0}, {1, 0}, Full(MaxTrades), nil} {
		if want := len(wire.Marshal(&c)); c.Size() != want {
			t.Errorf("with %d acks the size is %d, and not %d", len(c.Acks), c.Size(), want)
		}
		c.Acks = append(c.Acks, Ack{Refused: refused})
	}
}
