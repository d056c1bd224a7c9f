package genesis

import (
	"errors"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A Predecessor is a ledger that has ended, and whose members this one takes over with their keys.
// Nodes ignore it. Members refuse every order that it may have saved: see docs/spec/order-keys.md.
type Predecessor struct {
	Ledger  digest.Hash `json:"ledger"`
	Roster  digest.Hash `json:"roster"`   // the digest of its last one
	EndedMs uint64      `json:"ended_ms"` // no block of it is dated later
}

// Ended returns EndedMs as a time.
func (p *Predecessor) Ended() time.Time { return time.UnixMilli(int64(p.EndedMs)).UTC() }

func (g *Genesis) checkPredecessor() error {
	switch p := g.Predecessor; {
	case p == nil:
	case foundingProtocol[g.Version] < committee.KeyedVersion:
		return errors.New("predecessor: a genesis of this version has none; assemble it with this build")
	case p.EndedMs == 0:
		return errors.New("predecessor: ended_ms: is no time; assemble the terms again")
	}
	return nil
}

// codePredecessor codes it in front of a list. A genesis that has none takes no bytes for it.
func (g *Genesis) codePredecessor(c *wire.Codec) {
	if !c.Extension(g.Predecessor != nil) {
		return
	}
	if c.Decoding() {
		g.Predecessor = new(Predecessor)
	}
	g.Predecessor.Ledger.Code(c)
	g.Predecessor.Roster.Code(c)
	c.U64(&g.Predecessor.EndedMs)
}
