package status

import (
	"context"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
)

// DealersOutOfNotice returns how many of c's dealers say that they have the block at a height, and that no handover has fixed the next committee.
func (o *Observer) DealersOutOfNotice(ctx context.Context, c *committee.Committee, height uint64) (count int) {
	for _, a := range o.ask(ctx, remote.Dealers(o.links, c), remote.StatusRequest{Progress: true, Brief: true}) {
		if !a.heard() || a.Unproven || a.Progress == nil || a.Height < height {
			continue
		}
		if phase := a.Progress.Phase; phase != handover.Notice && phase != handover.Closed {
			count++
		}
	}
	return count
}
