package oldrefs_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	. "tidewater.example/sealed/internal/storage/oldrefs"
)

func TestEachReferenceGetsTheTradeThatItsCallerMeant(t *testing.T) {
	mark := MarkOf("order-17")
	marked := func(position byte, s Standing) Trade {
		return Trade{Position: uint64(position), ID: share.ID{position}, Standing: s, Marked: true, Mark: mark}
	}
	unmarked := func(position byte, s Standing) Trade {
		return Trade{Position: uint64(position), ID: share.ID{position}, Standing: s}
	}
	slip := func(id byte) Slip { return Slip{Mark: &mark, ID: share.ID{id}} }
	draft := func(id byte) Slip { return Slip{Mark: &mark, ID: share.ID{id}, Draft: new(share.Draft)} }
	damaged := Slip{Mark: &mark, Damaged: true}
	entry := func(id byte, void bool) []Entry { return []Entry{{Mark: mark, ID: share.ID{id}, Void: void}} }

	for name, c := range map[string]struct {
		trades []Trade
		slips  []Slip
		want   Outcome
	}{
		"a lost slip":              {[]Trade{marked(1, Binding)}, nil, Outcome{Entries: entry(1, false)}},
		"one trade, in two places": {[]Trade{marked(1, Binding)}, []Slip{slip(1), draft(1)}, Outcome{Entries: entry(1, false)}},
		"only a slip names it":     {[]Trade{unmarked(1, Binding)}, []Slip{slip(1)}, Outcome{Entries: entry(1, false)}},
		"nothing names it":         {[]Trade{unmarked(1, Binding), unmarked(2, Void)}, nil, Outcome{Unnamed: 1}},
		"made again":               {[]Trade{marked(1, Void), marked(2, Binding), marked(3, Void)}, nil, Outcome{Entries: entry(2, false)}},
		"a placeholder":            {[]Trade{marked(2, Void), marked(1, Void)}, nil, Outcome{Entries: entry(1, true)}},
		"a lost key's trade":       {[]Trade{unmarked(1, KeyLost), marked(2, Void)}, []Slip{slip(1)}, Outcome{Entries: entry(1, false)}},
		"never saved":              {nil, []Slip{draft(1), draft(1)}, Outcome{Unsent: []Slip{draft(1)}}},
		"a draft after a void":     {[]Trade{marked(1, Void)}, []Slip{draft(2)}, Outcome{Entries: entry(1, true), Unsent: []Slip{draft(2)}}},
		"another's slips":          {[]Trade{unmarked(1, Foreign)}, []Slip{slip(1), slip(2)}, Outcome{Foreign: 2}},
		"damage, but it is found":  {[]Trade{marked(1, Binding)}, []Slip{damaged}, Outcome{Entries: entry(1, false)}},
		"damage":                   {nil, []Slip{damaged}, Outcome{Damaged: []Slip{damaged}}},
		"damage beside a void":     {[]Trade{marked(1, Void)}, []Slip{damaged}, Outcome{Entries: entry(1, true), Damaged: []Slip{damaged}}},
		"a slip settles it":        {[]Trade{unmarked(1, Unjudged)}, []Slip{slip(1), slip(1)}, Outcome{Entries: entry(1, false)}},
		"its slip has gone":        {[]Trade{unmarked(1, Unjudged)}, nil, Outcome{ToJudge: []share.ID{{1}}}},
		"a slip beside another trade": {
			[]Trade{unmarked(1, Unjudged), marked(2, Void)}, []Slip{slip(1)},
			Outcome{ToJudge: []share.ID{{1}}, Entries: entry(1, false)},
		},
		"freed and used again": {
			[]Trade{marked(1, Binding), marked(2, Binding)}, []Slip{slip(1)},
			Outcome{Entries: entry(2, false), Reused: [][]share.ID{{{2}, {1}}}},
		},
		"freed, and in flight again": {
			[]Trade{marked(1, Binding)}, []Slip{draft(2)},
			Outcome{Entries: entry(1, false), Unsent: []Slip{draft(2)}, Reused: [][]share.ID{{{1}, {2}}}},
		},
		"written off beside a void": {
			[]Trade{marked(1, Void), unmarked(2, WrittenOff)}, []Slip{slip(2)},
			Outcome{Entries: entry(2, false), WrittenOff: []share.ID{{2}}},
		},
	} {
		for range 2 { // in either order
			if got := Decide(c.trades, c.slips); !reflect.DeepEqual(got, c.want) {
				t.Errorf("%s: got %+v, want %+v", name, got, c.want)
			}
			slices.Reverse(c.trades)
			slices.Reverse(c.slips)
		}
	}
}

func TestASpellingThatMayBindGoesBeforeOneThatDoesNot(t *testing.T) {
	var trades []Trade
	for i, reference := range []string{"void", "first", "second"} {
		trades = append(trades, Trade{ID: share.ID{byte(i + 1)}, Standing: Binding, Marked: true, Mark: MarkOf(reference)})
	}
	trades[0].Standing = Void
	list := List{Entries: Decide(trades, nil).Entries}
	for want, spellings := range [][]string{{"none"}, {"none", "void"}, {"void", "first", "second"}, {"second", "first"}} {
		if id, found := list.Find(spellings); id.ID != (share.ID{byte(want)}) || found != (want > 0) {
			t.Errorf("%q give %v, %v", spellings, id, found)
		}
	}
}

// A changed entry would swallow one order and double another, so no damage may go unseen.
func TestAListIsReadWholeOrNotAtAll(t *testing.T) {
	path := filepath.Join(t.TempDir(), File)
	want := &List{
		Ledger: digest.Hash{1}, Member: "ann", From: 7, Unsearched: []sign.PublicKey{{2}}, Unsent: []share.ID{{3}},
		Entries: []Entry{{Mark: share.Mark{4}, ID: share.ID{5}}, {Mark: share.Mark{6}, ID: share.ID{7}, Void: true}},
	}
	if err := want.Create(path); err != nil {
		t.Fatal(err)
	}
	if err := new(List).Create(path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second list gives %v", err)
	}
	if got, err := Read(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("read %+v, %v", got, err)
	}
	whole, _ := os.ReadFile(path)
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := Read(path); !errors.Is(err, ErrDamaged) {
				t.Fatalf("damage at byte %d gives %v", i, err)
			}
		}
	}
}

func TestOnlyTheSameSearchIsResumed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "progress")
	start := Progress{Ledger: digest.Hash{1}, Keys: []sign.PublicKey{{2}}, From: 3, Next: 3}
	kept := start
	kept.Next, kept.Trades = 9, []Trade{{Position: 4, ID: share.ID{5}, Standing: Binding, Marked: true, Mark: share.Mark{6}}}
	if err := kept.Write(path); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*Progress){
		"same":   func(*Progress) {},
		"ledger": func(p *Progress) { p.Ledger[0]++ },
		"keys":   func(p *Progress) { p.Keys = append(p.Keys, sign.PublicKey{7}) },
		"from":   func(p *Progress) { p.From = 1 },
	} {
		p := start
		change(&p)
		p.Resume(path)
		if resumed := reflect.DeepEqual(p, kept); resumed != (name == "same") || !resumed && p.Next != 3 {
			t.Errorf("%s: the search goes on from %+v", name, p)
		}
	}
}
