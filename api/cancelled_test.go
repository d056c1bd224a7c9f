package api_test

import (
	"context"
	"net"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestACancelledCallDialsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := api.NewClientOver(func(context.Context, string) (net.Conn, error) {
			t.Error("it dials")
			return nil, net.ErrClosed
		}, api.Audience{}, "gateway:1")
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := c.Lookup(ctx, nil, &api.LookupRequest{}); err == nil {
			t.Error("it succeeds")
		}
	})
}
