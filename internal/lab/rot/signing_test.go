package rot

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/ops/devnet"
)

// watchSigningRecords fails the test if a dealer among the nodes forgets what it has
// signed by now. It watches each until it has signed at a later height.
//
// Proofs of double votes are not enough. A dealer that has forgotten a vote usually
// casts the same one again, and after a blackout nobody remembers the first.
func (c *cluster) watchSigningRecords(nodes []devnet.Process, epoch uint64) {
	const heightSize = 8
	var watchers sync.WaitGroup
	c.t.Cleanup(watchers.Wait)
	for _, p := range nodes {
		for _, path := range c.files(p, fmt.Sprint("engine/record-", epoch)) {
			signed := lastPosition(c.contents(path))
			watchers.Go(func() {
				for c.t.Context().Err() == nil {
					file, err := os.ReadFile(path)
					now := lastPosition(file)
					if bytes.Compare(now, signed) < 0 {
						c.t.Errorf("MAY SIGN TWICE: %s had signed at %x, and now remembers %x (%v)", p.Name, signed, now, err)
						return
					}
					if !bytes.Equal(now[:heightSize], signed[:heightSize]) {
						return
					}
					time.Sleep(2 * time.Millisecond)
				}
			})
		}
	}
}

// lastPosition returns the highest height, round and lock on which two copies in a
// signing record agree. One flipped bit changes only one copy.
func lastPosition(file []byte) []byte {
	const sectorSize = 512
	last, seen := make([]byte, positionSize), make(map[string]bool)
	for sector := range slices.Chunk(file[:min(len(file), proofsAt)], sectorSize) {
		position := sector[positionAt:][:positionSize]
		if seen[string(position)] && bytes.Compare(position, last) > 0 {
			last = position
		}
		seen[string(position)] = true
	}
	return last
}
