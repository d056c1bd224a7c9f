package daemon

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestTheLogSaysWhenTheCertificateRunsOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		life := 2*certificateNotice + time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), life+3*time.Hour)
		defer cancel()
		c := new(certificate)
		c.Store(&tls.Certificate{Leaf: &x509.Certificate{NotAfter: time.Now().Add(life)}})
		c.watch(ctx, nil, slog.New(slog.NewTextHandler(&log, nil)))
		if got := fmt.Sprint(strings.Count(log.String(), "WARN"), strings.Count(log.String(), "ERROR")); got != "336 3" {
			t.Errorf("got these many warnings and errors: %s", got)
		}
	})
}
