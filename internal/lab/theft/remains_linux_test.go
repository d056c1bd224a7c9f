package theft

import (
	"bufio"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/store"
)

// An inventory has every secret that a cluster's files have held, and derives the rest from the ledger.
type inventory struct {
	stock
	liar int // the seat whose re-sharings are spoilt, and so are no secret; or -1

	mu        sync.Mutex
	seats     map[[32]byte]*handover.Secrets // by storage key
	nodeKeys  map[sign.PrivateKey]sign.PublicKey
	keyShares map[group.Scalar]uint64 // to their epochs
}

func takeInventory(c stock) *inventory {
	v := &inventory{stock: c, liar: -1, seats: map[[32]byte]*handover.Secrets{}, nodeKeys: map[sign.PrivateKey]sign.PublicKey{}, keyShares: map[group.Scalar]uint64{}}
	v.look()
	var looking sync.WaitGroup
	c.t.Cleanup(looking.Wait)
	looking.Go(func() {
		for retry.Sleep(c.t.Context(), 100*time.Millisecond) {
			v.look()
		}
	})
	return v
}

func (v *inventory) look() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, p := range v.Nodes() {
		var saved handover.Saved
		if wire.Unmarshal(v.Keyring(disk.OS, p).Peek(), &saved) == nil {
			for _, k := range saved.Secrets {
				if k.Shares != nil || v.seats[k.Storage] == nil {
					v.seats[k.Storage] = k
				}
			}
		}
		if file, _, err := keyring.ReadKeyFile(disk.OS, v.KeyPath(p)); err == nil {
			for _, key := range file.Keys() {
				v.nodeKeys[*key] = p.Key
			}
		}
	}
}

// trade saves a trade and reads all, so that dealers use every key. It notes their key shares.
func (v *inventory) trade(nodes ...devnet.Process) {
	v.save()
	v.readAll()
	v.settle(nodes...)
	v.look()
	epoch := v.state.Committee.Epoch
	for _, p := range v.dealers() {
		dir := v.t.TempDir()
		v.must(os.CopyFS(dir, os.DirFS(filepath.Join(v.DataDir(p), node.KeySharesDir))))
		held, err := store.OpenKeyShares(disk.OS, dir, epoch, secretsIn(v.Keyring(disk.OS, p), epoch).Storage)
		v.must(err)
		for _, b := range v.blocks {
			for _, entry := range b.Body.Entries {
				_, shares, _ := held.Get(entry.Certificate.Batch)
				for _, share := range shares {
					v.keyShares[share] = epoch
				}
			}
		}
		v.must(held.Close())
	}
}

// needles name the halves of secrets, since a register or a cipher may hold one alone.
type needles map[[16]byte]string

func (n needles) add(what string, secret [32]byte) {
	if secret != [32]byte{} {
		n[[16]byte(secret[:])], n[[16]byte(secret[16:])] = what, what
	}
}

func (n needles) addPair(what string, p handover.Pair) {
	n.add(what+" of the vault key", p.Vault.Bytes())
	n.add(what+" of the chain key", p.Draw.Bytes())
}

// addSeed adds a signing key, as it is, in text, and as Ed25519 expands it.
func (n needles) addSeed(what string, seed [32]byte) {
	expanded := sha512.Sum512(seed[:])
	n.add(what, seed)
	n.add(what, [32]byte(hex.AppendEncode(nil, seed[:])))
	n.add(what+", expanded", [32]byte(expanded[1:]))
	n.add(what+", expanded", [32]byte(expanded[32:]))
}

// erased returns all that should be gone by now. No attempt may be running.
func (v *inventory) erased() needles {
	v.mu.Lock()
	defer v.mu.Unlock()
	n, sitting := needles{}, v.state.Committee
	for key, id := range v.nodeKeys {
		if key.Public() != v.state.Handover.NodeKey(id) && !slices.Contains(sitting.SigningKeys(), key.Public()) {
			n.addSeed("a node key", key.Seed())
		}
	}
	for _, key := range v.founding {
		n.addSeed("a founding key", key.Seed())
	}
	for share, epoch := range v.keyShares {
		if epoch < sitting.Epoch {
			n.add("a key share", share.Bytes())
		}
	}
	for _, k := range v.seats {
		if k.Seated && k.Epoch == sitting.Epoch {
			continue
		}
		n.addSeed("a voting key", k.Signing)
		n.add("a storage key", k.Storage)
		n.add("the cipher of key shares", digest.Sum(digest.KeyShareCipher, k.Storage[:], digest.U64(k.Epoch)))
		n.add("a delivery key", k.Delivery.Bytes())
		n.add("a re-sharing key", k.Resharing.Bytes())
		if k.Shares != nil {
			n.addPair("a share", *k.Shares)
		}
		for _, late := range v.seats {
			if late.Late && late.Epoch == k.Epoch {
				n.add("the key of a release", new(group.Point).BaseMul(new(group.Scalar).Mul(&k.Resharing, &late.Resharing)).Encode())
			}
		}
		v.addDealt(n, k)
	}
	return n
}

// addDealt adds what a winner's keys open on the ledger, and the polynomials behind that.
func (v *inventory) addDealt(n needles, k *handover.Secrets) {
	minus := func(a, b handover.Pair) handover.Pair {
		return handover.Pair{Vault: *a.Vault.Sub(&a.Vault, &b.Vault), Draw: *a.Draw.Sub(&a.Draw, &b.Draw)}
	}
	for _, note := range v.notes() {
		r, ok := note.Body.(*handover.Resharing)
		if !ok || k.Late || note.Attempt != k.Attempt || note.Seat == v.liar {
			continue
		}
		deal, err := handover.Scope{Ledger: v.state.Ledger, Epoch: note.Epoch, Attempt: note.Attempt}.Deal(note.Seat, r, seats, v.state.Committee.Version)
		v.must(err)
		sub, good := deal.Open(k.Seat, &k.Resharing)
		if !good {
			continue // the offer came too late
		}
		ephemeral, _ := r.Ephemeral.Decode()
		n.add("a pad's point", ephemeral.Mul(&k.Resharing, &ephemeral).Encode())
		n.addPair("a sub-share", sub)
		n.addPair("a pad", minus(r.Sealed[k.Seat], sub))
		for _, next := range v.seats {
			if next.Attempt != k.Attempt || next.Seat != k.Seat+1 {
				continue
			}
			// The polynomial is a line, so two seats' values give those of a seat in escrow too.
			beside, _ := deal.Open(next.Seat, &next.Resharing)
			slope, down := minus(beside, sub), minus(sub, beside)
			n.addPair("a coefficient", slope)
			n.addPair("a sub-share", minus(beside, down))
			if k.Seat > 0 {
				n.addPair("a sub-share", minus(sub, slope))
			}
		}
	}
}

func (c *cluster) notes() (notes []handover.Note) {
	for _, b := range c.blocks {
		for _, posted := range b.Body.Notes {
			if n := new(handover.Note); wire.Unmarshal(posted.Handover, n) == nil {
				notes = append(notes, *n)
			}
		}
	}
	return notes
}

// search returns what a node's memory and its two folders hold of some needles.
func (c stock) search(p devnet.Process, n needles) []string {
	var filter [1 << 20]bool
	slot := func(b []byte) uint32 { return binary.LittleEndian.Uint32(b) >> 12 }
	for needle := range n {
		filter[slot(needle[:])] = true
	}
	found := map[string]bool{}
	scan := func(place string, data []byte) {
		for _, at := range candidates(data, &filter) {
			if what, ok := n[[16]byte(data[at:])]; ok {
				found[fmt.Sprintf("%s in %s of %s", what, place, p.Name)] = true
			}
		}
	}
	for _, dir := range []string{c.DataDir(p), filepath.Dir(c.KeyPath(p))} {
		c.must(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path) // it may be a folder, or have gone
			scan(filepath.Base(path), data)
			return nil
		}))
	}
	regions, err := os.Open(fmt.Sprintf("/proc/%d/maps", c.PID(p)))
	c.must(err)
	defer regions.Close()
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", c.PID(p)))
	c.must(err)
	defer memory.Close()
	for lines := bufio.NewScanner(regions); lines.Scan(); {
		var start, end int64
		var mode string
		if fmt.Sscanf(lines.Text(), "%x-%x %s", &start, &end, &mode); mode == "rw-p" {
			data := make([]byte, end-start)
			size, _ := memory.ReadAt(data, start)
			scan("the memory", data[:size])
		}
	}
	return slices.Sorted(maps.Keys(found))
}

// candidates returns the offsets at which a needle may begin. The race detector would make it take minutes.
//
//go:norace
func candidates(data []byte, filter *[1 << 20]bool) (offsets []int) {
	for at := 0; at+16 <= len(data); at++ {
		word := uint32(data[at]) | uint32(data[at+1])<<8 | uint32(data[at+2])<<16 | uint32(data[at+3])<<24
		if word != 0 && filter[word>>12] {
			offsets = append(offsets, at)
		}
	}
	return offsets
}
