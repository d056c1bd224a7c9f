package archiver

import (
	"context"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// listBare begins a ledger with a batch whose first entry counts nothing. A second entry saves its trade after so many other trades.
func listBare(between int) func(*rig) {
	return func(r *rig) {
		offer := r.Offer(batch.Full(1), r.Draft())
		if b := r.Add(ledger.Proposal{Offers: []ledger.Offer{offer}}); len(b.Body.Entries) != 1 || b.Header.Trades != 0 {
			r.t.Fatal("the first entry is missing, or counts the trade")
		}
		for range between {
			r.Add(ledger.Proposal{Offers: []ledger.Offer{r.Offer(nil, r.Draft())}})
		}
		offer.Certificate = wire.Clone(offer.Certificate)
		offer.Certificate.Acks[2] = batch.NewAck(r.Ledger.State.Scope(offer.Certificate.Epoch), offer.Certificate.Batch, 2, nil, r.Keys(2).Signing)
		if r.Add(ledger.Proposal{Offers: []ledger.Offer{offer}}).Header.Trades != 1 {
			r.t.Fatal("the second entry does not count the trade")
		}
	}
}

func (r *rig) firstEntry() *ledger.Allotment {
	return &r.Blocks[slices.IndexFunc(r.Blocks, func(b *ledger.Block) bool { return len(b.Body.Entries) > 0 })].Allotments()[0]
}

// loseFirstBatch takes a node's first file of columns, and the first batch from every other node.
func (m *member) loseFirstBatch(b *bucket) {
	m.rig.withheld.Store(&m.rig.firstEntry().Batch)
	b.with(func() { delete(b.copies, m.catalogue.At(0).Name(m.Genesis.ID(), volume.Kind(m.seat))) })
}

func TestARefillKeepsABatchThatALaterEntrySaved(t *testing.T) {
	for name, between := range map[string]int{"in its volume": 0, "in the next volume": volumeTrades} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				r, b := newRig(t, listBare(between)), newBucket()
				m := r.settled(b)
				m.loseFirstBatch(b)
				time.Sleep(settle)
				if m.Whole() == nil {
					t.Error("it counts as whole without the batch")
				}
				r.withheld.Store(nil)
				time.Sleep(settle)
				if failed := m.readAll(); failed > 0 || m.Whole() != nil {
					t.Errorf("%d reads fail, and Whole says %v", failed, m.Whole())
				}
			})
		})
	}
}

// Earlier builds wrote such files.
func TestTheScrubFindsAFileWithoutABatchThatALaterEntrySaved(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		r, b := newRig(t, listBare(0)), newBucket()
		m := r.settled(b)
		key := string(volume.BatchKey(r.firstEntry().Height, r.firstEntry().Batch))
		m.spoil(b, func(data []byte) []byte {
			return forge(t, data, func(k, value []byte) []byte {
				if string(k) == key {
					return nil
				}
				return value
			})
		}, 0)
		if found := m.scrub(); found != 1 {
			t.Errorf("the scrub found %d files", found)
		}
		if time.Sleep(settle); m.readAll() > 0 {
			t.Error("the file was not made again")
		}
	})
}

func TestAWrittenOffBatchThatReturnsIsCopiedAgain(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		first := r.firstEntry()
		r.state.WrittenOff = ledger.Spans{{First: first.First, Last: first.First + uint64(first.Counted.Len()) - 1}}
		b := newBucket()
		m := r.settled(b)
		r.blackout.Store(true)
		m.loseFirstBatch(b)
		time.Sleep(settle)
		m.wantVerdict("while it has reached nobody", false, false)
		r.blackout.Store(false)
		time.Sleep(settle)
		if m.wantVerdict("without a batch that is written off and gone", true, true); m.scrub() > 0 || m.readAll() == 0 {
			t.Fatal("the file is not one that rightly leaves the batch out")
		}
		withheld := r.withheld.Swap(nil)
		m.scrub()
		r.withheld.Store(withheld) // its holders have gone again
		time.Sleep(settle)
		m.wantWhole()
	})
}

func TestASearchThatReachedNobodyWaivesNothing(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		m.stop()
		r.state.WrittenOff = m.positions(0)
		r.peersAway.Store(true)
		delete(b.copies, m.catalogue.At(0).Name(r.Genesis.ID(), 0))
		m = m.restart(b)
		time.Sleep(settle)
		r.peersAway.Store(false)
		time.Sleep(settle)
		m.wantWhole()
	})
}

func TestTheLogNamesOnlyAVolumeThatWasSoughtInVain(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		m.stop()
		m.loseFirstBatch(b)
		clear(b.copies)
		var log strings.Builder
		m = r.open(m.fsys, 0, b)
		m.Log = slog.New(slog.NewTextHandler(&log, nil))
		m.run()
		time.Sleep(settle)
		m.stop()
		named := slices.Compact(regexp.MustCompile(`positions_of_lost_volumes=.*`).FindAllString(log.String(), -1))
		if want := "positions_of_lost_volumes=" + m.positions(0).String(); !slices.Equal(named, []string{want}) {
			t.Errorf("the log has %q, and not only %s", named, want)
		}
	})
}

// A seat's file is made by way of the common one. If that has decayed unnoticed, no other node has failed to supply anything.
func TestADecayedCommonFileIsNotTakenForALossEverywhere(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		b := newBucket()
		m := r.settled(b)
		m.stop()
		b.copies[m.catalogue.At(2).Name(r.Genesis.ID(), volume.Common)][0][100] ^= 1
		delete(b.copies, m.catalogue.At(2).Name(r.Genesis.ID(), 0))
		var log strings.Builder
		m = r.openMarked(m.fsys, 0, m.Verified(), b)
		m.Log = slog.New(slog.NewTextHandler(&log, nil))

		// The mender runs alone, since the survey of a large archive reads only the tables of most files.
		m.change(m.Reader.Sites[0], func(s *stock) { s.unsafe = nil })
		m.noteLoss(cold.File{Site: m.Reader.Sites[0], Volume: 2}, lost)
		ctx, cancel := context.WithTimeout(t.Context(), settle)
		defer cancel()
		m.mendVolumes(ctx)
		m.wantWhole()
		if named := regexp.MustCompile(`positions_of_lost_volumes=.*`).FindString(log.String()); named != "" {
			t.Errorf("every other node has the volume, and the log has %s", named)
		}
	})
}
