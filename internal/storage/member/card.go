package member

import (
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A Card binds one address to a member's name. It stays on the roster for ever, so
// that the member's earlier trades keep their name and nobody else gets its keys.
type Card struct {
	Name string `json:"name"`
	share.Address

	// Since is the number of the roster that admitted the card. It is 0 for the
	// first roster's cards, which hold from the decree that names that roster.
	Since uint64 `json:"since,omitzero"`
	// Until is the number of the roster that retired the card, or 0.
	Until uint64 `json:"until,omitzero"`
}

// Retired reports whether the member has left, or has replaced these keys.
func (c *Card) Retired() bool { return c.Until != 0 }

// NeverHeld reports whether the first roster lists the card as retired already. Such a card is
// from an earlier ledger, and is listed only so that its keys are not admitted again.
func (c *Card) NeverHeld() bool { return c.Until == 1 }

// Code implements wire.Value.
func (c *Card) Code(w *wire.Codec) {
	w.String(&c.Name, committee.MaxText)
	c.Address.Code(w)
	w.U64(&c.Since)
	w.U64(&c.Until)
}

// A SignedCard is what a member hands the authority. It proves that whoever asks for
// this name on this ledger holds both keys.
//
// Each holder of the authority checks the proof before it signs a roster. The roster
// leaves the proofs out, so a controller neither downloads nor checks them.
type SignedCard struct {
	Name string `json:"name"`
	share.Address
	Proof share.Possession `json:"proof"`
}

// SignCard makes the card with which a member asks for a name on a ledger.
func SignCard(ledger digest.Hash, name string, keys *share.Keys) SignedCard {
	return SignedCard{Name: name, Address: keys.Address(), Proof: keys.ProvePossession(cardClaim(ledger, name))}
}

// Verify checks the name and the proof.
func (c *SignedCard) Verify(ledger digest.Hash) error {
	if err := committee.CheckName(c.Name); err != nil {
		return fmt.Errorf("name: %w", err)
	}
	if !c.Proof.Verify(c.Address, cardClaim(ledger, c.Name)) {
		return errors.New("proof: does not show that " + c.Name + " holds both keys on this ledger; ask for a new card")
	}
	return nil
}

func cardClaim(ledger digest.Hash, name string) digest.Hash {
	return digest.Sum(digest.Card, ledger[:], []byte(name))
}
