package node

import (
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
)

// All nodes keep the same history, so disks of one size fill on the same day, and a failed write
// stops a node. A node therefore keeps a reserve on its data folder's disk, and does less as it
// uses that up. It never stops adding sealed blocks, because a node that serves readers must learn
// of revocations and handovers. If the others go on without it, a write fails in the end,
// and its next start is read-only (readonly.go).

const (
	// maxReserve is the reserve of a large disk. A small one keeps an eighth of its size.
	maxReserve = 2 << 30
	// measureEvery is short enough that no traffic uses up much of the reserve unseen.
	measureEvery = time.Second
)

// reserveOf returns the reserve of a disk of so many bytes.
func reserveOf(total uint64) uint64 { return min(maxReserve, total/8) }

// A shortfall is how far a node is into its reserve.
type shortfall int32

const (
	roomy shortfall = iota
	// refusingBatches is for less than the reserve. The node still votes, so that
	// acknowledged batches, decrees and handovers are ordered.
	refusingBatches
	// notVoting is for less than half of it. Handovers and liars' empty blocks go on using room
	// while no trade is saved, until more than f dealers stop voting.
	notVoting
)

// after returns the shortfall that follows s on a disk with so many bytes free. It takes a
// quarter more to leave a state than to enter it, so that the node does not go back and forth.
func (s shortfall) after(free, total uint64) shortfall {
	below := func(state shortfall, bytes uint64) bool {
		return free < bytes || s >= state && free < bytes+bytes/4
	}
	switch reserve := reserveOf(total); {
	case below(notVoting, reserve/2):
		return notVoting
	case below(refusingBatches, reserve):
		return refusingBatches
	}
	return roomy
}

// room is the last measure of the data folder's disk.
type room struct {
	free  atomic.Uint64
	state atomic.Int32
}

func (r *room) shortfall() shortfall { return shortfall(r.state.Load()) }

var errNoRoom = code.NoRoom.Errorf("this dealer's disk is nearly full, so it takes no batches")

// watchRoom measures the disk for as long as the node runs.
func (pr *process) watchRoom() {
	for hung := false; retry.Sleep(pr.ctx, measureEvery); {
		was := hung
		if hung = pr.writes.hung(); hung && !was {
			pr.Log.Error("a write to the disk has not returned, so this node neither takes trades nor votes; check the volumes of its data and its key", "dir", pr.Dir, "key", pr.KeyFile)
		}
		pr.measureRoom()
	}
}

// measureRoom changes nothing if the file system will not say how much is free. An overlay never does.
func (pr *process) measureRoom() {
	usage, err := pr.FS.GetDiskUsage(pr.Dir)
	if err != nil {
		return
	}
	pr.room.free.Store(usage.AvailBytes)
	before := pr.room.shortfall()
	now := before.after(usage.AvailBytes, usage.TotalBytes)
	if now == before {
		return
	}
	pr.room.state.Store(int32(now))
	log := pr.Log.With("dir", pr.Dir, "free_bytes", usage.AvailBytes)
	switch now {
	case roomy:
		log.Info("the disk has room again, so this node takes trades")
	case refusingBatches:
		log.Error("the disk is nearly full, so this node takes no trades; it goes on serving reads, and resumes by itself when there is room")
	case notVoting:
		log.Error("the disk is nearly full, so this node neither takes trades nor votes; it goes on serving reads, and resumes by itself when there is room")
	}
}
