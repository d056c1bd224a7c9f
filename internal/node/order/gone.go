package order

// Dead seats miss their turns, so beside them a little loss raises the level. The rules that ask
// for [driver.gone] keep the grown timeouts from being spent on those seats. None bears on safety.

import "tidewater.example/sealed/internal/base/quorum"

// goneLaps is for how many laps of a height a seat can count as gone. After that every seat is
// waited for, so no mistake about the links can keep a height from ending.
const goneLaps = 4

// noteVoters keeps the seats whose votes have been counted from being gone for the next lap.
func (d *driver) noteVoters() {
	for seat := range d.h.voters.Each() {
		d.pacer.aliveUntil[seat] = d.pacer.rounds + int(d.size)
	}
	d.h.voters = 0
}

// gone returns the seats that are not worth a grown timeout: their links are down, and no vote
// of theirs has come for a lap. A seat that is heard through others is therefore waited for.
func (d *driver) gone(r *round) (seats quorum.Seats) {
	if d.pacer.level(r.turn) == 0 || r.number >= goneLaps*int(d.size) {
		return 0
	}
	for seat := range (d.down() &^ d.h.voters).Each() {
		if d.pacer.rounds >= d.pacer.aliveUntil[seat] {
			seats.Add(seat)
		}
	}
	return seats
}

// onlyTheGoneAreMissing reports whether some seats are gone, and all others have a vote in the tally.
func (d *driver) onlyTheGoneAreMissing(r *round, t *tally) bool {
	gone := d.gone(r)
	return gone != 0 && t.seats|gone == d.size.All()
}
