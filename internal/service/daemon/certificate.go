package daemon

import (
	"context"
	"crypto/tls"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

// certificateNotice is how long before a certificate expires the log begins to say so.
const certificateNotice = 14 * 24 * time.Hour

// A certificate is the one that a gateway shows to browsers.
type certificate struct {
	atomic.Pointer[tls.Certificate]
	read func() (*tls.Certificate, error)
}

// watch reads the certificate again at each signal, and logs once an hour that it is about to expire, or has.
func (c *certificate) watch(ctx context.Context, reload <-chan os.Signal, log *slog.Logger) {
	for {
		switch expires := c.Load().Leaf.NotAfter; {
		case time.Until(expires) < 0:
			log.Error("the browsers' certificate has expired; renew it, and send the gateway SIGHUP", "expired", expires)
		case time.Until(expires) < certificateNotice:
			log.Warn("the browsers' certificate expires soon; renew it, and send the gateway SIGHUP", "expires", expires)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Hour):
		case <-reload:
			c.reload(log)
		}
		if ctx.Err() != nil {
			return
		}
	}
}

func (c *certificate) reload(log *slog.Logger) {
	renewed, err := c.read()
	if err != nil {
		log.Error("keeping the browsers' certificate, since its files hold no good one", "error", err)
		return
	}
	c.Store(renewed)
	log.Info("reloaded the browsers' certificate", "expires", renewed.Leaf.NotAfter)
}

// outliveHangups logs each signal until ctx ends, for a process that has no certificate.
func outliveHangups(ctx context.Context, reload <-chan os.Signal, log *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-reload:
			log.Info("SIGHUP reloads only a gateway's certificate for browsers; restart this process to change a setting")
		}
	}
}
