package custody

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/ratchet"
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
