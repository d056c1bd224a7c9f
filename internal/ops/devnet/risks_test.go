package devnet

import (
	"bytes"
	"os"
	"testing"

	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
)

func TestOnlyAConfigThatNeedsItIsAllowedUnerasableSecrets(t *testing.T) {
	c, err := Create(t.TempDir(), Options{Dealers: 4, Nodes: 4, Gateways: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	path := c.ConfigPath(c.Nodes()[0])
	for _, step := range []struct {
		kind             string
		changes, allowed bool
	}{{"", false, false}, {"btrfs", true, true}, {"btrfs", false, true}} {
		before, _ := os.ReadFile(path)
		if err := allowUnerasable(path, func(string) string { return step.kind }); err != nil {
			t.Fatal(err)
		}
		after, _ := os.ReadFile(path)
		node, err := config.LoadNode(path)
		if err != nil || node.AllowUnerasableSecrets != step.allowed || bytes.Equal(before, after) == step.changes {
			t.Errorf("%+v leaves the error %v and the config\n%s", step, err, after)
		}
	}
}

func TestOnlyAClusterThatIsFoundedInMemoryIsAllowedThere(t *testing.T) {
	dirs := []string{t.TempDir()}
	if dir, err := os.MkdirTemp("/dev/shm", "sealed"); err == nil {
		defer os.RemoveAll(dir)
		dirs = append(dirs, dir)
	}
	for _, dir := range dirs {
		c, err := Create(dir, Options{Dealers: 4, Nodes: 4, Gateways: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		node, err := config.LoadNode(c.ConfigPath(c.Nodes()[0]))
		if want := disk.InMemory(dir) != ""; err != nil || node.AllowFoldersInMemory != want {
			t.Errorf("in %s the setting should be %v, and the error is %v", dir, want, err)
		}
	}
}
