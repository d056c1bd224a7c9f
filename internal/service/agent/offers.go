package agent

// A deal's ID says neither which ledger its offer was made for nor when, and holds no expiry after 2106. An offer's fate
// depends on all three, so the agent notes them for each offer that it signs. With no note the fate is at worst unknown.

import (
	"os"
	"path/filepath"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/storage/plain"
	"tidewater.example/sealed/office"
)

// notedAll names the file which says that the offers of earlier builds have their notes.
const notedAll = "complete"

// offerNotes returns the folder of the notes, each of which is an office.Offered.
func (s *answers) offerNotes() records { return records{filepath.Join(filepath.Dir(s.dir), "offers")} }

// note waits for no sync, since a note that is lost or torn makes no answer false.
func (s *answers) note(o *deal.Offer, made time.Time) error {
	offered := office.Offered{Deal: o.Deal, Deadline: o.Expires, Ledger: o.Ledger, Made: made}
	defer s.losses.add(offered) // after the file, so that a loss which is judged meanwhile sees one or the other
	notes := s.offerNotes()
	if err := plain.MakeDir(notes.dir); err != nil {
		return err
	}
	return os.WriteFile(notes.path(fingerprint(o.Deal)), withChecksum(mustMarshal(offered)), 0o600)
}

// offered returns all that is known of the offer of a deal.
func (s *answers) offered(id deal.ID) office.Offered {
	s.noting.Do(s.noteEarlierOffers)
	var noted office.Offered
	if s.offerNotes().read(fingerprint(id), &noted) != nil || noted.Deal != id {
		return office.Offered{Deal: id, Deadline: id.Expires()}
	}
	return noted
}

// noteEarlierOffers notes those that only agent/keys has. It reads that folder once for a profile.
func (s *answers) noteEarlierOffers() {
	notes := s.offerNotes()
	if _, err := os.Stat(notes.path(notedAll)); err == nil {
		return
	}
	names, err := s.names()
	for i := 0; err == nil && i < len(names); i++ {
		var a answer
		if s.read(names[i], &a) != nil || a.Offer == nil || a.Offer.Kind != deal.KindDeal {
			continue
		}
		if _, missing := os.Stat(notes.path(fingerprint(a.Offer.Deal))); missing != nil {
			err = s.note(a.Offer, time.Time{})
		}
	}
	if err == nil {
		_ = os.WriteFile(notes.path(notedAll), nil, 0o600) // or else the next start reads them again
	}
}
