package books

import (
	"bytes"
	"context"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/fate"
	"tidewater.example/sealed/office"
)

func (s *server) acceptances(ctx context.Context, caller client.Card, r *officeapi.Request[[]deal.ID], each func(*office.Acceptance) error) (*officeapi.Acceptances, error) {
	if len(r.Query) > officeapi.MaxAcceptances {
		return nil, code.TooLarge.Errorf("ask about %d deals at most", officeapi.MaxAcceptances)
	}
	// The losses are read first, so that a trade which returns in between is in one of the two answers.
	end, err := s.books.EndingsAndLosses(ctx, caller.Name, r.Query, r.Through)
	if err != nil {
		return nil, err
	}
	found, err := s.books.Acceptances(ctx, caller.Name, r.Query, r.Through)
	for i := 0; err == nil && i < len(found); i++ {
		err = each(&found[i])
	}
	return end, err
}

// EndingsAndLosses returns what else decides the fate of a member's offers, up to a position.
func (b *Books) EndingsAndLosses(ctx context.Context, member string, deals []deal.ID, through uint64) (*officeapi.Acceptances, error) {
	end := new(officeapi.Acceptances)
	err := b.read(ctx, func(v *view) (err error) {
		end.Endings = nil
		for _, id := range deals {
			ended, err := v.endingOf(member, id, through)
			if err != nil {
				return err
			}
			if ended != nil {
				end.Endings = append(end.Endings, *ended)
			}
		}
		end.Losses, err = b.lostTimes(v, through)
		return err
	})
	return end, err
}

// endingOf returns the trade that ended a deal, if the member has had that trade or the other half of its void.
func (v *view) endingOf(member string, id deal.ID, through uint64) (*officeapi.DealTrade, error) {
	var row, ended ending
	_, err := v.rows(&row, `deal = $1 AND position <= $2`, []any{id[:], int64(through)}, func() { ended = row })
	if err != nil || ended.position == 0 {
		return nil, err
	}
	trades, err := v.tradesAt(ended.position)
	if err != nil {
		return nil, err
	}
	t := trades[0]
	found := &officeapi.DealTrade{Deal: digest.Hash(id), Position: uint64(t.position), Time: time.UnixMilli(t.timeMs).UTC()}
	if t.author == optional(member) || t.counterparty == optional(member) {
		found.ID = client.ID(t.id)
		return found, nil
	}
	var half void
	told := false
	note := func() { told = told || half.sentTo == member && bytes.Equal(half.deal, id[:]) }
	_, err = v.rows(&half, `deal = $1`, []any{id[:]}, note)
	if err == nil && !told { // a half proves itself, and only its absence takes the delivery's whole list
		err = v.deliveredAt(&half, ended.delivery, note)
	}
	if !told {
		return nil, err
	}
	return found, err
}

// lostTimes returns when the trades were saved that the books lack. It is never nil.
func (b *Books) lostTimes(v *view, through uint64) ([]fate.Loss, error) {
	lacked, err := b.losses(v, through)
	losses := make([]fate.Loss, len(lacked))
	for i, l := range lacked {
		losses[i] = l.Times()
	}
	return losses, err
}

// Acceptances returns the first trade, up to a position, that accepted each of some deals. It leaves out those of which the member is no party.
func (b *Books) Acceptances(ctx context.Context, member string, deals []deal.ID, through uint64) (found []office.Acceptance, _ error) {
	err := b.read(ctx, func(v *view) error {
		for _, id := range deals {
			sold, err := v.findDeal(id[:])
			if err == nil && sold.position == 0 {
				err = b.expiries.proveAbsent(v, id)
			}
			if err != nil {
				return err
			}
			if sold.seller != member && sold.buyer != member || uint64(sold.position) > through {
				continue
			}
			entries, err := b.entriesAt(v, []int64{sold.position}, through)
			if err != nil {
				return err
			}
			for _, e := range entries {
				entry := office.Entry{Position: e.Position, ID: e.ID, Time: time.UnixMilli(int64(e.TimeMs)).UTC(), Links: office.Links{EndedBy: e.EndedBy}}
				found = append(found, office.Acceptance{Deal: id, Entry: entry})
			}
		}
		return nil
	})
	return found, err
}
