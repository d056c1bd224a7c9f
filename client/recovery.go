package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/storage/member"
)

// Each trade of an outbox carries a mark of its reference, which only its author can read. So an outbox
// that was lost, or restored from an old backup, can read the slips that it lacks back from the ledger.
// See journal/restored-outboxes.md.
const (
	// maxUnaskedScan bounds the ledger's trades that an outbox looks through without a call of Recover. They take
	// 2.8 MB, which is less than a roster of 40,000 members, so a fleet of copied profiles cannot swamp the gateways.
	maxUnaskedScan = 20_000

	// fleetCheck bounds the trades that all members together look through to check outboxes that seem complete,
	// since a power cut starts them all at once. Among 40,000 that is 140 KB each.
	fleetCheck = 40_000_000
	// maxCheckTime bounds what that check delays a trade by, as on a narrow link, or while an archive is down.
	maxCheckTime = 2 * time.Second
)

// Recover makes an outbox safe to use after it was lost, or restored from a backup or a disk image. It reads the
// member's trades back from the ledger, so that a retry of any of their references gets the first receipt, and
// returns how many the outbox had no slip of its own for. A trade that was made with no reference, or by the SDK of 8315baf,
// cannot be known by one. A new reference with the same counterparty and body as such a trade is refused with ErrReplayed.
// See Unread for trades that are written off.
//
// It begins at a position, or for 0 after the latest receipt that the outbox has, and costs what Find does from there.
// For an outbox that was only moved, and has missed nothing, give the result of Member.End. A call that fails keeps its progress.
//
// Submit recovers by itself if the ledger has grown little since a restoration. If it notices
// one, and the ledger has grown more, it refuses new references with ErrBadConfig until this has been called.
func (o *Outbox) Recover(ctx context.Context, from uint64) (found int, err error) {
	stamp, err := o.stamp()
	if err != nil {
		return 0, err
	}
	end, err := o.member.End(ctx)
	if err != nil {
		return 0, err
	}
	if from > end {
		return 0, code.BadConfig.Errorf("from: is %d, but the ledger has only %d trades", from, end-1)
	}
	if stamp.Tidied { // it may be a snapshot of such a folder, whose stamp has moved on
		stamp.Position = 0
	}
	intact := from == 0 && stamp.State == member.Complete && !stamp.Tidied
	return o.scan(ctx, cmp.Or(from, stamp.Position+1), end, intact, from == 0)
}

// noStamp is what is read in a folder that 8315baf left, or that the caller has made.
var noStamp = member.Stamp{State: member.Complete}

// stamp returns the outbox's stamp. One that was made for another key shows that a key has been restored into a new profile.
func (o *Outbox) stamp() (member.Stamp, error) {
	o.stamping.Lock()
	defer o.stamping.Unlock()
	return o.stampLocked()
}

func (o *Outbox) stampLocked() (member.Stamp, error) {
	s, err := member.ReadStamp(o.dir)
	if err != nil {
		return s, fmt.Errorf("reading the outbox: %w", err)
	}
	if s.Key != (PublicKey{}) && o.member.keysOf(s.Key) == nil {
		return member.Stamp{State: member.Restored}, nil
	}
	if s != noStamp {
		o.stamped = true
	} else if o.stamped { // the folder has been emptied since
		return member.Stamp{State: member.Restored}, nil
	} else {
		o.checked.Store(true) // nothing says where a check would begin
	}
	return s, nil
}

func (o *Outbox) writeStamp(s member.Stamp) error {
	o.stamping.Lock()
	defer o.stamping.Unlock()
	return o.writeStampLocked(s)
}

func (o *Outbox) writeStampLocked(s member.Stamp) error {
	s.Key = o.member.Address().Sign
	err := s.Write(o.dir)
	o.stamped = o.stamped || err == nil
	return err
}

// seemsComplete reports whether nothing in the folder suggests that it lacks a slip.
func (o *Outbox) seemsComplete() bool {
	stamp, err := o.stamp()
	unread, unlisted := o.Unread()
	return err == nil && unlisted == nil && stamp.State == member.Complete && len(unread) == 0
}

// advanceStamp records a receipt's position, so that a restored copy of the outbox need look only at later trades.
func (o *Outbox) advanceStamp(position uint64) {
	o.stamping.Lock()
	defer o.stamping.Unlock()
	stamp, err := o.stampLocked()
	if err == nil && o.checked.Load() && stamp.State == member.Complete && stamp.Position < position {
		stamp.Position = position
		_ = o.writeStampLocked(stamp) // an earlier position is as safe
	}
}

// catchUp returns nil once nothing suggests that the outbox lacks one of the member's references.
func (o *Outbox) catchUp(ctx context.Context) error {
	if stamp, err := o.stamp(); err != nil || stamp.State == member.Complete && o.checked.Load() {
		return err
	}
	if o.catchingUp.Acquire(ctx, 1) != nil {
		return outOfTime(ctx, "before the trade was made")
	}
	defer o.catchingUp.Release(1)
	stamp, err := o.stamp()
	if err != nil || stamp.State == member.Complete && o.checked.Load() {
		return err
	}
	tip, err := o.member.freshTip(ctx)
	if err == nil && stamp.State != member.Restored {
		stamp.State, err = o.check(ctx, stamp, tip.End())
	}
	switch {
	case err != nil || stamp.State == member.Complete:
	case tip.End() <= stamp.Position+1+o.maxScan:
		_, err = o.scan(ctx, stamp.Position+1, tip.End(), false, false)
	default:
		return code.BadConfig.Errorf("outbox: %s was copied, restored or lost, so it may not know the references of trades from position %d on, "+
			"and the trade was not sent. Run `sealed member recover`, or call Outbox.Recover. "+
			"Give it --complete if the member has made no trade under a reference that this folder lacks", o.dir, stamp.Position+1)
	}
	if err != nil {
		return fmt.Errorf("%w; this call sent nothing, because the outbox must first look for trades that it may have missed", err)
	}
	o.checked.Store(true)
	return nil
}

// check looks for the marked trades that an outbox lacks though it shows no sign of that, as after a disk image. It proves
// nothing, since it ends with its budget. An equal order is safe by its ID, and this lets the outbox refuse another body too.
// An earlier build's trades have random IDs, so only a whole search keeps those from being repeated. For a new folder it then returns Restored.
func (o *Outbox) check(ctx context.Context, stamp member.Stamp, end uint64) (member.OutboxState, error) {
	limit := o.maxScan
	if r := o.member.ledger.Roster(); r != nil && stamp.State != member.ProbablyNew {
		limit = min(limit, fleetCheck/uint64(max(r.Members(), 1)))
	}
	next := member.Stamp{State: member.Complete, Key: stamp.Key, Position: stamp.Position}
	if end > stamp.Position+1 && end <= stamp.Position+1+limit {
		whole := stamp.State == member.ProbablyNew // it may stand in for a lost folder, and is searched only once
		err := o.keepMissed(ctx, stamp, whole)
		if err == errDated && !whole {
			whole = true
			err = o.keepMissed(ctx, stamp, whole)
		}
		switch {
		case err == errDated:
			return member.Restored, nil
		case err == nil:
			next.Position = end - 1
		case whole:
			return stamp.State, err
		}
	}
	if stamp.State == member.ProbablyNew {
		if member.IsProfilesOutbox(o.dir) { // that is made with a stamp, so it has been lost
			if err := o.adoptAll(true); err != nil {
				return stamp.State, err
			}
		}
		return member.Complete, o.writeStamp(next)
	}
	o.noteSearched(stamp.State, next.Position)
	return member.Complete, nil
}

// noteSearched moves the stamp on, unless another process has changed its state.
func (o *Outbox) noteSearched(state member.OutboxState, position uint64) {
	if now, err := o.stamp(); err == nil && now.State == state && (now.Position < position || now.Tidied) {
		_ = o.writeStamp(member.Stamp{State: state, Position: position}) // an earlier position is as safe
	}
}

var errDated = errors.New("the trade has a random ID")

// keepMissed is the search of check. A whole one has no time limit of its own, and keeps its progress.
func (o *Outbox) keepMissed(ctx context.Context, stamp member.Stamp, whole bool) error {
	if !whole {
		var cancel context.CancelFunc
		ctx, cancel = withinHalf(ctx, o.checkTime)
		defer cancel()
	}
	established := stamp.State == member.Complete
	return o.eachUnknown(ctx, stamp.Position+1, func(t *Trade) error {
		dated := !t.ID.Undated()
		switch {
		case t.mark == nil || o.lists(*t.mark, t.ID):
			return nil
		case dated && !(whole && established):
			return errDated
		case established && o.ofSibling(t): // a void one must not take this outbox's reference
			if binds, err := o.member.bindsParties(ctx, t); !binds {
				return err
			}
		}
		// An earlier build named no outbox in its trades, and listed no deleted slips, so such a trade shows no rollback.
		if err := o.keepAs(ctx, t, dated || o.ofSibling(t)); err != nil || !whole {
			return err
		}
		o.noteSearched(stamp.State, t.Position)
		return nil
	})
}

// withinHalf is context.WithTimeout, but leaves the caller half of its time.
func withinHalf(ctx context.Context, wait time.Duration) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)/2)
	}
	return context.WithTimeout(ctx, wait)
}

// eachUnknown visits the trades from a position on that the member has made, and that the outbox does not know as its own.
func (o *Outbox) eachUnknown(ctx context.Context, from uint64, visit func(*Trade) error) error {
	m, known := o.member, sync.OnceValue(o.known)
	for entry, err := range m.find(ctx, from, false, (*Keys).MarkAuthored) {
		if err != nil {
			return err
		}
		if mark, ok := known()[entry.ID]; ok {
			if mark != nil && !o.lists(*mark, entry.ID) { // the stamp is older than the slip
				if err := o.noteSaved(mark, entry.ID, entry.Position); err != nil {
					return err
				}
			}
			continue
		}
		t, err := m.readOwn(ctx, entry.ID)
		if t != nil && !o.madeMeanwhile(t) {
			t.Entry = entry
			err = visit(t)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// madeMeanwhile reports whether another process has made or forgotten a trade in this folder during the search. A slip's name begins with its mark.
func (o *Outbox) madeMeanwhile(t *Trade) bool {
	if t.mark == nil {
		return false
	}
	names, _ := fs.Glob(os.DirFS(o.dir), hex.EncodeToString(t.mark[:])+"*"+slipSuffix)
	kept := slices.ContainsFunc(names, func(name string) bool {
		s, err := o.load(filepath.Join(o.dir, name))
		return err == nil && s.ID == t.ID
	})
	return kept || hasForgotten(o.dir, t.ID) // after the slips, since a trade is listed before its slip goes
}

// scan keeps every trade that the member made from a position on, and then stamps the outbox as complete.
// If the folder is intact, and so is no copy that could have missed a slip, one that is gone was deleted and stays so.
// The siblings' trades that it finds are adopted, and with adoptKnown also those that were found before.
func (o *Outbox) scan(ctx context.Context, from, end uint64, intact, adoptKnown bool) (found int, _ error) {
	err := o.writeStamp(member.Stamp{State: member.Restored, Position: from - 1})
	if err == nil {
		err = o.uses.Add(member.Use{Mark: recoveryMark, Salt: randomSalt()})
	}
	if err != nil {
		return 0, err
	}
	err = o.eachUnknown(ctx, from, func(t *Trade) error {
		if intact && t.mark != nil && o.lists(*t.mark, t.ID) {
			return nil
		}
		if err := o.keep(ctx, t); err != nil {
			return err
		}
		found++
		return o.writeStamp(member.Stamp{State: member.Restored, Position: t.Position})
	})
	if err == nil {
		err = o.adoptAll(adoptKnown)
	}
	if err != nil {
		return found, err
	}
	return found, o.writeStamp(member.Stamp{State: member.Complete, Position: end - 1})
}
