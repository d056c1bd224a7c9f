package energy

import (
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/protocol/sale"
)

// A Kind is what settlement makes of a saved trade.
type Kind string

// The kinds. Package deal adds those that both parties sign, which alone are billed.
const (
	KindEnergy     Kind = "energy"      // a sale of energy between two members
	KindOther      Kind = "other"       // between two members, with a body of another type
	KindRefused    Kind = "refused"     // it binds nobody, and the Refusal says why
	KindMalformed  Kind = "malformed"   // its author encrypted junk
	KindWrittenOff Kind = "written_off" // it could not be rebuilt, so whether it is a debt is unknown
)

// WrongParties refuses a sale whose seller and buyer are not its author and its
// counterparty. Otherwise anyone could record a debt that the debtor cannot see.
const WrongParties client.Refusal = "wrong_parties"

// A Verdict is the one judgment of a saved trade. It depends on the ledger alone, so
// it is the same for every reader and never changes. KindWrittenOff is no judgment, and
// gives way to one if the trade is ever recovered.
type Verdict struct {
	Kind Kind
	client.Parties

	// These are set for KindEnergy alone.
	Trade         *Trade
	Seller, Buyer string
}

// Judge decides what a saved trade means. Both parties must have held their keys under
// the roster that was in force at the trade's block.
//
// Its only error is client.ErrStaleRoster, for a roster that cannot tell; the one from
// [client.Member.RosterFor] always can. So nothing that an author writes stops a reader.
//
// Only the author has signed. The other party can find the trade and dispute it, but
// the ledger does not show that it agreed. For that, see package deal.
func Judge(saved *client.Trade, roster *client.Roster) (Verdict, error) {
	if saved.WrittenOff {
		return Verdict{Kind: KindWrittenOff}, nil
	}
	if saved.Malformed {
		return Verdict{Kind: KindMalformed}, nil
	}
	parties, err := saved.Parties(roster)
	if err != nil {
		return Verdict{}, err
	}
	v, t := Verdict{Kind: KindRefused, Parties: parties}, new(Trade)
	if v.Refusal != "" {
		return v, nil
	}
	err = t.UnmarshalBinary(saved.Body)
	switch {
	case err != nil:
		v.Kind = KindOther
	case !(*sale.Trade)(t).Between(saved.Author, saved.To.Sign):
		v.Refusal = WrongParties
	case t.Seller == saved.Author:
		v.Kind, v.Trade, v.Seller, v.Buyer = KindEnergy, t, v.Author, v.To
	default:
		v.Kind, v.Trade, v.Seller, v.Buyer = KindEnergy, t, v.To, v.Author
	}
	return v, nil
}

// Open is Judge for a caller that wants only sales of energy. ErrMalformed and
// ErrUnknownMember are verdicts, after which the trade may be left out. ErrStaleRoster
// and ErrWrittenOff are not: the trade may be a good one.
func Open(saved *client.Trade, roster *client.Roster) (*Trade, error) {
	v, err := Judge(saved, roster)
	switch {
	case err != nil:
		return nil, err
	case v.Kind == KindEnergy:
		return v.Trade, nil
	case v.Kind == KindWrittenOff:
		return nil, client.ErrWrittenOff.Errorf("trade %d is lost", saved.Position)
	case v.Kind != KindRefused:
		return nil, client.ErrMalformed.Errorf("not an energy trade")
	case v.Refusal == WrongParties:
		return nil, client.ErrMalformed.Errorf("%s", v.Refusal)
	}
	return nil, client.ErrUnknownMember.Errorf("%s", v.Refusal)
}
