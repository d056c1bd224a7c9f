package salvage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/spares"
	"tidewater.example/sealed/internal/storage/store"
)

// receipt returns the verified receipt of a block's first trade.
func (w *wreck) receipt(b *ledger.Block) *client.Receipt {
	proof := ledger.NewIssuer(w.State.Scope(b.Header.Epoch), b, 0, w.Manifests[b.Body.Entries[0].Certificate.Batch]).ShortReceipt(0)
	voters := wire.Marshal(w.Proven(b.Header.Epoch).Voters())
	r, err := client.VerifyReceipt(w.Genesis, wire.Marshal(wire.Func(func(c *wire.Codec) {
		c.Version(2)
		c.Bytes(&voters, len(voters))
		c.Bytes(&proof, len(proof))
	})))
	ok(w.t, err)
	return r
}

// keepSpare gives a folder another seat's column of each batch of a block.
func (w *wreck) keepSpare(folder string, b *ledger.Block, seat int) {
	s := spares.New(disk.OS, filepath.Join(folder, node.SparesDir), 0)
	for _, entry := range b.Body.Entries {
		id := entry.Certificate.Batch
		ok(w.t, s.Put(1, sign.PublicKey{1}, id, []batch.Column{w.Column(id, seat)}))
	}
	ok(w.t, s.Close())
}

// lock leaves a folder as a dealer does that has acknowledged a block's batches and voted for it, and never got its seal.
func (w *wreck) lock(folder string, b *ledger.Block, seat int) {
	s, err := store.Open(disk.OS, filepath.Join(folder, node.HistoryDir))
	ok(w.t, err)
	for _, entry := range b.Body.Entries {
		id := entry.Certificate.Batch
		ok(w.t, errors.Join(s.PutManifest(id, w.Manifests[id]), s.PutColumns(id, []batch.Column{w.Column(id, seat)})))
	}
	ok(w.t, errors.Join(s.Sync(), s.Close()))
	w.sign(folder, ibft.Record{Height: b.Header.Height, Lock: ibft.FromSeal(wire.Marshal(&b.Header), wire.Marshal(&b.Body), b.Seal)})
}

func TestSpareColumnsStandInForAPoolThatWasAbsent(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order(w.offer(nil, 1))
	absent := w.folder(3, w.Blocks, false)
	missed := w.order(w.offer(nil, 2))
	present := w.folder(0, w.Blocks, false)
	w.expect(w.witnessed(), []string{present, absent}, w.all()[:1], code.Damaged)
	w.keepSpare(present, missed, 3)
	w.expect(w.witnessed(), []string{present, absent}, w.all(), "")
	w.expect(w.witnessed(), []string{filepath.Join(present, node.HistoryDir), absent}, w.all(), "")
}

func TestAReceiptSealsTheBlockThatTheDealersHadOnlyLocked(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order(w.offer(nil, 1))
	folders := w.folders(0, 1)
	last := w.order(w.offer(nil, 2))
	plan := salvage.Plan{Receipts: []*client.Receipt{w.receipt(last)}}
	w.expect(plan, folders, w.all()[:1], code.Damaged)
	w.lock(folders[0], last, 0)
	w.lock(folders[1], last, 1)
	w.expect(plan, folders, w.all(), "")
	w.expect(salvage.Plan{}, folders, w.all()[:1], code.Unconfirmed) // it may never have been sealed
}

// Any two dealers serve every trade that has a receipt, whenever the ledger stops and whoever was absent. So salvage must give them all.
func TestAnyTwoDealersFoldersGiveEveryTradeWheneverTheLedgerStops(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, w := rand.New(rand.NewPCG(seed, 0)), newWreck(t, ledgertest.New(t, 4))
			survivors, absences := random.Perm(4)[:2], make(map[*ledger.Block]int)
			var want []string
			var last *ledger.Block
			for step := range 2 + random.IntN(5) {
				offer := w.offer(nil, 1+random.IntN(2))
				if step > 0 && random.IntN(4) == 0 {
					w.lost[offer.Certificate.Batch] = true
					b := w.order(offer)
					w.decree(ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: b.Header.First, Last: b.Header.End() - 1}}})
					want = append(want, slices.Repeat([]string{"written off"}, int(b.Header.Trades))...)
					offer = w.offer(nil, 1)
				}
				last = w.order(offer)
				want, absences[last] = append(want, w.all()[len(want):]...), random.IntN(5) // no seat has the number 4
			}
			var folders []string
			for _, seat := range survivors {
				folders = append(folders, w.dealersFolder(seat, absences, random.IntN(2) == 0))
			}
			w.expect(salvage.Plan{Receipts: []*client.Receipt{w.receipt(last)}}, folders, want, "")
		})
	}
}

// dealersFolder writes what a dealer is sure to have, given the seat that was absent from each block. If unsealed, it never got the last seal.
func (w *wreck) dealersFolder(seat int, absences map[*ledger.Block]int, unsealed bool) string {
	blocks, last := w.Blocks, w.Blocks[len(w.Blocks)-1]
	if unsealed || absences[last] == seat {
		blocks = blocks[:len(blocks)-1]
	}
	var missed []batch.ID
	for b, absent := range absences {
		if absent == seat {
			missed = append(missed, b.Body.Entries[0].Certificate.Batch)
		}
	}
	for _, id := range missed {
		w.lost[id] = true
		defer delete(w.lost, id)
	}
	folder := w.folder(seat, blocks, false)
	if unsealed && absences[last] != seat {
		w.lock(folder, last, seat)
	}
	for b, absent := range absences {
		if absent != seat && absent < 4 {
			w.keepSpare(folder, b, absent)
		}
	}
	return folder
}

func TestAGrantsHolderGivesEveryAuditKeyThatWasEverSealedToIt(t *testing.T) {
	w, office, audit := newWreck(t, ledgertest.New(t, 4)), share.NewKeys([32]byte{7}), share.NewAuditSecret()
	withBoxes := func(d ledger.Decree) ledger.Decree {
		d.Boxes = genesis.FillBoxes(d.BoxesDue(w.State.Registry), audit)
		return d
	}
	w.decree(withBoxes(ledger.Decree{Act: ledger.SetAuditKey, AuditKey: audit.Public()}))
	w.FinishHandover()
	w.order(w.offer(nil, 1))
	_, key := office.GrantKey()
	w.decree(withBoxes(ledger.Decree{Act: ledger.IssueGrant, Grant: genesis.Grant{Key: key, From: 1}}))
	w.decree(ledger.Decree{Act: ledger.RevokeGrant, Grant: genesis.Grant{Key: key}})
	folders := w.folders(0, 1)
	w.keys.Grantees = []*share.Keys{share.NewKeys([32]byte{8})}
	w.expect(w.witnessed(), folders, nil, code.NoAuditKey)
	w.keys.Grantees = append(w.keys.Grantees, office)
	w.expect(w.witnessed(), folders, w.all(), "")
}

func TestAStoreThatFailsDuringARunIsNamedOnce(t *testing.T) {
	w := newWreck(t, ledgertest.New(t, 4))
	w.order(w.offer(nil, 1))
	w.order(w.offer(nil, 1))
	folders := w.folders(0, 1, 2)
	var mu sync.Mutex
	var warnings []string
	remains, err := salvage.OpenRemains(t.Context(), w.Genesis.ID(), folders, func(err error) {
		mu.Lock()
		defer mu.Unlock()
		warnings = append(warnings, err.Error())
	})
	ok(t, err)
	defer remains.Close()
	remains.StopStore(0)
	p := w.witnessed()
	p.Genesis, p.Remains, p.Keys = w.Genesis, remains, w.keys
	_, err = p.Run(t.Context(), func(*client.Trade) error { return nil })
	ok(t, err)
	if len(warnings) != 1 || !strings.Contains(warnings[0], folders[0]+string(os.PathSeparator)) {
		t.Errorf("it warned of %q", warnings)
	}
}
