package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/api"
)

// Browsers is an optional second listener: see api.OpenToBrowsers.
type Browsers struct {
	Listen      string
	Certificate func() *tls.Certificate // nil for plain HTTP
	Origins     []string
}

// listen serves members until ctx ends. Both listeners pass the same limiters, so
// a member gains no share by using two.
func (g *gateway) listen(ctx context.Context, pinned net.Listener, service api.GatewayServiceHandler) error {
	servers, ctx := errgroup.WithContext(ctx)
	start := func(whom string, server *api.Server, listener net.Listener) {
		server.Connections, server.Turns = g.connections, g.turns
		context.AfterFunc(ctx, func() { server.Close() })
		g.Log.Info("serving "+whom, "address", listener.Addr().String())
		servers.Go(func() error {
			err := api.Serve(server, listener)
			if ctx.Err() == nil {
				return fmt.Errorf("serving %s: %w", whom, err)
			}
			return nil
		})
	}
	if b := g.Browsers; b != nil {
		listener, err := g.listenOn("browsers.listen", b.Listen)
		if err != nil {
			return err
		}
		defer listener.Close()
		server := api.NewServer(g.Key, service, g.gate, g.Log)
		api.OpenToBrowsers(server, b.Certificate, b.Origins)
		start("browsers", server, listener)
	}
	server := api.NewServer(g.Key, service, g.gate, g.Log)
	server.DelayFallbacks(g.limiters.waitOf)
	start("members", server, pinned)
	return servers.Wait()
}
