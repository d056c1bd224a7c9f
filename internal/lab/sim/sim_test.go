//go:build !race

package sim

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/storage/disk"
)

func TestAStreamIsDelayedHeldBackAndReset(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const latency = 10 * time.Millisecond
		n := NewNetwork(func(_, _ netip.Addr) time.Duration { return latency })
		client, server := n.Sockets(nodeHost(0)), n.Sockets(nodeHost(1))
		if _, err := client.Dial(t.Context(), "10.0.0.1:80"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("dialling nobody: %v", err)
		}
		l, err := server.Listen("10.0.0.1:80")
		must(t, err)
		near, err := client.Dial(t.Context(), "10.0.0.1:80")
		must(t, err)
		far, err := l.Accept()
		must(t, err)
		expect := func(want string, wantErr error, wantTime time.Duration) {
			t.Helper()
			began, got := time.Now(), make([]byte, 8)
			size, err := far.Read(got)
			if string(got[:size]) != want || !errors.Is(err, wantErr) || time.Since(began) != wantTime {
				t.Errorf("read %q and %v after %v; want %q and %v after %v", got[:size], err, time.Since(began), want, wantErr, wantTime)
			}
		}
		near.Write([]byte("one"))
		expect("one", nil, latency)

		time.AfterFunc(3*time.Second, n.Cut(func(from, _ netip.Addr) bool { return from == nodeHost(0) }))
		near.Write([]byte("two"))
		far.SetReadDeadline(time.Now().Add(time.Second))
		expect("", os.ErrDeadlineExceeded, time.Second)
		far.SetReadDeadline(time.Time{})
		expect("two", nil, 2*time.Second)

		client.Close()
		expect("", io.EOF, latency)
	})
}

func TestALossOfPowerKeepsOnlyWhatWasSynced(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "key")
	must(t, os.WriteFile(keyPath, []byte("key"), 0o600))
	first, err := newImage(filepath.Dir(keyPath))
	must(t, err)
	v := first.mount()

	var amidWrites image
	v.after(3, func() { amidWrites = v.image(0) })
	must(t, disk.ReplaceRaw(v, keyPath, []byte("new")))
	for want, i := range map[string]image{"key": amidWrites, "new": v.image(0)} {
		f, err := i.mount().Open(keyPath)
		must(t, err)
		key, _ := io.ReadAll(f)
		if string(key) != want {
			t.Errorf("the disk has %q, want %q", key, want)
		}
	}
}
