package cold

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	// requestTimeout bounds a listing, or a read of a few megabytes.
	requestTimeout = 30 * time.Second
	// leastPutRate, in bytes a second, gives a put its deadline.
	leastPutRate = 256 << 10
)

// ErrUnreachable is wrapped by the error of any request that an archive has failed.
var ErrUnreachable = errors.New("the archive failed")

// A Site is an archive as a node uses it: each request has a deadline, and failures are counted.
type Site struct {
	archive.Archive
	ledger digest.Hash

	fs      disk.FS // nil if no pins are kept
	pins    string
	pinning sync.Mutex

	Failures    atomic.Uint64 // requests that failed or took too long
	FalseCopies atomic.Uint64 // reads that met a damaged or forged copy
	down        atomic.Bool   // the last request failed
}

// IsFolder reports whether the archive is in a file system.
func (s *Site) IsFolder() bool {
	_, is := s.Archive.(*archive.Folder)
	return is
}

// Up reports whether the last request succeeded.
func (s *Site) Up() bool { return !s.down.Load() }

func (s *Site) request(ctx context.Context, timeout time.Duration, do func(context.Context) error) error {
	bounded, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := do(bounded)
	if err != nil && errors.Is(ctx.Err(), context.Canceled) {
		return ctx.Err()
	}
	s.down.Store(err != nil)
	if err != nil {
		s.Failures.Add(1)
		return fmt.Errorf("%w: %v: %w", ErrUnreachable, s.Archive, err)
	}
	return nil
}

// Check implements [archive.Archive].
func (s *Site) Check(ctx context.Context) error {
	return s.request(ctx, requestTimeout, s.Archive.Check)
}

// CheckKeeps implements [archive.Keeper].
func (s *Site) CheckKeeps(ctx context.Context) error {
	if keeper, ok := s.Archive.(archive.Keeper); ok {
		return s.request(ctx, requestTimeout, keeper.CheckKeeps)
	}
	return nil
}

// CheckLasts implements [archive.Expirer].
func (s *Site) CheckLasts(ctx context.Context) error {
	if expirer, ok := s.Archive.(archive.Expirer); ok {
		return s.request(ctx, requestTimeout, expirer.CheckLasts)
	}
	return nil
}

// PutToken puts one byte under a new random name, and returns that.
func (s *Site) PutToken(ctx context.Context) (name string, err error) {
	name = volume.Prefix(s.ledger) + "tokens/" + rand.Text()
	return name, s.putByte(ctx, name)
}

// HasToken reports whether the archive lists a name that PutToken returned, here or in another archive.
func (s *Site) HasToken(ctx context.Context, name string) (has bool, err error) {
	err = s.request(ctx, requestTimeout, func(ctx context.Context) error {
		copies, err := s.List(ctx, name)
		has = len(copies) > 0
		return err
	})
	return has, err
}

// TakesPuts reports whether the archive takes one byte, under a name that nothing reads.
func (s *Site) TakesPuts(ctx context.Context) bool {
	return s.putByte(ctx, volume.Prefix(s.ledger)+"trial") == nil
}

func (s *Site) putByte(ctx context.Context, name string) error {
	return s.request(ctx, requestTimeout, func(ctx context.Context) error {
		_, err := archive.PutBytes(ctx, s, name, []byte("\n"))
		return err
	})
}

// Copies lists those of a volume's file that may be true. The largest come first, and
// among equals the oldest, so that junk must be as large as the file to be tried ahead of it.
func (s *Site) Copies(ctx context.Context, r *volume.Record, k volume.Kind) (copies []archive.Copy, err error) {
	err = s.request(ctx, requestTimeout, func(ctx context.Context) (err error) {
		copies, err = s.List(ctx, r.Name(s.ledger, k))
		return err
	})
	if k == volume.Common {
		copies = slices.DeleteFunc(copies, func(c archive.Copy) bool { return uint64(c.Size) != r.Size })
	}
	slices.SortStableFunc(copies, func(a, b archive.Copy) int { return cmp.Compare(b.Size, a.Size) })
	return copies, err
}

// Open opens a copy. A common file's table is checked against the record, and so is every page that is read later.
func (s *Site) Open(ctx context.Context, r *volume.Record, k volume.Kind, c archive.Copy) (*volume.File, error) {
	f, err := volume.Open(ctx, func(ctx context.Context, buf []byte, offset int64) error {
		return s.request(ctx, requestTimeout, func(ctx context.Context) error { return s.Read(ctx, c, buf, offset) })
	}, c.Size)
	if err == nil && k == volume.Common && f.Root != r.Root {
		return nil, fmt.Errorf("its table is not the one in the catalogue: %w", volume.ErrFalse)
	}
	return f, err
}

// Store puts a volume's file as write makes it. It calls that twice, so that a file takes neither memory nor room on a disk.
func (s *Site) Store(ctx context.Context, r *volume.Record, k volume.Kind, write func(io.Writer) error) (c archive.Copy, err error) {
	sum, err := archive.SumOf(write)
	if err != nil {
		return c, err
	}
	from, to := io.Pipe()
	written := make(chan error, 1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		err := write(to)
		if err != nil && !errors.Is(err, io.ErrClosedPipe) {
			cancel() // the archive is not to blame
		}
		to.CloseWithError(err)
		written <- err
	}()
	err = s.request(ctx, 2*requestTimeout+time.Duration(sum.Size/leastPutRate)*time.Second, func(ctx context.Context) (err error) {
		c, err = s.Put(ctx, r.Name(s.ledger, k), from, sum)
		return err
	})
	from.Close()
	if own := <-written; own != nil && !errors.Is(own, io.ErrClosedPipe) {
		return c, own
	}
	return c, err
}
