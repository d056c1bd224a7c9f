package devnet

import (
	"testing"

	"tidewater.example/sealed/internal/storage/config"
)

func TestVotesAreCollectedOnlyWithinOneSite(t *testing.T) {
	for sites, want := range map[int]bool{0: true, 1: true, 2: false} {
		c, err := Create(t.TempDir(), Options{Dealers: 4, Sites: sites})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		node, err := config.LoadNode(c.ConfigPath(c.Processes[0]))
		if err != nil || node.CollectVotes != want {
			t.Errorf("with %d sites, the config is %+v: %v", sites, node, err)
		}
	}
}
