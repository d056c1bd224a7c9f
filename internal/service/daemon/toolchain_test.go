package daemon

import (
	"go/version"
	"os"
	"regexp"
	"testing"
)

// Before Go 1.26.6, a stranger could hang a TLS connection with key updates.
func TestTheModuleNeedsAGoWithMendedTLS(t *testing.T) {
	text, err := os.ReadFile("../../../go.mod")
	if err != nil {
		t.Fatal(err)
	}
	least := regexp.MustCompile(`(?m)^go (\S+)$`).FindSubmatch(text)
	if least == nil || version.Compare("go"+string(least[1]), "go1.26.6") < 0 {
		t.Errorf("go.mod allows a Go whose TLS has known holes: %q", least)
	}
}
