package search

import (
	crand "crypto/rand"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// loseKeys takes one node's key file, and then plays its operator. The node is not counted as faulty, since
// a reset brings back its vote without a block. That takes the spare, so its data folder must come to no harm.
// A late winner votes by its key file, so it is counted.
func (t *stormTrial) loseKeys(r *rand.Rand) {
	h := oneOf(r, t.nodes()...)
	_, _, founder := t.Genesis.Node(h.Key)
	if s := h.Status(); !founder || h.replaced || h.lostDisk.Load() || s.TipEpoch == 0 || !t.keyless.CompareAndSwap(nil, h) {
		return
	}
	defer t.keyless.Store(nil)
	if !t.mayLoseKeys(h) {
		return
	}
	o, lost := someOutage(), make(chan struct{})
	o.meanwhile = func() {
		h.lostKeys.Store(true)
		h.Tamper(func(files disk.FS) { _ = disk.Shred(files, t.KeyPath(h.Process.Process)) })
		close(lost)
	}
	if !t.cut(h, o, "and its key file") {
		return
	}
	<-lost
	t.nap(ms(oneOf(r, 100, 3000, 20000)))
	// A reset is made again now and then, since a loss of power may have taken the file.
	for reset := false; !reset; {
		if h.Up() {
			t.say("the operator resets %s: %v", h.Name, t.reset(h))
		}
		for i := 0; i < 20 && !reset; i++ {
			time.Sleep(time.Second)
			s := h.Status()
			reset = s.CaughtUp && !s.LockedOut
		}
	}
}

func (t *stormTrial) mayLoseKeys(h *host) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	seat := slices.Index(t.sitting().members, h)
	return seat < 0 || !t.sitting().keys.Seats[seat].Keyless() || t.charge(h)
}

// reset does what `sealed operator reset` does on a running node's machine.
func (t *stormTrial) reset(h *host) error {
	layout, files := h.Process.Process, h.Disk()
	operator, err := config.LoadKey(t.OperatorFolder(layout).KeyPath())
	if err != nil {
		return err
	}
	now := time.Now()
	file := ratchet.Reset(t.Genesis.ID(), h.Key, uint64(now.Unix()), uint64(now.Add(time.Hour).UnixMilli()), operator, crand.Reader)
	spare, err := disk.Read(files, filepath.Join(t.DataDir(layout), keyring.SpareName))
	if err == nil {
		err = file.Recover(t.Genesis.ID(), operator, spare)
	}
	return errors.Join(err, keyring.SaveKeyFile(files, t.KeyPath(layout)+keyring.ResetSuffix, file.Marshal()))
}
