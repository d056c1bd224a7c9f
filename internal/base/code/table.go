package code

// A trait is one thing that an error's code tells whoever gets it.
type trait uint8

const (
	final         trait = 1 << iota // see Final
	refuses                         // see Refuses
	unsaved                         // see ShowsUnsaved
	blocks                          // see Blocks
	needsSetup                      // see NeedsSetup
	anotherOffice                   // see CallsForAnotherOffice
	lastsAtOffice                   // see LastsAtOffice
)

// traits is the one table of what codes mean for an order and for the choice of an office. A code that it
// lacks says only that the call has failed, and may be repeated. docs/clients.md has the same for people.
var traits = map[Code]trait{
	Replayed:     final,
	Ended:        final | unsaved,
	WrittenOff:   final,
	ExpiredDraft: final | unsaved,
	ExpiredOffer: final | refuses | unsaved,

	Malformed:     refuses | unsaved | lastsAtOffice,
	TooLarge:      refuses | unsaved,
	TooEarly:      refuses | unsaved,
	BadOffer:      refuses | unsaved,
	ForeignOffer:  refuses | unsaved,
	UnknownMember: refuses | unsaved | needsSetup | anotherOffice | lastsAtOffice,
	LostKey:       refuses,

	BadConfig:    blocks | needsSetup | anotherOffice | lastsAtOffice,
	Damaged:      blocks | needsSetup | anotherOffice,
	NeedsUpgrade: blocks | needsSetup,
	TooOld:       blocks | needsSetup | lastsAtOffice,
	OldLedger:    needsSetup,

	Unavailable:     anotherOffice,
	Unconfirmed:     anotherOffice,
	Overloaded:      anotherOffice,
	Unauthenticated: anotherOffice,
	BadInbox:        lastsAtOffice,
	ExpiredCursor:   lastsAtOffice,
}

func (c Code) has(t trait) bool { return traits[c]&t != 0 }

// Final reports whether the code settles an order, so that no repeat gets another answer.
func (c Code) Final() bool { return c.has(final) }

// Refuses reports whether no wait for the ledger would save the order. Such an order is not kept in an outbox, or it
// would be saved months later, when a name is admitted or a date comes, and its owner has long traded by other means.
func (c Code) Refuses() bool { return c.has(refuses) }

// ShowsUnsaved reports whether an order that an outbox has given up with this code is known to have no effect.
func (c Code) ShowsUnsaved() bool { return c.has(unsaved) }

// Blocks reports whether the profile can save nothing until somebody mends it.
func (c Code) Blocks() bool { return c.has(blocks) }

// NeedsSetup is Blocks, but also holds while the member's key is not admitted, or the ledger is not upgraded.
func (c Code) NeedsSetup() bool { return c.has(needsSetup) }

// CallsForAnotherOffice reports whether the error may be that of one office, and not of the request.
func (c Code) CallsForAnotherOffice() bool { return c.has(anotherOffice) }

// LastsAtOffice reports whether a watch would get the same error if it tried that office again.
func (c Code) LastsAtOffice() bool { return c.has(lastsAtOffice) }
