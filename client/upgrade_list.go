package client

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/storage/oldrefs"
)

// oldReferences is a member's list of the references that it used before version 4. Copies of a Member share one.
type oldReferences struct {
	path string // or empty, if the list lasts only as long as the process

	mu   sync.Mutex
	list *oldrefs.List // or nil
	file fs.FileInfo   // that list was read from
}

// WithOldReferences returns a copy of m that keeps the result of [Member.Upgrade] in a file. A member from [Open] has
// one in its profile. Any other must call Upgrade again after each start, unless it is given such a file.
func (m *Member) WithOldReferences(path string) *Member {
	listing := *m
	listing.old = &oldReferences{path: path}
	return &listing
}

// get returns the list, or nil if there is none. Another process may write the file at any time, so each call looks at it.
func (o *oldReferences) get() (*oldrefs.List, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.path == "" {
		return o.list, nil
	}
	file, err := os.Stat(o.path)
	if errors.Is(err, fs.ErrNotExist) {
		return o.list, nil // a list stays true when its file is removed
	} else if err != nil {
		return nil, code.BadConfig.Errorf("reading the list of old references: %v", err)
	}
	if o.file != nil && os.SameFile(file, o.file) && file.ModTime().Equal(o.file.ModTime()) {
		return o.list, nil
	}
	list, err := oldrefs.Read(o.path)
	if errors.Is(err, oldrefs.ErrDamaged) {
		return nil, code.Damaged.Errorf("%s is damaged. Restore it from a backup, or remove it and run `sealed member upgrade` again", o.path)
	} else if err != nil {
		return nil, code.BadConfig.Errorf("reading the list of old references: %v", err)
	}
	o.list, o.file = list, file
	return list, nil
}

// put makes a list the member's, durably if it has a file. It fails with
// fs.ErrExist if the list was to be the first, and another has come meanwhile.
func (o *oldReferences) put(list *oldrefs.List, first bool) (err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case first && o.list != nil:
		err = fs.ErrExist
	case o.path == "":
	case first:
		err = list.Create(o.path)
	default:
		err = list.Replace(o.path)
	}
	if err == nil {
		o.list, o.file = list, nil
	}
	return err
}

// oldList returns the member's list, or nil. It refuses one that was made for somebody else.
func (m *Member) oldList() (*oldrefs.List, error) {
	list, err := m.old.get()
	if list == nil {
		return nil, err
	}
	card, listed := m.ledger.Roster().ByKey(m.Address().Sign)
	if list.Ledger != m.ledger.verifier.Ledger() || listed && card.Name != list.Member {
		return nil, code.BadConfig.Errorf("%s belongs to another member or ledger. Remove it, and run `sealed member upgrade` again", m.old.path)
	}
	return list, nil
}

// hasUnsearchedKey reports whether the member has regained a key that was lost when its list was made. The list then lacks that key's trades.
func (m *Member) hasUnsearchedKey(list *oldrefs.List) bool {
	return slices.ContainsFunc(m.allKeys(), func(keys *Keys) bool { return slices.Contains(list.Unsearched, keys.Address().Sign) })
}

// oldTrade returns the trade that an order's key had before version 4, in any spelling. Without haveList, nothing is known of any key.
func (m *Member) oldTrade(key string) (e oldrefs.Entry, found, haveList bool, err error) {
	list, err := m.oldList()
	if list == nil || m.hasUnsearchedKey(list) {
		return e, false, false, err
	}
	e, found = list.Find(append([]string{key}, Spellings(key)...))
	return e, found, true, nil
}

// requireOldList fails for a member that earlier builds may have saved orders for, unless it has the list of those. It comes
// before any refusal of a key's text, which sends the caller to a new key. It makes no call on a ledger that was founded at version 4.
func (m *Member) requireOldList(ctx context.Context) error {
	if m.ledger.founding >= committee.KeyedVersion {
		return nil
	}
	if _, _, haveList, err := m.oldTrade(""); haveList || err != nil {
		return err
	}
	needed, err := m.NeedsUpgrade(ctx)
	if needed {
		own, _ := m.ledger.Roster().ByKey(m.Address().Sign)
		return errNeedsList(own)
	}
	return unconfirmedAsOutage(err)
}

func errNeedsList(own Card) error {
	return code.NeedsUpgrade.Errorf("%s was admitted before version %d of the protocol, so an earlier build may have saved this order; "+
		"run `sealed member upgrade` once for this profile, and repeat the order", own.Name, committee.KeyedVersion)
}

// ownKeys begins the keys that the SDK and the agent derive from an offer or a deal. Such a key never stood for two orders, and a second trade under it adds nothing.
const ownKeys = "sealed/"

// checkNotOld refuses an order whose key the list lacks, if an earlier build may have saved it all the same.
// No earlier build made dated keys, so they are how a caller says that its order is new.
func (m *Member) checkNotOld(key orderKey, to Address, body []byte) error {
	if key.dated || strings.HasPrefix(key.text, ownKeys) {
		return nil
	}
	list, err := m.oldList()
	if list == nil {
		return err
	}
	const advice = "If the order is new, give it a dated key, as `sealed key` prints"
	card, _ := m.ledger.Roster().ByKey(to.Sign)
	if equal, listed := list.Entry(oldrefs.OrderMark(card.Name, body)); listed {
		return code.LostKey.Errorf("an earlier build saved an equal order as trade %v, under a reference that is not known and may be this one. %s", equal.ID, advice)
	}
	if list.MayLack() {
		return code.LostKey.Errorf("an earlier build may have saved an order under this key, since the member's upgrade has not read all its trades. "+
			"%s. `sealed member upgrade --from 1` reads them", advice)
	}
	return nil
}
