package admission

import (
	"testing"
	"time"
	"unsafe"
)

// byAFastClock returns what time.Now gives at the instant t if the machine's clock is so many seconds fast.
// Package time has no way to make one: it keeps the seconds above the 30 lowest bits of a Time's first word.
func byAFastClock(t time.Time, seconds uint64) time.Time {
	*(*uint64)(unsafe.Pointer(&t)) += seconds << 30
	return t
}

func TestSettingTheClockBackProlongsNoWait(t *testing.T) {
	now := time.Now()
	fast := byAFastClock(now, 540)
	if fast.Sub(now) != 0 || fast.Unix()-now.Unix() != 540 {
		t.Fatal("the layout of time.Time has changed")
	}
	limiter, member := newLimiter(leastInFlight), new(Share)
	wait := limiter.Book(member, fast)
	later := now.Add(time.Minute)
	if limiter.Crowded(later) || limiter.BookedUntil().After(later) {
		t.Errorf("a minute after one refusal for %v, the limiter is crowded", wait)
	}
	if again := limiter.Book(member, later); again > Patience {
		t.Errorf("the next refusal is for %v", again)
	}
}
