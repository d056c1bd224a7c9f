package watermark

import (
	"bytes"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// The old build refuses a watermark that it can decode, that has another owner, and that shows a block or a signature.
func TestOpeningAWatermarkFencesTheOldBuildOut(t *testing.T) {
	ledger, node := digest.Hash{1}, sign.PublicKey{2}
	old := Mark{Epochs: 1, Revoking: 1, record: []byte("a lock"), recorded: true, owner: ownerOf(digest.Watermark, ledger, node)}
	for changes, more := 0, true; more; changes++ {
		mem := disktest.NewMem()
		if err := disk.WriteAnew(mem, "/key"+Suffix, encode(&old, pages*pageSize)); err != nil {
			t.Fatal(err)
		}
		fsys, killed := disktest.KillAfter(mem, changes)
		_, failure := Open(fsys, "/key", ledger, node, Mark{})
		more = killed()
		m, err := read(mem.Crash(), "/key"+Suffix)
		if err != nil || !bytes.Equal(m.record, old.record) || m.Revoking != old.Revoking || m.Unsure {
			t.Errorf("after %d changes the watermark is %+v (%v)", changes, m, err)
		}
		if fenced := m.owner != old.owner && m.Signed > 0; !fenced && (failure == nil || !more) {
			t.Errorf("after %d changes the old build could still start (%v)", changes, failure)
		}
	}
}
