package daemon

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestTheGaugeOfExpiryFollowsTheCertificateThatIsShown(t *testing.T) {
	shown, metrics := new(certificate), prometheus.NewRegistry()
	metrics.MustRegister(shown.expiry())
	for _, expires := range []int64{0, 1_800_000_000, 1_900_000_000} {
		if expires > 0 {
			shown.Store(&tls.Certificate{Leaf: &x509.Certificate{NotAfter: time.Unix(expires, 0)}})
		}
		families, err := metrics.Gather()
		if err != nil {
			t.Fatal(err)
		}
		if got := families[0].GetMetric()[0].GetGauge().GetValue(); got != float64(expires) {
			t.Errorf("the gauge is %v, and should be %d", got, expires)
		}
	}
}
