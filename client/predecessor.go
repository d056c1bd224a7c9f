package client

import (
	"encoding/hex"
	"fmt"
	"strings"

	"tidewater.example/sealed/internal/base/code"
)

// A ledger may have taken over the members of one that was lost. An order's ID names its ledger, so an order that the old
// one saved and never answered would be saved here again. The old ledger cannot be asked, so it counts as a card that is lost.

// ledgerMarkBytes is how much of a ledger's ID shows that a key was made for it.
const ledgerMarkBytes = 8

// KeyMark returns a text that shows a key to be of a new order, if the ledger has a predecessor, and otherwise "".
// Nobody knew it before this ledger was founded. So put it into the keys of new orders, and never into one that was made before.
// [Member.NewKey] does that. A key that is dated over ten minutes after the predecessor's end needs none, unless it is an offer's.
func (l *Ledger) KeyMark() string {
	if l.Genesis().Predecessor == nil {
		return ""
	}
	id := l.ID()
	return hex.EncodeToString(id[:ledgerMarkBytes]) + "/"
}

// checkPredecessor refuses a key that the ledger's predecessor may have saved.
func (m *Member) checkPredecessor(key orderKey) error {
	old, mark := m.ledger.Genesis().Predecessor, m.ledger.KeyMark()
	if old == nil || !key.ripeAt(old.Ended()) || strings.Contains(key.text, mark) {
		return nil
	}
	var slots []string
	for _, keys := range m.allKeys() {
		slots = append(slots, fmt.Sprint(keys.Slot(old.Ledger, key.birth(), key.text).ID()))
	}
	return code.LostKey.Errorf("the order may have been saved on the ledger before this one, as trade %s. Ask the office whether it has salvaged that trade. "+
		"Give a new order a key that is dated after %s, or one that contains %q", strings.Join(slots, " or "), old.Ended().Add(KeyLead).Format(keyTimeLayout), mark)
}
