package custody

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// diallingShare is the part of a notice over which winners spread their handshakes.
const diallingShare = 0.8

// A dialler has a winner dial the others ahead of time, for votes and for spares, so that their first
// block and batches are prompt. That is 8,064 handshakes among 64. Without a notice, it dials each for votes once that one has offered.
type dialler struct {
	network peer.Network
	self    sign.PublicKey

	noticed time.Time // the last moment at which no notice ran
	reached int       // how many winners it has dialled for spares since
	dials   sync.WaitGroup
}

func (d *dialler) step(ctx context.Context, s *ledger.State) {
	winners := s.Handover.Incoming()
	own := slices.IndexFunc(winners, func(n committee.Node) bool { return n.Key == d.self })
	notice, count := noticeOf(s), len(winners)-1
	if s.Handover.Coming() == nil {
		d.noticed, d.reached = time.Now(), 0
	}
	if notice > 0 {
		count = int(float64(count) * min(1, time.Since(d.noticed).Seconds()/notice.Seconds()/diallingShare))
	}
	offered := s.Handover.Status().Offered
	for i := 1; own >= 0 && i <= count; i++ {
		seat := (own + i) % len(winners)
		if notice == 0 && !offered.Has(seat) {
			continue
		}
		winner := remote.At(d.network, winners[seat])
		winner.Up()
		if notice == 0 || i <= d.reached {
			continue
		}
		d.reached = i
		d.dials.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, notice)
			defer cancel()
			winner.Dial(ctx, remote.Spare.Lane)
		})
	}
}
