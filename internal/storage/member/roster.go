package member

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/strictjson"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/plain"
)

// The formats of a roster file. They differ only in how the digest is made.
const (
	flatVersion   = 4
	rosterVersion = 5
)

// MaxCards bounds a roster, retired cards included.
const MaxCards = 1 << 20

// maxEarlier bounds how many rosters can come before one.
const maxEarlier = 1 << 20

// The sizes of a card in wire form, by which room is set aside.
const leastCardBytes, usualCardBytes = 78, 100

// A Roster lists every card that one ledger has ever admitted, oldest first. One
// with a higher Number replaces it.
//
// Earlier holds the digests of the rosters that it was made from, starting with number 1.
// The authority also signs rosters that the ledger never orders, so a higher number alone
// does not show that a roster keeps what the ledger's own rosters said.
//
// Members send trades to no committee that is older than Pin, or of another history. So keys
// that were retired before the roster was made cannot lead a new member astray. Nor can old
// shares of the chain key, while PinTimeMs shows that the pin is recent: see PinVerifier.
type Roster struct {
	Ledger       digest.Hash           `json:"ledger"`
	Number       uint64                `json:"number"`
	Earlier      []digest.Hash         `json:"earlier,omitempty"`
	Cards        []Card                `json:"cards"`
	Gateways     []genesis.Gateway     `json:"gateways"`                   // if any, they replace those of genesis
	Removed      []RemovedGateway      `json:"removed_gateways,omitempty"` // the last that were removed, oldest first
	Pin          *committee.Summary    `json:"pin,omitempty"`              // a committee that had sat when the roster was made
	PinTimeMs    uint64                `json:"pin_time_ms,omitempty"`      // when it took its seats
	Succession   genesis.Succession    `json:"succession,omitempty"`       // leads to the keys of the endorsements
	Endorsements []genesis.Endorsement `json:"endorsements"`

	// Flat marks the format of protocol version 1, whose digest is one hash of the whole
	// roster. No piece of such a roster can be verified before the last has come.
	Flat bool `json:"-"`

	// Verify sets these.
	digest digest.Hash
	sum    logSum
	index  *index
	next   *successor
}

// A RemovedGateway stays on a roster as a retired card does. The ledger may never order its removal,
// and a member that is served only this roster has no other way to learn its address.
type RemovedGateway struct {
	genesis.Gateway
	Until uint64 `json:"until"` // the number of the roster that removed it
}

func (g *RemovedGateway) Code(c *wire.Codec) {
	g.Gateway.Code(c)
	c.U64(&g.Until)
}

type rosterFile struct {
	Version uint64 `json:"version"`
	*Roster
}

// LoadRoster reads a roster and verifies it.
func LoadRoster(path string, g *genesis.Genesis) (*Roster, error) {
	data, err := text.ReadBytes(path, text.MaxRoster)
	if err != nil {
		return nil, code.BadConfig.Errorf("roster: %v; give the path of the roster that the authority signed", err)
	}
	return DecodeRoster(path, data, g)
}

// DecodeRoster is LoadRoster for the content of a file.
func DecodeRoster(path string, data []byte, g *genesis.Genesis) (*Roster, error) {
	r, err := parseRoster(data)
	if err == nil {
		err = r.verify(g)
	}
	if err != nil {
		return nil, code.BadConfig.Errorf("roster %s: %v", path, err)
	}
	return r, nil
}

// parseRoster decodes a roster file. Its errors, like those of verify, begin with the
// name of the rule that is broken, as docs/spec/members.md lists them.
func parseRoster(data []byte) (*Roster, error) {
	file := rosterFile{Roster: new(Roster)}
	err := strictjson.Unmarshal(data, &file)
	largest := max(file.Version, file.Number, file.PinTimeMs)
	for _, c := range file.Cards {
		largest = max(largest, c.Since, c.Until)
	}
	for _, g := range file.Removed {
		largest = max(largest, g.Until)
	}
	for _, t := range file.Succession {
		largest = max(largest, t.Rosters, uint64(t.To.Threshold))
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("form: it is damaged, or of another kind (%v); get a fresh copy", err)
	case largest > strictjson.MaxNumber:
		return nil, errors.New("form: a number is not below 2^53; get a fresh copy")
	case file.Pin == nil && file.PinTimeMs != 0:
		return nil, errors.New("form: it has a pin's time and no pin; get a fresh copy")
	case file.Version != rosterVersion && file.Version != flatVersion:
		return nil, fmt.Errorf("version: is %d, but this build reads %d and %d; use a matching build", file.Version, flatVersion, rosterVersion)
	}
	file.Flat = file.Version == flatVersion
	return file.Roster, nil
}

// JSON returns the content of a roster file. It encodes the cards one by one, since
// all at once they would take a controller several times the file's size in memory.
func (r *Roster) JSON() []byte {
	const cardsField, usualJSONBytes = "\n \"cards\": [", 210
	file := rosterFile{rosterVersion, new(*r)}
	if r.Flat {
		file.Version = flatVersion
	}
	file.Cards = r.Cards[:0]
	rest := append(indented(file, ""), '\n')
	if len(r.Cards) == 0 {
		return rest
	}
	at := bytes.Index(rest, []byte(cardsField)) + len(cardsField)
	data := append(make([]byte, 0, len(rest)+usualJSONBytes*len(r.Cards)), rest[:at]...)
	for i := range r.Cards {
		data = fmt.Appendf(data, "\n  %s,", indented(&r.Cards[i], "  "))
	}
	return fmt.Appendf(data[:len(data)-1], "\n %s", rest[at:])
}

func indented(value any, prefix string) []byte {
	data, err := json.MarshalIndent(value, prefix, " ")
	if err != nil {
		panic(err)
	}
	return data
}

// Save replaces the file in one step, since a gateway may be reading it.
func (r *Roster) Save(path string) error {
	if err := plain.Replace(path, r.JSON()); err != nil {
		return fmt.Errorf("saving the roster: %w", err)
	}
	return nil
}

// Digest returns what the authority endorses.
func (r *Roster) Digest() digest.Hash {
	if r.Flat {
		return digest.Sum(digest.Roster, wire.Append(make([]byte, 0, usualCardBytes*len(r.Cards)), wire.Func(r.codeFlat)))
	}
	return r.digestWith(logSum{}.with(r.log()))
}

// digestWith is Digest for a caller that has the sum of the log.
func (r *Roster) digestWith(sum logSum) digest.Hash {
	if r.Flat {
		return r.Digest()
	}
	return headOf(r, sum).contentDigest()
}

// codeFlat codes what the digest of a flat roster covers.
func (r *Roster) codeFlat(c *wire.Codec) {
	r.Ledger.Code(c)
	c.U64(&r.Number)
	wire.List(c, &r.Earlier, maxEarlier)
	wire.List(c, &r.Cards, MaxCards)
	r.codeGatewaysAndPin(c)
}

func (r *Roster) codeGatewaysAndPin(c *wire.Codec) {
	wire.List(c, &r.Gateways, genesis.MaxGateways)
	wire.List(c, &r.Removed, genesis.MaxGateways)
	wire.Optional(c, &r.Pin)
	if r.Pin != nil {
		c.U64(&r.PinTimeMs)
	}
}

// Verify checks that r is valid and that the ledger's authority endorsed it. Until
// it has passed, r finds nobody; afterwards it is safe for concurrent use.
func (r *Roster) Verify(g *genesis.Genesis) error {
	if err := r.verify(g); err != nil {
		return code.BadConfig.Errorf("roster: %v", err)
	}
	return nil
}

func (r *Roster) verify(g *genesis.Genesis) error {
	if r.Ledger != g.ID() {
		return fmt.Errorf("ledger: is not that of this genesis; get the roster of %q", g.Name)
	}
	if err := r.checkSize(); err != nil {
		return err
	}
	// The endorsements come before the cards, so that damage is not taken for a mistake of the authority.
	sum := logSum{}.with(r.log())
	signed := r.digestWith(sum)
	if err := r.Succession.Verify(r.Ledger, g.Authority, signed, r.Endorsements); err != nil {
		return fmt.Errorf("endorsements: it is damaged, or the authority did not sign it (%v); get a fresh copy", err)
	}
	index, err := newIndex(r)
	if err != nil {
		return err
	}
	r.digest, r.sum, r.index, r.next = signed, sum, index, new(successor)
	return nil
}

func (r *Roster) verified() bool { return r != nil && r.index != nil }

func (r *Roster) checkSize() error {
	long := func(g genesis.Gateway) bool { return max(len(g.Name), len(g.Address)) > committee.MaxText }
	if len(r.Cards) > MaxCards || len(r.Earlier) > maxEarlier || max(len(r.Gateways), len(r.Removed)) > genesis.MaxGateways ||
		slices.ContainsFunc(r.Gateways, long) || slices.ContainsFunc(r.Removed, func(g RemovedGateway) bool { return long(g.Gateway) }) {
		return fmt.Errorf("size: list at most %d cards, %d earlier rosters and %d gateways, with texts of at most %d bytes",
			MaxCards, maxEarlier, genesis.MaxGateways, committee.MaxText)
	}
	return nil
}

// CheckCards applies the rules for cards to a roster that is yet to be signed.
func (r *Roster) CheckCards() error {
	_, err := newIndex(r)
	return err
}

// Members counts the cards that are not retired. A nil roster has none.
func (r *Roster) Members() (count int) {
	if r == nil {
		return 0
	}
	for i := range r.Cards {
		if !r.Cards[i].Retired() {
			count++
		}
	}
	return count
}

// GatewaysOf returns the gateways that members should use. The roster may be nil.
func (r *Roster) GatewaysOf(g *genesis.Genesis) []genesis.Gateway {
	if r == nil || len(r.Gateways) == 0 {
		return g.Gateways
	}
	return r.Gateways
}

// GatewaysSince returns the gateways of r and of the rosters that it descends from, back to the one of this number.
func (r *Roster) GatewaysSince(g *genesis.Genesis, number uint64) []genesis.Gateway {
	gateways := slices.Clone(r.GatewaysOf(g))
	for _, removed := range r.Removed {
		if removed.Until > number {
			gateways = append(gateways, removed.Gateway)
		}
	}
	return gateways
}

// SetGateways changes the gateways of a roster that is yet to be signed, and notes those that it removes.
func (r *Roster) SetGateways(g *genesis.Genesis, gateways []genesis.Gateway) {
	removed := slices.Clone(r.Removed)
	for _, old := range r.GatewaysOf(g) {
		if !slices.Contains(gateways, old) {
			removed = append(removed, RemovedGateway{old, r.Number})
		}
	}
	r.Gateways, r.Removed = gateways, removed[max(len(removed)-genesis.MaxGateways, 0):]
}

// ByName finds a member's present card. A nil roster has none.
func (r *Roster) ByName(name string) (Card, bool) {
	if !r.verified() {
		return Card{}, false
	}
	if i := r.index.lastNamed(r.Cards, name); i >= 0 && !r.Cards[i].Retired() {
		return r.Cards[i], true
	}
	return Card{}, false
}

// Holder finds the card that a name has under the roster of this number, which r must cover.
// Under number 0 that is its card on the first roster. A nil roster has none.
func (r *Roster) Holder(name string, number uint64) (Card, bool) {
	if !r.verified() {
		return Card{}, false
	}
	for i := r.index.lastNamed(r.Cards, name); i >= 0; i-- {
		if c := r.Cards[i]; c.Name == name && c.Since <= number {
			return c, !c.Retired() || max(number, 1) < c.Until
		}
	}
	return Card{}, false
}

// AddressesOf returns every address that a name has had. A nil roster has none.
func (r *Roster) AddressesOf(name string) (addresses []share.Address) {
	if r == nil {
		return nil
	}
	for i := range r.Cards {
		if r.Cards[i].Name == name {
			addresses = append(addresses, r.Cards[i].Address)
		}
	}
	return addresses
}

// CardsBefore returns the cards that a member held on this ledger before one of r's cards, the oldest first. All of them are retired.
func (r *Roster) CardsBefore(card Card) (earlier []Card) {
	if card.Since <= 1 { // no roster came before, which spares most members the search
		return nil
	}
	for i := range r.Cards {
		if c := &r.Cards[i]; c.Name == card.Name && c.Since < card.Since && !c.NeverHeld() {
			earlier = append(earlier, *c)
		}
	}
	return earlier
}

// ByKey finds the card with this signing key, which may be retired. A nil roster
// has none. To judge a saved trade, use Verdict.
func (r *Roster) ByKey(key sign.PublicKey) (Card, bool) {
	if !r.verified() {
		return Card{}, false
	}
	if i := r.index.withKey(r.Cards, key); i >= 0 {
		return r.Cards[i], true
	}
	return Card{}, false
}
