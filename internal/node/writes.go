package node

import (
	"sync"
	"time"
)

// hungAfter is how long a write or a sync may take before the node counts itself out. A disk that hangs gives no error.
const hungAfter = 10 * time.Second

// writes are those under way on which saving depends.
type writes struct {
	open sync.Map // the *time.Time at which each began
}

// begin notes a write until the function that it returns is called.
func (w *writes) begin() (end func()) {
	began := new(time.Now())
	w.open.Store(began, nil)
	return func() { w.open.Delete(began) }
}

// oldest returns how long the first of the open writes has lasted.
func (w *writes) oldest() (age time.Duration) {
	for began := range w.open.Range {
		age = max(age, time.Since(*began.(*time.Time)))
	}
	return age
}

// hung reports whether one has lasted too long.
func (w *writes) hung() bool { return w.oldest() > hungAfter }
