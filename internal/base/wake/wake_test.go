package wake

import "testing"

func closed(ch <-chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}

func TestASignalWakesAllWhoWaitAndNobodyLater(t *testing.T) {
	var s Signal
	s.Raise()
	first, second := s.Next(), s.Next()
	if closed(first) {
		t.Error("an earlier raise woke a waiter")
	}
	s.Raise()
	if !closed(first) || !closed(second) || closed(s.Next()) {
		t.Error("a raise must wake both waiters, and not the next")
	}
}
