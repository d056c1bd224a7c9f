package officeapi

import (
	"math"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/protocol/ledger"
)

func setOfBits(bits int) (s Set) {
	for i := range uint64(7) {
		if bits>>i&1 == 1 {
			s = s.With(ledger.Span{First: i + 1, Last: i + 1})
		}
	}
	return s
}

func TestSetsAgreeWithBits(t *testing.T) {
	for a := range 1 << 7 {
		s := setOfBits(a)
		if read, err := ParseSet(s.String()); err != nil || !slices.Equal(read, s) {
			t.Fatalf("%v is read as %v: %v", s, read, err)
		}
		if got := s.UpTo(4); !slices.Equal(got, setOfBits(a&15)) || s.Has(3) != (a&4 != 0) {
			t.Fatalf("%v up to 4 is %v, and has 3: %v", s, got, s.Has(3))
		}
		for b := range 1 << 7 {
			if got := s.Minus(setOfBits(b)); !slices.Equal(got, setOfBits(a&^b)) {
				t.Fatalf("%v without %v is %v", s, setOfBits(b), got)
			}
		}
	}
	if rest := Through(math.MaxUint64).Minus(Set{{First: 3, Last: math.MaxUint64}}); rest.String() != "1-2" {
		t.Errorf("the rest of all positions is %v", rest)
	}
	for _, text := range []string{"0", "3-2", "1,", "none,1", "1;2", "-1"} {
		if s, err := ParseSet(text); err == nil {
			t.Errorf("%q is read as %v", text, s)
		}
	}
}
