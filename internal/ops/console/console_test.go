package console

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
)

func TestOtherSitesAreRefused(t *testing.T) {
	handler := routes(func() *picture { return new(picture) }, func(context.Context, string) (*proof, error) { return new(proof), nil })
	for _, test := range []struct {
		host, origin, site string
		want               int
	}{
		{"127.0.0.1:7470", "", "", http.StatusOK},
		{"localhost:9000", "", "none", http.StatusOK},
		{"[::1]:7470", "http://[::1]:7470", "same-origin", http.StatusOK},
		{"rebound.example:7470", "", "same-origin", http.StatusForbidden},
		{"localhost.rebound.example", "", "", http.StatusForbidden},
		{"127.0.0.1:7470", "http://other.example", "", http.StatusForbidden},
		{"127.0.0.1:7470", "null", "", http.StatusForbidden},
		{"127.0.0.1:7470", "", "cross-site", http.StatusForbidden},
		{"127.0.0.1:7470", "", "same-site", http.StatusForbidden}, // another port's page
	} {
		for _, path := range []string{"/", "/api/picture", "/api/trades/00"} {
			r, w := httptest.NewRequest("GET", path, nil), httptest.NewRecorder()
			r.Host, r.Header = test.host, http.Header{"Origin": {test.origin}, "Sec-Fetch-Site": {test.site}}
			if handler.ServeHTTP(w, r); w.Code != test.want || w.Code == http.StatusOK && w.Header().Get("Content-Security-Policy") == "" {
				t.Errorf("%s with %+v: %d, %v", path, test, w.Code, w.Header())
			}
		}
	}
}

func TestWrongProfile(t *testing.T) {
	ours, theirs := layOut(t), layOut(t)
	if _, err := Start(Config{Genesis: ours.GenesisPath(), Profile: theirs.ProfileDir("m0")}); code.Of(err) != code.BadConfig {
		t.Errorf("another ledger's profile: %v", err)
	}
	c, err := Start(Config{Genesis: ours.GenesisPath()})
	ok(t, err)
	defer c.Close()
	if _, err := c.lookup(t.Context(), strings.Repeat("0", 40)); err == nil || !strings.Contains(err.Error(), "--profile") {
		t.Errorf("a look-up with no profile: %v", err)
	}
}
