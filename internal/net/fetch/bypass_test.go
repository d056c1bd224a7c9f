package fetch

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/knownbug"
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

// Copies queue on their mate's one connection, so on a full link all come late, though none is held back.
func TestCopiesThatQueueAtAMateAreNotRebuilt(t *testing.T) {
	queueCopies(t, 3*time.Second)
}

func TestCopiesThatQueueForLongAreNotRebuilt(t *testing.T) {
	knownbug.Fails(t, 261, `other seats were asked for`, func(t *testing.T) { queueCopies(t, 8*time.Second) })
}

// queueCopies has a mate send some copies at once, and then the rest steadily over the given time.
func queueCopies(t *testing.T, over time.Duration) {
	const prompt, every = 100, 40 * time.Millisecond
	columns := prompt + int(over/every)
	b := newBench(64, 0)
	for height := range uint64(columns) {
		b.Add(Want{Priority: Columns, Height: height, Bytes: 4 << 10, Parts: 22, Preferred: b.nodes[:1], Sources: [][]committee.Node{b.nodes}})
	}
	b.window.bytes = 1 << 20
	var copied, parts int
	var free time.Time // when the mate's connection can carry the next copy
	b.run(10*time.Second, func(r *Request) Outcome {
		switch {
		case index(r.From) > 0:
			parts++
			return Part
		case copied >= prompt && b.now.Before(free):
			return silence
		}
		copied, free = copied+1, b.now.Add(every)
		return Whole
	})
	if copied < columns || parts > columns {
		t.Errorf("of %d columns the mate sent %d, and other seats were asked for %d parts", columns, copied, parts)
	}
}

// A mate keeps its place with one late copy a second, so only the bypass stops one that is slow on purpose.
func TestMatesThatTrickleLateCopiesCannotStarveANode(t *testing.T) {
	for _, every := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond} {
		sent := make(map[int]time.Time)
		lacking, _ := backlogAfter(1000, time.Hour, func(b *bench, r *Request) time.Duration {
			if b.now.Sub(sent[index(r.From)]) < every {
				return time.Hour
			}
			sent[index(r.From)] = b.now
			return 0
		})
		if lacking > 300 {
			t.Errorf("with a copy every %v, the node lacks %d of 3,400 columns", every, lacking)
		}
	}
}
