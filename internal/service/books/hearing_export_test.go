package books

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/service/books/proofs"
	"tidewater.example/sealed/internal/service/books/watchers"
	"tidewater.example/sealed/internal/storage/disk"
)

// A LoneFeed is an office's feed with no ledger behind it.
type LoneFeed struct {
	*feed
	names map[client.PublicKey]string
}

// NewLoneFeed has the books store their proofs in some files. A proof of the tip takes as long as on the grid.
func NewLoneFeed(b *Books, files *proofs.Writer, dir string, names map[client.PublicKey]string) *LoneFeed {
	tip := new(provenTip)
	ledger := &tips{latest: tip, lostAsOf: tip, first: make(chan struct{}), proven: make(chan struct{}, 1)}
	close(ledger.first)
	ledger.fresh = newFresh(func() (*provenTip, error) {
		time.Sleep(60 * time.Millisecond)
		signal(ledger.proven)
		return tip, nil
	})
	k := &keeper{books: b, files: files, disk: disk.OS, dir: dir, tips: ledger, log: slog.Default()}
	b.BeforeCommit(k.put)
	return &LoneFeed{&feed{books: b, tips: ledger, keeper: k, log: k.log, paging: semaphore.NewWeighted(b.pagers())}, names}
}

func (f *LoneFeed) Run(ctx context.Context) error { return f.run(ctx) }

func (f *LoneFeed) Admit(ctx context.Context, key client.PublicKey) (watchers.Admission, error) {
	_, err := f.tips.fresh.get(ctx)
	return watchers.Admission{Member: f.names[key]}, err
}

func (*LoneFeed) Handover(context.Context, uint64) (push.Handover, error) {
	return push.Handover{}, nil
}
