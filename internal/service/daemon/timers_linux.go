package daemon

import (
	"syscall"
	"time"
)

// timerSlack is how late the kernel may wake a thread that sleeps.
const timerSlack = time.Millisecond

// RelaxTimers lets the kernel put off this process's wake-ups a little. While any goroutine runs,
// Go's monitor thread wakes every 20 µs, which costs a dealer more than checking signatures does.
// Nothing here is timed that finely. A build with cgo cannot reach the monitor, and stays as it is.
func RelaxTimers() {
	syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack.Nanoseconds()), 0)
}
