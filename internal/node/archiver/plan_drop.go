package archiver

import (
	"maps"
	"time"

	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	// maxInHand bounds the volumes whose files one round looks at. Each waits for its siblings and then for
	// the reading back, so a backlog clears at about this many volumes a wait, or ten times the grid's peak.
	maxInHand = 64
	// volumesPerDrop lets volumes share the syncs of a drop.
	volumesPerDrop = 8
	// readBackLasts is how long a volume that was read back may wait for those before it, and not be read again.
	readBackLasts = 10 * time.Minute
)

// A dropPlan takes the volumes on the disk into the archives, and says when they may leave.
type dropPlan struct {
	*planner
	files map[cold.File]*trackedFile // of the volumes that are packed and not dropped

	// epoch lags behind the sitting one by a time of this node's own, since
	// a handover would otherwise set all nodes reading back at the same block.
	epoch     uint64
	nextEpoch time.Time
}

// planDrops takes a stagger from 0 to 1.
func (p *planner) planDrops(now time.Time, stagger float64) *dropPlan {
	return &dropPlan{planner: p, files: make(map[cold.File]*trackedFile), nextEpoch: now.Add(time.Duration(stagger * float64(p.options.Wait)))}
}

// due reports whether a volume is to leave the disk.
func (d *dropPlan) due(r *volume.Record) bool {
	return r.Number+uint64(d.options.HotVolumes) < d.catalogue.Len() && r.Droppable(d.epoch)
}

// settled reports whether all of some files are listed, or else have lately been read back.
func (d *dropPlan) settled(now time.Time, readBack bool, files ...cold.File) bool {
	for _, name := range files {
		f := d.files[name]
		if f == nil || f.state < fileListed {
			return false
		}
		if readBack && (f.state != fileVerified || now.Sub(f.since) > readBackLasts) {
			return false
		}
	}
	return true
}

// wasDropped forgets the volumes up to a number.
func (d *dropPlan) wasDropped(last uint64) {
	maps.DeleteFunc(d.files, func(f cold.File, _ *trackedFile) bool { return f.Volume <= last })
}

// A dropRound takes each volume on the disk one step further.
type dropRound struct {
	*dropPlan
	lacksColumns func(upTo uint64) bool // of the node's own store, by height
	tip, end     uint64                 // the height and the volumes that there were when it began
	unreachable  map[*cold.Site]bool    // the caller notes those whose last look failed
	dropFailed   bool                   // and whether a drop did

	number   uint64      // of the volume that it has reached
	current  []cold.File // that volume's files, or nil until it is begun
	untended []cold.File // those of them that may yet need a look
	isDue    bool

	ready                     uint64 // the volumes before this one have been read back
	inHand, unstored, overdue int64
}

// A dropStep is a look at a file, or else a drop of every volume up to one.
type dropStep struct {
	file    *trackedFile
	aim     aim
	through *volume.Record
}

func (d *dropPlan) beginRound(at facts, lacksColumns func(upTo uint64) bool) *dropRound {
	if wait := d.options.Wait; at.now.After(d.nextEpoch) {
		d.epoch = at.ledger.Committee.Epoch
		d.nextEpoch = d.nextEpoch.Add((at.now.Sub(d.nextEpoch)/wait + 1) * wait)
	}
	return &dropRound{
		dropPlan: d, lacksColumns: lacksColumns, tip: at.ledger.Tip.Height, end: d.catalogue.Len(),
		unreachable: make(map[*cold.Site]bool), number: at.dropped, ready: at.dropped,
	}
}

// next returns the next step, or nil at the round's end. It fails with errReplaced if the node has lost its seat.
func (r *dropRound) next(at facts) (*dropStep, error) {
	for r.number < r.end {
		record := r.catalogue.At(r.number)
		if r.current == nil && !r.beginVolume(at, record) {
			return nil, errReplaced
		}
		if f := r.nextFile(at.now, record); f != nil {
			return &dropStep{file: f, aim: aim{readBack: r.isDue, age: r.options.Wait, depth: values}}, nil
		}
		r.endVolume(at.now)
		// A drop waits for more volumes only while the next may be ready too.
		mayGrow := r.ready == r.number && r.number < r.end && r.ready-at.dropped < volumesPerDrop
		if r.ready > at.dropped && !mayGrow && !r.dropFailed {
			return &dropStep{through: r.catalogue.At(r.ready - 1)}, nil
		}
	}
	return nil, nil
}

func (r *dropRound) beginVolume(at facts, record *volume.Record) (seated bool) {
	r.current, r.isDue = r.filesOf(at.ledger, r.number), r.due(record)
	if !r.settled(at.now, r.isDue, r.current...) && r.inHand < maxInHand && record.LastHeight <= r.tip {
		r.inHand++
		r.untended = r.current
	}
	return r.current != nil
}

// nextFile returns one of the volume's files that needs a look now, or nil.
func (r *dropRound) nextFile(now time.Time, record *volume.Record) *trackedFile {
	for len(r.untended) > 0 {
		name := r.untended[0]
		r.untended = r.untended[1:]
		if r.files[name] == nil {
			r.files[name] = &trackedFile{File: name}
		}
		switch f := r.files[name]; {
		case now.Before(f.nextLook), r.unreachable[f.Site], r.settled(now, r.isDue, name):
		case f.Kind >= 0 && r.lacksColumns(record.LastHeight):
		default:
			return f
		}
	}
	return nil
}

func (r *dropRound) endVolume(now time.Time) {
	if !r.settled(now, false, r.current...) {
		r.unstored++
	}
	if r.isDue && r.ready == r.number && r.settled(now, true, r.current...) {
		r.ready++
	} else if r.isDue {
		r.overdue++
	}
	r.number, r.current = r.number+1, nil
}
