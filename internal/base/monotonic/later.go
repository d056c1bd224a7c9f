package monotonic

import "time"

// Later returns the later of two times.
func Later(x, y time.Time) time.Time {
	if y.After(x) {
		return y
	}
	return x
}
