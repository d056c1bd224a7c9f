package main

import (
	"context"
	"path/filepath"
	"testing"
	"time"
)

// A call that waited for the record's file would spend its deadline there, and be blamed for that (bug 1330).
func TestACallBeginsWhileTheRecordIsBeingWritten(t *testing.T) {
	r := newRecord(filepath.Join(t.TempDir(), "record"))
	begun, ended := make(chan struct{}), make(chan event)
	r.mu.Lock()
	go func() {
		ended <- r.call(event{Op: "save"}, time.Hour, func(context.Context, *event) error {
			close(begun)
			return nil
		})
	}()
	select {
	case <-begun:
	case <-time.After(time.Minute):
		t.Error("the call waits for the record")
	}
	r.mu.Unlock()
	if e := <-ended; e.Scene != "start" || e.Code != "" {
		t.Errorf("the call ended as %+v", e)
	}
}
