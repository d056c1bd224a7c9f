package watchers

import (
	"context"
	"strconv"
	"sync"

	"golang.org/x/sync/singleflight"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/recent"
	"tidewater.example/sealed/internal/protocol/push"
)

// handoverBytes is the size of one generation of the cache. At 64 seats that is five days of epochs.
const handoverBytes = 16 << 20

// handovers is a cache in front of a source, since every watcher needs each epoch's handover at about the same time.
type handovers struct {
	source   Source
	fetching singleflight.Group

	mu    sync.Mutex
	known *recent.Map[uint64, push.Handover]
}

func newHandovers(source Source) *handovers {
	return &handovers{source: source, known: recent.NewMap[uint64, push.Handover](handoverBytes)}
}

func (c *handovers) get(ctx context.Context, epoch uint64) (push.Handover, error) {
	c.mu.Lock()
	h, known := c.known.Get(epoch)
	c.mu.Unlock()
	if known {
		return h, nil
	}
	fetched, err, _ := c.fetching.Do(strconv.FormatUint(epoch, 10), func() (any, error) {
		shared, cancel := context.WithTimeout(context.WithoutCancel(ctx), admitTimeout) // others may wait for it too
		defer cancel()
		h, err := c.source.Handover(shared, epoch)
		if err != nil {
			return h, code.Unavailable.After(retryAfter, "the office cannot get the committee of epoch %d (%s)", epoch, code.Of(err))
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.known.Put(epoch, h, len(h.Step)+len(h.Committee))
		return h, nil
	})
	return fetched.(push.Handover), err
}
