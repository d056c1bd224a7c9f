package api

import (
	"net"
	"net/http"
	"testing"
)

type guest struct {
	net.Conn
	closed bool
}

func (g *guest) Close() error { g.closed = true; return nil }

func TestSquattersMakeWayAndCallersDoNot(t *testing.T) {
	l := &lobby{most: 32}
	enter := func(states ...http.ConnState) *guest {
		g := new(guest)
		for _, state := range append([]http.ConnState{http.StateNew}, states...) {
			l.note(g, state)
		}
		return g
	}
	caller, rested := enter(http.StateActive), enter(http.StateActive, http.StateIdle)
	for range 100 {
		enter(http.StateActive, http.StateClosed)
	}
	if rested.closed {
		t.Fatal("connections that had ended were counted")
	}
	var squatters []*guest
	for range 1000 {
		if squatters = append(squatters, enter()); squatters[len(squatters)-1].closed {
			t.Fatal("a newcomer was put out")
		}
	}
	open := 1
	for _, g := range squatters {
		if !g.closed {
			open++
			l.note(g, http.StateActive)
		}
	}
	if caller.closed || !rested.closed || open > l.most {
		t.Fatalf("%d are open; the caller is closed: %v; the idler: %v", open, caller.closed, rested.closed)
	}
	for ; open < l.most; open++ {
		enter(http.StateActive)
	}
	if !enter().closed {
		t.Error("a lobby full of callers took one more")
	}
}
