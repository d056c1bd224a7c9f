package member_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/member"
)

func building(i int) (c member.Card) {
	c.Name = fmt.Sprint("building-", i)
	binary.BigEndian.PutUint32(c.Sign[:], uint32(i))
	copy(c.Read[:], c.Sign[:])
	return c
}

// amended returns the unverified roster that follows one, retires some of its cards, and admits the buildings from one number to another.
func amended(before *member.Roster, from, to int, retired ...int) *member.Roster {
	r := &member.Roster{Flat: before.Flat, Ledger: before.Ledger, Number: before.Number + 1, Cards: slices.Clone(before.Cards)}
	r.Earlier = append(slices.Clone(before.Earlier), before.Digest())
	for _, i := range retired {
		r.Cards[i].Until = r.Number
	}
	for i := from; i < to; i++ {
		c := building(i)
		c.Since = r.Number
		r.Cards = append(r.Cards, c)
	}
	return r
}

func signed(t testing.TB, g *genesis.Genesis, r *member.Roster) *member.Roster {
	endorse(r)
	if err := r.Verify(g); err != nil {
		t.Fatal(err)
	}
	return r
}

func served(t testing.TB, g *genesis.Genesis, r *member.Roster) (*member.Served, *member.Head) {
	s := member.Serve(r)
	head, err := member.ParseHead(s.Head, g)
	if err != nil {
		t.Fatal(err)
	}
	return s, head
}

// assemble completes an assembly from a source, and returns how many pieces that took.
func assemble(t *testing.T, a *member.Assembly, from *member.Served, want *member.Roster) (pieces int) {
	t.Helper()
	for {
		r, err := a.Roster()
		if err != nil || r != nil && !bytes.Equal(r.JSON(), want.JSON()) {
			t.Fatalf("the pieces make another roster: %v", err)
		}
		if r != nil {
			return pieces
		}
		for index := range a.Missing() {
			if _, err := a.Add(index, from.Piece(uint64(a.LogSize()), uint32(index))); err != nil {
				t.Fatal(err)
			}
			pieces++
		}
	}
}

// Half way, the rosters change from the format of 8315baf to the present one.
func TestAChainOfChangesGivesTheSameRostersAsTheirFiles(t *testing.T) {
	g, whole := newRoster()
	whole.Flat = true
	held := signed(t, g, amended(whole, 0, 170))
	whole = held
	for i := range 80 {
		whole = amended(whole, 1000+2*i, 1002+2*i, 2+i)
		whole.Flat, whole.Cards[len(whole.Cards)-1].Name = i < 40, building(i).Name // its key is replaced
		s, head := served(t, g, signed(t, g, whole))
		before, events := held, s.After(uint64(held.LogSize()))
		var err error
		held, err = before.Extend(head, events)
		if err != nil || !held.Is(whole.Ref()) || !bytes.Equal(held.JSON(), whole.JSON()) || len(s.Head)+len(events) > 600 {
			t.Fatalf("change %d, of %d bytes: %v", i, len(s.Head)+len(events), err)
		}
		for _, c := range whole.Cards {
			byKey, _ := held.ByKey(c.Sign)
			byName, _ := held.ByName(c.Name)
			if want, _ := whole.ByName(c.Name); byKey != c || byName != want {
				t.Fatalf("after change %d, %s has the cards %v and %v", i, c.Name, byKey, byName)
			}
		}
		if old, ok := before.ByName(building(i).Name); !ok || old.Sign != building(i).Sign {
			t.Fatalf("change %d has altered the roster before it", i)
		}
	}
}

func TestNoAlteredByteOfAChangeIsTaken(t *testing.T) {
	for _, flat := range []bool{false, true} {
		g, first := newRoster()
		first.Flat = flat
		s, _ := served(t, g, signed(t, g, amended(signed(t, g, first), 0, 1, 0)))
		change := slices.Concat(s.Head, s.After(uint64(first.LogSize())))
		for i := range change {
			change[i] ^= 1
			head, err := member.ParseHead(change[:len(s.Head)], g)
			if err == nil {
				_, err = first.Extend(head, change[len(s.Head):])
			}
			if err == nil {
				t.Errorf("flat %v: byte %d is not covered", flat, i)
			}
			change[i] ^= 1
		}
	}
}

func TestAChangeIsHeldToTheRulesOfAFile(t *testing.T) {
	g, first := newRoster()
	signed(t, g, first)
	for name, spoil := range map[string]func(cards []member.Card){
		"a name twice":               func(c []member.Card) { c[2].Name = "ann" },
		"a new name twice":           func(c []member.Card) { c[3].Name = c[2].Name },
		"a name that is not plain":   func(c []member.Card) { c[2].Name = "=1" },
		"a signing key twice":        func(c []member.Card) { c[2].Sign = c[0].Sign },
		"a read key twice":           func(c []member.Card) { c[3].Read = c[1].Read },
		"a card from the future":     func(c []member.Card) { c[3].Since = 3 },
		"a retirement in the future": func(c []member.Card) { c[0].Until = 3 },
	} {
		r := amended(first, 0, 2)
		spoil(r.Cards)
		endorse(r)
		s, head := served(t, g, r)
		if _, err := first.Extend(head, s.After(uint64(first.LogSize()))); err == nil || r.Verify(g) == nil {
			t.Errorf("%s is taken", name)
		}
	}
}

func TestAnAssemblyFetchesOnlyWhatItLacks(t *testing.T) {
	g, first := newRoster()
	large := signed(t, g, amended(first, 0, 5000))
	rival := signed(t, g, amended(large, 7000, 7400)) // never ordered
	longRival := signed(t, g, amended(large, 7000, 9000))
	inForce := signed(t, g, amended(large, 5000, 5500))
	_, head := served(t, g, inForce)
	later, _ := served(t, g, signed(t, g, amended(inForce, 6000, 6300)))
	for held, most := range map[*member.Roster]int{nil: 31, large: 4, rival: 5, longRival: 14} {
		if pieces := assemble(t, member.NewAssembly(head, held), later, inForce); pieces > most {
			t.Errorf("with a log of %d bytes it took %d pieces", held.LogSize(), pieces)
		}
	}

	a := member.NewAssembly(head, nil)
	a.Presume(3, make([]byte, member.PieceBytes))
	for _, wrong := range [][]byte{nil, later.Piece(uint64(head.LogSize()), 1), later.Piece(later.Size(), 0)} {
		if _, err := a.Add(0, wrong); err == nil {
			t.Error("a wrong piece is taken")
		}
	}
	assemble(t, a, later, inForce)
}

// BenchmarkExtend is what a controller pays for one admission and one removal, among 40,000 members.
func BenchmarkExtend(b *testing.B) {
	for _, flat := range []bool{false, true} {
		b.Run(fmt.Sprint("flat=", flat), func(b *testing.B) {
			g, first := newRoster()
			first.Flat = flat
			held := signed(b, g, amended(first, 0, 40_000))
			s, _ := served(b, g, signed(b, g, amended(held, 40_000, 40_001, 7)))
			b.ReportAllocs()
			for b.Loop() {
				head, _ := member.ParseHead(s.Head, g)
				if _, err := held.Extend(head, s.After(uint64(held.LogSize()))); err != nil {
					b.Fatal(err)
				}
				b.StopTimer()
				runtime.GC() // or the next round would be given this one's roster
				b.StartTimer()
			}
		})
	}
}

func TestARostersFileIsIndentedAsAWhole(t *testing.T) {
	_, r := newRoster()
	var want bytes.Buffer
	if err := json.Indent(&want, r.JSON(), "", " "); err != nil || !bytes.Equal(r.JSON(), want.Bytes()) {
		t.Errorf("%v: %s", err, r.JSON())
	}
}
