//go:build !race

package sim

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/node/agenda"
	"tidewater.example/sealed/internal/storage/profiles"
)

// settledIn returns the positions that the holder of a grant for the whole ledger gets for a range.
func (r *handoverRig) settledIn(selection client.Range, shard client.Shard) (positions []uint64, _ error) {
	profile, err := profiles.Load(r.ProfileDir("settlement"))
	must(r.t, err)
	ctx, cancel := context.WithTimeout(r.Context(), 5*time.Minute)
	defer cancel()
	for trade, err := range r.member.Ledger().Member(profile.Keys).WithShard(shard).WithTimeout(time.Minute).SettleRange(ctx, selection) {
		if err != nil {
			return positions, err
		}
		positions = append(positions, trade.Position)
	}
	return positions, nil
}

// Links between dealers are slow, so a block is sealed long after its date. A period ends at each moment of that.
func TestAdjoiningPeriodsHoldEachTradeOnce(t *testing.T) {
	latency := func(from, to netip.Addr) time.Duration {
		if from.As4()[1] == 0 && to.As4()[1] == 0 {
			return 30 * time.Millisecond
		}
		return time.Millisecond
	}
	Run(t, Options{Seats: 4, Latency: latency}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		ends, periods := []time.Time{time.Now()}, [][]uint64{}
		for delay := time.Duration(0); delay < 600*time.Millisecond; delay += 20 * time.Millisecond {
			saved := make(chan error)
			go func() { saved <- r.save(time.Minute) }()
			time.Sleep(delay)
			ends = append(ends, time.Now())
			got, err := r.settledIn(client.Range{From: uint64(len(slices.Concat(periods...)) + 1), Until: time.Now()}, client.Shard{})
			must(t, errors.Join(err, <-saved))
			periods = append(periods, got)
			time.Sleep(time.Second)
		}
		for i, atOnce := range periods {
			var want []uint64
			for _, trade := range r.trades {
				if at := trade.receipt.Time; !at.Before(ends[i]) && at.Before(ends[i+1]) {
					want = append(want, trade.receipt.Position)
				}
			}
			later, err := r.settledIn(client.Range{Since: ends[i], Until: ends[i+1]}, client.Shard{})
			if err != nil || !slices.Equal(atOnce, want) || !slices.Equal(later, want) {
				t.Errorf("period %d holds %v, but had %v at its end, and %v later: %v", i, want, atOnce, later, err)
			}
		}
	})
}

func TestAPeriodEndsOnAnIdleLedger(t *testing.T) {
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		must(t, r.save(time.Minute))
		for number, want := range map[int][]uint64{1: {1}, 2: nil} {
			shard, _ := client.NewShard(number, 2, client.DefaultStripe)
			end := time.Now().Add(20 * time.Second)
			got, err := r.settledIn(client.Range{Until: end, Follow: true}, shard)
			if late := time.Since(end); err != nil || !slices.Equal(got, want) || late < 0 || late > 5*time.Second {
				t.Errorf("shard %v got %v, %v after the period's end: %v", shard, got, late, err)
			}
		}
		if _, err := r.settledIn(client.Range{Until: time.Now().Add(time.Hour)}, client.Shard{}); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("a period that is not over gives %v", err)
		}

		const asking = 10 * time.Second
		before := r.furthest().Status().Height
		for end := time.Now().Add(asking); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			go r.member.EndAfter(r.Context(), time.Now())
		}
		time.Sleep(time.Minute)
		if blocks := r.furthest().Status().Height - before; blocks > uint64(asking/agenda.DateGap)+3 {
			t.Errorf("asking for %v made %d empty blocks", asking, blocks)
		}
	})
}
