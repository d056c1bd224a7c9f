package check

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"runtime"
	"slices"

	"github.com/hdevalence/ed25519consensus"
	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/seal"
)

// This file counts signatures as docs/spec describes them, with the standard
// library's hash and another implementation of ZIP-215. It shares no threshold, hash
// or verifier with the product, whose clients would accept whatever its dealers
// wrongly took for a quorum.

const (
	badReceipt = "P1: a receipt does not verify offline"
	fewSigners = "P1: a block has too few signers"
	fewHolders = "P2: a saved trade has too few acks"
	strayBlock = "P4: a receipt's block is not on the ledger"

	// maxCertificates bounds how many have their signatures verified. All are counted.
	maxCertificates = 4000
)

// enough is 43 of 64.
func enough(count, seats int) bool { return 3*count > 2*seats }

// Tolerated is how many of so many seats may be faulty: 21 of 64.
func Tolerated(seats int) int { return (seats - 1) / 3 }

func sha(parts ...[]byte) []byte {
	sum := sha256.Sum256(slices.Concat(parts...))
	return sum[:]
}

func labelled(name string, parts ...[]byte) []byte {
	label := "sealed/1/" + name
	return sha([]byte{byte(len(label))}, []byte(label), slices.Concat(parts...))
}

func be64(v uint64) []byte { return binary.BigEndian.AppendUint64(nil, v) }
func le64(v uint64) []byte { return binary.LittleEndian.AppendUint64(nil, v) }

func sized(b []byte) []byte { return append(binary.AppendUvarint(nil, uint64(len(b))), b...) }

// precommit returns the bytes that a seal's signers signed.
func precommit(ledgerID digest.Hash, h *ledger.Header, s *seal.Seal) []byte {
	leaf := func(x ...[]byte) []byte { return sha([]byte{0}, slices.Concat(x...)) }
	node := func(a, b []byte) []byte { return sha([]byte{1}, a, b) }
	data := node(leaf(sha(wire.Marshal(h))), leaf(s.Body[:]))
	block := node(node(s.Path[2][:], node(s.Path[1][:], node(leaf([]byte{0x0a, 0x20}, data), s.Path[0][:]))), s.Path[3][:])

	chain := hex.EncodeToString(labelled("chain", ledgerID[:], be64(h.Epoch))[:24])
	parts := slices.Concat(binary.AppendUvarint([]byte{0x08}, uint64(s.Parts.Count)), []byte{0x12, 0x20}, s.Parts.Root[:])
	id := slices.Concat([]byte{0x0a, 0x20}, block, []byte{0x12}, sized(parts))
	vote := slices.Concat([]byte{0x08, 0x02, 0x11}, le64(h.Height))
	if s.Round != 0 {
		vote = slices.Concat(vote, []byte{0x19}, le64(uint64(s.Round)))
	}
	return sized(slices.Concat(vote, []byte{0x22}, sized(id), []byte{0x2a, 0x00, 0x32, 0x30}, []byte(chain)))
}

// signers counts the distinct keys of c that signed h.
func signers(ledgerID digest.Hash, c *committee.Committee, h *ledger.Header, s *seal.Seal) int {
	signed, rest, keys := precommit(ledgerID, h, s), s.Signatures, make(map[[32]byte]bool)
	for seat, dealer := range c.Seats {
		if s.Seats>>seat&1 == 1 && len(rest) > 0 {
			if ed25519consensus.Verify(dealer.Signing[:], signed, rest[0][:]) {
				keys[dealer.Signing] = true
			}
			rest = rest[1:]
		}
	}
	return len(keys)
}

func has(bitmap []byte, i int) bool { return i/8 < len(bitmap) && bitmap[i/8]>>(i%8)&1 == 1 }

// acksOf returns one ack for each distinct key of c, and with verify only those
// that the key signed.
func acksOf(ledgerID digest.Hash, c *committee.Committee, cert *batch.Certificate, verify bool) (acks []batch.Ack) {
	keys := make(map[[32]byte]bool)
	for _, a := range cert.Acks {
		if a.Seat >= len(c.Seats) || keys[c.Seats[a.Seat].Signing] {
			continue
		}
		key := c.Seats[a.Seat].Signing
		signed := labelled("ack", ledgerID[:], be64(c.Epoch), cert.Batch[:], []byte{byte(a.Seat)}, a.Refused)
		if !verify || ed25519consensus.Verify(key[:], signed, a.Signature[:]) {
			keys[key], acks = true, append(acks, a)
		}
	}
	return acks
}

func accepting(acks []batch.Ack, index int) (count int) {
	for i := range acks {
		if !has(acks[i].Refused, index) {
			count++
		}
	}
	return count
}

// Quorums checks both halves of "saved" for every position on the ledger.
func Quorums(o *Order, f *Findings) {
	entries := 0
	for _, b := range o.Sealed {
		entries += len(b.Body.Entries)
	}
	stride := uint64(1 + entries/maxCertificates)
	var blocks errgroup.Group
	blocks.SetLimit(runtime.GOMAXPROCS(0))
	for _, b := range o.Sealed {
		blocks.Go(func() error {
			c := o.Committees[b.Header.Epoch]
			if count := signers(o.Ledger, c, &b.Header, &b.Seal); !enough(count, len(c.Seats)) {
				f.Add(fewSigners, "block %d has %d of %d", b.Header.Height, count, len(c.Seats))
			}
			verify := b.Header.Height%stride == 0
			for i := range b.Body.Entries {
				e := &b.Body.Entries[i]
				acks := acksOf(o.Ledger, c, &e.Certificate, verify)
				for index := range e.Certificate.Count {
					if count := accepting(acks, index); has(e.Counted, index) && !enough(count, len(c.Seats)) {
						f.Add(fewHolders, "one in block %d has %d of %d", b.Header.Height, count, len(c.Seats))
					}
				}
			}
			if verify {
				f.Checked("certificates_verified", len(b.Body.Entries))
			}
			return nil
		})
	}
	blocks.Wait()
	f.Checked("seals_verified", len(o.Sealed))
	f.Checked("trades_acks_counted", len(o.IDs))
}

// Receipts checks the receipts that were kept as a third party would, from
// genesis alone, and then counts their signatures again.
func Receipts(h *history.History, g *genesis.Genesis, o *Order, f *Findings) error {
	offline, err := client.Connect(g, client.Options{})
	if err != nil {
		return err
	}
	defer offline.Close()
	var receipts errgroup.Group
	receipts.SetLimit(runtime.GOMAXPROCS(0))
	for _, kept := range h.Receipts {
		receipts.Go(func() error {
			var proof ledger.Receipt
			receipt, err := offline.VerifyReceipt(kept.JSON)
			if err == nil {
				err = wire.Unmarshal(receipt.Proof(), &proof)
			}
			switch {
			case err != nil:
				f.Add(badReceipt, "trade %d: %v", kept.Trade, err)
			case !o.holds(receipt.Position, receipt.ID):
				f.Add(misplaced, "%v, at %d", receipt.ID, receipt.Position)
			default:
				o.recount(&proof, f)
			}
			return nil
		})
	}
	f.Checked("receipts_verified_offline", len(h.Receipts))
	return receipts.Wait()
}

// recount holds a receipt's own signatures, which need not be those in the
// ledger's copy of its block, against the committee.
func (o *Order) recount(r *ledger.Receipt, f *Findings) {
	height := r.Header.Height
	if height == 0 || height > uint64(len(o.Sealed)) || o.Sealed[height-1].Header != r.Header {
		f.Add(strayBlock, "%v, in block %d", r.ID(), height)
		return
	}
	c := o.Committees[r.Header.Epoch]
	if count := signers(o.Ledger, c, &r.Header, &r.Seal); !enough(count, len(c.Seats)) {
		f.Add(fewSigners, "the receipt of %v shows %d of %d", r.ID(), count, len(c.Seats))
	}
	if count := accepting(acksOf(o.Ledger, c, &r.Entry.Certificate, true), r.Index); !enough(count, len(c.Seats)) {
		f.Add(fewHolders, "the receipt of %v shows %d of %d", r.ID(), count, len(c.Seats))
	}
}
