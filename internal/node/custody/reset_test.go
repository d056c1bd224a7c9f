package custody

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/keyring"
)

// forbidden is a folder whose files belong to another user.
type forbidden struct{ disk.FS }

func (forbidden) Open(name string, _ ...vfs.OpenOption) (disk.File, error) {
	return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrPermission}
}

// A reset that root has moved into place is good. To make another would only repeat the mistake.
func TestAnUnreadableResetIsNotCalledBad(t *testing.T) {
	participant, err := handover.NewParticipant(handover.Rules{}, new(ratchet.File), nil, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	var log bytes.Buffer
	k := &Keeper{Config: Config{Files: Files{KeyFS: forbidden{}, Key: "/keys/key"}, Log: slog.New(slog.NewTextHandler(&log, nil))}, participant: participant}
	if k.takeReset(nil) || !strings.Contains(log.String(), "chown") || strings.Contains(log.String(), "make a new one") {
		t.Errorf("the operator is told: %s", &log)
	}
}

// The ledger judges a reset by its own time, which wrong clocks may have put days ahead of the node's.
func TestAResetExpiresByALedgerThatIsDatedAhead(t *testing.T) {
	l, mem := ledgertest.New(t, 4), disktest.NewMem()
	id := l.State.Registry.Pools[0][0].Key
	participant, err := handover.NewParticipant(ledger.Rules(l.Genesis), &ratchet.File{ID: id}, nil, rand.Reader)
	if err := errors.Join(err, disk.MakeDir(mem, "/data"), disk.MakeDir(mem, "/keys")); err != nil {
		t.Fatal(err)
	}
	var log bytes.Buffer
	k := &Keeper{
		Config: Config{
			Genesis: l.Genesis, ID: id, Files: Files{FS: mem, Dir: "/data", KeyFS: mem, Key: "/keys/key"},
			Network: bystander{}, Log: slog.New(slog.NewTextHandler(&log, nil)), ResetCommand: "reset",
		},
		ring: ringOn(mem), participant: participant,
	}
	const hourMs = 3_600_000
	nowMs := uint64(time.Now().UnixMilli())
	datedMs := max(nowMs, l.State.Tip.TimeMs) + 48*hourMs
	offer := func(generation, expiresMs uint64) {
		reset := ratchet.Reset(l.State.Ledger, id, generation, expiresMs, l.Operator, rand.Reader)
		if err := keyring.SaveKeyFile(mem, k.Key+keyring.ResetSuffix, reset.Marshal()); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(tipMs uint64, wantsReset bool, told ...string) {
		t.Helper()
		s := *l.State
		s.Tip.TimeMs = tipMs
		log.Reset()
		if err := k.step(recorder{}, &s, handover.Input{NowMs: nowMs}); err != nil {
			t.Fatal(err)
		}
		for _, text := range told {
			if participant.WantsReset() != wantsReset || !strings.Contains(log.String(), text) {
				t.Fatalf("the node wants a reset: %v; its log should say %q: %s", participant.WantsReset(), text, &log)
			}
		}
	}
	command := func(tipMs uint64) string {
		return "reset --ledger-time " + time.UnixMilli(int64(tipMs)).UTC().Format(time.RFC3339)
	}
	expect(datedMs, true, "locked out", command(datedMs))
	offer(1, nowMs+24*hourMs)
	expect(datedMs, true, "cannot use the reset", "dated ahead", command(datedMs))
	offer(2, datedMs+hourMs)
	expect(datedMs, false, "took up")
	expect(datedMs+hourMs, true, "has not taken this node's reset", command(datedMs+hourMs))
	offer(3, datedMs+2*hourMs)
	expect(datedMs+hourMs, false, "took up")
}

// A recorder is a bystander that lets a node take its seat.
type recorder struct{ bystander }

func (recorder) BeginRecord(*ledger.State) error { return nil }
