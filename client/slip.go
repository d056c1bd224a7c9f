package client

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
)

const slipSuffix = ".slip"

func (o *Outbox) path(reference string) string {
	return filepath.Join(o.dir, digest.Sum(digest.OutboxName, []byte(reference)).String()+slipSuffix)
}

// markAt returns the mark with which a slip's name begins.
func markAt(path string) (mark share.Mark) {
	name, _ := hex.DecodeString(filepath.Base(path)) // up to its suffix
	copy(mark[:], name)
	return mark
}

// summary tells trades apart. The member's key is in it, since a short body
// could otherwise be found by guessing.
func (o *Outbox) summary(keys *Keys, id ID, to Address, body []byte) digest.Hash {
	secret, ledger := keys.Signer().Seed(), o.member.ledger.verifier.Ledger()
	return digest.Sum(digest.OutboxTrade, secret[:], ledger[:], id[:], to.Sign[:], to.Read[:], body)
}

// authorOf returns those of the member's keys that made a slip's draft, or nil.
func (o *Outbox) authorOf(s *slip) *Keys {
	for _, keys := range o.member.allKeys() {
		if s.Trade == o.summary(keys, s.ID, s.Draft.To, s.Draft.Body) {
			return keys
		}
	}
	return nil
}

func (o *Outbox) load(path string) (*slip, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the outbox: %w", err)
	}
	s := new(slip)
	if err := wire.Unmarshal(data, s); err != nil || s.Draft != nil && o.authorOf(s) == nil {
		return nil, code.Damaged.Errorf("%s is damaged, or another member's, so its trade may be saved or on its way. "+
			"Do not submit it under a new reference. After the next handover, run `sealed member recover --from 1`, "+
			"and submit the trade again. Only if the file is then still called damaged, move it out of the outbox. "+
			"That recovery also brings back slips that you have deleted, so delete those again in the folder recovered", path)
	}
	return s, nil
}

// A slip is what the outbox keeps of one trade.
type slip struct {
	ID    ID
	Trade digest.Hash
	Draft *share.Draft // nil once saved

	position uint64 // written only for a sibling's trade, whose use is listed when it is adopted

	fresh    bool   // this call made the draft; it is not written to the file
	repeated bool   // another call had the receipt first; likewise
	common   bool   // its order is Common; likewise
	body     []byte // of a trade that an earlier call drafted, once it is known; likewise
}

func (o *Outbox) pending(s *slip, err error) error {
	return &PendingError{ID: s.ID, Draft: o.outgoing(s), Err: err}
}

// Code ends in a checksum of the rest. Without it a damaged draft would be saved as
// junk, and a damaged ID would pass for that of another trade.
func (s *slip) Code(c *wire.Codec) {
	c.Version(2)
	c.Fixed(s.ID[:])
	s.Trade.Code(c)
	wire.Optional(c, &s.Draft)
	if c.Failed() {
		return
	}
	var draft []byte
	if s.Draft != nil {
		draft = wire.Marshal(s.Draft)
	}
	want := digest.Sum(digest.OutboxSlip, s.ID[:], s.Trade[:], draft)
	got := want
	got.Code(c)
	if got != want {
		c.Fail("the slip fails its checksum")
	}
	if s.position > 0 || c.Decoding() && c.More() {
		complement := ^s.position
		c.U64(&s.position)
		c.U64(&complement)
		if complement != ^s.position {
			c.Fail("the slip's position is damaged")
		}
	}
}
