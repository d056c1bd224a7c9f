package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheReleaseHasOneNumber(t *testing.T) {
	if said := version("sealed"); !strings.HasPrefix(said, "sealed "+Release+", commit ") {
		t.Errorf("--version says %q", said)
	}
	for path, pattern := range map[string]string{
		"../../../CHANGELOG.md":                    `(?m)^## (.*)$`,
		"../../../clients/typescript/package.json": `"version": "(.*)"`,
	} {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if first := regexp.MustCompile(pattern).FindSubmatch(text); first == nil || string(first[1]) != Release {
			t.Errorf("%s has %q, and the programs %s", path, first, Release)
		}
	}
}
