package consensus

import (
	"sync"

	"tidewater.example/sealed/internal/protocol/ibft"
)

// A Memory carries a dealer's waits from one engine to the next, in the same epoch or
// the one after. The zero value is ready for use, and it is safe for concurrent use.
type Memory struct {
	mu    sync.Mutex
	epoch uint64
	needs ibft.Needs
}

func (m *Memory) note(epoch uint64, needs ibft.Needs) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.epoch, m.needs = epoch, needs
}

func (m *Memory) recall(epoch uint64) ibft.Needs {
	m.mu.Lock()
	defer m.mu.Unlock()
	if epoch > m.epoch+1 {
		return ibft.Needs{}
	}
	return m.needs
}
