package mend

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/store/segment"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A rig is a ledger of seven seats whose last three blocks have a batch each, and some nodes' folders.
type rig struct {
	*ledgertest.Ledger
	t       *testing.T
	fs      *disktest.Mem
	folders []string
	victim  *ledger.Block // the first of those three
}

func newRig(t *testing.T) *rig {
	r := &rig{Ledger: ledgertest.New(t, 7), t: t, fs: disktest.NewMem()}
	for range 3 {
		r.Add(ledger.Proposal{Offers: []ledger.Offer{r.Offer(nil, r.Draft(), r.Draft())}})
	}
	r.victim = r.Blocks[len(r.Blocks)-3]
	return r
}

// sealed returns b with a seal of one round by some seats.
func (r *rig) sealed(b *ledger.Block, round int, seats ...int) *ledger.Block {
	return r.sealedBy(r.State.Committee, r.Signers(), b, round, seats...)
}

func (r *rig) sealedBy(c *committee.Committee, keys []*sign.PrivateKey, b *ledger.Block, round int, seats ...int) *ledger.Block {
	b = wire.Clone(b)
	s := &b.Seal
	s.Round, s.Seats, s.Signatures = round, 0, nil
	chain, id := ledger.SealChain(r.State.Ledger, c), s.BlockID(wire.Marshal(&b.Header))
	for _, seat := range seats {
		s.Seats.Add(seat)
		s.Signatures = append(s.Signatures, chain.SignVote(keys[seat], seal.Precommit, b.Header.Height, round, id))
	}
	return b
}

// A log is the bytes of a node's only segment.
type log []byte

// record returns the record that holds a value, from its header on.
func (l log) record(keySize int, v wire.Value) []byte {
	encoded := wire.Marshal(v)
	at := bytes.Index(l, encoded)
	return l[at-keySize-segment.HeaderSize : at+len(encoded)]
}

func (l log) block(b *ledger.Block) []byte { return l.record(heightSize, b) }

// addNode writes a node's history with its own version of the victim, and then has harm change the log.
func (r *rig) addNode(victim *ledger.Block, harm func(log)) {
	dir := fmt.Sprint("/n", len(r.folders))
	r.folders = append(r.folders, dir)
	s, err := store.Open(r.fs, dir+"/history")
	must(r.t, err)
	for _, b := range r.Blocks {
		if b == r.victim {
			b = victim
		}
		for _, e := range b.Body.Entries {
			if m := r.Manifests[e.Certificate.Batch]; m != nil {
				must(r.t, s.PutManifest(e.Certificate.Batch, m))
			}
		}
		must(r.t, s.PutSalvaged(b))
	}
	must(r.t, s.Close())
	f, err := r.fs.OpenReadWrite(dir+"/history/log/00000001.seg", disk.Category)
	must(r.t, err)
	data, err := io.ReadAll(f)
	must(r.t, err)
	harm(data)
	_, err = f.WriteAt(data, 0)
	must(r.t, errors.Join(err, f.Sync(), f.Close()))
}

// mend mends the first folder, and checks that after a loss of power that holds nothing
// false, and holds the whole ledger exactly if the report says so.
func (r *rig) mend() Report {
	r.t.Helper()
	report, err := Run(r.t.Context(), r.fs, r.Genesis, r.folders[0], r.folders[1:])
	must(r.t, err)
	s, err := store.Open(r.fs.Crash(), r.folders[0]+"/history")
	must(r.t, err)
	defer s.Close()
	chain := ledger.NewChain(r.Genesis)
	for _, want := range r.Blocks {
		got, err := s.HeldBlock(want.Header.Height)
		if err == nil && (chain.Check(got) != nil || got.Header != want.Header) {
			r.t.Fatalf("block %d is false: %v", want.Header.Height, chain.Check(got))
		}
		chain = chain.After(want)
	}
	if whole := s.Tip().Header == chain.Tip; whole != (len(report.Lacking) == 0) {
		r.t.Fatalf("the tip is block %d of %d, and the report is %v", s.Tip().Header.Height, chain.Tip.Height, report)
	}
	return report
}

// Blocks that list mostly the same batches are much alike. Each is damaged on every node, and every byte is right in three copies of four.
func TestBlocksThatAreAlikeDoNotSpoilEachOthersVote(t *testing.T) {
	r := newRig(t)
	offers := []ledger.Offer{r.Offer(nil, r.Draft()), r.Offer(nil, r.Draft())}
	for range 7 {
		r.Add(ledger.Proposal{Offers: append(offers[:2:2], r.Offer(nil, r.Draft()))})
	}
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 1))
		r.fs, r.folders = disktest.NewMem(), nil
		for node := range 4 {
			r.addNode(r.victim, func(l log) {
				var records [][]byte
				for _, b := range r.Blocks[len(r.Blocks)-7 : len(r.Blocks)-1] {
					records = append(records, l.block(b))
				}
				for _, record := range records {
					payload := record[segment.HeaderSize+heightSize:]
					payload[4*random.IntN(len(payload)/4)+node] ^= 1 << random.IntN(8)
				}
			})
		}
		if report := r.mend(); len(report.Mended) != 6 || len(report.Lacking) > 0 {
			t.Errorf("seed %d: %v", seed, report)
		}
	}
}

// Two blocks in a row and their manifests are damaged on every node, each time in another part of the record.
func TestCopiesThatAreDamagedInDifferentPlacesAreMended(t *testing.T) {
	r := newRig(t)
	next := r.Blocks[len(r.Blocks)-2]
	for seed := range uint64(90) {
		random, nodes := rand.New(rand.NewPCG(seed, 0)), 2+int(seed%3)
		r.fs, r.folders = disktest.NewMem(), nil
		for _, part := range random.Perm(nodes) {
			r.addNode(r.victim, func(l log) {
				var records [][]byte
				for _, b := range []*ledger.Block{r.victim, next} {
					id := b.Body.Entries[0].Certificate.Batch
					records = append(records, l.block(b), l.record(len(id), r.Manifests[id]))
				}
				for _, record := range records {
					size := len(record) / nodes
					own := record[part*size:][:size-8]
					stretch := own[random.IntN(len(own)-32):][:32]
					switch seed / 3 % 3 {
					case 0:
						stretch[0] ^= 1 << random.IntN(8)
					case 1:
						_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(part)}).Read(stretch)
					case 2:
						clear(own[:len(own)/2]) // on one node that takes the record's header and key
					}
				}
			})
		}
		if report := r.mend(); len(report.Mended) != 4 || len(report.Lacking) > 0 {
			t.Errorf("seed %d: %v", seed, report)
		}
	}
}

func TestASealIsGatheredFromSingleSignaturesOfOneRound(t *testing.T) {
	r := newRig(t)
	add := func(round int, seats []int, spoilt ...int) {
		b := r.sealed(r.victim, round, seats...)
		r.addNode(b, func(l log) {
			record := l.block(b)
			for _, seat := range spoilt {
				at := bytes.Index(record, b.Seal.Signatures[slices.Index(seats, seat)][:])
				clear(record[at:][:signatureSize])
			}
		})
	}
	add(0, []int{0, 1, 2, 3, 4}, 3, 4)
	add(1, []int{2, 3, 4, 5, 6}, 2)
	if report := r.mend(); len(report.Mended) > 0 {
		t.Fatal("all seven seats have signed, but no five in one round, and yet the block was written")
	}
	add(0, []int{1, 2, 4, 5, 6}, 1, 2, 5)
	if report := r.mend(); len(report.Mended) != 1 {
		t.Errorf("two seals of round 0 hold five signatures between them, but the report is %v", report)
	}
}

func TestFalseCopiesAreNeverWritten(t *testing.T) {
	r := newRig(t)
	forged := wire.Clone(r.victim)
	forged.Header.TimeMs++
	r.addNode(r.victim, func(l log) { clear(l.block(r.victim)) })
	r.addNode(forged, func(log) {})
	r.addNode(r.sealed(forged, 0, 0, 1, 2, 3, 4), func(log) {}) // by a thief of the committee's old keys
	if report := r.mend(); len(report.Mended) > 0 {
		t.Errorf("with no true copy, the report is %v", report)
	}
}

func TestAnIntactCopyIsEnoughAndTheSameLossEverywhereIsNot(t *testing.T) {
	r := newRig(t)
	for range 3 {
		r.addNode(r.victim, func(l log) { clear(l.block(r.victim)[400:432]) })
	}
	if report := r.mend(); !slices.Equal(report.Lacking, []Record{{Height: r.victim.Header.Height}}) {
		t.Errorf("with the same bytes lost everywhere, the report is %v", report)
	}
	r.addNode(r.victim, func(log) {})
	if report := r.mend(); len(report.Mended) != 1 {
		t.Errorf("with an intact copy, the report is %v", report)
	}
}

func TestWrongArgumentsAreRefused(t *testing.T) {
	r := newRig(t)
	r.addNode(r.victim, func(log) {})
	if _, err := Run(t.Context(), r.fs, ledgertest.New(t, 4).Genesis, "/n0", nil); !errors.Is(err, code.BadConfig) {
		t.Errorf("with another ledger's genesis: %v", err)
	}
	if _, err := Run(t.Context(), r.fs, r.Genesis, "/n0/history", []string{"/n0"}); !errors.Is(err, code.BadConfig) {
		t.Errorf("with a folder that is no node's: %v", err)
	}
}

// Without the closing block, the last committee that the history names is one whose keys may have been stolen since.
func TestAFormerCommitteeSealsNothingBeyondALostClosingBlock(t *testing.T) {
	r := newRig(t)
	old := r.State.Committee
	var stolen []*sign.PrivateKey
	for _, key := range r.Signers() {
		stolen = append(stolen, sign.KeyFromSeed(key.Seed()))
	}
	r.Handover()
	closing := r.Blocks[r.State.Committee.First-2]
	r.Add(ledger.Proposal{})
	r.Add(ledger.Proposal{})
	r.victim = r.Blocks[len(r.Blocks)-1]

	forged := wire.Clone(r.victim)
	forged.Header.Epoch = old.Epoch
	r.addNode(r.victim, func(l log) {
		clear(l.block(closing))
		clear(l.block(r.victim)[100:200])
	})
	r.addNode(r.sealedBy(old, stolen, forged, 0, 0, 1, 2, 3, 4), func(l log) { clear(l.block(closing)) })
	if report := r.mend(); len(report.Mended) > 0 || len(report.Lacking) != 2 {
		t.Errorf("with no true copy of two blocks, the report is %v", report)
	}
}
