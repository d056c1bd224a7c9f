package batch_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
)

var gateway = sign.KeyFromSeed([32]byte{'g'}).Public()

type world struct {
	*sharetest.World
	t testing.TB
}

func newWorld(t testing.TB, n quorum.Size) world { return worldIn(t, n, share.KeyedForm) }

func worldIn(t testing.TB, n quorum.Size, form share.Form) world {
	return world{sharetest.NewIn(t, n, form), t}
}

func (w world) prepare(s *share.Split) *batch.Prepared {
	w.t.Helper()
	p, err := batch.Prepare(w.Scope, s)
	if err != nil {
		w.t.Fatal(err)
	}
	return p
}

// trades returns honest trades whose sizes cycle through those given.
func (w world) trades(count int, sizes ...int) (drafts []*share.Draft, prepared []*batch.Prepared) {
	for i := range count {
		drafts = append(drafts, w.Draft(w.t, sizes[i%len(sizes)]))
		prepared = append(prepared, w.prepare(w.Splitter.Split(drafts[i])))
	}
	return drafts, prepared
}

func (w world) build(trades []*batch.Prepared) *batch.Batch {
	w.t.Helper()
	b, rejected := batch.Build(w.Scope, gateway, trades)
	if rejected != nil {
		w.t.Fatalf("rejected %v", rejected)
	}
	return b
}

func (w world) delivery(b *batch.Batch, seat int) *batch.Delivery {
	w.t.Helper()
	d := new(batch.Delivery)
	if err := wire.Unmarshal(b.Delivery(seat), d); err != nil {
		w.t.Fatal(err)
	}
	return d
}

// signed returns the signatures of some seats for their columns.
func (w world) signed(b *batch.Batch, signers quorum.Seats) (signed []batch.Stored) {
	for seat := range signers.Each() {
		signed = append(signed, batch.NewStored(w.Scope, b.ID, seat, w.Signers[seat]))
	}
	return signed
}

// covered returns a seat's encoded delivery, once some seats have signed.
func (w world) covered(b *batch.Batch, seat int, signers quorum.Seats) []byte {
	return b.Deliveries([]int{seat}, w.trip(b, signers))[0].Whole()
}

func (w world) trip(b *batch.Batch, signers quorum.Seats) batch.FirstTrip {
	signed := w.signed(b, signers)
	return batch.FirstTrip{Signed: signed, Relays: batch.ChooseRelays(w.Scope.Size, signed, signers)}
}

func (w world) open(b *batch.Batch, seat int) ([]group.Scalar, batch.Bitmap, error) {
	return w.delivery(b, seat).Open(w.Scope, seat, &w.DeliverySecrets[seat])
}

// refusers returns, by trade, the seats that refuse it. Every seat must ack.
func (w world) refusers(b *batch.Batch) []quorum.Seats {
	w.t.Helper()
	seats := make([]quorum.Seats, len(b.Trades))
	for seat := range int(w.Scope.Size) {
		keyShares, refused, err := w.open(b, seat)
		if err != nil {
			w.t.Fatalf("seat %d: %v", seat, err)
		}
		for i := range refused.Each() {
			if seats[i].Add(seat); !keyShares[i].IsZero() {
				w.t.Errorf("seat %d keeps a key share that it refused", seat)
			}
		}
	}
	return seats
}

func columns(b *batch.Batch, seats quorum.Seats) (cols []batch.Column) {
	for seat := range seats.Each() {
		cols = append(cols, b.Columns[seat])
	}
	return cols
}

func TestDeliveriesMadeTogetherAreThoseMadeAlone(t *testing.T) {
	for _, n := range []quorum.Size{4, 13, 64} {
		w := newWorld(t, n)
		_, trades := w.trades(9, 2048, 1, 5000)
		b, seats := w.build(trades), slices.Collect(n.All().Each())[1:]
		for k, data := range b.Deliveries(seats, batch.FirstTrip{}) {
			if !bytes.Equal(data.Whole(), wire.Marshal(w.delivery(b, seats[k]))) {
				t.Errorf("of %d seats, the delivery of seat %d differs", n, seats[k])
			}
		}
	}
}

func TestSaveAndRebuild(t *testing.T) { sharetest.InBothForms(t, saveAndRebuild) }

func saveAndRebuild(t *testing.T, form share.Form) {
	for _, n := range []quorum.Size{4, 5, 7, 13, 64} {
		for _, count := range []int{1, 8, 19} {
			t.Run(fmt.Sprintf("n=%d/trades=%d", n, count), func(t *testing.T) {
				w := world{sharetest.NewIn(t, n, form), t}
				drafts, trades := w.trades(count, 2048, 1, 2048, 5000, 257)
				b, seats := w.build(trades), w.Seats(n.Threshold())

				keyShares := make([][]group.Scalar, count)
				for seat := range int(n) {
					own, refused, err := w.open(b, seat)
					if err != nil || refused != nil {
						t.Fatalf("seat %d: refused %v, %v", seat, refused, err)
					}
					for i := range own {
						if seats.Has(seat) {
							keyShares[i] = append(keyShares[i], own[i])
						}
					}
				}
				m := &w.delivery(b, 0).Manifest
				if m.Header.ID(w.Scope.Ledger) != b.ID {
					t.Error("the dealer and the gateway differ on the ID")
				}
				ciphertexts, err := batch.Ciphertexts(m, columns(b, seats))
				if err != nil {
					t.Fatal(err)
				}
				for i, d := range drafts {
					c, r := m.At(i), share.Combine(seats, keyShares[i])
					trade, err := w.Opener.ByKeyShares(w.Scope, &c, &r, ciphertexts[i])
					if err != nil || !bytes.Equal(trade.Body, d.Body) || m.ID(i) != d.ID() {
						t.Fatalf("trade %d: %v", i, err)
					}
					path := m.Path(w.Scope, i)
					if !m.Lists(w.Scope, i, &c, path) || m.Lists(w.Scope, i+1, &c, path) {
						t.Errorf("trade %d: its path should hold at its own place alone", i)
					}
				}
			})
		}
	}
}

func TestRuns(t *testing.T) { sharetest.InBothForms(t, runs) }

func runs(t *testing.T, form share.Form) {
	w := worldIn(t, 7, form)
	drafts, trades := w.trades(21, 100, 600, 100)
	b := w.build(trades)
	m, col := b.Manifest, &b.Columns[5]
	tree := m.ColumnTree(col)
	for i, d := range drafts {
		want, run := w.Splitter.Shares(d)[5].Piece, m.Run(col, tree, i)
		if got, err := m.CheckRun(5, i, &run); err != nil || !bytes.Equal(got, want) || !bytes.Equal(m.Piece(col, i), want) {
			t.Fatalf("piece %d is wrong: %v", i, err)
		}
	}
	for name, spoil := range map[string]func(r *batch.Run) (seat, i int){
		"another seat":  func(*batch.Run) (int, int) { return 4, 9 },
		"no such seat":  func(*batch.Run) (int, int) { return 7, 9 },
		"another run":   func(*batch.Run) (int, int) { return 5, 1 },
		"no such trade": func(*batch.Run) (int, int) { return 5, -1 },
		"a flipped bit": func(r *batch.Run) (int, int) { r.Pieces = flip(r.Pieces, 3); return 5, 9 },
		"moved borders": func(r *batch.Run) (int, int) { r.Classes[1], r.Classes[2] = r.Classes[2], r.Classes[1]; return 5, 9 },
	} {
		run := m.Run(col, tree, 9)
		seat, i := spoil(&run)
		if _, err := m.CheckRun(seat, i, &run); !errors.Is(err, code.BadBatch) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func flip(b []byte, i int) []byte {
	b = bytes.Clone(b)
	b[i] ^= 1
	return b
}

func TestRepair(t *testing.T) { sharetest.InBothForms(t, repair) }

func repair(t *testing.T, form share.Form) {
	w := worldIn(t, 64, form)
	_, trades := w.trades(9, 2048, 300)
	b := w.build(trades)
	for seat := range 64 {
		got, err := batch.Repair(w.Scope.Ledger, b.Manifest, seat, columns(b, w.Seats(22)))
		if err != nil || len(got) != 1 || got[0].Seat != seat || !bytes.Equal(got[0].Pieces, b.Columns[seat].Pieces) {
			t.Fatalf("seat %d: %d columns, %v", seat, len(got), err)
		}
	}
	few := columns(b, w.Seats(21))
	if _, err := batch.Repair(w.Scope.Ledger, b.Manifest, 0, append(few, few[0])); !errors.Is(err, code.BadBatch) {
		t.Errorf("21 columns and a repeat: %v", err)
	}
}

// No byte of a delivery is idle: any change fails it, or gives another batch, or
// costs just the one trade that it belongs to. Only the advice on where and how long to ask for spares is unbound.
func TestEveryByteOfADeliveryCounts(t *testing.T) {
	sharetest.InBothForms(t, everyByteOfADeliveryCounts)
}

func everyByteOfADeliveryCounts(t *testing.T, form share.Form) {
	for name, c := range map[string]struct {
		n       quorum.Size
		signers quorum.Seats
		depth   int
	}{"spares": {4, 0, 2}, "signatures": {4, 0b1111, 2}, "both": {7, 0b1111110, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := worldIn(t, c.n, form)
			_, trades := w.trades(2, 10)
			b := w.build(trades)
			data := w.covered(b, 2, c.signers)
			refusals, sent := 0, w.decode(data).Cover
			for i := range data {
				var d batch.Delivery
				if wire.Unmarshal(flip(data, i), &d) != nil {
					continue
				}
				id := d.Manifest.Header.ID(w.Scope.Ledger)
				_, refused, err := d.Open(w.Scope, 2, &w.DeliverySecrets[2])
				if err == nil {
					err = d.CheckCover(w.Scope, id, w.Signing)
				}
				refusals += refused.Len()
				d.Cover.Relays, d.Cover.TripMs = sent.Relays, sent.TripMs
				onlyAdvice := bytes.Equal(wire.Marshal(&d), data)
				if err == nil && refused.Len() != 1 && id == b.ID && !onlyAdvice {
					t.Errorf("byte %d: %d refusals and no error", i, refused.Len())
				}
			}
			if want := 2 * (1 + c.depth) * 32; refusals != want {
				t.Errorf("%d bytes cost a refusal, but seals and paths have %d", refusals, want)
			}
		})
	}
}

func TestOpenChecksWhoseDeliveryItIs(t *testing.T) {
	w := newWorld(t, 7)
	_, trades := w.trades(3, 10)
	d, y := w.delivery(w.build(trades), 1), &w.DeliverySecrets[1]
	epoch, ledger, size := w.Scope, w.Scope, w.Scope
	epoch.Epoch++
	ledger.Ledger[0]++
	size.Size++
	for scope, want := range map[share.Scope]code.Code{epoch: code.StaleEpoch, ledger: code.BadBatch, size: code.BadBatch} {
		if _, _, err := d.Open(scope, 1, y); !errors.Is(err, want) {
			t.Errorf("%+v: %v", scope, err)
		}
	}
	if _, _, err := d.Open(w.Scope, 2, y); !errors.Is(err, code.BadBatch) {
		t.Errorf("another seat: %v", err)
	}
}

func TestLimits(t *testing.T) {
	for _, n := range []quorum.Size{4, 64} {
		w := newWorld(t, n)
		_, kinds := w.trades(2, 3072, 4096)
		// As many of the larger kind as fit.
		trades := slices.Repeat(kinds[:1], batch.MaxTrades)
		for i := range (batch.MaxBytes - batch.MaxTrades*kinds[0].Size()) / (kinds[1].Size() - kinds[0].Size()) {
			trades[i] = kinds[1]
		}
		b := w.build(trades)
		if len(b.Delivery(0)) > batch.MaxDelivery || len(wire.Marshal(b.Manifest)) > batch.MaxManifest ||
			len(wire.Marshal(&b.Columns[0])) > batch.MaxColumn {
			t.Errorf("n=%d: a full batch is over a bound", n)
		}
		if _, refused, err := w.open(b, 3); err != nil || refused != nil {
			t.Errorf("n=%d: a full batch: %v", n, err)
		}
		trades[len(trades)-1] = kinds[1]
		if err := w.build(trades).Manifest.Check(w.Scope); !errors.Is(err, code.BadBatch) {
			t.Errorf("n=%d: a batch over MaxBytes: %v", n, err)
		}
	}
}

// Without its cover a delivery has 600 bytes for a share. The cover may add one signature or
// one column for each other seat, up to f columns, and the first trip one public part.
func TestBytesPerShare(t *testing.T) { sharetest.InBothForms(t, bytesPerShare) }

func bytesPerShare(t *testing.T, form share.Form) {
	const seat, count, signature, piece, commitment = 63, 64, 68, 104, 128
	w, orderPoint := world{sharetest.NewIn(t, 64, form), t}, 0
	if form == share.KeyedForm {
		orderPoint = 32
	}
	_, trade := w.trades(1, 2048)
	one, b := w.build(trade), w.build(slices.Repeat(trade, count))
	part := len(b.PublicPart(seat))
	if most := count*(piece+commitment) + 3<<10; part > most {
		t.Errorf("a public part has %d bytes, over %d", part, most)
	}
	sent := func(b *batch.Batch, signers quorum.Seats) int {
		o := b.Deliveries([]int{seat}, w.trip(b, signers))[0]
		return len(o.Short())
	}
	for _, absent := range []int{0, 1, 7, 21, 63} {
		signers := w.Scope.Size.All() >> absent << absent
		least, size := sent(one, signers), sent(b, signers)
		each := (size - least) / (count - 1)
		t.Logf("with %d absent, %d bytes for each trade and %d besides; in a batch of %d, %d a share with the first trip", absent, each, least-each, count, (size+part)/count)
		cover, most := (63-absent)*signature, 390+orderPoint
		if absent > 21 {
			cover, most = 21*(8+count*piece), 600
		}
		if size-cover > count*most {
			t.Errorf("with %d absent, %d bytes a share in a batch of %d, beside the cover", absent, (size-cover)/count, count)
		}
	}
}
