package agent

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestOffersThatWaitForTheLedgerKeepNoOtherRequestOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &answers{records: records{t.TempDir()}}
		outage, end := context.WithCancel(t.Context())
		posts, waiting := semaphore.NewWeighted(postPlaces), semaphore.NewWeighted(waitPlaces)
		request := func(key string, sign func(context.Context) error) error {
			if err := posts.Acquire(outage, 1); err != nil {
				return err
			}
			held := &holding{posts, waiting, 1}
			defer func() { held.limiter.Release(1) }()
			ctx := context.WithValue(outage, holdingKey{}, held)
			_, err := s.once(ctx, offering{
				operation: "offer", key: key,
				terms: func() (deal.Terms, error) { return deal.Terms{}, nil },
				sign:  func(deal.Terms) (*deal.Offer, error) { return nil, sign(ctx) },
			})
			return err
		}
		hang := func(ctx context.Context) error {
			ctx, cancel := waitAside(ctx)
			defer cancel()
			<-ctx.Done()
			return ctx.Err()
		}
		for i := range waitPlaces + postPlaces {
			go request(strconv.Itoa(i%100), hang)
		}
		time.Sleep(2 * asideAfter)
		began := time.Now()
		for i := range 100 {
			err := request("other-"+strconv.Itoa(i), func(context.Context) error { return client.ErrMalformed })
			if !errors.Is(err, client.ErrMalformed) || time.Since(began) > 0 {
				t.Errorf("a request under another key gives %v after %v", err, time.Since(began))
			}
		}
		end()
		synctest.Wait()
		if len(s.signing.inUse) > 0 {
			t.Errorf("%d locks are left", len(s.signing.inUse))
		}
	})
}
