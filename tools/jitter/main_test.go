package main

import (
	"testing"
	"testing/fstest"
)

func TestPausesComeBeforeWhatOthersCanSee(t *testing.T) {
	const source = `package p
func f() {
	go func() { ready.Store(true) }()
	compute()
	select {
	case c <- 1:
		close(c)
	}
}`
	const want = `package p; import pause_ "tidewater.example/sealed/internal/base/pause"
func f() {
	go func() {pause_.At(0); pause_.At(1);ready.Store(true) }()
	compute()
	pause_.At(2);select {
	case c <- 1:
		pause_.At(3);close(c)
	}
}`
	sources, err := rewriteTree(fstest.MapFS{
		"p/busy.go":     {Data: []byte(source)},
		"p/quiet.go":    {Data: []byte("package p")},
		"tools/busy.go": {Data: []byte(source)},
	})
	if got := string(sources["p/busy.go"]); err != nil || got != want {
		t.Errorf("got %v, and\n%s", err, got)
	}
	if len(sources) != 2 {
		t.Errorf("the overlay has %d files, in place of the busy one and package pause", len(sources))
	}
}
