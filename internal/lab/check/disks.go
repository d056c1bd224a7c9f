package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/lab/tap"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	unbacked     = "P2: an ack is not backed by its dealer's disk"
	invalidShare = "P9: an invalid share is stored"

	// maxExamined is about how many trades have their stored shares' values checked.
	maxExamined = 20_000

	// killTakes is the time that the lab may need to stop a fault's victims.
	killTakes = time.Second
)

// A Suspect is a node or gateway, with the evidence that it left.
type Suspect struct {
	Name      string
	Data, Log string // paths; a gateway has no data
	KeyFile   string // the path of a node's
	Lives     []tap.Life
	Vigil     string // the path of its journal
	Metrics   []byte // as it serves them at the end

	OpenArchives func(*volume.Catalogue) *cold.Reader

	Lied     bool
	Sound    bool        // it never lied, and has recovered from every fault
	LostDisk []time.Time // when it was wiped or rolled back
	Killed   []time.Time // when each fault that stopped it began
	Usurped  []uint64    // the epochs in which its seat had a thief's keys
}

// Secrets returns the last version seen of the secrets with which s sat in an
// epoch, or nil.
func (s *Suspect) Secrets(o *Order, epoch uint64) (found *handover.Secrets) {
	for _, life := range s.Lives {
		if k := o.seated(life.Secrets, epoch); k != nil {
			found = k
		}
	}
	return found
}

// seated returns the last of secrets that is behind a seat's keys in an epoch.
func (o *Order) seated(secrets []*handover.Secrets, epoch uint64) *handover.Secrets {
	for _, k := range slices.Backward(secrets) {
		if k.Epoch == epoch && epoch < uint64(len(o.Committees)) &&
			o.Committees[epoch].Seats[k.Seat].Signing == sign.KeyFromSeed(k.Signing).Public() {
			return k
		}
	}
	return nil
}

// A diskAudit gathers the key shares of a sample of batches from all disks.
type diskAudit struct {
	*Findings
	order  *Order
	stride int

	mu      sync.Mutex
	batches map[batch.ID]*holdings
}

// holdings are what the dealers store of one batch.
type holdings struct {
	manifest *batch.Manifest
	shares   [quorum.MaxSeats][]group.Scalar
	refused  [quorum.MaxSeats]batch.Bitmap
}

// Disks holds every ack that an honest dealer gave against its disk: as each
// restart found it, before any catching up, and as it is now. It then checks the
// values of the shares that it found. It works in scratch, which must be on the
// disks' file system.
func Disks(ctx context.Context, o *Order, suspects []*Suspect, scratch string, f *Findings) error {
	a := &diskAudit{Findings: f, order: o, stride: min(256, 1+len(o.IDs)/maxExamined), batches: make(map[batch.ID]*holdings)}
	var nodes errgroup.Group
	nodes.SetLimit(8)
	for _, s := range suspects {
		if !s.Lied && slices.ContainsFunc(s.Lives, func(l tap.Life) bool { return len(l.Acks) > 0 }) {
			nodes.Go(func() error { return a.dealer(ctx, s, filepath.Join(scratch, s.Name)) })
		}
	}
	if err := nodes.Wait(); err != nil {
		return err
	}
	a.examine()
	return nil
}

func (a *diskAudit) dealer(ctx context.Context, s *Suspect, scratch string) error {
	defer os.RemoveAll(scratch)
	if err := tap.Capture(s.Data, s.KeyFile, scratch); err != nil {
		return err
	}
	now := tap.Life{Start: time.Now(), Found: tap.Disk(scratch)}
	var owed []tap.Ack
	for i, life := range s.Lives {
		next, when := now, "at the end"
		if i+1 < len(s.Lives) {
			next, when = s.Lives[i+1], fmt.Sprint("at restart ", i+1)
		}
		if slices.ContainsFunc(s.LostDisk, func(t time.Time) bool { return t.After(life.Start) && t.Before(next.Start) }) {
			owed = nil // the promise is of crashes: a dealer that loses its disk is faulty
			continue
		}
		if owed = append(owed, life.Acks...); len(owed) == 0 {
			continue
		}
		if err := a.disk(ctx, s, &life, &next, owed, s.Name+" "+when); err != nil {
			return fmt.Errorf("the disk of %s %s: %w", s.Name, when, err)
		}
		if i+1 < len(s.Lives) {
			a.Checked("acks_on_disk_at_a_restart", len(life.Acks))
		}
		a.Checked("acks_on_disk", len(life.Acks))
	}
	return nil
}

// disk looks for what is owed on the disk that life left to next. The acks of
// life come last.
func (a *diskAudit) disk(ctx context.Context, s *Suspect, life, next *tap.Life, owed []tap.Ack, who string) (err error) {
	history, err := next.Found.History()
	if err != nil {
		return err
	}
	logs := make(map[uint64]*store.KeyShares)
	defer func() {
		for _, log := range logs {
			err = errors.Join(err, log.Close())
		}
		err = errors.Join(err, history.Close())
	}()
	if tip := history.Tip(); tip != nil && tip.Header.Height <= uint64(len(a.order.Sealed)) {
		if a.Checked("logs_on_disk", 1); tip.Header != a.order.Sealed[tip.Header.Height-1].Header {
			a.Add(logsDiffer, "%s, at block %d", who, tip.Header.Height)
		}
	}
	archived := sync.OnceValue(func() *cold.Reader { return s.OpenArchives(next.Found.Catalogue()) })
	secrets, retired := next.Found.Secrets(), make(map[uint64]bool)
	for i, ack := range owed {
		if ack.Epoch >= uint64(len(a.order.Committees)) {
			continue // of an epoch that began after the order was read
		}
		if logs[ack.Epoch] == nil {
			from, k := next.Found, a.order.seated(secrets, ack.Epoch)
			if k == nil && (holdsClosing(history, ack.Epoch) || a.order.succeeded(ack.Epoch, s.death(life, next))) && a.order.sequel.retired(ctx, ack.Epoch, next.Start) {
				from, k, retired[ack.Epoch] = life.Held, s.Secrets(a.order, ack.Epoch), true
			}
			if k == nil {
				a.Add(unbacked, "%s lacks its keys of epoch %d", who, ack.Epoch)
				continue
			}
			log, err := from.KeyShares(k)
			if err != nil {
				return err
			}
			logs[ack.Epoch] = log
		}
		manifest, column := history.Has(ack.Batch)
		// If no block has ordered it and none can, only its key shares are owed.
		void := holdsClosing(history, ack.Epoch) && a.order.ordered[ack.Batch] == 0 && history.FirstOrdered(ack.Batch) == 0
		held := manifest && column
		if height := a.order.ordered[ack.Batch]; !held && history.Base().Archived(height) {
			a.checkArchived(ctx, archived, height, &ack, who)
		} else if !held && !void {
			a.Add(unbacked, "%s lacks the manifest or column of batch %v", who, ack.Batch)
			continue
		}
		if retired[ack.Epoch] && i < len(owed)-len(life.Acks) {
			continue // its key shares were seen after an earlier life, and are rightly gone
		}
		refused, shares, err := logs[ack.Epoch].Get(ack.Batch)
		if err != nil || len(shares) != ack.Count || slices.ContainsFunc(slices.Collect(refused.Each()), func(i int) bool { return !has(ack.Refused, i) }) {
			a.Add(unbacked, "%s lacks key shares of batch %v", who, ack.Batch)
		} else if held && int(ack.Batch[0])%a.stride == 0 {
			a.collect(history, &ack, refused, shares, who)
		}
	}
	return nil
}

// checkArchived looks in a dealer's archives for a column that it has acknowledged and dropped.
func (a *diskAudit) checkArchived(ctx context.Context, archived func() *cold.Reader, height uint64, ack *tap.Ack, who string) {
	a.Checked("acks_in_archives", 1)
	if _, err := archived().Columns(ctx, height, ack.Batch, ack.Seat); err != nil {
		a.Add(unbacked, "%s has dropped batch %v: %v", who, ack.Batch, err)
	}
}

// holdsClosing reports whether a disk has the block that closed an epoch. Only then may it
// lack that epoch's keys, unless the epoch has been succeeded.
func holdsClosing(history *store.Store, epoch uint64) bool {
	tip := history.Tip()
	return tip != nil && (tip.Header.Epoch > epoch || tip.Header.Epoch == epoch && tip.Header.Closes())
}

// death returns a time by which a life had ended. A seal that came after it cannot be why that life erased its keys.
func (s *Suspect) death(life, next *tap.Life) time.Time {
	end := next.Start
	for _, began := range s.Killed {
		if killed := began.Add(killTakes); began.After(life.Start) && killed.Before(end) {
			end = killed
		}
	}
	return end
}

// succeeded reports whether the committee after an epoch had sealed a block by some time.
func (o *Order) succeeded(epoch uint64, by time.Time) bool {
	first := slices.IndexFunc(o.Sealed, func(b *ledger.Block) bool { return b.Header.Epoch > epoch })
	return first >= 0 && timeOf(&o.Sealed[first].Header).Before(by)
}

func (a *diskAudit) collect(history *store.Store, ack *tap.Ack, refused batch.Bitmap, shares []group.Scalar, who string) {
	m, noManifest := history.Manifest(ack.Batch)
	columns, noColumns := history.Columns(ack.Batch)
	own := slices.IndexFunc(columns, func(c batch.Column) bool { return c.Seat == ack.Seat })
	if noManifest != nil || noColumns != nil || own < 0 {
		a.Add(unbacked, "%s cannot read its column of batch %v", who, ack.Batch)
		return
	}
	if err := m.CheckColumn(a.order.Ledger, &columns[own]); err != nil {
		a.Add(invalidShare, "%s, batch %v: %v", who, ack.Batch, err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.batches[ack.Batch] == nil {
		a.batches[ack.Batch] = &holdings{manifest: m}
	}
	h := a.batches[ack.Batch]
	h.shares[ack.Seat], h.refused[ack.Seat] = shares, refused
}

// examine checks stored key shares by what makes them valid, and not by the
// dealers' own test: all of a trade's lie on one polynomial of the right degree,
// whose secret is the one behind R. That takes a threshold of them.
func (a *diskAudit) examine() {
	weights := make(map[quorum.Seats][][]group.Scalar)
	for id, h := range a.batches {
		threshold := Tolerated(len(h.manifest.ColumnRoots)) + 1
		for index := range h.manifest.Count {
			var basis, others quorum.Seats
			var values []group.Scalar
			for seat, shares := range h.shares {
				switch {
				case shares == nil:
				case has(h.refused[seat], index):
					if !shares[index].IsZero() {
						a.Add(invalidShare, "seat %d kept a share that it refused, in batch %v", seat, id)
					}
				case len(values) < threshold:
					basis.Add(seat)
					values = append(values, shares[index])
				default:
					others.Add(seat)
				}
			}
			if len(values) < threshold {
				continue
			}
			if weights[basis] == nil {
				weights[basis] = make([][]group.Scalar, quorum.MaxSeats+1)
				weights[basis][quorum.MaxSeats] = group.Lagrange(basis)
			}
			w := weights[basis]
			r := group.Dot(w[quorum.MaxSeats], values)
			valid := new(group.Point).BaseMul(&r).Encode() == h.manifest.At(index).R
			for seat := range others.Each() {
				if w[seat] == nil {
					w[seat] = vault.Weights(basis, seat)
				}
				want := group.Dot(w[seat], values)
				valid = valid && want.Equal(&h.shares[seat][index])
			}
			if !valid {
				a.Add(invalidShare, "the key shares of %v in batch %v are not of one polynomial", h.manifest.ID(index), id)
			}
			a.Checked("stored_shares_valid", threshold+others.Len())
		}
	}
}
