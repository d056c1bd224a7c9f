package keyring

import (
	"maps"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/base/wipe"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
)

// memory has all of a Ring's copies of secrets. Its lock is never held across
// a call to a disk, so one that hangs cannot keep a retired epoch in memory.
type memory struct {
	mu    sync.Mutex
	first uint64             // the epochs before it are retired
	held  map[uint64][]byte  // what each epoch's files should contain
	known map[uint64]uint64  // the latest Progress that has been held of each epoch, until that retires
	lent  map[*[]byte]uint64 // the copies that are being written, with their epochs
}

// hold keeps an epoch's part, unless that is retired. It reports whether its files must change.
func (m *memory) hold(epoch uint64, part *handover.Saved) (changed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if epoch < m.first || unchanged(part, m.held[epoch]) {
		return false
	}
	clear(m.held[epoch])
	m.held[epoch] = part.Marshal()
	m.known[epoch] = max(m.known[epoch], part.Progress)
	return true
}

// lacks reports whether a part of an epoch is later than any that has been held, as on a volume that was mounted after the start.
func (m *memory) lacks(epoch uint64, part *handover.Saved) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	progress, known := m.known[epoch]
	return !known || part.Progress > progress
}

// isSeated reports whether the secrets that are held for an epoch are those of its seat, and no mere offer.
func (m *memory) isSeated(epoch uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	var part handover.Saved
	defer erasePart(&part)
	return wire.Unmarshal(m.held[epoch], &part) == nil && slices.ContainsFunc(part.Secrets, func(k *handover.Secrets) bool { return k.Seated })
}

// epochs returns those that are held, in rising order.
func (m *memory) epochs() []uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.held))
}

func (m *memory) holds(epoch uint64) bool { return slices.Contains(m.epochs(), epoch) }

// writeTo replaces one of an epoch's files, unless the epoch has gone.
func (m *memory) writeTo(f file, epoch uint64) error {
	var data []byte
	m.mu.Lock()
	if held := m.held[epoch]; held != nil {
		wipe.Stack[wipe.Shallow](func() { data = disk.WithChecksum(held) })
		m.lent[&data] = epoch
	}
	m.mu.Unlock()
	if data == nil {
		return nil
	}
	err := f.replace(data)
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(data)
	delete(m.lent, &data)
	return err
}

// retire erases the epochs before first for good. A write that this spoils leaves a file that is about to be shredded.
func (m *memory) retire(first uint64) {
	m.mu.Lock()
	m.first = max(m.first, first)
	maps.DeleteFunc(m.known, func(epoch, _ uint64) bool { return epoch < first })
	m.mu.Unlock()
	m.erase(m.retired())
}

// retired returns what tells the epochs that have retired so far.
func (m *memory) retired() func(epoch uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	first := m.first
	return func(epoch uint64) bool { return epoch < first }
}

func (m *memory) erase(doomed func(epoch uint64) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for epoch, data := range m.held {
		if doomed(epoch) {
			clear(data)
			delete(m.held, epoch)
		}
	}
	for data, epoch := range m.lent {
		if doomed(epoch) {
			wipe.Busy(*data)
		}
	}
}
