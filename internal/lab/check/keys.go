package check

import (
	"bytes"
	"context"
	"os"
	"slices"
	"time"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/net/remote"
)

const (
	oldCopyTaken = "P29: the ledger took a rekey from an old copy"
	lockedOut    = "P29: an honest node is locked out"
	overdue      = "P29: an honest node is overdue"
	falseAlarm   = "P29: a node raised the alarm with no cause"
	noAlarm      = "P29: a node that was taken over raised no alarm"

	// A node's rekey waits for the turn of a dealer that has it. Every 15 s the node picks
	// another, and with a third of them faulty, twelve picks all fail twice in a million times.
	rekeyPatiencePerSeat     = 3 * time.Second
	rekeyPatienceAmongFaulty = 3 * time.Minute

	// alarmText begins the line of a node's log that tells its operator of a lockout.
	alarmText = "locked out:"
)

// NodeKeys checks that the ledger refused a thief's old copies, and that none of the nodes is
// locked out or overdue. They must be honest and running; allSound says that they are all there are.
func NodeKeys(ctx context.Context, h *history.History, o *Order, nodes []remote.Node, allSound bool, f *Findings) {
	ordered := make(map[digest.Hash]bool)
	current := make(map[sign.PublicKey]sign.PublicKey)
	for _, note := range o.Rekeys {
		ordered[note.Hash(o.Ledger)] = true
		if current[note.Node] == note.Next { // no honest node names the same key twice
			f.Checked("rekeys_spent_by_liars", 1)
		}
		current[note.Node] = note.Next
	}
	for _, rekey := range h.Theft().OldRekeys {
		if ordered[rekey.Note] {
			f.Add(oldCopyTaken, "that of %s", rekey.Node)
		} else {
			f.Checked("thief_old_copies_refused", 1)
		}
	}

	patience := time.Duration(len(o.Committees[0].Seats)) * rekeyPatiencePerSeat
	if !allSound {
		patience = max(patience, rekeyPatienceAmongFaulty)
	}
	for _, node := range o.sequel.overdue(ctx, nodes, patience) {
		f.Add(overdue, "%s has not rekeyed since the draw before last", node.Name)
	}
	for _, node := range nodes {
		call, cancel := context.WithTimeout(ctx, catchUp)
		status, err := node.Status(call, remote.StatusRequest{})
		cancel()
		switch {
		case err != nil:
			f.Add(lockedOut, "%s does not say whether it is: %v", node.Name, err)
		case status.LockedOut:
			f.Add(lockedOut, "%s, at the end", node.Name)
		default:
			f.Checked("node_keys_current", 1)
		}
	}
}

// Alarms checks that an honest node told its operator of a lockout if a thief took it over,
// and never otherwise. A data folder that was wiped or rolled back is no cause.
func Alarms(h *history.History, suspects []*Suspect, f *Findings) error {
	for _, s := range suspects {
		if s.Data == "" || s.Lied {
			continue
		}
		log, err := os.ReadFile(s.Log)
		if err != nil {
			return err
		}
		switch raised, due := bytes.Contains(log, []byte(alarmText)), slices.Contains(h.Theft().TakenOver, s.Name); {
		case raised && due:
			f.Checked("thief_alarms", 1)
		case raised:
			f.Add(falseAlarm, "%s", s.Name)
		case due:
			f.Add(noAlarm, "%s", s.Name)
		case len(s.LostDisk) > 0:
			f.Checked("lost_disks_without_an_alarm", 1)
		}
	}
	return nil
}
