//go:build unix

package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

// So stands a new node that is given the history of another operator's node in its pool.
func TestVolumesThatAnotherNodeDroppedDoNotCountAsHeld(t *testing.T) {
	r := newJoinRig(t)
	r.fill(2)
	p := r.Nodes()[0]
	r.stop(p)
	ok(t, errors.Join(os.Remove(r.KeyPath(p)+".mark.volumes"), os.RemoveAll(filepath.Join(r.archives, p.Name))))
	var supplied atomic.Bool
	r.network = func(_ devnet.Process, n peer.Network) peer.Network {
		return sieve{n, func(_ peer.Addr, m peer.Method, _ []byte) bool { return m.ID != remote.Columns.ID || supplied.Load() }}
	}
	r.start(p)
	r.until(p, "counted its old columns as missing", func(s *remote.StatusReply) bool { return s.CaughtUp && s.Missing > 100 })
	supplied.Store(true)
	r.until(p, "found them", func(s *remote.StatusReply) bool { return s.Missing == 0 })
}

// With a catalogue of smaller volumes, a rebuilt index would lack the last trades that were dropped.
func TestACatalogueOfOtherVolumesIsRefused(t *testing.T) {
	r := newJoinRig(t)
	p, other, small := r.Nodes()[0], r.Nodes()[2], r.archive
	r.archive = func(q devnet.Process) archiver.Options {
		options := small(other)
		if q == p {
			options.VolumeTrades, options.HotVolumes = 2, 1
		}
		return options
	}
	r.up()
	for range 4 {
		r.save(1)
	}
	r.age()
	r.untilDropped(2)
	r.stop(p, other)
	for _, name := range volume.CatalogueFiles {
		ok(t, os.Rename(filepath.Join(r.historyOf(other), name), filepath.Join(r.historyOf(p), name)))
	}
	ok(t, os.RemoveAll(filepath.Join(r.historyOf(p), "index")))
	r.start(p)
	stop := r.stops[p.Name]
	delete(r.stops, p.Name)
	if err := stop(); !errors.Is(err, store.ErrCorrupt) {
		t.Errorf("it ended with the error %v", err)
	}
}
