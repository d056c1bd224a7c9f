package tap

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	foundDir   = "found"
	heldDir    = "held"
	recordFile = "record"
)

// Vigil returns the path of the vigil's journal in a tap's folder.
func Vigil(dir string) string { return filepath.Join(dir, "vigil") }

// A Life is the evidence of one run of a process.
type Life struct {
	Start       time.Time
	Found, Held Disk
	Secrets     []*handover.Secrets // every version, oldest first
	NodeKeys    [][32]byte          // the seeds of all that the key file was seen to hold
	Acks        []Ack
	Messages    []Message
}

// Lives reads what the tap with this folder collected, oldest first.
func Lives(dir string) ([]Life, error) {
	folders, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var lives []Life
	for _, folder := range folders {
		start, err := strconv.ParseInt(folder.Name(), 10, 64)
		if err != nil {
			continue
		}
		path := filepath.Join(dir, folder.Name())
		life := Life{Start: time.Unix(0, start), Found: Disk(filepath.Join(path, foundDir)), Held: Disk(filepath.Join(path, heldDir))}
		record, err := os.Open(filepath.Join(path, recordFile))
		if errors.Is(err, fs.ErrNotExist) {
			continue // it was killed as it started
		} else if err != nil {
			return nil, err
		}
		life.Secrets = life.Found.Secrets()
		life.read(gob.NewDecoder(bufio.NewReader(record)))
		record.Close()
		lives = append(lives, life)
	}
	return lives, nil
}

// read stops at the end, or at the entry that a crash tore.
func (l *Life) read(record *gob.Decoder) {
	for {
		switch e := new(entry); {
		case record.Decode(e) != nil:
			return
		case e.NodeKey != nil:
			l.NodeKeys = append(l.NodeKeys, *e.NodeKey)
		case e.Ack != nil:
			l.Acks = append(l.Acks, *e.Ack)
		case e.Message != nil:
			l.Messages = append(l.Messages, *e.Message)
		default:
			l.Secrets = append(l.Secrets, parseSecrets(e.Secrets)...)
		}
	}
}

// A Disk is a captured copy of a node's folder. Opening it writes to it.
type Disk string

// Capture copies the node's folder in from, but for its index and its engine's
// files. Segments are never rewritten, so a hard link does for a copy, and a
// start is not held up.
func Capture(from, keyFile, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	if secrets := loadSecrets(from, keyFile); secrets != nil {
		if err := os.WriteFile(filepath.Join(to, keyring.Prefix), secrets, 0o600); err != nil {
			return err
		}
	}
	// A running node may move a pending batch to a file that the first pass has missed.
	return errors.Join(link(from, to, node.HistoryDir), link(from, to, node.HistoryDir), copyBase(from, to), link(from, to, node.KeySharesDir))
}

// copyBase comes after the log, so that the base covers any segment which was dropped meanwhile.
func copyBase(from, to string) error {
	for _, name := range append(store.BaseFiles[:], volume.CatalogueFiles[:]...) {
		data, err := os.ReadFile(filepath.Join(from, node.HistoryDir, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		path := filepath.Join(to, node.HistoryDir, name)
		if err := errors.Join(err, os.RemoveAll(path), os.WriteFile(path, data, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

// link brings a subfolder up to date. Files may vanish meanwhile.
func link(from, to, sub string) error {
	return fs.WalkDir(os.DirFS(from), sub, func(name string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case d.IsDir() && d.Name() == "index":
			return fs.SkipDir
		case d.IsDir():
			err = os.MkdirAll(filepath.Join(to, name), 0o700)
		case d.Name() != "lock":
			err = os.Link(filepath.Join(from, name), filepath.Join(to, name))
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
			return nil
		}
		return err
	})
}

// loadSecrets returns nil if there are none. It looks twice, in case it catches a
// file being replaced, whose old bytes are overwritten.
func loadSecrets(data, keyFile string) []byte {
	ring := keyring.New(keyring.On(disk.OS, data, keyFile))
	first, second := ring.Peek(), ring.Peek()
	if len(first) > len(second) {
		return first
	}
	return second
}

func parseSecrets(data []byte) []*handover.Secrets {
	var saved handover.Saved
	if wire.Unmarshal(data, &saved) != nil {
		return nil
	}
	return saved.Secrets
}

// SecretsIn returns the secrets that a node's own folders hold now.
func SecretsIn(data, keyFile string) []*handover.Secrets {
	return parseSecrets(loadSecrets(data, keyFile))
}

// NodeKeysIn returns the keys that a node's key file holds now, or none if it cannot be read.
func NodeKeysIn(keyFile string) []*sign.PrivateKey {
	f, _, err := keyring.ReadKeyFile(disk.OS, keyFile)
	if err != nil {
		return nil
	}
	return f.Keys()
}

// Secrets returns the secrets on the disk.
func (d Disk) Secrets() []*handover.Secrets {
	data, _ := os.ReadFile(filepath.Join(string(d), keyring.Prefix))
	return parseSecrets(data)
}

// History opens the disk's history from its log alone.
func (d Disk) History() (*store.Store, error) {
	return store.Open(disk.OS, filepath.Join(string(d), node.HistoryDir))
}

// Catalogue returns that of the volumes which the node had packed.
func (d Disk) Catalogue() *volume.Catalogue {
	return volume.ReadCatalogue(disk.OS, filepath.Join(string(d), node.HistoryDir))
}

// KeyShares opens the key shares that are stored under k.
func (d Disk) KeyShares(k *handover.Secrets) (*store.KeyShares, error) {
	return store.OpenKeyShares(disk.OS, filepath.Join(string(d), node.KeySharesDir), k.Epoch, k.Storage)
}
