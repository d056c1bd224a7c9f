package ratchet

import (
	"io"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// A File is the content of a node's key file: the key that the node last saw the ledger
// take, and the one that it has asked the ledger to take next.
type File struct {
	ID sign.PublicKey
	Position
	Note digest.Hash      // that set Key; zero for the first
	Key  *sign.PrivateKey // nil if the file is lost, or holds only a reset

	Pending *Pending

	// Recovered has the keys that a reset brings back from the node's spare, until the ledger
	// takes the reset. They serve only as a late winner's voting key.
	Recovered []*sign.PrivateKey

	// Voted is the last epoch in which one of the node's keys was a seat's voting key, or 0.
	// It is kept here because this file outlives the data folder, and the signing record in that.
	Voted uint64
}

// A Pending is a note that the ledger has yet to take, and its next key.
type Pending struct {
	Note Note
	Key  *sign.PrivateKey
}

// First returns the file of a new node.
func First(key *sign.PrivateKey) *File { return &File{ID: key.Public(), Key: new(*key)} }

// Reset returns the file with which an operator gives a node a new key.
func Reset(ledger digest.Hash, id sign.PublicKey, generation, expiresMs uint64, operator *sign.PrivateKey, rand io.Reader) *File {
	p := &Pending{Note: Note{Node: id, Position: Position{Generation: generation}, ExpiresMs: expiresMs}, Key: newKey(rand)}
	p.Note.Sign(ledger, operator, p.Key)
	return &File{ID: id, Position: p.Note.Position, Pending: p}
}

// A Verdict is how a node's file stands to its entry on the ledger.
type Verdict int

const (
	// Behind means that the ledger has yet to reach the file: the node is catching up.
	Behind Verdict = iota
	// Current means that the ledger lists the file's key.
	Current
	// Resetting means that the file holds a reset that the ledger has yet to take.
	Resetting
	// LockedOut means that the ledger lists a key that the node does not have. The file was
	// lost or restored, or somebody else has used a copy of it.
	LockedOut
)

// Follow compares the file with the node's entry, which is nil until the ledger lists the
// node. If the ledger has taken the pending note, Follow erases the old key, and reports
// that the file must be saved.
func (f *File) Follow(ledger digest.Hash, e *Entry) (v Verdict, changed bool) {
	switch {
	case f.Key == nil && f.Pending == nil:
		return LockedOut, false
	case e == nil:
		return Behind, false
	case f.Pending != nil && e.Key == f.Pending.Note.Next && e.Note == f.Pending.Note.Hash(ledger):
		erase(f.Key)
		erase(f.Recovered...)
		*f = File{ID: f.ID, Position: e.Position, Note: e.Note, Key: f.Pending.Key, Voted: f.Voted}
		return Current, true
	case f.Key != nil && e.Note == f.Note && e.Key == f.Key.Public():
		return Current, false
	case e.Position.Compare(f.Position) >= 0:
		return LockedOut, false
	case f.Key == nil:
		return Resetting, false
	}
	return Behind, false
}

// Supersede is Follow for a file whose size must not change, once the ledger has taken its pending rekey.
// The old key is overwritten with the new. The note stays until the next Follow.
func (f *File) Supersede(ledger digest.Hash) {
	*f.Key, f.Position, f.Note = *f.Pending.Key, f.Pending.Note.Position, f.Pending.Note.Hash(ledger)
}

// Rekey makes the next key and its note. The file must be Current, with nothing pending,
// and must be saved before the note is sent.
func (f *File) Rekey(ledger digest.Hash, draws uint64, payload []byte, rand io.Reader) {
	note := Note{Node: f.ID, Position: Position{f.Generation, f.Count + 1}, Draws: draws, Payload: payload}
	f.Pending = &Pending{Note: note, Key: newKey(rand)}
	f.Pending.Note.Sign(ledger, f.Key, f.Pending.Key)
}

// Keys returns the present key and the pending one, where there are such. They stay the file's.
func (f *File) Keys() (keys []*sign.PrivateKey) {
	if f.Key != nil {
		keys = append(keys, f.Key)
	}
	if f.Pending != nil {
		keys = append(keys, f.Pending.Key)
	}
	return keys
}

// Erase zeroes the keys, and leaves the file as if it were lost.
func (f *File) Erase() {
	erase(f.Keys()...)
	erase(f.Recovered...)
	*f = File{ID: f.ID}
}

func erase(keys ...*sign.PrivateKey) {
	for _, key := range keys {
		if key != nil {
			clear(key[:])
		}
	}
}

func newKey(rand io.Reader) *sign.PrivateKey {
	var seed [32]byte
	defer clear(seed[:])
	if _, err := io.ReadFull(rand, seed[:]); err != nil {
		panic("ratchet: no randomness: " + err.Error())
	}
	return sign.KeyFromSeed(seed)
}

// Marshal encodes into a buffer that need not grow, which would leave copies behind.
func (f *File) Marshal() []byte { return wire.Append(make([]byte, 0, 512+MaxPayload), f) }

func (f *File) Code(c *wire.Codec) {
	c.Version(2)
	f.ID.Code(c)
	f.Position.Code(c)
	f.Note.Code(c)
	present := f.Key != nil
	c.Bool(&present)
	if present {
		codeKey(c, &f.Key)
	}
	wire.Optional(c, &f.Pending)
	c.U64(&f.Voted)
	wire.Each(c, &f.Recovered, maxSpareKeys, func(key **sign.PrivateKey) { codeKey(c, key) })
}

func (p *Pending) Code(c *wire.Codec) {
	p.Note.Code(c)
	codeKey(c, &p.Key)
	if c.Decoding() {
		p.Note.Payload = slices.Clone(p.Note.Payload) // the caller clears the buffer that it lies in
	}
}

func codeKey(c *wire.Codec, key **sign.PrivateKey) {
	var seed [32]byte
	defer clear(seed[:])
	if !c.Decoding() {
		seed = (*key).Seed()
	}
	c.Fixed(seed[:])
	if c.Decoding() {
		*key = sign.KeyFromSeed(seed)
	}
}
