package status

import (
	"context"
	"sync"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
)

// ComingVersions asks c's dealers for the version of the committee whose notice runs after the block at a height.
// It returns the unchecked word of each that answers, which is zero if no notice runs.
func (o *Observer) ComingVersions(ctx context.Context, c *committee.Committee, height uint64) (versions []uint32) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, dealer := range remote.Dealers(o.links, c) {
		asking.Go(func() {
			var coming committee.Committee
			hint, err := dealer.Coming(ctx, height)
			if err == nil && len(hint) > 0 {
				err = wire.Unmarshal(hint, &coming)
			}
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			versions = append(versions, coming.Version)
		})
	}
	asking.Wait()
	return versions
}
