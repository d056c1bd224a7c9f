package rot

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/disk"
)

// A fate is what must become of a kind of file after some files were damaged.
type fate int

const (
	// A fixed file does not change within an epoch. It must have its first bytes again.
	fixed fate = iota
	// An appendOnly file must keep every byte that it had, damaged or not.
	appendOnly
	// A changing file is rewritten or removed in normal work, so only its effects are checked.
	changing
	// A ratcheted file holds the node's key. It must be whole again, and still serve to rekey.
	ratcheted
	// An empty file has no bit to flip, and must have none.
	empty
	// An alarming file is made only after a fault that one flipped bit must not cause. Of these only
	// a proof has bytes, and TestADoubleVoteIsKeptAndAnyoneCanCheckIt flips a bit in one.
	alarming
)

// A fileKind is one kind of file in a node's directory.
type fileKind struct {
	name    string
	pattern string // of its path in the directory
	fate    fate

	spare bool // it is the second copy of another kind
}

// fileKinds lists all that a node keeps in its directory, and beside its key. The first match counts.
var fileKinds = []fileKind{
	{name: "key", pattern: "key", fate: ratcheted},
	{name: "watermark", pattern: "key.mark", fate: changing},
	{name: "watermark's locked block", pattern: "key.locked-*.mark", fate: changing},
	{name: "watermark's last block", pattern: "key.tip.mark", fate: changing},
	{name: "sealed keys", pattern: "spare", fate: changing},
	{name: "owner", pattern: "owner", fate: fixed},
	{name: "re-sharing", pattern: "secrets", fate: fixed},
	{name: "re-sharing's copy", pattern: "secrets.copy", fate: fixed, spare: true},
	{name: "epoch secrets' copy", pattern: "key.secrets-*.copy", fate: fixed, spare: true},
	{name: "epoch secrets", pattern: "secrets-*[0-9]", fate: fixed},
	{name: "key shares", pattern: "keyshares/epoch-*/*.seg", fate: appendOnly},
	{name: "spare columns", pattern: "spares/*/*.seg", fate: changing},
	{name: "signing record", pattern: "engine/record-*", fate: changing},
	{name: "history format", pattern: "history/format", fate: fixed},
	{name: "history segment", pattern: "history/log/*.seg", fate: appendOnly},
	{name: "pending segment", pattern: "history/pending/*.seg", fate: changing},
	{name: "index table", pattern: "history/index/*.sst", fate: changing},
	{name: "index manifest", pattern: "history/index/MANIFEST-*", fate: changing},
	{name: "index options", pattern: "history/index/OPTIONS-*", fate: changing},
	{name: "places of the key", pattern: "places", fate: changing},
	{name: "places of the data folder", pattern: "key.folders", fate: changing},
	{name: "mark against backups", pattern: "CACHEDIR.TAG", fate: changing},
	{name: "deposit", pattern: "deposit-*", fate: changing},
	{name: "scrub cursor", pattern: "scrub", fate: changing},

	{name: "key lock", pattern: "key.lock", fate: empty},
	{name: "history lock", pattern: "history/lock", fate: empty},
	{name: "index lock", pattern: "history/index/LOCK", fate: empty},
	{name: "index marker", pattern: "history/index/marker.*", fate: empty},
	{name: "order to rebuild the index", pattern: "history/index.damaged", fate: empty},
	{name: "order to check a history segment", pattern: "history/unchecked-*", fate: empty},
	{name: "debt of columns", pattern: "key.mark.debt", fate: alarming},
	{name: "debt of spares", pattern: "key.mark.debt-of-spares", fate: alarming},
	{name: "note of a read error", pattern: "history/index.unreadable", fate: alarming},
	{name: "proof of a double vote", pattern: "evidence/*", fate: alarming},
}

// flippableKinds returns the kinds that a healthy node has, and that hold bytes.
func flippableKinds() []fileKind {
	return slices.DeleteFunc(slices.Clone(fileKinds), func(k fileKind) bool { return k.fate == empty || k.fate == alarming })
}

// A keptFile is a file in a node's directory, and what it held when it was listed.
type keptFile struct {
	kind fileKind
	path string
	data []byte
}

// notTheNodes are the files beside a node's key that its operator or devnet wrote.
var notTheNodes = []string{"config.toml", "genesis.json", "log", "pid"}

// inventory reads every file in a node's directory, and beside its key. It fails the test on a kind that
// fileKinds does not know, so a new kind of file cannot go untested.
func (c *cluster) inventory(p devnet.Process) []keptFile {
	c.t.Helper()
	return slices.Concat(c.inventoryOf(p, c.DataDir(p), nil), c.inventoryOf(p, filepath.Dir(c.KeyPath(p)), notTheNodes))
}

func (c *cluster) inventoryOf(p devnet.Process, root string, except []string) (files []keptFile) {
	c.t.Helper()
	dir := os.DirFS(root)
	c.must(fs.WalkDir(dir, ".", func(name string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && !entry.IsDir() {
			data, err = fs.ReadFile(dir, name)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // the node has just removed it
		}
		if err != nil || entry.IsDir() || isDraft(name) || slices.Contains(except, name) {
			return err
		}
		i := slices.IndexFunc(fileKinds, func(k fileKind) bool {
			matches, _ := filepath.Match(k.pattern, name)
			return matches
		})
		switch {
		case i < 0:
			c.t.Fatalf("UNKNOWN KIND: %s keeps %s; add it to fileKinds", p.Name, name)
		case fileKinds[i].fate == alarming, fileKinds[i].fate == empty && len(data) > 0:
			c.t.Fatalf("%s has %d bytes in %s, a %s", p.Name, len(data), name, fileKinds[i].name)
		}
		files = append(files, keptFile{fileKinds[i], filepath.Join(root, name), data})
		return nil
	}))
	return files
}

// isDraft reports whether a file is being written, to be renamed once it is whole.
func isDraft(name string) bool {
	return strings.HasSuffix(name, disk.DraftSuffix) || strings.HasSuffix(name, ".dbtmp")
}
