package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/internal/storage/plain"
)

const (
	// recoveredFolder holds what searches have found, inside the outbox. A slip there is named for its mark, or for its trade if it has none.
	recoveredFolder = "recovered"
	// voidSuffix ends the name of a recovered slip whose trade binds nobody.
	voidSuffix = ".void"
	// unreadFolder, inside that, has an empty file for each of the member's trades that is written off, and whose mark is so unknown.
	unreadFolder = "unread"
	// forgottenFile lists the IDs of trades that have given up their references, so that no search brings those back.
	forgottenFile = "forgotten"
)

// keep records one of the member's trades that the outbox lacks.
func (o *Outbox) keep(ctx context.Context, t *Trade) error {
	return o.keepAs(ctx, t, o.ofSibling(t))
}

// keepAs is keep, for a caller that judges whether the trade is a sibling's.
func (o *Outbox) keepAs(ctx context.Context, t *Trade, ofSibling bool) error {
	m := o.member
	path, data := filepath.Join(o.dir, recoveredFolder, unreadFolder, t.ID.String()), []byte(nil)
	if !t.WrittenOff {
		binds, err := m.bindsParties(ctx, t)
		keys := m.keysOf(t.Author)
		s := &slip{ID: t.ID, Trade: o.summary(keys, t.ID, t.To, t.Body)}
		switch {
		case err != nil || t.mark == nil && !binds:
			return err
		case t.mark == nil:
			path = o.twinPath(keys, t.To, t.Body)
		case binds && ofSibling:
			if !t.ID.Undated() {
				if err := plain.Replace(o.datedPath(*t.mark, keys, t.To, t.Body), wire.Marshal(s)); err != nil {
					return err
				}
			}
			path, s.position = o.pathIn(besideFolder, *t.mark), t.Position
			if stamp, err := o.stamp(); err == nil && stamp.State != member.Complete {
				path = o.pathIn(beforeFolder, *t.mark)
			}
		case binds:
			path = o.markedPath(*t.mark)
		default:
			path = o.markedPath(*t.mark) + voidSuffix
		}
		data = wire.Marshal(s)
	}
	if err := plain.MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	err := plain.Replace(path, data)
	if err == nil && t.mark != nil && path == o.markedPath(*t.mark) {
		err = o.noteSaved(t.mark, t.ID, t.Position)
	}
	return err
}

func (m *Member) bindsParties(ctx context.Context, t *Trade) (bool, error) {
	if !m.ledger.followsRoster() || t.Roster.Number == 0 {
		return true, nil
	}
	roster, err := m.RosterFor(ctx, t)
	if err != nil {
		return false, err
	}
	parties, err := roster.Parties(t.Author, t.To, t.Roster)
	return parties.Refusal == "", err
}

// readOwn returns a trade that carries the member's tag as its author, or nil if it is junk or a placeholder, or a reader has copied that tag.
func (m *Member) readOwn(ctx context.Context, id ID) (*Trade, error) {
	t, err := m.Read(ctx, id)
	switch {
	case errors.Is(err, code.WrittenOff):
		return &Trade{Entry: Entry{ID: id}, WrittenOff: true}, nil
	case errors.Is(err, code.MalformedTrade) || err == nil && (m.keysOf(t.Author) == nil || m.isPlaceholder(t)):
		return nil, nil
	}
	return t, err
}

// Unread returns the files that stand for trades which a recovery could not read, since they are written off.
// Any reference may be theirs, so the outbox takes no new one until each trade has returned, or its file is removed.
func (o *Outbox) Unread() (paths []string, _ error) {
	dir := filepath.Join(o.dir, recoveredFolder, unreadFolder)
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, f := range files {
		if _, err := ParseID(f.Name()); err == nil {
			paths = append(paths, filepath.Join(dir, f.Name()))
		}
	}
	return paths, err
}

// readUnread recovers the written-off trades that have returned, and fails if any has not.
func (o *Outbox) readUnread(ctx context.Context) error {
	paths, err := o.Unread()
	for _, path := range paths {
		id, _ := ParseID(filepath.Base(path))
		t, err := o.member.readOwn(ctx, id)
		if t != nil && t.WrittenOff {
			return code.BadConfig.Errorf("outbox: the member's trade %v is written off, so its reference is unknown, and this trade was not sent. "+
				"Once you know from your own records that you will not retry that one, remove %s", id, path)
		} else if t != nil {
			err = o.keep(ctx, t)
		}
		if err == nil {
			err = os.RemoveAll(path)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// marked returns the slip that a search has found for a reference, and its path. One that binds comes first.
func (o *Outbox) marked(reference string) (*slip, string, error) {
	path := o.markedPath(markOf(reference))
	s, err := o.load(path)
	if errors.Is(err, fs.ErrNotExist) {
		path += voidSuffix
		s, err = o.load(path)
	}
	return s, path, err
}

// recovered returns the slip that the ledger has given for a reference, or nil. It is never the void one, if that is given.
func (o *Outbox) recovered(ctx context.Context, ord *order, void *slip) (*slip, error) {
	if !ord.offline || !o.seemsComplete() {
		if err := o.catchUp(ctx); err != nil {
			return nil, o.unanswered(err)
		}
	}
	if err := o.reviveCommon(ctx, ord); err != nil {
		return nil, undecided(err)
	}
	if err := o.checkNotEarlier(ord); err != nil && !o.Recovered(ord.Reference) {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(o.dir, recoveredFolder)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	o.respell(ord)
	s, _, err := o.marked(ord.Reference)
	if errors.Is(err, fs.ErrNotExist) {
		if err := o.readUnread(ctx); err != nil {
			return nil, undecided(err)
		}
		o.respell(ord)
		s, _, err = o.marked(ord.Reference)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, o.checkNoTwin(ctx, ord)
	case err != nil || void != nil && s.ID == void.ID:
		return nil, err
	}
	return s, nil
}

// checkNoTwin refuses an order that equals a recovered trade with no mark.
func (o *Outbox) checkNoTwin(ctx context.Context, ord *order) (err error) {
	if o.member.ledger.followsRoster() { // the roster at hand may lack the keys that such a trade names
		if _, _, err := o.member.RosterInForce(ctx); err != nil {
			return undecided(err)
		}
	}
	var twin string
	var s *slip
	_, _, found, _ := o.match(ord, func(keys *Keys, to Address, body []byte) bool {
		twin = o.twinPath(keys, to, body)
		s, err = o.load(twin)
		return !errors.Is(err, fs.ErrNotExist)
	})
	if !found {
		return nil
	} else if err != nil {
		return err
	}
	return code.Replayed.Errorf("trade %v has the same counterparty and body, and the outbox cannot tell whether its reference was %q. "+
		"If this is a retry, that trade stands. If it is a second trade, remove %s and submit it again", s.ID, ord.Reference, twin)
}

// known returns the IDs of the trades that the outbox has made and still has, or has forgotten, with the marks of the saved slips.
// What it cannot read is searched for again.
func (o *Outbox) known() map[ID]*share.Mark {
	ids := make(map[ID]*share.Mark)
	paths, _ := slipsIn(o.dir)
	for _, path := range paths {
		if s, err := o.load(path); err == nil && s.Draft == nil {
			ids[s.ID] = new(markAt(path))
		} else if err == nil {
			ids[s.ID] = nil // a sibling may have saved it
		}
	}
	forgotten, _ := os.ReadFile(filepath.Join(o.dir, forgottenFile))
	for word := range strings.FieldsSeq(string(forgotten)) {
		if id, err := ParseID(word); err == nil {
			ids[id] = nil
		}
	}
	return ids
}

// hasForgotten reports whether an outbox lists a trade as forgotten.
func hasForgotten(dir string, id ID) bool {
	f, err := os.Open(filepath.Join(dir, forgottenFile))
	if err != nil {
		return false
	}
	defer f.Close()
	want := []byte(id.String())
	for lines := bufio.NewScanner(f); lines.Scan(); {
		if bytes.Contains(lines.Bytes(), want) {
			return true
		}
	}
	return false
}

// noteForgotten must come before a trade's slip is removed or replaced.
func (o *Outbox) noteForgotten(id ID) error {
	f, err := os.OpenFile(filepath.Join(o.dir, forgottenFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprint(f, "\n", id) // the line before may be torn
	return errors.Join(err, f.Sync(), f.Close(), plain.SyncDir(o.dir))
}

func markOf(reference string) share.Mark {
	name := digest.Sum(digest.OutboxName, []byte(reference))
	return share.Mark(name[:])
}

func (o *Outbox) markedPath(mark share.Mark) string {
	return o.pathIn(recoveredFolder, mark)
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
