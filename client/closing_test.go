package client

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A fetch of a committee that lost its race may end after the Ledger is closed.
func TestAClosedLedgerWritesNoCheckpoint(t *testing.T) {
	chain, dir := ledgertest.New(t, 4), t.TempDir()
	l, err := Connect(chain.Genesis, Options{Gateways: []Gateway{{Name: "idle"}}, Checkpoint: filepath.Join(dir, "checkpoint")})
	if err != nil {
		t.Fatal(err)
	}
	l.Close()
	if _, err := l.verifier.Advance(chain.Proven(1).Encode()); err != nil {
		t.Fatal(err)
	}
	l.checkpoint.update()
	<-l.checkpoint.written
	if files, _ := os.ReadDir(dir); len(files) > 0 {
		t.Errorf("the folder holds %v", files)
	}
}
