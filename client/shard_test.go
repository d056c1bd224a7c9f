package client

import (
	"math"
	"testing"
)

func TestShardsDivideThePositions(t *testing.T) {
	for _, size := range [][2]int{{1, 5}, {2, 1}, {3, 4}, {5, 7}} {
		count, stripe := size[0], size[1]
		for number := 1; number <= count; number++ {
			s, err := NewShard(number, count, stripe)
			if err != nil {
				t.Fatal(err)
			}
			var rank uint64
			for p := uint64(1); p < 200; p++ {
				own := int(p-1)/stripe%count == number-1
				if own {
					rank++
				}
				next := s.firstFrom(p)
				if s.Has(p) != own || s.Rank(p) != rank || own && s.Position(rank) != p || next < p || !s.Has(next) || s.Rank(next-1) != s.Rank(p-1) {
					t.Fatalf("shard %v is wrong about position %d", s, p)
				}
			}
			if s.firstFrom(math.MaxUint64) != math.MaxUint64 || s.Has(0) {
				t.Errorf("shard %v wraps around", s)
			}
		}
	}
}

func TestShardsAsText(t *testing.T) {
	for text, valid := range map[string]bool{"1/1": true, "2/4": true, "2/4:10": true, "": false, "2": false, "0/4": false, "5/4": false, "2/4:0": false, "2/4:": false, "2/4/8": false, "-1/4": false} {
		var s Shard
		if err := s.UnmarshalText([]byte(text)); (err == nil) != valid || valid && s.String() != text {
			t.Errorf("%q gives %v, %v", text, s, err)
		}
	}
}

func TestAGrantOfOtherShardsPositionsIsNotThisOnes(t *testing.T) {
	second, _ := NewShard(2, 2, 10)
	s := settlement{member: &Member{shard: second}, grants: &grants{spans: []Span{{First: 21, Last: 30}, {First: 45, Last: 52}}}}
	for from, want := range map[uint64]uint64{1: 51, 52: 52, 53: 0} {
		if got, ok := s.firstCovered(from); ok != (want > 0) || ok && got != want {
			t.Errorf("from %d on, the first covered position is %d, %v", from, got, ok)
		}
	}
	s.passed, s.yielded = []Span{{First: 15, Last: 35}}, 36
	if err := s.goBack(); err != nil {
		t.Errorf("a grant of positions between the shard's own stops it: %v", err)
	}
	s.grants.spans[0].Last = 31
	if err := s.goBack(); err == nil {
		t.Error("a grant of a position that the shard has gone past is not noticed")
	}
}
