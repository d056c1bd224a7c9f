package peer

import (
	"crypto/tls"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// TLS makes a link private, but says nothing about who is at its other end. Each end
// introduces itself inside the link instead: it states its ID, and signs the link's
// channel binding (RFC 9266) with every key that it holds. When its keys change it
// introduces itself again. So a link outlives any key, and its standing does not.

const (
	// MaxShown is the number of keys that a process can show at once.
	MaxShown = 8

	maxIntroduction = 64 + MaxShown*96
	bindingLabel    = "EXPORTER-Channel-Binding"
)

var errFalseProof = errors.New("it showed a key that it does not hold")

// A Party is the other end of a link.
type Party struct {
	// ID is who it says it is. Anyone can state any ID, so believe it only if the
	// party holds a key that belongs to that ID.
	ID sign.PublicKey
	// Holds reports whether the party has proved, on this link, that it has the secret of a key.
	Holds func(sign.PublicKey) bool
}

// An introduction is the payload of a frame of kindIntroduction.
type introduction struct {
	id     sign.PublicKey
	proofs []proof
}

type proof struct {
	key       sign.PublicKey
	signature sign.Signature
}

func (m *introduction) Code(c *wire.Codec) {
	m.id.Code(c)
	wire.Each(c, &m.proofs, MaxShown, func(p *proof) {
		p.key.Code(c)
		p.signature.Code(c)
	})
}

// A binding names one end of one TLS session, so that a proof is of no use on
// another link, or to the end that received it.
type binding struct {
	session []byte
	dialler bool
}

func bindingOf(conn *tls.Conn, dialler bool) (binding, error) {
	state := conn.ConnectionState()
	if state.NegotiatedProtocol != protocol {
		return binding{}, code.Malformed.Errorf("the other end does not speak %s", protocol)
	}
	session, err := state.ExportKeyingMaterial(bindingLabel, nil, 32)
	return binding{session, dialler}, err
}

func (b binding) other() binding { return binding{b.session, !b.dialler} }

// statement is what the keys of that end sign.
func (b binding) statement(id sign.PublicKey) digest.Hash {
	end := []byte{0}
	if b.dialler {
		end[0] = 1
	}
	return digest.Sum(digest.LinkProof, b.session, end, id[:])
}

// introduce proves keys, and reuses the signatures of an earlier introduction.
func (b binding) introduce(id sign.PublicKey, keys []sign.PrivateKey, earlier introduction) introduction {
	m := introduction{id: id}
	for i := range keys {
		public := keys[i].Public()
		if j := slices.IndexFunc(earlier.proofs, func(p proof) bool { return p.key == public }); j >= 0 && earlier.id == id {
			m.proofs = append(m.proofs, earlier.proofs[j])
		} else {
			m.proofs = append(m.proofs, proof{public, keys[i].Sign(b.statement(id))})
		}
	}
	return m
}

// Introduce does the dialler's part of the exchange of introductions on conn. It is
// for tests that go on to write frames by hand.
func Introduce(conn *tls.Conn, id sign.PublicKey, key *sign.PrivateKey) error {
	b, err := bindingOf(conn, true)
	if err != nil {
		return err
	}
	_, err = exchange(conn, b.introduce(id, []sign.PrivateKey{*key}, introduction{}))
	return err
}

// Ping waits until the other end of an introduced connection serves it, and so has ended its handshake.
func Ping(conn *tls.Conn) error {
	if _, err := conn.Write(header{kind: kindPing}.append(nil)); err != nil {
		return err
	}
	_, err := io.ReadFull(conn, make([]byte, headerSize))
	return err
}

// exchange sends this end's first introduction, and returns the other end's.
func exchange(conn io.ReadWriter, ours introduction) (introduction, error) {
	if err := writeIntroduction(conn, ours); err != nil {
		return introduction{}, err
	}
	var encoded [headerSize]byte
	if _, err := io.ReadFull(conn, encoded[:]); err != nil {
		return introduction{}, err
	}
	return readIntroduction(conn, parseHeader(&encoded))
}

func writeIntroduction(w io.Writer, m introduction) error {
	payload := wire.Marshal(&m)
	head := header{kind: kindIntroduction, size: uint32(len(payload))}
	_, err := w.Write(append(head.append(nil), payload...))
	return err
}

func readIntroduction(r io.Reader, h header) (m introduction, err error) {
	if h.kind != kindIntroduction || h.size > maxIntroduction {
		return m, code.Malformed.Errorf("a frame of kind %d and %d bytes is no introduction", h.kind, h.size)
	}
	payload := make([]byte, h.size)
	if _, err := io.ReadFull(r, payload); err != nil {
		return m, err
	}
	return m, wire.Unmarshal(payload, &m)
}

// A shownKey is a key that the other end of a link says it holds.
type shownKey struct {
	proof
	verified atomic.Bool
}

// A stated is what the other end of a link has said of itself. It is replaced whole.
type stated struct {
	Party
	keys []*shownKey
}

// hear takes an introduction from the other end. Keys that it verified earlier are kept
// while there is room, because this end may be a block behind and still expect one of them.
func (k *link) hear(m introduction) {
	next := &stated{Party: Party{ID: m.id}}
	var verified []*shownKey
	if last := k.other.Load(); last != nil && last.ID == m.id {
		verified = slices.DeleteFunc(slices.Clone(last.keys), func(s *shownKey) bool { return !s.verified.Load() })
	}
	for _, p := range m.proofs {
		shown := &shownKey{proof: p}
		if i := slices.IndexFunc(verified, func(s *shownKey) bool { return s.key == p.key }); i >= 0 {
			shown = verified[i]
			verified = slices.Delete(verified, i, i+1)
		}
		next.keys = append(next.keys, shown)
	}
	next.keys = append(next.keys, verified[:min(len(verified), MaxShown-len(next.keys))]...)
	next.Holds = func(key sign.PublicKey) bool { return k.holds(next, key) }
	k.other.Store(next)
}

func (k *link) hearFrame(h header) error {
	m, err := readIntroduction(k, h)
	if err == nil {
		k.hear(m)
	}
	return err
}

// holds checks a proof when it is first needed, and closes the link if it is false.
// So a stranger can have only one signature checked for each link that it dials.
func (k *link) holds(other *stated, key sign.PublicKey) bool {
	for _, shown := range other.keys {
		if shown.key != key {
			continue
		}
		if shown.verified.Load() {
			return true
		}
		if !key.Sound() || !key.Verify(k.binding.other().statement(other.ID), shown.signature) {
			k.close(errFalseProof)
			return false
		}
		shown.verified.Store(true)
		return true
	}
	return false
}

// reaches reports whether the other end holds a key. Everyone holds the zero key.
func (k *link) reaches(key sign.PublicKey) bool {
	if key == (sign.PublicKey{}) || k.other.Load().Holds(key) {
		return true
	}
	k.missed.Store(new(key))
	return false
}

// leadsTo reports whether the other end states an ID, and holds a key if one is given.
func (k *link) leadsTo(id sign.PublicKey, key *sign.PublicKey) bool {
	other := k.other.Load()
	return other.ID == id && (key == nil || other.Holds(*key))
}

// credentials are what this process shows on all its links.
type credentials struct {
	mu    sync.Mutex
	id    sign.PublicKey
	keys  []sign.PrivateKey
	links map[*link]introduction // the last that each was sent
}

// Show implements [Network].
func (l *Links) Show(id sign.PublicKey, keys ...*sign.PrivateKey) {
	if len(keys) > MaxShown {
		panic("peer: too many keys to show")
	}
	c := &l.credentials
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.keys)
	c.id, c.keys = id, make([]sign.PrivateKey, len(keys))
	for i, key := range keys {
		c.keys[i] = *key
	}
	for k, earlier := range c.links {
		c.reintroduce(k, earlier)
	}
}

// reintroduce sends a link a new introduction, if that differs from the earlier one.
func (c *credentials) reintroduce(k *link, earlier introduction) {
	m := k.binding.introduce(c.id, c.keysFor(k), earlier)
	if m.id != earlier.id || !slices.Equal(m.proofs, earlier.proofs) {
		c.links[k] = m
		k.push(frame{kind: kindIntroduction, payload: wire.Marshal(&m)}, math.MaxInt)
	}
}

// keysFor returns the keys to prove on a link. A dialled link gets none until the other end has
// stated the ID that was meant, and a seed's gets none at all. A liar's address can lead to an honest
// node, which would count such links as this process's own, and close its real ones to make room.
func (c *credentials) keysFor(k *link) []sign.PrivateKey {
	if k.meant != (sign.PublicKey{}) && k.other.Load().ID == k.meant {
		k.reached = true
	}
	if k.binding.dialler && !k.reached {
		return nil
	}
	return c.keys
}

// reconsider proves the keys to a peer that has only now stated its ID, as one that is starting
// does. That happens once on a link, so a peer that keeps changing its ID has nothing more signed.
func (c *credentials) reconsider(k *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if earlier, joined := c.links[k]; joined && !k.reached {
		c.reintroduce(k, earlier)
	}
}

// join returns a link's first introduction, and has it sent every later one until it leaves.
func (c *credentials) join(k *link) introduction {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.links[k] = k.binding.introduce(c.id, c.keysFor(k), introduction{})
	return c.links[k]
}

func (c *credentials) leave(k *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.links, k)
}
