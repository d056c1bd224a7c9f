package custody

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A mistake in the config file can make any file pass for the founding key's.
func TestOnlyTheFoundingKeyIsDestroyed(t *testing.T) {
	newKeyFile := func() (sign.PublicKey, []byte) {
		path := filepath.Join(t.TempDir(), "key")
		key, err := config.NewKey(path)
		if err != nil {
			t.Fatal(err)
		}
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return key.Public(), text
	}
	id := sign.NewKey().Public()
	founding, own := newKeyFile()
	_, another := newKeyFile()
	g := &genesis.Genesis{FoundingKeys: [][]sign.PublicKey{{founding}}}
	g.Pools = [][]committee.Node{{{Key: id}}}
	path := filepath.Join(t.TempDir(), "founding.key")
	destroys := func(content []byte) bool {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		k := &Keeper{Config: Config{Genesis: g, ID: id, Files: Files{KeyFS: disk.OS, FoundingKey: path}, Log: slog.New(slog.DiscardHandler)}}
		if err := k.destroyFoundingKey(); err != nil {
			t.Fatal(err)
		}
		left, err := os.ReadFile(path)
		return errors.Is(err, fs.ErrNotExist) || !bytes.Equal(left, content)
	}

	for name, content := range map[string][]byte{"an operator's key": another, "genesis": g.JSON(), "a member's key": config.MemberSeed.Line([32]byte{1})} {
		if destroys(content) {
			t.Errorf("%s was destroyed", name)
		}
	}
	if !destroys(own) || !destroys(make([]byte, len(own))) {
		t.Error("the founding key was kept, or what a crash left of it")
	}
	// A thief could mend a flipped bit by trial.
	for at := range own {
		damaged := slices.Clone(own)
		damaged[at] ^= 1
		if !destroys(damaged) {
			t.Errorf("the founding key was kept, with byte %d damaged", at)
		}
	}
}

func TestANodeStartsBesideSecretsThatItCannotEraseAndSaysSo(t *testing.T) {
	const draft = "/data/secrets-1.new"
	l, mem := ledgertest.New(t, 4), disktest.NewMem()
	if err := errors.Join(disk.MakeDir(mem, "/data"), disk.MakeDir(mem, "/keys"), disk.Replace(mem, draft, []byte("a share"))); err != nil {
		t.Fatal(err)
	}
	var log bytes.Buffer
	_, err := Open(Config{
		Genesis: l.Genesis, ID: l.State.Registry.Pools[0][0].Key,
		Files:   Files{FS: disktest.BadSector(mem, draft, false), Dir: "/data", KeyFS: mem, Key: "/keys/key"},
		Network: bystander{}, Log: slog.New(slog.NewTextHandler(&log, nil)),
	}, l.State)
	if err != nil || !strings.Contains(log.String(), "could not erase") || !strings.Contains(log.String(), draft) {
		t.Errorf("it opens with %v, and logs: %s", err, &log)
	}
}

// A keptEpoch is a node's disk with both copies of the sitting epoch's secrets.
type keptEpoch struct {
	ledger *ledgertest.Ledger
	mem    *disktest.Mem
	id     sign.PublicKey
	path   string // of the first copy
}

func keepAnEpoch(t *testing.T) keptEpoch {
	l, mem := ledgertest.New(t, 4), disktest.NewMem()
	id, epoch := l.State.Registry.Pools[0][0].Key, l.State.Committee.Epoch
	saved := handover.Saved{Ledger: l.Genesis.ID(), Identity: id, Secrets: []*handover.Secrets{{Epoch: epoch}}}
	if err := errors.Join(disk.MakeDir(mem, "/data"), disk.MakeDir(mem, "/keys"), ringOn(mem).Save(saved.Marshal())); err != nil {
		t.Fatal(err)
	}
	return keptEpoch{l, mem, id, fmt.Sprint("/data/secrets-", epoch)}
}

func (e keptEpoch) open(data disk.FS) (*Keeper, error) {
	return Open(Config{
		Genesis: e.ledger.Genesis, ID: e.id, Files: Files{FS: data, Dir: "/data", KeyFS: e.mem, Key: "/keys/key"},
		Network: bystander{}, Log: slog.New(slog.DiscardHandler),
	}, e.ledger.State)
}

// A crash has cut short an erasure that ran ahead of the closing block, so the history still shows the epoch as sitting.
func TestANodeStartsThoughTheOnlyCopyOfItsSecretsIsUnreadable(t *testing.T) {
	knownbug.Fails(t, 148, `the node does not start: .*input/output error`, func(t *testing.T) {
		e := keepAnEpoch(t)
		if err := disk.Blank(e.mem, "/keys/key."+e.mem.PathBase(e.path)+keyring.TwinSuffix); err != nil {
			t.Fatal(err)
		}
		if _, err := e.open(e.mem); err != nil {
			t.Fatalf("with no bad sector: %v", err)
		}
		if _, err := e.open(disktest.BadSector(e.mem, e.path, true)); err != nil {
			t.Errorf("the node does not start: %v", err)
		}
	})
}

// The twin is good, and the bad copy can be replaced by a new file. An error from mend stops the node.
func TestANodeGoesOnBesideASectorThatCannotBeWritten(t *testing.T) {
	for name, suffix := range map[string]string{"under a copy": "", "under a draft": disk.DraftSuffix} {
		t.Run(name, func(t *testing.T) {
			e := keepAnEpoch(t)
			// A crash just before the rename leaves a draft, and a copy that needs mending.
			if suffix != "" {
				if err := e.mem.Rename(e.path, e.path+suffix); err != nil {
					t.Fatal(err)
				}
			}
			k, err := e.open(disktest.BadSector(e.mem, e.path+suffix, false))
			if err != nil {
				t.Fatal(err)
			}
			if err := k.mend(); err != nil {
				t.Errorf("the node stops: %v", err)
			}
		})
	}
}

func TestAnotherKindOfKeyIsNotTakenForALostOne(t *testing.T) {
	record := filepath.Join(t.TempDir(), "spare")
	if err := disk.Replace(disk.OS, record, bytes.Repeat([]byte{0xa5}, 200)); err != nil {
		t.Fatal(err)
	}
	spare, _ := os.ReadFile(record)
	for content, refused := range map[string]bool{
		string(spare): true, string(bytes.Repeat([]byte{0xa5}, 12<<10)): true,
		"# public key: 00\n" + string(config.SigningSeed.Line([32]byte{1})): true, string(config.MemberSeed.Line([32]byte{1})): true,
		`{"version": 1, "name": "the genesis of a ledger"}`: true, "junk": false, string(bytes.Repeat([]byte{0xa5}, 200)): false,
	} {
		path := filepath.Join(t.TempDir(), "key")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		k := &Keeper{Config: Config{Files: Files{KeyFS: disk.OS, Key: path}, Log: slog.New(slog.DiscardHandler)}}
		if _, err := k.loadKeyFile(); (err != nil) != refused {
			t.Errorf("a file with %.80q gives %v", content, err)
		}
	}
}
