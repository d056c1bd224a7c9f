package main

import (
	"context"
	"os"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab/puppet"
)

type nodeCommand struct {
	Config string `required:""`
}

func (c *nodeCommand) Run(ctx context.Context, root *commands) error {
	return puppet.RunNode(tether(ctx, root.Parent), c.Config, os.Stderr)
}

type gatewayCommand struct {
	Config string `required:""`
}

func (c *gatewayCommand) Run(ctx context.Context, root *commands) error {
	return puppet.RunGateway(tether(ctx, root.Parent), c.Config, os.Stderr)
}

type officeCommand struct {
	Config string `required:""`
}

func (c *officeCommand) Run(ctx context.Context, root *commands) error {
	return puppet.RunOffice(tether(ctx, root.Parent), c.Config, os.Stderr)
}

// tether returns a context that ends with the parent process, if one is given,
// so that a run that is killed leaves nothing behind to spoil the next.
func tether(ctx context.Context, parent int) context.Context {
	if parent == 0 {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for os.Getppid() == parent && retry.Sleep(ctx, time.Second) {
		}
	}()
	return ctx
}
