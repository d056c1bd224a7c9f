package batch

import (
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
)

// MaxRelayed returns the most unsigned seats whose columns a gateway sends to relays: 16 of 64.
// Past that, relays would save dealers little, and few columns would have a second.
func MaxRelayed(n quorum.Size) int { return min((3*n.Faulty()+1)/4, n.Faulty()-1) }

// Spares returns how many columns each dealer that acknowledges must get, if so many seats have not signed and no relay fails.
func Spares(n quorum.Size, unsigned int) int {
	if unsigned > MaxRelayed(n) {
		return n.Faulty()
	}
	return unsigned
}

// relaysPerColumn lets dealers get round one relay that fails, and halves what each has to send.
const relaysPerColumn = 2

func usualRelays(n quorum.Size, unsigned int) int {
	return min(relaysPerColumn*unsigned, n.Threshold())
}

// ChooseRelays gives each unsigned seat's column to two of the seats that are about to get deliveries,
// the first to sign first. The gateway sends t columns at most, so some may have only one. It names gatherers instead if too many are unsigned.
//
// If it is given the seats of several sites, it first gives each column to one seat of each site. A neighbour has its delivery
// as soon as the dealer that asks it, so the spares then cost no trip between sites. No seat relays more than one column.
func ChooseRelays(n quorum.Size, signed []Stored, among quorum.Seats, sites ...quorum.Seats) (relays []Request) {
	unsigned := n.All() &^ signers(signed)
	if unsigned.Len() > MaxRelayed(n) {
		return chooseGatherers(n, signed, among, sites)
	}
	var copies [quorum.MaxSeats]int
	// give has a seat relay the rarest of some columns.
	give := func(seat int, columns quorum.Seats) int {
		column := slices.MinFunc(slices.Collect(columns.Each()), func(a, b int) int { return copies[a] - copies[b] })
		relays = append(relays, Request{From: seat, Column: column})
		copies[column]++
		among.Remove(seat)
		return column
	}
	for _, site := range sites {
		lacking := unsigned
		for _, s := range signed {
			if lacking != 0 && (among & site).Has(s.Seat) {
				lacking.Remove(give(s.Seat, lacking))
			}
		}
	}
	for _, s := range signed {
		if among.Has(s.Seat) && len(relays) < usualRelays(n, unsigned.Len()) {
			give(s.Seat, unsigned)
		}
	}
	return relays
}
