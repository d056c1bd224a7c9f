package check

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/tap"
	"tidewater.example/sealed/internal/lab/vigil"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// life returns a look for each second of a life: s if the node sits in epoch 0, k if
// it has the closing block and still its keys, r if only key shares are left, g if all is
// gone, and e if the disk is empty. At a dot the vigil does not look.
func life(start int64, seconds string) (looks []vigil.Look) {
	for i, state := range seconds {
		l := vigil.Look{Life: start, Began: time.Duration(i) * time.Second, Ended: time.Duration(i) * time.Second}
		if strings.ContainsRune("sk", state) {
			l.Secrets = []uint64{0}
		}
		if strings.ContainsRune("skr", state) {
			l.Holds = []uint64{0}
		}
		if strings.ContainsRune("krg", state) {
			l.Sitting = 1
		}
		if state != '.' {
			looks = append(looks, l)
		}
	}
	return looks
}

func TestErasureIsHeldToItsDeadline(t *testing.T) {
	r := func(seconds int) string { return strings.Repeat("r", seconds) }
	dead := func(s *Suspect) { s.Sound = false }
	lostDisk := func(s *Suspect) { s.LostDisk = []time.Time{time.Unix(0, 15)} }
	for name, c := range map[string]struct {
		first, second string // lives
		alter         func(*Suspect)
		want          string
		timed         int
	}{
		"in time":                     {first: "ss" + r(10) + "g", timed: 1},
		"at the deadline":             {first: "ss" + r(14) + "g", timed: 1},
		"late":                        {first: "ss" + r(15) + "g", want: erasedLate},
		"keys in time":                {first: "sskkkkrrg", timed: 1},
		"keys late":                   {first: "sskkkkkrrg", want: erasedLate},
		"keys late, across a restart": {first: "sskkk", second: "kkkrg", want: erasedLate},
		"its seat was a thief's":      {first: "eeg", alter: func(s *Suspect) { s.Usurped = []uint64{0} }},
		"never":                       {first: "ss" + r(30), want: erasedLate},
		"in time, across a restart":   {first: "ss" + r(6), second: r(4) + "g", timed: 1},
		"late, across a restart":      {first: "ss" + r(9), second: r(9) + "g", want: erasedLate},
		"gone, and back":              {first: "ss" + r(10) + "gg", second: r(10) + "g", want: erasedLate},
		"down through the handover":   {first: "ss", second: strings.Repeat("s", 40) + r(10) + "g", timed: 1},
		"late, and then dead":         {first: "ss" + r(20), alter: dead, want: erasedLate},
		"dead within the grace":       {first: "ss" + r(3), alter: dead},
		"rolled back":                 {first: "ss" + r(10) + "g", second: "ss" + r(10) + "g", alter: lostDisk, timed: 1},
		"late, and then wiped":        {first: "ss" + r(20), second: "eg", alter: lostDisk, want: erasedLate},
		"wiped while it sat":          {first: "ss", second: "eg", alter: lostDisk},

		"no journal":                 {want: erasureUnseen},
		"copied before the handover": {first: "sss", want: erasureUnseen},
		"copied within the grace":    {first: "ss" + r(5), want: erasureUnseen},
		"a gap in the looks":         {first: "ss" + strings.Repeat(".", 20) + "g", want: erasedLate},
		"the end of a life is lost":  {first: "ss", second: "g", want: erasureUnseen},
		"blind to the secrets":       {first: "eeg", want: erasureUnseen},
		"a life is missing": {first: "ss" + r(10) + "g", want: erasureUnseen, timed: 1,
			alter: func(s *Suspect) { s.Lives = []tap.Life{{Start: time.Unix(0, 5), Acks: make([]tap.Ack, 1)}} }},
	} {
		order := &Order{Committees: []*committee.Committee{{Seats: []committee.Seat{{Node: committee.Node{Name: "n0"}, Delivery: group.Encoded{1}}}}}}
		s, erasures := &Suspect{Name: "n0", Sound: true}, make([]history.Erasure, 1)
		if c.alter != nil {
			c.alter(s)
		}
		var f Findings
		order.erasuresOf(s, slices.Concat(life(10, c.first), life(20, c.second)), erasures, &f)
		if got := strings.Join(f.List(), "\n"); !strings.HasPrefix(got, c.want) || c.want == "" && got != "" || erasures[0].Timed != c.timed {
			t.Errorf("%s: got %q and %+v, want %q", name, got, erasures[0], c.want)
		}
	}
}

// A winner that missed its handover may pass through the epoch with no keys at all. That excuses nothing else.
func TestAnAbsentWinnerOwesEvidenceOnlyOfKeysThatItHad(t *testing.T) {
	share := new(group.Point).BaseMul(new(group.RandomScalar(rand.Reader))).Encode()
	for name, c := range map[string]struct {
		life           string
		offered        bool
		votes, acksFor []uint64 // epochs
		want           string
		timed          int
	}{
		"it never returned":      {life: "eeg"},
		"it returned afterwards": {life: "eeg", votes: []uint64{1}, acksFor: []uint64{1}},
		"it had offered":         {life: "eeg", offered: true, want: erasureUnseen},
		"it voted":               {life: "eeg", votes: []uint64{0}, want: erasureUnseen},
		"it acknowledged":        {life: "eeg", acksFor: []uint64{0}, want: erasureUnseen},
		"it erased in time":      {life: "eessrrg", timed: 1},
		"its keys went late":     {life: "eesskkkkkrg", want: erasedLate},
		"its shares went late":   {life: "eess" + strings.Repeat("r", 15) + "g", want: erasedLate},
		"its journal ends early": {life: "eee", want: erasureUnseen},
	} {
		dealers := &committee.Committee{Vault: []group.Encoded{share}, Seats: []committee.Seat{{Node: committee.Node{Name: "n0"}, Delivery: share}}}
		if c.offered {
			dealers.Seats[0].Delivery = group.Encoded{1}
		}
		order := &Order{Committees: []*committee.Committee{dealers}, Sealed: []*ledger.Block{{}, {Header: ledger.Header{Epoch: 1}}}}
		for _, epoch := range c.votes {
			order.Sealed[epoch].Seal.Seats.Add(0)
		}
		s := &Suspect{Name: "n0", Sound: true, Lives: []tap.Life{{Start: time.Unix(0, 10)}}}
		for _, epoch := range c.acksFor {
			s.Lives[0].Acks = append(s.Lives[0].Acks, tap.Ack{Epoch: epoch})
		}
		var f Findings
		erasures := make([]history.Erasure, 1)
		order.erasuresOf(s, life(10, c.life), erasures, &f)
		if got := strings.Join(f.List(), "\n"); !strings.HasPrefix(got, c.want) || c.want == "" && got != "" || erasures[0].Timed != c.timed {
			t.Errorf("%s: got %q and %+v, want %q", name, got, erasures[0], c.want)
		}
	}
}
