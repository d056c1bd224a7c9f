package daemon

import (
	"context"
	"log/slog"
	"time"

	"tidewater.example/sealed/internal/net/follow"
)

// certificateNotice is how long before a certificate expires the log begins to say so.
const certificateNotice = 14 * 24 * time.Hour

// watchCertificate logs once an hour that the browsers' certificate is about to expire, or has.
// A gateway reads the certificate only at its start, so it can outlive one that was renewed on disk.
func watchCertificate(ctx context.Context, expires time.Time, log *slog.Logger) {
	for {
		switch left := time.Until(expires); {
		case left < 0:
			log.Error("the browsers' certificate has expired; renew it, and restart the gateway", "expired", expires)
		case left < certificateNotice:
			log.Warn("the browsers' certificate expires soon; renew it, and restart the gateway", "expires", expires)
		}
		if !follow.Sleep(ctx, time.Hour) {
			return
		}
	}
}
