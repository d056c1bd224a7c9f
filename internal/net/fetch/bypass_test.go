package fetch

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/committee"
)

// backlogAfter has a ledger make 20 full batches a second for two minutes, and returns how many columns the
// node then lacks, and how many requests went to other seats. The first three peers are its pool mates.
// Each of the others answers in 10 ms, but 20 more liars take as long as othersTake.
func backlogAfter(missed int, othersTake time.Duration, mateTakes func(b *bench, r *Request) time.Duration) (lacking, parts int) {
	const mates, inHand = 3, 21 // as many rebuilds as a node has memory for
	b := newBench(66, 0)
	got, made, done := make(map[*Search]int), missed, 0
	for added, tick := 0, 0; tick < 2400; tick++ {
		for made++; added < min(made, done+inHand); added++ {
			b.Add(Want{
				Priority: Columns, Height: uint64(added), Bytes: 96 << 10, Parts: 22,
				Preferred: b.nodes[:mates], Sources: [][]committee.Node{b.nodes[mates-1:]},
			})
		}
		b.run(50*time.Millisecond, func(r *Request) Outcome {
			switch from := index(r.From); {
			case from < mates && b.now.Sub(r.began) < mateTakes(b, r), from >= mates && from < mates+20 && b.now.Sub(r.began) < othersTake:
				return silence
			case r.Search.over:
				return Last
			case from >= mates:
				parts++
				got[r.Search]++
				if got[r.Search] < 22 {
					return Part
				}
			}
			done++
			return Whole
		})
	}
	return made - done, parts
}

// A mate that never lets a request become late kept its standing, and gave a few columns a second. Its pool
// fell ever further behind, and the dealer drawn from it could not vote for its committee's first block.
func TestMatesThatAnswerJustInTimeCannotStarveANode(t *testing.T) {
	const justInTime = minPatience - 20*time.Millisecond
	drips := func(_ *bench, r *Request) time.Duration {
		if r.window == minWindow { // one quick answer makes the slow ones after it look like a full link
			return 0
		}
		return justInTime
	}
	for name, takes := range map[string]func(*bench, *Request) time.Duration{
		"they drip": drips,
		"they are quick while others are asked": func(b *bench, r *Request) time.Duration {
			if !b.asked[len(b.asked)-1].preferred {
				return 0
			}
			return drips(b, r)
		},
	} {
		for _, othersTake := range []time.Duration{time.Hour, justInTime} {
			if lacking, _ := backlogAfter(1000, othersTake, takes); lacking > 300 {
				t.Errorf("%s, and other liars take %v: the node lacks %d of 3,400 columns", name, othersTake, lacking)
			}
		}
	}
}

func TestADistantMateIsSeldomBypassed(t *testing.T) {
	lacking, parts := backlogAfter(5000, time.Hour, func(*bench, *Request) time.Duration { return 100 * time.Millisecond })
	if rebuilt := parts / 22; lacking > 20 || rebuilt > 7400/20 {
		t.Errorf("of 7,400 columns the node lacks %d, and rebuilt %d", lacking, rebuilt)
	}
}
