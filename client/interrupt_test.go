package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func TestAnInterruptBlamesNoGateway(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	ctx, interrupt := context.WithCancel(within(t, ample))
	s.bad.set(vice{gate: func(call context.Context, procedure string) error {
		interrupt()
		return hung.gate(call, procedure)
	}})
	s.good.set(hung)
	_, err := s.as(readtest.Author).Lookup(ctx, client.ID{1})
	if !errors.Is(err, context.Canceled) || strings.Contains(err.Error(), "gateway") {
		t.Error(err)
	}
}
