package setup

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// resetLife is how long the ledger takes a reset after it is made.
const resetLife = 24 * time.Hour

// Reset writes a new file that holds a new key for a node, and the operator's signature
// on it. The node takes the file up if it is locked out, and posts the reset itself. It expires after a day.
// The file also brings back the keys in the node's spare, unless that is nil.
//
// The ledger judges the expiry by its own time, so ledgerTime must give that if it is far ahead, and may
// otherwise be zero. Such a ledger's time advances at half speed, and half a day of it lasts a true day.
func (f Folder) Reset(node *config.Node, spare []byte, out string, now, ledgerTime time.Time) error {
	return f.ResetAfter(0, node, spare, out, now, ledgerTime)
}

// maxLead is more seconds than any clock is fast. The node's word for more would let its thief use up all
// generations. It counts from now, so that a reset at the very limit does not bar the next.
const maxLead = 1 << 38

// ResetAfter is Reset for a node whose generation on the ledger is known. A fast clock may have put that ahead
// of the time, and a folder from a backup does not remember it. The spare's generations count too.
func (f Folder) ResetAfter(after uint64, node *config.Node, spare []byte, out string, now, ledgerTime time.Time) error {
	if after = max(after, ratchet.GenerationIn(spare)); after > uint64(max(now.Unix(), 0))+maxLead {
		return code.BadConfig.Errorf("no reset has had the generation %d that the spare or --after names; do without them, and find out who wrote it", after)
	}
	g, err := genesis.Load(node.Genesis)
	if err != nil {
		return err
	}
	operator, err := config.LoadKey(f.KeyPath())
	if err != nil {
		return err
	}
	// A node that joined by decree is not in genesis, and checks the signature itself.
	if listed, _, found := g.Node(node.ID); found && listed.OperatorKey != operator.Public() {
		return code.Unauthenticated.Errorf("%s is run by %s, whose key is not the one in %s; give that operator's folder", listed.Name, listed.Operator, f)
	}
	generation, err := f.nextGeneration(now)
	if err != nil {
		return err
	}
	expiresMs := uint64(max(now.Add(resetLife).UnixMilli(), ledgerTime.Add(resetLife/2).UnixMilli(), 0))
	reset := ratchet.Reset(g.ID(), node.ID, max(generation, after+1), expiresMs, operator, rand.Reader)
	defer reset.Erase()
	if spare != nil {
		if err := reset.Recover(g.ID(), operator, spare); err != nil {
			return code.BadConfig.Errorf("cannot open the spare: %v; give the right one and the right operator's folder, or remove it", err)
		}
	}
	return keyring.CreateKeyFile(out, reset)
}

// Spare returns the spare in a node's data folder, or nil if this machine has none that can be read.
func Spare(node *config.Node) []byte {
	spare, err := disk.Read(disk.OS, filepath.Join(node.Dir, keyring.SpareName))
	if err != nil {
		return nil
	}
	return spare
}

// nextGeneration is the time of day, because this tool cannot see the ledger. It always
// exceeds the last one too. Otherwise a reset that was made by a fast clock, and copied but
// never used, would outrank the later ones.
func (f Folder) nextGeneration(now time.Time) (uint64, error) {
	unlock, err := f.lock()
	if err != nil {
		return 0, err
	}
	defer unlock()
	path, generation := f.path("generation"), uint64(max(now.Unix(), 1))
	switch last, err := disk.Load(disk.OS, path); {
	case err == nil && len(last) == 8:
		generation = max(generation, binary.BigEndian.Uint64(last)+1)
	case !errors.Is(err, fs.ErrNotExist):
		return 0, code.BadConfig.Errorf("%s is damaged or unreadable; restore it from the folder's backup, "+
			"or remove it if this machine's clock has never been fast", path)
	}
	return generation, disk.Replace(disk.OS, path, binary.BigEndian.AppendUint64(nil, generation))
}
