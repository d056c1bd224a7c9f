package member

import (
	"cmp"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A Refusal is the stable name of a reason why a saved trade binds nobody.
type Refusal string

// The refusals that concern a trade's parties, in the order in which they are tried.
const (
	UnknownAuthor       Refusal = "unknown_author"       // the author's key had not been admitted
	RetiredAuthor       Refusal = "retired_author"       // the author's key had been retired
	UnknownCounterparty Refusal = "unknown_counterparty" // the counterparty's signing key had not been admitted
	RetiredCounterparty Refusal = "retired_counterparty" // the counterparty's keys had been retired
	WrongReadKey        Refusal = "wrong_read_key"       // a read key is not on its party's card, so that party cannot find the trade
)

// Parties names the members on the two sides of a trade. A side that is not
// proven has no name, and then Refusal says why.
type Parties struct {
	Author, To string
	Refusal    Refusal
}

// Ref returns how decrees and block headers name the roster.
func (r *Roster) Ref() ledger.RosterRef {
	return ledger.RosterRef{Number: r.Number, Digest: r.Digest()}
}

// Is reports whether r is verified, and is the very roster that a block names. Unlike Ref, it hashes nothing.
func (r *Roster) Is(named ledger.RosterRef) bool { return r.Covers(named) && r.Number == named.Number }

// Includes reports whether r is another verified roster, or descends from it.
func (r *Roster) Includes(other *Roster) bool {
	return r.Covers(ledger.RosterRef{Number: other.Number, Digest: other.digest})
}

// Covers reports whether r is verified and tells who held which keys under a roster
// that a block names. It must be that very roster, or descend from it and so keep all
// its cards. Under number 0 nobody held any key, which every roster can tell.
func (r *Roster) Covers(inForce ledger.RosterRef) bool {
	if !r.verified() {
		return false
	}
	switch n := inForce.Number; {
	case n == 0:
		return true
	case n == r.Number:
		return r.digest == inForce.Digest
	default:
		return n < r.Number && n <= uint64(len(r.Earlier)) && r.Earlier[n-1] == inForce.Digest
	}
}

// Verdict judges a trade's author and counterparty by the roster that was in force
// at the trade's block. Every roster that covers that one gives the same answer, and
// any other gives the error StaleRoster. A trade from before version 4 names no read key for its
// author, so from.Read is zero, which no reader accepts in a later trade.
func (r *Roster) Verdict(from, to share.Address, inForce ledger.RosterRef) (Parties, error) {
	if !r.Covers(inForce) {
		return Parties{}, code.StaleRoster.Errorf("the trade was saved under the ledger's roster %d; get that roster or a later one", max(inForce.Number, 1))
	}
	author, authorRefusal := r.holder(from.Sign, inForce.Number, UnknownAuthor, RetiredAuthor)
	counterparty, refusal := r.holder(to.Sign, inForce.Number, UnknownCounterparty, RetiredCounterparty)
	if refusal == "" && counterparty.Address != to {
		counterparty, refusal = Card{}, WrongReadKey
	}
	namesReadKey := from.Read != group.Encoded{}
	switch {
	case authorRefusal != "":
		refusal = authorRefusal
	case namesReadKey && author.Address != from:
		author, refusal = Card{}, cmp.Or(refusal, WrongReadKey)
	}
	return Parties{Author: author.Name, To: counterparty.Name, Refusal: refusal}, nil
}

// holder returns the card with this key if it held under the roster of this number,
// and otherwise one of the two refusals.
func (r *Roster) holder(key sign.PublicKey, number uint64, unknown, retired Refusal) (Card, Refusal) {
	card, listed := r.ByKey(key)
	switch {
	case !listed || number == 0 || card.Since > number:
		return Card{}, unknown
	case card.Retired() && card.Until <= number:
		return Card{}, retired
	}
	return card, ""
}
