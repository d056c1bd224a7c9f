package check

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/tap"
	"tidewater.example/sealed/internal/lab/vigil"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	erasedLate    = "P12: a retired epoch's secrets outlived the deadline"
	erasureUnseen = "P12: there is no evidence of an erasure in time"

	// Promptly is the time for a busy node to act on what is due at once.
	Promptly = 5 * time.Second
	// Grace is the 10 s for which key shares stay, and that time.
	Grace = 10*time.Second + Promptly
)

// Erasures holds every honest node to the deadline for every epoch that is over, by
// what its vigil saw on the live disk. It waits for those that are still in their grace.
func Erasures(ctx context.Context, o *Order, suspects []*Suspect, f *Findings) ([]history.Erasure, error) {
	retired := o.Sitting()
	erasures := make([]history.Erasure, retired)
	for _, s := range suspects {
		if s.Data == "" || s.Lied {
			continue
		}
		looks, err := s.awaitErasure(ctx, retired, o.ReachedAt.Add(Grace+time.Second))
		if err != nil {
			return nil, err
		}
		o.erasuresOf(s, looks, erasures, f)
	}
	for epoch, e := range erasures {
		erasures[epoch].Epoch = uint64(epoch)
		f.Checked("erasures_timed", e.Timed)
		absent := 0
		for _, seat := range o.Committees[epoch].Seats {
			if !seat.Keyless() && !slices.ContainsFunc(suspects, func(s *Suspect) bool { return s.Name == seat.Name }) {
				absent++
			}
		}
		if absent > 0 {
			f.Skip("P12, for %d dealers of epoch %d: this machine has no taps of theirs", absent, epoch)
		}
	}
	return erasures, nil
}

// awaitErasure returns the journal once it shows the epochs before retired to be gone,
// or else at the deadline.
func (s *Suspect) awaitErasure(ctx context.Context, retired uint64, deadline time.Time) ([]vigil.Look, error) {
	for {
		late := time.Now().After(deadline)
		looks, err := vigil.Read(s.Vigil)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		var last vigil.Look
		if len(looks) > 0 {
			last = looks[len(looks)-1]
		}
		gone := last.Sitting >= retired && !slices.ContainsFunc(last.Holds, func(epoch uint64) bool { return epoch < retired })
		if gone || late || !s.Sound || !retry.Sleep(ctx, 250*time.Millisecond) {
			return looks, ctx.Err()
		}
	}
}

// erasuresOf judges one node's journal, and adds it to the figures of each epoch.
func (o *Order) erasuresOf(s *Suspect, looks []vigil.Look, erasures []history.Erasure, f *Findings) {
	for i, life := range s.Lives {
		watched := slices.ContainsFunc(looks, func(l vigil.Look) bool { return l.Life == life.Start.UnixNano() })
		if !watched && len(life.Acks) > 0 {
			f.Add(erasureUnseen, "%s was not watched after start %d", s.Name, i+1)
		}
	}
	for epoch := range uint64(len(erasures)) {
		e, stay := &erasures[epoch], vigil.StayOf(epoch, looks, s.LostDisk)
		keyed := o.keyed(s, epoch, stay)
		e.SlowestSecrets = max(e.SlowestSecrets, stay.SecretsOverstayed)
		if stay.Overstayed > e.Slowest {
			e.Slowest, e.SlowestNode = stay.Overstayed, s.Name
		}
		switch {
		case stay.SecretsOverstayed > Promptly:
			f.Add(erasedLate, "%s ran for %v with its keys of epoch %d and the closing block", s.Name, stay.SecretsOverstayed.Round(100*time.Millisecond), epoch)
		case stay.Overstayed > Grace:
			f.Add(erasedLate, "%s ran for %v with key shares of epoch %d and the closing block", s.Name, stay.Overstayed.Round(100*time.Millisecond), epoch)
		case !stay.Gone && !s.Sound:
			if keyed {
				e.Excused++
			}
		case !stay.Gone:
			f.Add(erasureUnseen, "the journal of %s ends before it is done with epoch %d; if it is a copy, take it later", s.Name, epoch)
		case keyed && !stay.Held && len(s.LostDisk) == 0:
			f.Add(erasureUnseen, "the keys of %s for epoch %d were never seen", s.Name, epoch)
		case keyed && stay.Unseen:
			f.Add(erasureUnseen, "%s was not watched when it retired from epoch %d", s.Name, epoch)
		case keyed && stay.Overstayed == 0:
			e.Excused++ // they went with its disk
		case keyed:
			e.Timed++
		}
	}
}

// keyed reports whether a node is known to have held a seat's keys in an epoch. A winner whose offer was
// ordered in time did. An absent one makes its keys only if it returns within the epoch, so it counts
// once they were seen, or it voted or acknowledged with them.
func (o *Order) keyed(s *Suspect, epoch uint64, stay vigil.Stay) bool {
	c := o.Committees[epoch]
	seat := slices.IndexFunc(c.Seats, func(seat committee.Seat) bool { return seat.Name == s.Name })
	if seat < 0 || c.Seats[seat].Keyless() || slices.Contains(s.Usurped, epoch) {
		return false
	}
	voted := func(b *ledger.Block) bool { return b.Header.Epoch == epoch && b.Seal.Seats.Has(seat) }
	acknowledged := func(life tap.Life) bool {
		return slices.ContainsFunc(life.Acks, func(a tap.Ack) bool { return a.Epoch == epoch })
	}
	return stay.Held || !c.Absent().Has(seat) || slices.ContainsFunc(o.Sealed, voted) || slices.ContainsFunc(s.Lives, acknowledged)
}
