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

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/internal/storage/plain"
)

// Each trade of an outbox carries a mark of its reference, which only its author can read. So an outbox
// that was lost, or restored from an old backup, can read the slips that it lacks back from the ledger.
// See journal/restored-outboxes.md.

// recoveredFolder holds those slips, inside the outbox. Each is named for its mark, or for its trade if it has none.
const recoveredFolder = "recovered"

// maxUnaskedScan bounds the ledger's trades that an outbox looks through without a call of Recover. They take
// 2.8 MB, which is less than a roster of 40,000 members, so a fleet of copied profiles cannot swamp the gateways.
const maxUnaskedScan = 20_000

// Recover makes an outbox safe to use after it was lost, or restored from a backup or a disk image. It reads the
// member's trades back from the ledger, so that a retry of any of their references gets the first receipt, and
// returns how many it found. A trade that was made with no reference, or by the SDK of 8315baf, cannot be known
// by one. A new reference with the same counterparty and body as such a trade is refused with ErrReplayed.
//
// It begins at a position, or for 0 after the last trade that the outbox knows, and costs what Find does from there.
// For an outbox that was only moved, and has missed nothing, give the result of Member.End. A call that fails keeps its progress.
//
// Submit recovers by itself if it notices a restoration and the ledger has grown little
// since. If the ledger has grown more, it refuses new references with ErrBadConfig until this has been called.
func (o *Outbox) Recover(ctx context.Context, from uint64) (found int, err error) {
	stamp, _, err := o.stamp()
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
	return o.scan(ctx, cmp.Or(from, stamp.Position+1), end, true)
}

// stamp returns the outbox's stamp, and whether that was made for another key. It was if a key has been restored into a new profile.
func (o *Outbox) stamp() (s member.Stamp, foreign bool, err error) {
	s, err = member.ReadStamp(o.dir)
	if err != nil {
		return s, false, fmt.Errorf("reading the outbox: %w", err)
	}
	if s.Key != (PublicKey{}) && o.member.keysOf(s.Key) == nil {
		return member.Stamp{State: member.Restored}, true, nil
	}
	return s, false, nil
}

func (o *Outbox) writeStamp(state member.OutboxState, position uint64) error {
	return member.Stamp{State: state, Key: o.member.Address().Sign, Position: position}.Write(o.dir)
}

// advanceStamp records a receipt's position, so that a restored copy of the outbox need look only at later trades.
func (o *Outbox) advanceStamp(position uint64) {
	stamp, _, err := o.stamp()
	if err == nil && stamp.State == member.Complete && stamp.Position < position {
		_ = o.writeStamp(member.Complete, position) // an earlier position is as safe
	}
}

// catchUp returns nil once nothing suggests that the outbox lacks one of the member's references.
func (o *Outbox) catchUp(ctx context.Context) error {
	if o.catchingUp.Acquire(ctx, 1) != nil {
		return outOfTime(ctx, "before the trade was made")
	}
	defer o.catchingUp.Release(1)
	stamp, foreign, err := o.stamp()
	if err != nil || stamp.State == member.Complete {
		return err
	}
	end, err := o.member.End(ctx)
	switch {
	case err != nil:
	case end <= stamp.Position+1+o.maxScan:
		_, err = o.scan(ctx, stamp.Position+1, end, foreign)
	case stamp.State == member.ProbablyNew:
		err = o.writeStamp(member.Complete, 0)
	default:
		return code.BadConfig.Errorf("outbox: %s was copied, restored or lost, so it may not know the references of trades from position %d on, "+
			"and the trade was not sent. Run `sealed member recover`, or call Outbox.Recover. "+
			"Give it --complete if the member has made no trade under a reference that this folder lacks", o.dir, stamp.Position+1)
	}
	if err != nil {
		return fmt.Errorf("%w; the trade was not sent, because the outbox is new or restored, and must first look for the member's earlier trades", err)
	}
	return nil
}

// scan keeps a slip for each trade that the member made from a position on, and then stamps
// the outbox as complete. Trades that have no mark are left out, unless unmarkedToo is set.
func (o *Outbox) scan(ctx context.Context, from, end uint64, unmarkedToo bool) (found int, _ error) {
	m := o.member
	if err := o.writeStamp(member.Restored, from-1); err != nil {
		return 0, err
	}
	for entry, err := range m.find(ctx, from, false, (*Keys).MarkAuthored) {
		if err == nil {
			err = o.recoverSlip(ctx, entry.ID, unmarkedToo)
		}
		if err == nil {
			err = o.writeStamp(member.Restored, entry.Position)
		}
		if err != nil {
			return found, err
		}
		found++
	}
	return found, o.writeStamp(member.Complete, end-1)
}

// recoverSlip keeps a slip for a saved trade, unless that is no debt and so may be made again.
func (o *Outbox) recoverSlip(ctx context.Context, id ID, unmarkedToo bool) error {
	m := o.member
	t, err := m.Read(ctx, id)
	if errors.Is(err, code.MalformedTrade) || errors.Is(err, code.WrittenOff) {
		return nil
	} else if err != nil {
		return err
	}
	keys := m.keysOf(t.Author) // a reader can copy the author's tag into a trade of its own
	if keys == nil || t.mark == nil && !unmarkedToo {
		return nil
	}
	if m.ledger.followsRoster() && t.Roster.Number > 0 {
		roster, err := m.RosterFor(ctx, t)
		if err != nil {
			return err
		}
		parties, err := roster.Parties(t.Author, t.To, t.Roster)
		if err != nil || parties.Refusal != "" {
			return err
		}
	}
	path := o.twinPath(keys, t.To, t.Body)
	if t.mark != nil {
		path = o.markedPath(*t.mark)
	}
	if err := plain.MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	return plain.Replace(path, wire.Marshal(&slip{ID: id, Trade: o.summary(keys, id, t.To, t.Body)}))
}

// recovered returns the slip that the ledger has given for a reference, or nil. It is never the void one, if that is given.
func (o *Outbox) recovered(ctx context.Context, reference string, ord *order, void *slip) (*slip, error) {
	if err := o.catchUp(ctx); err != nil {
		return nil, undecided(err)
	}
	if _, err := os.Stat(filepath.Join(o.dir, recoveredFolder)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	s, err := o.load(o.markedPath(markOf(reference)))
	if !errors.Is(err, fs.ErrNotExist) {
		if err != nil || void != nil && s.ID == void.ID {
			return nil, err
		}
		return s, nil
	}
	var twin string
	_, _, found, _ := o.match(ord, func(keys *Keys, to Address, body []byte) bool {
		twin = o.twinPath(keys, to, body)
		s, err = o.load(twin)
		return !errors.Is(err, fs.ErrNotExist)
	})
	if !found {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return nil, code.Replayed.Errorf("trade %v has the same counterparty and body, and the outbox cannot tell whether its reference was %q. "+
		"If this is a retry, that trade stands. If it is a second trade, remove %s and submit it again", s.ID, reference, twin)
}

func markOf(reference string) share.Mark {
	name := digest.Sum(digest.OutboxName, []byte(reference))
	return share.Mark(name[:])
}

func (o *Outbox) markedPath(mark share.Mark) string {
	return filepath.Join(o.dir, recoveredFolder, hex.EncodeToString(mark[:])+slipSuffix)
}

func (o *Outbox) twinPath(keys *Keys, to Address, body []byte) string {
	return filepath.Join(o.dir, recoveredFolder, o.summary(keys, ID{}, to, body).String()+slipSuffix)
}

// keysOf returns those of the member's present or former keys that have a signing key, or nil.
func (m *Member) keysOf(signing PublicKey) *Keys {
	for _, keys := range m.allKeys() {
		if keys.Address().Sign == signing {
			return keys
		}
	}
	return nil
}

// markIn returns the mark of a trade, or nil if the member did not make it with one.
func (m *Member) markIn(t *share.Trade) *share.Mark {
	keys := m.keysOf(t.Author)
	if keys == nil {
		return nil
	}
	mark, ok := keys.MarkOf(t)
	if !ok {
		return nil
	}
	return &mark
}
