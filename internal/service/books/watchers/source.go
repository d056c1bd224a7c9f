// Package watchers serves the streams on which members watch their inboxes. Package officeapi has their frames.
//
// A stream is a cursor that moves through the office's committed trades. What lies before the cursor's next step comes
// from the database, a page at a time, or from the latest commits, which a [Server] keeps at hand for each watcher up to
// a bound. Both give the same entries, so a watcher that falls behind loses nothing, and nobody waits for it.
//
// A Server needs only a [Source] and the folder of proofs. So when one process has no more files to open, a [Pool]
// starts another with a Server of its own, hands it connections, and is its Source over a socket.
package watchers

import (
	"context"
	"time"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/push"
)

// A Source is an office's books, and its view of the ledger. It is safe for concurrent use.
type Source interface {
	// Next waits for the news after the one with a number, and gives it with all that has followed, so that a caller whose
	// calls take long does not fall behind. If it keeps that no longer, or the number is zero, it gives only its latest.
	Next(ctx context.Context, after uint64) ([]*News, error)
	// Admit names the member that holds a key under the roster which a quorum of dealers says is in force during the call.
	Admit(ctx context.Context, key sign.PublicKey) (Admission, error)
	// Page returns the first of a member's entries in a span, as of the span's end, which must have been in the news.
	Page(ctx context.Context, span Span) (Page, error)
	// Returned gives a member's entries up to a cursor that some office may have lacked when it gave that cursor out.
	// The span's After is the cursor, and its Through, which must have been in the news, is no less.
	Returned(ctx context.Context, span Span) ([]*Entry, error)
	// Handover returns the way to an epoch that has begun.
	Handover(ctx context.Context, epoch uint64) (push.Handover, error)
	// WantTime asks for a block that is dated so late, and does not wait for it.
	WantTime(timeMs uint64)
	// Missed reports that the files lack a proof which they should have, and does not wait for the cure.
	Missed(position uint64)
}

// An Entry is a trade that names a member. Many watchers share it, so nobody may change it.
type Entry struct {
	Position, TimeMs     uint64
	ID                   share.ID
	Repeats, EndedBy     uint64
	Revision, AmountWh   uint64 // see officeapi.Standing
	Void, Pending        bool
	Recovered            bool   // see officeapi.Standing
	Author, Counterparty string // either may be empty

	// Amends, unless nil, is an earlier trade of the counterparty's, whose deal the trade at Position has ended or adjusted. That trade is not
	// the counterparty's, so this entry has nothing else, and follows that trade's own.
	Amends *Entry
}

// News is what has happened since the news before it. There is some every second, even if nothing has.
type News struct {
	Number uint64 // rises by one, from 1
	Horizon
	Entries  []*Entry         // after the last news's Through, in order
	Returned []*Entry         // that were written off then, and are recovered now
	Retired  []sign.PublicKey // by the rosters after the last news's
}

// A Horizon is how far an office has come.
type Horizon struct {
	Through uint64           // the position of the last trade
	TimeMs  uint64           // no trade after Through is in a block dated earlier
	Epoch   uint64           // nor in an earlier epoch
	Roster  ledger.RosterRef // no trade up to Through is under a later one
	Stale   time.Duration    // since the office last knew that it had the whole ledger

	Losses []officeapi.Loss // up to Through; many share it, so nobody may change it

	ProofsFromMs uint64 // the proofs of earlier trades have expired

	advancing bool // see officeapi.Pong; a Server sets it in each view that it sends by
}

// An Admission is a caller's place on the roster.
type Admission struct {
	Member string
	Roster uint64 // its number
}

// A Span is a member's trades after one position, and up to another.
type Span struct {
	Member         string
	After, Through uint64
}

// A Page is all of a span's entries up to Through, which lies after the span's start.
type Page struct {
	Entries []*Entry
	Through uint64
}
