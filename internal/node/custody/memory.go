package custody

import (
	"context"

	"tidewater.example/sealed/internal/base/wipe"
)

// inMemory is how the participant's secrets are used. The work must not wait for a disk, or one that hangs would keep them alive.
func (k *Keeper) inMemory(work func()) {
	k.memory.Lock()
	defer k.memory.Unlock()
	wipe.Stack[wipe.Medium](work)
}

// forget erases from memory the epochs that the host knows to be over. Its state may be far from their closing blocks.
func (k *Keeper) forget(host Host) { k.inMemory(func() { k.participant.Forget(host.Sitting()) }) }

// forgetInTime runs beside drive, which may hang in a write.
func (k *Keeper) forgetInTime(ctx context.Context, host Host) {
	for first := uint64(0); ctx.Err() == nil; {
		changed := host.Changed()
		if sitting := host.Sitting(); sitting > first {
			first = sitting
			k.forget(host)
			k.show()
			wipe.HeapSoon()
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// show gives the links their copies of the node's keys.
func (k *Keeper) show() {
	k.inMemory(func() {
		keys := k.participant.Shown()
		k.Network.Show(k.ID, keys...)
		for _, key := range keys {
			clear(key[:])
		}
	})
}
