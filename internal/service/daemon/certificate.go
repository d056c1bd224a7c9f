package daemon

import (
	"context"
	"crypto/tls"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// certificateNotice is how long before a certificate expires the log begins to say so.
const certificateNotice = 14 * 24 * time.Hour

// A certificate is the one that a gateway shows to browsers.
type certificate struct {
	atomic.Pointer[tls.Certificate]
	read func() (*tls.Certificate, error)
}

func (c *certificate) expiry() prometheus.GaugeFunc {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sealed_gateway_browser_certificate_expiry_timestamp_seconds",
		Help: "When the certificate that the gateway shows to browsers expires, or 0 if it has none.",
	}, func() float64 {
		if shown := c.Load(); shown != nil {
			return float64(shown.Leaf.NotAfter.Unix())
		}
		return 0
	})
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
