package salvage_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/signing"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
	"tidewater.example/sealed/internal/storage/watermark"
)

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A wreck is a ledger of four seats, of which two pools suffice, and what each of its trades should be salvaged as.
type wreck struct {
	*ledgertest.Ledger
	t      testing.TB
	keys   salvage.Keys
	bodies map[share.ID]string
	lost   map[batch.ID]bool // no folder gets their columns
}

func newWreck(t testing.TB, l *ledgertest.Ledger) *wreck {
	w := &wreck{Ledger: l, t: t, bodies: make(map[share.ID]string), lost: make(map[batch.ID]bool)}
	var shares []group.Scalar
	seats := quorum.Size(l.Genesis.Size().Threshold()).All()
	for seat := range seats.Each() {
		shares = append(shares, l.Keys(seat).Vault.Secret)
	}
	w.keys.Vault = group.Dot(group.Lagrange(seats), shares)
	return w
}

func (w *wreck) offer(spoiled batch.Bitmap, count int) ledger.Offer {
	var splits []*share.Split
	for splitter := w.Splitter(); len(splits) < count; {
		d := w.Draft()
		s := splitter.Split(d)
		splits, w.bodies[s.Commitment.ID()] = append(splits, s), string(d.Body)
	}
	return w.OfferSplits(spoiled, splits...)
}

func (w *wreck) order(offers ...ledger.Offer) *ledger.Block {
	return w.Add(ledger.Proposal{Offers: offers})
}

func (w *wreck) decree(d ledger.Decree) {
	w.Add(ledger.Proposal{Notes: []ledger.Note{w.Decree(d)}})
}

// all returns each trade's body, in order.
func (w *wreck) all() (bodies []string) {
	for _, b := range w.Blocks {
		for _, entry := range b.Body.Entries {
			for index := range entry.Counted.Each() {
				bodies = append(bodies, w.bodies[w.Manifests[entry.Certificate.Batch].ID(index)])
			}
		}
	}
	return bodies
}

// witnessed returns a plan that has the receipt of the last trade.
func (w *wreck) witnessed() salvage.Plan {
	var last client.Receipt
	for _, b := range w.Blocks {
		for i, entry := range b.Body.Entries {
			for index, position := range entry.Positions(b.FirstOf(i)) {
				last = client.Receipt{ID: w.Manifests[entry.Certificate.Batch].ID(index), Position: position, Height: b.Header.Height}
			}
		}
	}
	return salvage.Plan{Receipts: []*client.Receipt{&last}}
}

// folder writes a node's history. A liar's has columns that pass their checksums, and are false.
func (w *wreck) folder(seat int, blocks []*ledger.Block, lies bool) string {
	dir := w.t.TempDir()
	s, err := store.Open(disk.OS, filepath.Join(dir, "history"))
	ok(w.t, err)
	for _, b := range blocks {
		for _, entry := range b.Body.Entries {
			id := entry.Certificate.Batch
			ok(w.t, s.PutManifest(id, w.Manifests[id]))
			column := w.Column(id, seat)
			if lies {
				column.Pieces = bytes.Repeat([]byte{7}, len(column.Pieces))
			}
			if !w.lost[id] {
				ok(w.t, s.PutColumns(id, []batch.Column{column}))
			}
		}
		ok(w.t, s.Append(b))
	}
	ok(w.t, errors.Join(s.Sync(), s.Close()))
	return dir
}

func (w *wreck) folders(seats ...int) (dirs []string) {
	for _, seat := range seats {
		dirs = append(dirs, w.folder(seat, w.Blocks, false))
	}
	return dirs
}

// A seatSource is the volume.Source of one seat.
type seatSource struct {
	*wreck
	seat int
}

func (s seatSource) Block(height uint64) (*ledger.Block, error) { return s.Blocks[height-1], nil }

func (s seatSource) Manifest(_ uint64, id batch.ID) (*batch.Manifest, error) {
	return s.Manifests[id], nil
}

func (s seatSource) Columns(_ uint64, id batch.ID) ([]batch.Column, error) {
	return []batch.Column{s.Column(id, s.seat)}, nil
}

func (s seatSource) FirstOrdered(id batch.ID) (uint64, error) {
	lists := func(e ledger.Entry) bool { return e.Certificate.Batch == id }
	return uint64(1 + slices.IndexFunc(s.Blocks, func(b *ledger.Block) bool { return slices.ContainsFunc(b.Body.Entries, lists) })), nil
}

// archive packs the whole ledger for one seat, into volumes of so many blocks.
func (w *wreck) archive(seat, blocks int) string {
	dir, source := w.t.TempDir(), seatSource{w, seat}
	var previous *volume.Record
	for run := range slices.Chunk(w.Blocks, blocks) {
		packer := volume.NewPacker(previous, io.Discard)
		for range run {
			ok(w.t, packer.Add(source))
		}
		record, err := packer.Finish()
		ok(w.t, err)
		for _, kind := range []volume.Kind{volume.Common, volume.Seals, volume.Kind(seat)} {
			var file bytes.Buffer
			_, err := volume.Write(&file, source, previous, record, kind)
			ok(w.t, err)
			_, err = archive.PutBytes(w.t.Context(), archive.NewFolder(disk.OS, dir), record.Name(w.Genesis.ID(), kind), file.Bytes())
			ok(w.t, err)
		}
		previous = record
	}
	return dir
}

// expect fails unless a run gives just these trades, and then ends with this code.
func (w *wreck) expect(p salvage.Plan, folders []string, want []string, failure code.Code) {
	w.t.Helper()
	remains, err := salvage.OpenRemains(w.t.Context(), w.Genesis.ID(), folders, func(err error) { w.t.Log(err) })
	ok(w.t, err)
	defer remains.Close()
	p.Genesis, p.Remains, p.Keys = w.Genesis, remains, w.keys
	var got []string
	_, err = p.Run(w.t.Context(), func(t *client.Trade) error {
		if t.Position != max(p.From, 1)+uint64(len(got)) {
			return fmt.Errorf("position %d is out of order", t.Position)
		}
		got = append(got, string(t.Body)+map[bool]string{true: "malformed"}[t.Malformed]+map[bool]string{true: "written off"}[t.WrittenOff])
		return nil
	})
	if !slices.Equal(got, want) || failure == "" && err != nil || failure != "" && !errors.Is(err, failure) {
		w.t.Fatalf("salvage gives %q and %v, in place of %q and %q", got, err, want, failure)
	}
}

// The ledger has trades of both forms, with and without an audit key, one that is junk, and a batch that is listed twice.
func TestEveryTradeIsSalvagedFromFoldersAndArchives(t *testing.T) {
	w := newWreck(t, ledgertest.AtSecondVersion(t, 4))
	w.order(w.offer(nil, 2), w.offer(nil, 1))
	w.Rise()
	w.order(w.offer(nil, 1))
	unguarded := len(w.all())
	audit := share.NewAuditSecret()
	w.decree(ledger.Decree{Act: ledger.SetAuditKey, AuditKey: audit.Public()})
	w.FinishHandover()

	junk := w.Splitter().Deal(w.Draft())
	rand.Read(junk.Ciphertext)
	split := w.Splitter().Seal(junk)
	w.bodies[split.Commitment.ID()] = "malformed"
	var second batch.Bitmap
	second.Set(1)
	twice := w.offer(second, 3)
	w.order(twice, w.OfferSplits(nil, split))
	for range 3 {
		w.order(w.offer(nil, 1))
	}
	again := *twice.Certificate
	again.Acks = append(slices.Clone(again.Acks[:2]), batch.NewAck(w.State.Scope(again.Epoch), again.Batch, 2, nil, w.Keys(2).Signing))
	if b := w.order(ledger.Offer{Certificate: &again, Manifest: twice.Manifest}); b.Header.Trades != 1 {
		t.Fatalf("the second listing gives %d positions", b.Header.Trades)
	}

	all, folders := w.all(), w.folders(1, 3)
	w.expect(salvage.Plan{}, folders, all[:unguarded], code.NoAuditKey)
	w.keys.Audit = []*share.AuditSecret{share.NewAuditSecret(), audit}
	w.expect(w.witnessed(), folders, all, "")
	w.expect(salvage.Plan{From: 2, To: 6}, folders, all[1:6], "")
	w.expect(salvage.Plan{To: uint64(len(all) + 1)}, folders, all, code.Damaged)

	// Operators end their volumes at different blocks. A liar's folder comes first, and the other has only the first blocks.
	archives := []string{w.archive(0, 3), w.archive(2, 1)}
	w.expect(w.witnessed(), archives, all, "")
	w.expect(w.witnessed(), []string{w.folder(3, w.Blocks, true), w.folder(1, w.Blocks[:2], false), folders[0], archives[1]}, all, "")
	w.expect(salvage.Plan{}, []string{folders[0], folders[0], w.archive(1, 5), w.folder(3, w.Blocks, true)}, nil, code.Damaged)

	w.keys.Vault = group.ScalarOf(1)
	w.expect(salvage.Plan{}, folders, nil, code.BadCommittee)
}

func TestAGapInTheArchivesStopsTheRun(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order(w.offer(nil, 1))
	hole := w.order(w.offer(nil, 1)).Header.Height
	w.order(w.offer(nil, 1))
	archives := []string{w.archive(0, 1), w.archive(1, 1)}
	spoil := func(dir, kind string) {
		files, _ := filepath.Glob(filepath.Join(dir, "*", "*", fmt.Sprintf("%09d-*.%s", hole-1, kind), "*"))
		data, err := os.ReadFile(files[0])
		ok(t, err)
		data[20] ^= 1
		ok(t, errors.Join(os.Remove(files[0]), os.WriteFile(files[0], data, 0o600)))
	}
	spoil(archives[0], "common")
	spoil(archives[1], "seals")
	w.expect(w.witnessed(), archives, w.all(), "")
	spoil(archives[1], "common")
	w.expect(salvage.Plan{}, archives, w.all()[:1], code.Damaged)
	w.expect(salvage.Plan{From: 3}, archives, nil, code.Damaged)
	w.expect(salvage.Plan{To: 1}, archives, w.all()[:1], "")
}

func TestOnlyAWriteOffOrTheOperatorsWordExcusesATradeThatCannotBeOpened(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order(w.offer(nil, 1))
	lost := w.offer(nil, 2)
	w.lost[lost.Certificate.Batch] = true
	w.order(lost, w.offer(nil, 1))
	all := w.all()
	w.expect(salvage.Plan{}, w.folders(0, 1), all[:1], code.Damaged)
	w.expect(salvage.Plan{From: 4, To: 4}, w.folders(0, 1), all[3:], "")
	w.expect(salvage.Plan{Without: ledger.Spans{{First: 2, Last: 2}}}, w.folders(0, 1), []string{all[0], "written off"}, code.Damaged)
	w.expect(salvage.Plan{To: 4, Without: ledger.Spans{{First: 1, Last: 4}}}, w.folders(0, 1), []string{all[0], "written off", "written off", all[3]}, "")

	// The fourth is written off too, and can be opened all the same.
	w.decree(ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 2, Last: 4}}})
	want := []string{all[0], "written off", "written off", all[3]}
	w.expect(w.witnessed(), w.folders(0, 1), want, "")

	// To forget an audit key's file is not to have lost the key.
	key := share.NewAuditSecret().Public()
	w.decree(ledger.Decree{Act: ledger.SetAuditKey, AuditKey: key})
	w.FinishHandover()
	w.order(w.offer(nil, 2))
	w.decree(ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 5, Last: 5}}})
	folders := w.folders(0, 1)
	w.expect(salvage.Plan{}, folders, want, code.NoAuditKey)
	w.expect(salvage.Plan{Without: ledger.Spans{{First: 1, Last: 6}}}, folders, want, code.NoAuditKey)
	w.keys.LostAudit = []group.Encoded{key}
	w.expect(w.witnessed(), folders, append(want, "written off", "written off"), "")
}

func TestEveryReceiptMustBeReached(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order(w.offer(nil, 1))
	last := w.offer(nil, 1)
	b := w.order(last)
	receipt := client.Receipt{ID: last.Manifest.ID(0), Position: 2, Height: b.Header.Height}
	short := []string{w.folder(0, w.Blocks[:len(w.Blocks)-1], false), w.folder(1, w.Blocks[:len(w.Blocks)-1], false)}
	with := func(r client.Receipt) salvage.Plan { return salvage.Plan{Receipts: []*client.Receipt{&r, &r}} }
	w.expect(with(receipt), short, w.all()[:1], code.Damaged)
	w.expect(with(receipt), w.folders(0, 1), w.all(), "")
	w.expect(salvage.Plan{To: 1, Receipts: with(receipt).Receipts}, short, nil, code.BadConfig)
	receipt.ID[9] ^= 1
	w.expect(with(receipt), w.folders(0, 1), w.all()[:1], code.BadReceipt)
}

func TestAnEndThatNoReceiptShowsIsNotWhole(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order()
	w.expect(salvage.Plan{}, w.folders(0, 1), nil, code.Unconfirmed)
	w.order(w.offer(nil, 1))
	stale := w.witnessed()
	w.order(w.offer(nil, 1))
	backup := w.folders(0, 1)
	w.order(w.offer(nil, 2))
	w.order()
	all := w.all()
	w.expect(salvage.Plan{}, backup, all[:2], code.Unconfirmed)
	w.expect(stale, backup, all[:2], code.Unconfirmed)
	w.expect(w.witnessed(), backup, all[:2], code.Damaged)
	w.expect(w.witnessed(), w.folders(0, 1), all, "")
	w.expect(salvage.Plan{To: 4, Receipts: stale.Receipts}, w.folders(0, 1), all, "")
}

// signAt gives a folder the signing record of a dealer that has voted at a height.
func (w *wreck) signAt(folder string, height uint64) { w.sign(folder, ibft.Record{Height: height}) }

func (w *wreck) sign(folder string, r ibft.Record) {
	dir, key, chain := filepath.Join(folder, node.EngineDir), sign.PublicKey{1}, seal.Chain{Epoch: w.State.Committee.Epoch}
	mark, err := watermark.Open(disk.OS, filepath.Join(w.t.TempDir(), "key"), chain.Ledger, key, watermark.Mark{})
	ok(w.t, err)
	defer mark.Close()
	ok(w.t, errors.Join(mark.Begin(chain.Epoch), signing.Create(disk.OS, dir, chain.Epoch, key)))
	s, _, err := signing.Open(signing.Config{FS: disk.OS, Dir: dir, Mirror: mark, Chain: chain, Key: key, Log: slog.New(slog.DiscardHandler)}, r.Height)
	ok(w.t, err)
	defer s.Close()
	ok(w.t, s.Save(r))
}

func TestAHistoryThatEndsBeforeItsDealersVotesIsNotWhole(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	last := w.order(w.offer(nil, 1)).Header.Height
	folders := w.folders(0, 1)
	w.signAt(folders[0], last+1) // which may never have been sealed
	w.expect(w.witnessed(), folders, w.all(), "")
	w.signAt(folders[1], last+2)
	w.expect(salvage.Plan{}, folders, w.all(), code.Damaged)
	w.expect(salvage.Plan{To: 1}, folders, w.all(), "")
}

func TestTheLongerBranchOfAForkIsNotBelieved(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order(w.offer(nil, 1))
	other, _ := w.Compose(ledger.Proposal{Offers: []ledger.Offer{w.offer(nil, 1)}}, w.Signers())
	branch := w.folder(2, append(slices.Clone(w.Blocks), other), false)
	w.order(w.offer(nil, 1))
	w.order(w.offer(nil, 1))
	w.expect(salvage.Plan{}, append(w.folders(0, 1), branch), w.all()[:1], code.BadBlock)
}

// The honest folders begin after the fork, as when nodes have dropped old history, so none of their blocks follows a forged one.
func TestRetiredKeysCannotFillAGapWithALongerBranch(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	state, branch := w.State, slices.Clone(w.Blocks)
	fork := len(branch)
	for range 50 {
		var b *ledger.Block
		b, w.State = w.Compose(ledger.Proposal{}, w.Signers())
		branch = append(branch, b)
	}
	w.State = state
	w.order(w.offer(nil, 1))
	w.Handover()
	w.order(w.offer(nil, 1))
	if len(w.Blocks) >= len(branch) {
		t.Fatalf("the true order has %d blocks, and the forged one %d", len(w.Blocks), len(branch))
	}
	honest := []string{w.archive(0, 1), w.archive(1, 1)}
	for _, dir := range honest {
		files, _ := filepath.Glob(filepath.Join(dir, "*", "*", fmt.Sprintf("%09d-*", fork)))
		for _, file := range files {
			ok(t, os.RemoveAll(file))
		}
	}
	w.expect(salvage.Plan{}, honest, nil, code.Damaged)
	w.expect(salvage.Plan{}, append(honest, w.folder(2, branch, false)), nil, code.BadBlock)
}

func TestAFolderOfAnotherKindOrLedgerIsAnError(t *testing.T) {
	w, other := newWreck(t, ledgertest.New(t, 4)), newWreck(t, ledgertest.New(t, 4))
	for _, folder := range []string{t.TempDir(), other.archive(0, 9)} {
		if _, err := salvage.OpenRemains(t.Context(), w.Genesis.ID(), []string{folder}, nil); err == nil || !strings.Contains(err.Error(), folder) {
			t.Errorf("%s: %v", folder, err)
		}
	}
	w.expect(salvage.Plan{}, other.folders(0, 1), nil, code.Damaged)
}

// The trades are tiny, so this measures the arithmetic of each, at the committee's full size.
func BenchmarkSalvage(b *testing.B) {
	const batches, trades = 20, 250
	w := newWreck(b, ledgertest.New(b, 64))
	w.keys.Audit = []*share.AuditSecret{share.NewAuditSecret()}
	w.decree(ledger.Decree{Act: ledger.SetAuditKey, AuditKey: w.keys.Audit[0].Public()})
	w.FinishHandover()
	for range batches {
		w.order(w.offer(nil, trades))
	}
	folders, all := w.folders(slices.Collect((quorum.Size(22).All() << 42).Each())...), w.all()
	for b.Loop() {
		w.expect(w.witnessed(), folders, all, "")
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*batches*trades), "µs/trade")
}
