package puppet

import (
	"context"
	"encoding/binary"
	"os"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/retry"
)

const (
	sentFile = "sent"
	// countEvery is how often a process writes down the bytes that it has sent.
	countEvery = 250 * time.Millisecond
)

// Sent returns how many bytes the process has written to the connections of its peers
// and members, over all its lives. A kill loses what came since the last countEvery.
func (s Strings) Sent() uint64 {
	data, err := os.ReadFile(s.path(sentFile))
	if err != nil || len(data) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(data)
}

// keepCount keeps the file of Sent up to date until ctx ends. It writes in place,
// because hundreds of processes that each made and renamed a file would load the disk.
func (s Strings) keepCount(ctx context.Context, thisLife *atomic.Uint64) error {
	earlier := s.Sent()
	f, err := os.OpenFile(s.path(sentFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	for written := uint64(0); retry.Sleep(ctx, countEvery); {
		if thisLife.Load() == written {
			continue
		}
		written = thisLife.Load()
		_, err := f.WriteAt(binary.BigEndian.AppendUint64(nil, earlier+written), 0)
		if err != nil {
			return err
		}
	}
	return nil
}
