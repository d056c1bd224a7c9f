package segment

import "tidewater.example/sealed/internal/storage/disk"

// Evict drops synced records from the page cache, except for about the last keep bytes.
// It may be called after every sync: it acts only once the log has grown by a quarter of keep.
func (l *Log) Evict(keep uint32) {
	l.mu.Lock()
	upTo := l.before(l.synced, keep)
	last := l.evicted
	due := upTo >= last+Place(keep/4)
	if due {
		l.evicted = upTo
	}
	l.mu.Unlock()
	if !due {
		return
	}
	if last.Segment() != 0 && last.Segment() != upTo.Segment() {
		disk.Evict(l.fs, l.path(last.Segment()), int64(l.limit)+MaxPayload)
	}
	disk.Evict(l.fs, l.path(upTo.Segment()), int64(upTo.Offset()))
}

// before returns the place that lies about so many bytes before p, going back one segment at most.
// It takes that segment to be full.
func (l *Log) before(p Place, bytes uint32) Place {
	switch {
	case p.Offset() >= bytes:
		return p - Place(bytes)
	case p.Segment() <= 1:
		return 0
	}
	return At(p.Segment()-1, l.limit-min(l.limit, bytes-p.Offset()))
}
