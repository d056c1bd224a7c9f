package gateway

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// `authority apply` writes a roster that only its owner can read, so a copy that root puts in
// place is unreadable to the gateway. Once the operator has mended that, the roster must be taken.
func TestARosterThatCouldNotBeReadIsTriedAgain(t *testing.T) {
	r := newIdleRig(t, 4)
	r.writeRoster(1, r.members[:2], r.authority)
	m := &members{genesis: r.genesis, path: r.roster}
	_, err := m.reload()
	r.must(err)

	r.writeRoster(2, r.members[:1], r.authority) // removes a member whose key was stolen
	r.must(os.Chmod(r.roster, 0))
	failures := make(chan error, 2)
	go func() {
		runtime.LockOSThread() // the thread ends with this goroutine
		// Root reads any file, unless it gives up that right.
		caps, none := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		unix.Capset(&caps, &none[0])
		for range cap(failures) {
			_, err := m.reload()
			failures <- err
		}
	}()
	if first, second := <-failures, <-failures; first == nil || second != nil {
		t.Fatalf("the unreadable file must be reported once: %v, and then %v", first, second)
	}

	r.must(os.Chmod(r.roster, 0o600))
	_, err = m.reload()
	r.must(err)
	if number := m.roster.Load().Number; number != 2 {
		t.Errorf("the file is readable and holds roster 2, and the gateway keeps to roster %d", number)
	}
}
