package daemon

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestMonitor(t *testing.T) {
	const here, elsewhere = "127.0.0.1:1", "192.0.2.1:1"
	for _, c := range []struct {
		path, from string
		unready    error
		want       int
	}{
		{"/metrics", elsewhere, nil, http.StatusOK},
		{"/healthz", elsewhere, errors.New("behind"), http.StatusOK},
		{"/readyz", elsewhere, nil, http.StatusOK},
		{"/readyz", elsewhere, errors.New("behind"), http.StatusServiceUnavailable},
		{"/debug/pprof/goroutine", here, nil, http.StatusOK},
		{"/debug/pprof/goroutine", elsewhere, nil, http.StatusForbidden},
		{"/debug/pprof/profile", elsewhere, nil, http.StatusForbidden},
		{"/debug/pprof/trace", elsewhere, nil, http.StatusForbidden},
	} {
		request, response := httptest.NewRequest("GET", c.path, nil), httptest.NewRecorder()
		request.RemoteAddr = c.from
		monitor(prometheus.NewRegistry(), func(context.Context) error { return c.unready }).ServeHTTP(response, request)
		if response.Code != c.want {
			t.Errorf("%s from %s: got %d, want %d", c.path, c.from, response.Code, c.want)
		}
	}
}
