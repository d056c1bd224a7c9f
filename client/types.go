package client

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/storage/member"
)

type (
	// A Span is the positions from First to Last, both included.
	Span = ledger.Span
	// An ID names a trade. Its text form is 40 hexadecimal digits.
	ID = share.ID
	// Keys are a member's secrets.
	Keys = share.Keys
	// An Address is a member's public keys.
	Address = share.Address
	// A PublicKey identifies a member or a gateway.
	PublicKey = sign.PublicKey

	// A Split is a draft's shares, each sealed to its dealer.
	Split = share.Split
	// A Share is one dealer's part of a trade. Its Check method takes no key.
	Share = share.Share

	// Genesis is the document that a ledger is founded with.
	Genesis = genesis.Genesis
	// A Gateway is a member's way to the ledger.
	Gateway = genesis.Gateway
	// A Roster is the authority's list of members.
	Roster = member.Roster
	// A Card is one member's name and address on a Roster.
	Card = member.Card
	// A RosterRef names the roster that was in force at a block.
	RosterRef = ledger.RosterRef
	// Parties names the members on the two sides of a trade.
	Parties = member.Parties
	// A Refusal is the stable name of a reason why a saved trade binds nobody.
	Refusal = member.Refusal

	// A Road is a way to a trade's key. Every road gives the same result.
	Road = read.Road

	// A Code is the stable name of an error.
	Code = code.Code
	// An Error is a Code with a message for people.
	Error = code.Error
)

// MaxBody is the size of the largest trade.
const MaxBody = share.MaxBody

// The reasons why a saved trade binds nobody, as far as its parties go.
const (
	UnknownAuthor       = member.UnknownAuthor
	RetiredAuthor       = member.RetiredAuthor
	UnknownCounterparty = member.UnknownCounterparty
	RetiredCounterparty = member.RetiredCounterparty
	WrongReadKey        = member.WrongReadKey
)

// The roads. Only tests and drills should need another than AnyRoad.
const (
	AnyRoad   = read.AnyRoad   // the cheapest that works
	KeyRoad   = read.KeyRoad   // by key shares, which last for one epoch and which a liar can spoil
	VaultRoad = read.VaultRoad // by the vault key
)

// The codes that callers meet.
const (
	ErrMalformed       = code.Malformed       // not well formed
	ErrTooLarge        = code.TooLarge        // the body is over MaxBody
	ErrUnauthenticated = code.Unauthenticated // the gateways refuse the member's token
	ErrReplayed        = code.Replayed        // the order's key has a different trade, whose receipt comes with the error
	ErrEnded           = code.Ended           // the order's key has a trade that binds nobody, so the order needs a new key
	ErrLostKey         = code.LostKey         // the order may have been saved with a former key that the member lacks
	ErrTooEarly        = code.TooEarly        // the order's key is dated over ten minutes ahead of the ledger
	ErrNeedsUpgrade    = code.NeedsUpgrade    // the member is from before version 4, and has not run Upgrade
	ErrOldLedger       = code.OldLedger       // the ledger runs a version before 4, in which this SDK only reads
	ErrExpiredDraft    = code.ExpiredDraft    // an earlier build's draft is not saved, and never can be
	ErrUnknownMember   = code.UnknownMember   // not on the roster
	ErrBadShare        = code.BadShare        // a share fails its commitment
	ErrBadReceipt      = code.BadReceipt      // a receipt does not prove what it says
	ErrBadCommittee    = code.BadCommittee    // the proof of a committee is forged, or contradicts the pin
	ErrStaleCommittee  = code.StaleCommittee  // the gateways know only committees older than the pin
	ErrBadConfig       = code.BadConfig       // a profile, roster or genesis is wrong
	ErrDamaged         = code.Damaged         // a file of the outbox fails its checksum, so its trade may be saved
	ErrMalformedTrade  = code.MalformedTrade  // saved, but junk, or hidden from its counterparty
	ErrNoAuditKey      = code.NoAuditKey      // the member's grant lacks the audit key of a trade that it covers
	ErrGrantExtended   = code.GrantExtended   // a new grant covers a position that Settle has gone past
	ErrWrittenOff      = code.WrittenOff      // saved, but it cannot be rebuilt, and the authority has declared it lost
	ErrUnknownID       = code.UnknownID       // no saved trade has this ID
	ErrNotAuthorized   = code.NotAuthorized   // neither a party to the trade nor covered by a grant
	ErrUnconfirmed     = code.Unconfirmed     // dealers withhold the trade, but too few to rule out a new grant
	ErrStaleEpoch      = code.StaleEpoch      // a Split is for a committee that no longer sits
	ErrStaleRoster     = code.StaleRoster     // the roster is too old to judge a trade; see Member.RosterFor
	ErrTooOld          = code.TooOld          // the ledger is proven to run a newer version of the protocol; install a newer SDK
	ErrThrottled       = code.Throttled       // every gateway says that the member sent bad shares
	ErrOverloaded      = code.Overloaded      // the gateways shed the call until its deadline
	ErrUnavailable     = code.Unavailable     // the call could not be served by its deadline
)

// CodeOf returns the code of an error, which is empty for nil.
func CodeOf(err error) Code { return code.Of(err) }

// ParseID reads the text form of an ID.
func ParseID(text string) (id ID, err error) {
	if id.UnmarshalText([]byte(text)) != nil {
		return ID{}, code.Malformed.Errorf("an ID is %d hexadecimal digits, as in a receipt's id", 2*len(id))
	}
	return id, nil
}

// NewKeys derives a member's keys from a uniformly random seed.
func NewKeys(seed [32]byte) *Keys { return share.NewKeys(seed) }

// LoadGenesis reads and checks a genesis file.
func LoadGenesis(path string) (*Genesis, error) { return genesis.Load(path) }

// LoadRoster reads a roster, and checks that the authority signed it.
func LoadRoster(path string, g *Genesis) (*Roster, error) { return member.LoadRoster(path, g) }
