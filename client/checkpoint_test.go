package client_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// Two processes share a profile. One gateway passes off a true old committee.
func TestACheckpointNeverMovesBack(t *testing.T) {
	s := newSite(t, 4)
	o := client.Options{Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}
	epochOnDisk := func() uint64 {
		data, _ := os.ReadFile(o.Checkpoint)
		c, err := ledger.NewVerifier(s.Genesis).Resume(data)
		if err != nil {
			t.Fatal(err)
		}
		return c.Epoch
	}
	idle := s.connect(t, o)
	for range 4 {
		s.Handover()
	}
	other := s.connect(t, o)
	submit(t, other.Member(readtest.Author))
	other.Close()
	before := epochOnDisk()

	s.bad.set(s.stuckAt(2))
	if _, err := idle.Member(readtest.Author).Via("bad").Splitter(within(t, ample)); err != nil {
		t.Fatal(err)
	}
	idle.Close()
	if after := epochOnDisk(); after < before {
		t.Errorf("the checkpoint went back from epoch %d to epoch %d", before, after)
	}
}

// The lock is a folder, which a process that is killed leaves behind.
func TestACheckpointWaitsForAnotherWriterButNotForEver(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	o := client.Options{Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}
	if err := os.Mkdir(o.Checkpoint+".lock", 0o700); err != nil {
		t.Fatal(err)
	}
	l, began := s.connect(t, o), time.Now()
	submit(t, l.Member(readtest.Author))
	l.Close()
	if waited := time.Since(began); waited < 5*time.Second {
		t.Errorf("it waited %v for the lock", waited)
	}
	if files, _ := os.ReadDir(filepath.Dir(o.Checkpoint)); len(files) != 1 || files[0].Name() != "checkpoint" {
		t.Errorf("the folder holds %v", files)
	}
}

// Each run is a command, which closes its Ledger while the fetch of the committees that it missed is still under way.
func TestRunsThatTimeOutKeepTheCommitteesThatTheyLearned(t *testing.T) {
	const missed, timeout = 12, 5500 * time.Millisecond
	onALink(t, 1, func(t *testing.T, s *narrowSite) {
		o := client.Options{Dial: s.dial, Gateways: []client.Gateway{s.gateways[0].Gateway}, Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}
		run := func() error {
			l, err := client.Connect(s.Genesis, o)
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			_, err = l.Member(readtest.Author).Submit(within(t, timeout), counterparty, body)
			return err
		}
		if err := run(); err != nil {
			t.Fatal(err)
		}
		for range missed {
			s.Handover()
		}
		s.gateways[0].set(vice{ // each committee takes a second, and so does each step of a page
			committee: func(*api.CommitteeResponse) { time.Sleep(time.Second) },
			page: func(r *api.CommitteeRequest) []byte {
				time.Sleep(time.Duration(r.Epoch-r.KnownEpoch-1) * time.Second)
				return nil
			},
		})
		if run() == nil {
			t.Fatal("one run was enough, so the test shows nothing")
		}
		var err error
		for range missed {
			if err = run(); err == nil {
				return
			}
		}
		t.Errorf("no run got through: %v", err)
	})
}
