package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/storage/oldrefs"
)

// UpgradeOptions adjust [Member.Upgrade]. With the zero value it takes nobody's word for anything.
type UpgradeOptions struct {
	// Outboxes are the folders of the member's outboxes from earlier builds, besides those that its profile knows.
	Outboxes []string

	// From is the position at which the search begins. Earlier trades are then known only by their slips, and one may be lost.
	// So from then on a key with no time that the list lacks is refused with ErrLostKey, and new orders need dated keys.
	//
	// That spares 140 bytes of download for each earlier trade of the ledger. It is off because of that
	// refusal. Set it if the ledger is too long to search. See journal/member-upgrade.md.
	From uint64

	// The next three let an upgrade finish that would otherwise refuse. They are off because each gives up, for some references,
	// the promise that a repeat gets its first receipt. Set one once you have checked what the refusal names. See journal/member-upgrade.md.

	// AcceptReused goes on though a reference stood for several orders. It then names the latest that was saved, for ever.
	AcceptReused bool
	// AcceptWrittenOff goes on though trades of the member are written off. Unless slips name them all, new orders need dated keys.
	AcceptWrittenOff bool
	// AcceptDamaged goes on though slips are damaged whose trades the search has not found. Their references count as new.
	AcceptDamaged bool

	// Progress, unless nil, is told now and then which position the search has reached, and where the ledger ends.
	Progress func(position, end uint64)
}

// An UpgradeReport says what [Member.Upgrade] has found.
type UpgradeReport struct {
	Searched   bool // this call made the list; otherwise the member had one, or needs none
	References int  // in the list

	// Unsent are the orders that an earlier build had begun, and that were never saved. Nothing sends
	// them by itself, so submit each again under its reference. Doing that twice is safe.
	Unsent []UnsentOrder
	// LostKeys are the member's earlier cards whose secret keys it lacks. Only slips name their trades.
	LostKeys []PublicKey

	// Unnamed counts the trades that the search found with no reference. Either they were saved without one, or
	// release 0.1.0 saved them and their slips are lost. ForeignSlips counts slips of another member or ledger.
	Unnamed, ForeignSlips int
}

// An UnsentOrder is a draft in an earlier build's outbox. That kept only a hash of its reference.
type UnsentOrder struct {
	Slip string `json:"slip"` // the draft's file
	To   string `json:"to"`   // the counterparty's name, or empty if it has none
	Body []byte `json:"data"`

	// Taken says that the reference belongs to another trade, so that this order needs a new key if it is still wanted.
	Taken bool `json:"taken"`
}

// Upgrade is the one step that a member from before version 4 of the protocol takes before it saves again. It searches the
// ledger for the member's earlier trades, adds those that its old outboxes name, and writes the list of old references.
// From then on a repeat of such a reference gets its first receipt. Back the list up with the member's key.
//
// It fails with ErrOldLedger until the ledger has version 4. It fails with ErrNeedsUpgrade if it has found something that only
// the member's owner can judge, and the message names the option to set. After any other error, call it again:
// it keeps its progress, even if the process is killed. Any number of processes may call it at once.
//
// A member that has its list, or needs none, returns at once. The list is made again, and loses nothing, if the
// options name outboxes or an earlier From, or if the member has regained a key that it had lost.
func (m *Member) Upgrade(ctx context.Context, options UpgradeOptions) (*UpgradeReport, error) {
	for {
		report, err := m.upgrade(ctx, options)
		if !errors.Is(err, errListCame) {
			return report, err
		}
	}
}

// errListCame ends an upgrade during which another has written the first list.
var errListCame = errors.New("the list of old references was written meanwhile")

func (m *Member) upgrade(ctx context.Context, options UpgradeOptions) (*UpgradeReport, error) {
	before, err := m.oldList()
	if err != nil {
		return nil, err
	}
	if before != nil && !m.mayFindMore(before, options) {
		return m.reportAgain(before)
	}
	list, end, err := m.newOldList(ctx, options.From)
	if err != nil {
		return nil, err
	}
	if before != nil && options.From == 0 {
		list.From = before.From
	}
	if before == nil {
		if needed, err := m.NeedsUpgrade(ctx); err != nil {
			return nil, err
		} else if !needed {
			return m.reportUnneeded()
		}
	}
	slips, through, err := m.oldSlips(options.Outboxes)
	if err != nil {
		return nil, err
	}
	evidence := oldrefs.Evidence{Slips: slices.Clone(slips), Through: through, Before: before}
	if before != nil { // the slips that it was made from may be gone
		for _, e := range before.References() {
			slips = append(slips, oldrefs.Slip{Path: m.old.path, Mark: &e.Mark, ID: e.ID})
		}
	}
	slips, strangers := m.withoutStrangers(slips, list.Member)

	search := m.newOldSearch(list, func(position uint64) {
		if options.Progress != nil {
			options.Progress(min(position, end), end)
		}
	})
	outcome, err := search.run(ctx, slips)
	if err != nil {
		return nil, err
	}
	if err := needsWord(outcome, options); err != nil {
		return nil, err
	}

	list.Entries = oldrefs.WithDoubts(outcome, search.sorted(), evidence)
	for _, s := range outcome.Unsent {
		list.Unsent = append(list.Unsent, s.ID)
	}
	if err := m.old.put(list, before == nil); errors.Is(err, fs.ErrExist) {
		return nil, errListCame
	} else if err != nil {
		return nil, code.BadConfig.Errorf("writing the list of old references: %v", err)
	}
	search.discard()
	report := m.reportOn(list, outcome.Unsent)
	report.Searched, report.Unnamed, report.ForeignSlips = true, outcome.Unnamed, outcome.Foreign+strangers
	return report, nil
}

// mayFindMore reports whether a search with these options could add to a list.
func (m *Member) mayFindMore(list *oldrefs.List, options UpgradeOptions) bool {
	searchesEarlier := options.From > 0 && options.From < list.From
	return searchesEarlier || options.From == 1 && list.MayLack() || len(options.Outboxes) > 0 || m.hasUnsearchedKey(list)
}

// newOldList proves that the ledger has version 4, so that no old reference can get another trade.
// It returns the member's list with no entries yet, and the ledger's end.
func (m *Member) newOldList(ctx context.Context, from uint64) (_ *oldrefs.List, end uint64, _ error) {
	b, err := m.provenBasis(ctx)
	if err != nil {
		return nil, 0, err
	}
	card, err := mayOrder(b, m.Address(), orderKey{})
	if err != nil {
		return nil, 0, err
	}
	end = b.header.End()
	if from > end {
		return nil, 0, code.BadConfig.Errorf("from: is %d, but the ledger has only %d trades", from, end-1)
	}
	list := &oldrefs.List{Ledger: m.ledger.verifier.Ledger(), Member: card.Name, From: max(from, 1)}
	for _, earlier := range b.roster.CardsBefore(card) {
		if m.keysOf(earlier.Sign) == nil {
			list.Unsearched = append(list.Unsearched, earlier.Sign)
		}
	}
	return list, end, nil
}

// oldSlips reads the outboxes that the profile knows, and those that are given. Through is as in oldrefs.Evidence.
func (m *Member) oldSlips(given []string) (slips []oldrefs.Slip, through uint64, err error) {
	var dirs []string
	if m.profile != "" {
		if dirs, err = oldrefs.Outboxes(m.profile); err != nil {
			return nil, 0, code.BadConfig.Errorf("listing the profile's outboxes: %v", err)
		}
	}
	for _, dir := range given {
		if info, err := os.Stat(dir); err != nil || !info.IsDir() {
			return nil, 0, code.BadConfig.Errorf("outbox: %s is not a folder; give the folder that an earlier build kept its slips in", dir)
		}
	}
	seen := make(map[string]bool)
	for _, dir := range append(dirs, given...) {
		if abs, err := filepath.Abs(dir); err == nil && seen[abs] {
			continue
		} else if err == nil {
			seen[abs] = true
		}
		more, err := oldrefs.ReadSlips(dir)
		if err != nil {
			return nil, 0, code.BadConfig.Errorf("reading an old outbox: %v", err)
		}
		slips, through = append(slips, more...), max(through, oldrefs.StampedThrough(dir))
	}
	return slips, through, nil
}

// withoutStrangers leaves out, and counts, the drafts that none of a name's cards has signed for this ledger.
func (m *Member) withoutStrangers(slips []oldrefs.Slip, name string) (own []oldrefs.Slip, strangers int) {
	all := len(slips)
	own = slices.DeleteFunc(slips, func(s oldrefs.Slip) bool {
		if s.Draft == nil {
			return false
		}
		author, _ := m.ledger.Roster().ByKey(s.Draft.Author)
		isOwn := author.Name == name || m.keysOf(s.Draft.Author) != nil
		return !isOwn || !s.Draft.Sound(m.ledger.verifier.Ledger())
	})
	return own, all - len(own)
}

// needsWord returns the error that says what the owner must judge, and has not.
func needsWord(o oldrefs.Outcome, options UpgradeOptions) error {
	var reasons []string
	if len(o.Reused) > 0 && !options.AcceptReused {
		reasons = append(reasons, fmt.Sprintf("References were freed and used again, or shared between outboxes. Each group of trades or drafts had one: %s. "+
			"A reference now names one order for ever, so a new order under a used one would get the old receipt, or be refused. "+
			"Once your programs give every order a key of its own, add --accept-reused (AcceptReused in Go).", someOf(o.Reused)))
	}
	if len(o.WrittenOff) > 0 && !options.AcceptWrittenOff {
		reasons = append(reasons, fmt.Sprintf("Trades of this member are written off, so their references cannot be read: %s. "+
			"Unless slips name them all, any key with no time may be a repeat of one, and will be refused. "+
			"Wait for them to return, or give new orders dated keys and add --accept-written-off (AcceptWrittenOff in Go).", someOf(o.WrittenOff)))
	}
	if len(o.Damaged) > 0 && !options.AcceptDamaged {
		var paths []string
		for _, s := range o.Damaged {
			paths = append(paths, s.Path)
		}
		reasons = append(reasons, fmt.Sprintf("Slips are damaged, and the search has not found their trades: %s. "+
			"Each may be of an order that was never saved, or of one that a repeat would save again. "+
			"Restore them from a backup, or check your own records and add --accept-damaged (AcceptDamaged in Go).", someOf(paths)))
	}
	if len(reasons) == 0 {
		return nil
	}
	return code.NeedsUpgrade.Errorf("`sealed member upgrade` needs the owner's word before it goes on.\n%s", strings.Join(reasons, "\n"))
}

// someOf names the first few items, for a message.
func someOf[T any](items []T) string {
	const shown = 5
	var names []string
	for _, item := range items[:min(len(items), shown)] {
		names = append(names, fmt.Sprint(item))
	}
	if len(items) > shown {
		names = append(names, fmt.Sprintf("and %d more", len(items)-shown))
	}
	return strings.Join(names, ", ")
}

// reportUnneeded is the report of a member that NeedsUpgrade has passed. Either it is new, or its list has just come.
func (m *Member) reportUnneeded() (*UpgradeReport, error) {
	if list, err := m.oldList(); list != nil {
		return nil, errListCame
	} else if err != nil {
		return nil, err
	}
	return new(UpgradeReport), nil
}

// reportAgain repeats the report of a list, since the call that made it may have been killed before its caller saw that.
func (m *Member) reportAgain(list *oldrefs.List) (*UpgradeReport, error) {
	if len(list.Unsent) == 0 {
		return m.reportOn(list, nil), nil
	}
	slips, _, err := m.oldSlips(nil)
	if err != nil {
		return nil, err
	}
	return m.reportOn(list, slices.DeleteFunc(slips, func(s oldrefs.Slip) bool {
		return s.Draft == nil || !slices.Contains(list.Unsent, s.ID)
	})), nil
}

func (m *Member) reportOn(list *oldrefs.List, unsent []oldrefs.Slip) *UpgradeReport {
	report := &UpgradeReport{References: len(list.References()), LostKeys: list.Unsearched}
	for _, s := range unsent {
		to, _ := m.ledger.Roster().ByKey(s.Draft.To.Sign)
		_, taken := list.Entry(*s.Mark)
		report.Unsent = append(report.Unsent, UnsentOrder{Slip: s.Path, To: to.Name, Body: s.Draft.Body, Taken: taken})
	}
	return report
}
