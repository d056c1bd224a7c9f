package node

import "time"

// A trail remembers where the tip stood. It ages blocks by this node's own timer, since its clock may be wrong.
type trail []footprint

type footprint struct {
	at     time.Time
	height uint64
}

// step notes the tip, and returns where it stood so long ago, or else at the first step.
func (t *trail) step(tip uint64, ago time.Duration) uint64 {
	if n := len(*t); n == 0 || (*t)[n-1].height != tip {
		*t = append(*t, footprint{time.Now(), tip})
	}
	for len(*t) > 1 && time.Since((*t)[1].at) > ago {
		*t = (*t)[1:]
	}
	return (*t)[0].height
}
