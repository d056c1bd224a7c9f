package batch

import (
	"time"

	"tidewater.example/sealed/internal/base/wire"
)

// ShortestBeat and LongestBeat bound the time between a gateway's batches. A beat doubles and
// halves, so a gateway with a long one still cuts together with those that have a short one.
const (
	ShortestBeat = 100 * time.Millisecond
	LongestBeat  = 400 * time.Millisecond
)

// An Offer is how a gateway hands a dealer a certificate to order.
type Offer struct {
	// Beat is the gateway's present time between batches. It is a hint of how often blocks are needed.
	Beat        time.Duration
	Certificate Certificate
}

// MaxOffer bounds the encoding of an Offer.
const MaxOffer = 4 + MaxCertificate

func (o *Offer) Code(c *wire.Codec) {
	ms := int(o.Beat.Milliseconds())
	c.Int(&ms, int(LongestBeat.Milliseconds()))
	if c.Decoding() {
		o.Beat = time.Duration(ms) * time.Millisecond
	}
	o.Certificate.Code(c)
}
