package client

import (
	"os/exec"
	"regexp"
	"testing"
)

// A controller is small, and its maker audits what it links.
func TestTheSDKLinksNoDatabaseAndNoTelemetry(t *testing.T) {
	linked, err := exec.Command("go", "list", "-deps", ".", "../deal", "../energy", "../office").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, linked)
	}
	for _, name := range regexp.MustCompile(`.*(cockroachdb|sentry|prometheus|sqlite|pgx).*`).FindAll(linked, -1) {
		t.Errorf("it links %s", name)
	}
}
