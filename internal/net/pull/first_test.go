package pull_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/pull"
)

func TestAThingOfOnePieceIsAskedOfEachSourceOnce(t *testing.T) {
	for name, c := range map[string]struct {
		sources []string
		asked   int32
		took    time.Duration
		err     error
	}{
		"the first serves":     {[]string{"honest", "honest"}, 1, 0, nil},
		"liars cost no time":   {[]string{"liar", "liar", "honest", "honest"}, 3, 0, nil},
		"silence, an interval": {[]string{"silent", "liar", "silent", "honest"}, 4, 2 * time.Second, nil},
		"all fail":             {[]string{"liar", "liar"}, 2, 0, code.Unavailable},
		"there are none":       {nil, 0, 0, code.Unavailable},
		"none ever serves":     {[]string{"silent", "liar"}, 2, time.Hour, context.DeadlineExceeded},
	} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			var asked atomic.Int32
			began := time.Now()
			got, err := pull.First(ctx, time.Second, pull.Unlimited{}, c.sources, func(ctx context.Context, source string) (string, error) {
				asked.Add(1)
				if source == "silent" {
					<-ctx.Done()
				}
				if source != "honest" {
					return source, code.BadBlock
				}
				return source, nil
			})
			if !errors.Is(err, c.err) || (got == "honest") != (err == nil) || asked.Load() != c.asked || time.Since(began) != c.took {
				t.Errorf("%s: %q and %v, after %d requests and %v", name, got, err, asked.Load(), time.Since(began))
			}
		})
	}
}
