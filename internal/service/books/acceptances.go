package books

import (
	"context"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/office"
)

func (s *server) acceptances(ctx context.Context, caller client.Card, r *officeapi.Request[[]deal.ID], each func(*office.Acceptance) error) (*struct{}, error) {
	if len(r.Query) > officeapi.MaxAcceptances {
		return nil, code.TooLarge.Errorf("ask about %d deals at most", officeapi.MaxAcceptances)
	}
	found, err := s.books.Acceptances(ctx, caller.Name, r.Query, r.Through)
	for i := 0; err == nil && i < len(found); i++ {
		err = each(&found[i])
	}
	return new(struct{}), err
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
