package docs

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// watch.py has a parser of its own for the files of secrets. If that falls behind
// their format, the cross-check searches the disks for the wrong bytes, or for none.
func TestTheWatcherFindsTheKeysInANodesSecrets(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("watch.py needs Python 3")
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster := t.TempDir()
	data := filepath.Join(cluster, "data", "n0")
	must(os.MkdirAll(data, 0o700))
	must(os.WriteFile(filepath.Join(cluster, "cluster.json"), []byte(`{"processes": [{"name": "n0", "host": "here", "seat": 0}]}`), 0o600))

	// Each epoch's file has secrets with shares and without, in both orders.
	var saved handover.Saved
	want := make(map[uint64][]string)
	for attempt, epoch := range []uint64{7, 7, 7, 8, 8, 8} {
		k := &handover.Secrets{Epoch: epoch, Attempt: uint64(attempt)}
		rand.Read(k.Storage[:])
		want[epoch] = append(want[epoch], hex.EncodeToString(k.Storage[:]))
		if attempt%2 == 0 {
			k.Shares = &handover.Pair{Vault: group.RandomScalar(rand.Reader), Draw: group.RandomScalar(rand.Reader)}
			want[epoch] = append(want[epoch], hex.EncodeToString(wire.Marshal(&k.Shares.Vault)))
		}
		saved.Secrets = append(saved.Secrets, k)
	}
	keys := filepath.Join(cluster, "processes", "n0")
	must(os.MkdirAll(keys, 0o700))
	must(keyring.New(keyring.On(disk.OS, data, filepath.Join(keys, "key"))).Save(saved.Marshal()))
	for epoch, keys := range want {
		want[epoch] = slices.Repeat(keys, 2) // each file has a twin
	}

	// Reading the script has `go test` run this again when it changes.
	script, err := os.ReadFile("../tools/verification/watch.py")
	must(err)
	out, err := exec.Command("python3", "-c", string(script), "keys", cluster, "here").CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	var found map[string]map[uint64][]string
	must(json.Unmarshal(out, &found))
	if !maps.EqualFunc(found["n0"], want, slices.Equal) {
		t.Errorf("watch.py found %v, want %v", found["n0"], want)
	}
}
