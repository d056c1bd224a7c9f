// Package code gives every refusal a stable name that programs can branch on.
package code

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"tidewater.example/sealed/internal/base/wire"
)

// A Code is the stable name of a refusal. It is an error, so that
// errors.Is(err, code.UnknownID) works.
type Code string

const (
	Malformed       Code = "malformed"       // not a well-formed message
	TooLarge        Code = "too_large"       // over a size limit
	Unauthenticated Code = "unauthenticated" // the sender is not who may send this
	Replayed        Code = "replayed"        // already seen, or meant for another time
	Ended           Code = "ended"           // an order's key has a trade that binds nobody, and will never have another
	LostKey         Code = "lost_key"        // an order may have been saved with a member's former key, which the profile lacks
	TooEarly        Code = "too_early"       // an order's key is dated too far ahead of the ledger
	NeedsUpgrade    Code = "needs_upgrade"   // a member from before version 4 lacks its list of old references
	OldLedger       Code = "old_ledger"      // the ledger runs a version of the protocol in which this build saves nothing
	ExpiredDraft    Code = "expired_draft"   // a draft of an earlier build is not saved, and never can be
	BadShare        Code = "bad_share"       // a share or proof fails its commitment
	BadBatch        Code = "bad_batch"       // a batch, column or certificate fails its checks
	BadBlock        Code = "bad_block"       // a block or its seal fails its checks
	BadCommittee    Code = "bad_committee"   // the proof of a committee fails its checks
	BadNote         Code = "bad_note"        // a handover message or decree fails its checks
	ExpiredDecree   Code = "expired_decree"  // a decree's expiry has passed
	ForeignDecree   Code = "foreign_decree"  // a decree was made for another ledger, or another history of decrees
	BadReceipt      Code = "bad_receipt"     // a receipt does not prove what it says
	BadDisclosure   Code = "bad_disclosure"  // a disclosure does not prove a trade
	BadOffer        Code = "bad_offer"       // an offer is damaged or altered, or its key is not its maker's
	ExpiredOffer    Code = "expired_offer"   // an offer's deadline has passed
	ForeignOffer    Code = "foreign_offer"   // an offer is meant for another member or ledger
	BadInbox        Code = "bad_inbox"       // the ledger contradicts a page of an office's inbox
	ExpiredCursor   Code = "expired_cursor"  // an office no longer keeps the proof of a trade after a watch's cursor
	BadConfig       Code = "bad_config"      // a flag, file or key is wrong
	Damaged         Code = "damaged"         // one of a member's own files fails its checksum, so its trade is in doubt
	MalformedTrade  Code = "malformed_trade" // saved, but its author did not make it by the rules
	WrittenOff      Code = "written_off"     // saved, but it cannot be rebuilt, and the authority has declared it lost
	UnknownID       Code = "unknown_id"      // no saved trade has this ID
	UnknownMember   Code = "unknown_member"  // not on the roster
	NotAuthorized   Code = "not_authorized"  // neither a reader of the trade nor covered by a grant
	NoAuditKey      Code = "no_audit_key"    // a grant covers the trade, but carries no good copy of the audit key of its epoch
	Unconfirmed     Code = "unconfirmed"     // too few dealers answer to rule out a new grant or a later block
	GrantExtended   Code = "grant_extended"  // a new grant covers a position that a stream has gone past
	StaleEpoch      Code = "stale_epoch"     // made for a committee that no longer sits
	StaleCommittee  Code = "stale_committee" // a committee is genuine, but older than the one that the client is pinned to
	StaleRoster     Code = "stale_roster"    // the roster at hand is too old to judge a trade
	TooOld          Code = "too_old"         // the ledger is proven to run a version of the protocol that this build lacks
	Throttled       Code = "throttled"       // the member sent bad shares
	Overloaded      Code = "overloaded"      // try again after the given time
	NoRoom          Code = "no_room"         // a dealer's disk is nearly full; a gateway tells its members Unavailable
	Unavailable     Code = "unavailable"     // cannot be served here or now
	Internal        Code = "internal"        // anything else
)

func (c Code) Error() string { return string(c) }

// An Error is a Code with a message for people. It never holds a secret.
type Error struct {
	Code       Code
	Message    string
	RetryAfter time.Duration // zero unless waiting will help
}

// Errorf returns an Error with this code.
func (c Code) Errorf(format string, args ...any) error {
	return &Error{Code: c, Message: fmt.Sprintf(format, args...)}
}

// After returns an Error that asks the caller to come back later.
func (c Code) After(wait time.Duration, format string, args ...any) error {
	return &Error{Code: c, Message: fmt.Sprintf(format, args...), RetryAfter: wait}
}

// Received returns the Error that another process sent, made safe to show. TooOld and NoAuditKey become
// Unavailable, because they stop whoever sees them, and so must never rest on another's word.
func Received(code, message string, wait time.Duration) error {
	if c := Code(Sanitize(code)); c == TooOld || c == NoAuditKey {
		code = string(Unavailable)
	}
	return &Error{Code: Code(Sanitize(code)), Message: Sanitize(message), RetryAfter: wait}
}

// maxText bounds the characters that Sanitize keeps.
const maxText = 512

// Sanitize makes text from another process safe for a terminal or a log. It shortens
// the text, and puts a question mark for each character that could move the cursor,
// begin a new line or reorder what is shown. Call it where the text arrives.
func Sanitize(text string) string {
	printable := func(c rune) rune {
		if unicode.IsPrint(c) {
			return c
		}
		return '?'
	}
	return strings.Map(printable, fmt.Sprintf("%.*s", maxText, text))
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }
func (e *Error) Unwrap() error { return e.Code }

// Of returns the code of err, which is empty for nil.
func Of(err error) Code {
	if err == nil {
		return ""
	}
	if c, ok := errors.AsType[Code](err); ok {
		return c
	}
	if errors.Is(err, wire.ErrMalformed) {
		return Malformed
	}
	return Internal
}
