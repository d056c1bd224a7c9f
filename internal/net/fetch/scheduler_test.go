package fetch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// Package catchup has the simulator in which the scheduler meets links, disks and liars.

// A bench drives a scheduler. A peer's answer is at once, or never.
type bench struct {
	*Scheduler
	now       time.Time
	nodes     []committee.Node
	asked     []*Request
	open      []*Request
	exhausted int
}

func newBench(nodes int, seed uint64) *bench {
	b := &bench{Scheduler: NewScheduler(sign.PublicKey{}, rand.New(rand.NewPCG(seed, 0))), now: time.Unix(1, 0)}
	for i := range nodes {
		b.nodes = append(b.nodes, committee.Node{Key: sign.PublicKey{byte(i), byte(i >> 8), 1}})
	}
	return b
}

func index(n committee.Node) int { return int(n.Key[0]) | int(n.Key[1])<<8 }

const (
	silence = Outcome(-1)
	refusal = Outcome(-2) // the call fails at once
)

func always(o Outcome) func(*Request) Outcome { return func(*Request) Outcome { return o } }

func (b *bench) run(d time.Duration, answer func(*Request) Outcome) {
	for end := b.now.Add(d); b.now.Before(end); b.now = b.now.Add(10 * time.Millisecond) {
		b.open = slices.DeleteFunc(b.open, func(r *Request) bool {
			outcome := answer(r)
			if outcome >= Failed {
				b.Arrived(b.now, r)
			} else if outcome == silence && b.now.Sub(r.began) < Timeout {
				return false
			}
			b.Done(b.now, r, max(outcome, Failed))
			return true
		})
		out := b.Step(b.now)
		b.asked, b.open = append(b.asked, out.Requests...), append(b.open, out.Requests...)
		b.exhausted += len(out.Exhausted)
	}
}

// Every peer that is asked sends its piece in the end, so asking more would make a slow link slower.
func TestSilenceDoesNotOpenTheWindow(t *testing.T) {
	b := newBench(600, 0)
	for range 16 {
		b.Add(Want{Priority: Columns, Bytes: 96 << 10, Parts: 22, Sources: [][]committee.Node{b.nodes[:64]}, Fallback: b.nodes})
	}
	b.run(10*time.Second, always(silence))
	if len(b.asked) < 4 || len(b.asked) > 20 {
		t.Errorf("16 rebuilds asked for %d columns in 10 s", len(b.asked))
	}
}

func TestASearchAsksEveryPeerOnceInAnOrderOfItsOwn(t *testing.T) {
	order := func(seed uint64) (order []int) {
		b := newBench(100, seed)
		b.Add(Want{Priority: Manifests, Bytes: 1, Sources: [][]committee.Node{b.nodes[:4], b.nodes[:64]}, Fallback: b.nodes})
		b.run(time.Minute, func(r *Request) Outcome { return []Outcome{silence, Failed, False}[index(r.From)%3] })
		for _, r := range b.asked {
			order = append(order, index(r.From))
		}
		if b.exhausted != 1 || len(order) != 100 || len(slices.Compact(slices.Sorted(slices.Values(order)))) != 100 ||
			slices.Max(order[:4]) != 3 || slices.Max(order[:64]) != 63 {
			t.Errorf("the search ended %d times, after asking %v", b.exhausted, order)
		}
		return order
	}
	if !slices.Equal(order(1), order(1)) || slices.Equal(order(1), order(2)) {
		t.Error("the seed does not decide the order")
	}
}

// If outgoing dealers came first even after they stalled, liars among them could delay every batch
// of a backlog, and with that the new committee's first block.
func TestLiarsAreMetOnceForAWholeBacklog(t *testing.T) {
	for _, lie := range []Outcome{silence, False} {
		b := newBench(128, 0)
		outgoing, sitting := b.nodes[:64], b.nodes[64:]
		parts, done := make(map[*Search]int), 0
		for height := range uint64(600) {
			b.Add(Want{Priority: Columns, Height: height, Bytes: 4 << 10, Parts: 22, Sources: [][]committee.Node{outgoing, sitting}})
			b.run(100*time.Millisecond, func(r *Request) Outcome {
				if index(r.From) < 21 {
					return lie
				}
				parts[r.Search]++
				if parts[r.Search] != 22 {
					return Part
				}
				done++
				return Whole
			})
		}
		lies := len(slices.DeleteFunc(slices.Clone(b.asked), func(r *Request) bool { return index(r.From) >= 21 }))
		if done < 595 || lies > 21*sureRequests {
			t.Errorf("in a minute %d of 600 columns were rebuilt, and liars were asked %d times", done, lies)
		}
	}
}

func TestPrioritiesChangeTheOrderAndNotTheWindow(t *testing.T) {
	b := newBench(64, 0)
	for _, priority := range []Priority{Columns, Manifests, Columns, Blocks, Manifests} {
		b.Add(Want{Priority: priority, Bytes: minWindow / 2, Sources: [][]committee.Node{b.nodes}})
	}
	b.run(minPatience/2, always(silence))
	if len(b.asked) != 2 || b.asked[0].Search.Priority != Blocks || b.asked[1].Search.Priority != Manifests {
		t.Fatalf("%d requests were made: %+v", len(b.asked), b.asked)
	}
	b.Add(Want{Priority: Live, Bytes: minWindow, Sources: [][]committee.Node{{b.asked[0].From}}})
	b.run(10*time.Millisecond, always(silence))
	if len(b.asked) != 3 {
		t.Error("a vote's request waits for background work")
	}
}

// A machine that is short of CPU once took its own delay for its peers', and asked for more.
func TestAnswersThatWaitToBeCheckedBringNoMoreRequests(t *testing.T) {
	b := newBench(64, 0)
	for range 16 {
		b.Add(Want{Priority: Columns, Bytes: 4 << 10, Parts: 22, Sources: [][]committee.Node{b.nodes}})
	}
	first := b.Step(b.now).Requests
	for _, r := range first {
		b.Arrived(b.now.Add(time.Millisecond), r)
	}
	if more := b.Step(b.now.Add(5 * time.Second)).Requests; len(first) == 0 || len(more) > 0 {
		t.Errorf("%d requests were followed by %d", len(first), len(more))
	}
}

func TestOnlyDealersCanRaiseThePatience(t *testing.T) {
	b, dealers := newBench(20, 0), new(committee.Committee)
	for _, n := range b.nodes[:4] {
		dealers.Seats = append(dealers.Seats, committee.Seat{Node: n})
	}
	b.SetCommittee(b.now, dealers)
	slowly := func(nodes []committee.Node) time.Duration {
		for _, n := range nodes {
			b.Add(Want{Priority: Columns, Bytes: 1, Sources: [][]committee.Node{{n}}})
		}
		b.run(minPatience*9/10, always(silence))
		b.run(20*time.Millisecond, always(Whole))
		return b.window.patience()
	}
	if patience := slowly(b.nodes[3:]); patience != minPatience {
		t.Errorf("one dealer and every standby raised it to %v", patience)
	}
	if patience := slowly(b.nodes[:4]); patience == minPatience {
		t.Error("it ignores the dealers")
	}
	b.run(2*sampleLife, always(silence))
	if patience := b.window.patience(); patience != minPatience {
		t.Errorf("it stays at %v", patience)
	}
}

func TestAVoteAsksTheProposerFirstThoughItWasLatelySlow(t *testing.T) {
	b := newBench(64, 0)
	proposer := b.nodes[:1]
	b.Add(Want{Priority: Columns, Bytes: 1, Sources: [][]committee.Node{proposer}})
	b.run(2*time.Second, always(silence))
	b.run(20*time.Millisecond, always(Whole))
	for i, priority := range []Priority{Manifests, Live} {
		b.Add(Want{Priority: priority, Bytes: 1, Sources: [][]committee.Node{proposer, b.nodes}})
		b.run(20*time.Millisecond, always(Whole))
		if first := index(b.asked[1+i].From); (first == 0) != (priority == Live) {
			t.Errorf("with priority %d, node %d was asked first", priority, first)
		}
	}
}

// The driver forgets a search when it ends, so it must hear of each end once, and of none that it dropped.
func TestEverySearchEndsExactlyOnce(t *testing.T) {
	for run := range uint64(100) {
		seed, patient := run%50, run >= 50
		b, random := newBench(4, seed), rand.New(rand.NewPCG(seed, 1))
		var live []*Search
		end := func(search *Search, how string) {
			i := slices.Index(live, search)
			if i < 0 {
				t.Fatalf("seed %d: a search that was over is reported as %s", seed, how)
			}
			live = slices.Delete(live, i, i+1)
		}
		for range 500 {
			b.now = b.now.Add(time.Duration(random.IntN(700)) * time.Millisecond)
			switch act := random.IntN(3); {
			case act == 0:
				want := Want{Priority: Priority(random.IntN(4)), Bytes: 1, Parts: random.IntN(3), Sources: [][]committee.Node{b.nodes}, Persistent: random.IntN(2) == 0}
				if random.IntN(2) == 0 {
					want.Wait, want.Brief = time.Second, true
				}
				if patient { // large enough to fill a peer's share, for which such a search waits
					want.Bytes, want.Brief, want.Patient = 64<<10, true, true
				}
				live = append(live, b.Add(want))
			case act == 1 && len(live) > 0:
				search := live[random.IntN(len(live))]
				b.Drop(search)
				end(search, "dropped")
			case len(b.open) > 0:
				i := random.IntN(len(b.open))
				r := b.open[i]
				b.open = slices.Delete(b.open, i, i+1)
				ended := b.Done(b.now, r, Outcome(random.IntN(int(Last)+1)))
				if ended {
					end(r.Search, "met")
				}
			}
			out := b.Step(b.now)
			b.open = append(b.open, out.Requests...)
			for _, search := range out.Exhausted {
				end(search, "exhausted")
			}
		}
		for rounds := 0; len(live) > 0; rounds++ {
			if rounds == 1000 {
				t.Fatalf("seed %d: %d searches never end, although every request fails", seed, len(live))
			}
			b.now = b.now.Add(time.Second)
			for _, r := range b.open {
				b.Done(b.now, r, Failed)
			}
			out := b.Step(b.now)
			b.open = out.Requests
			for _, search := range out.Exhausted {
				end(search, "exhausted")
			}
		}
	}
}

// The patience is how long a node waits for a source before it turns to another. All that f dealers and every
// standby can do, by late answers or by none, is to raise it to its ceiling until honest dealers are next heard.
// They can put that off: see TestLiarsThatAnswerJustInTimeCannotKeepADealerBehind in package catchup.
func TestLiarsCannotRaiseThePatienceFarOrForLong(t *testing.T) {
	for name, lie := range map[string]Outcome{"late": Whole, "silent": silence} {
		t.Run(name, func(t *testing.T) {
			b, dealers := newBench(600, 0), new(committee.Committee)
			for _, n := range b.nodes[:64] {
				dealers.Seats = append(dealers.Seats, committee.Seat{Node: n})
			}
			b.SetCommittee(b.now, dealers)
			honest, liars := b.nodes[:43], b.nodes[43:]
			answer := func(r *Request) Outcome {
				switch {
				case index(r.From) < len(honest):
					return Whole
				case b.now.Sub(r.began) < Timeout-time.Second:
					return silence
				}
				return lie
			}
			ask := func(nodes []committee.Node) {
				for _, n := range nodes {
					b.Add(Want{Priority: Blocks, Bytes: 1, Brief: true, Sources: [][]committee.Node{{n}}})
				}
			}
			ask(liars)
			for range 200 {
				b.run(100*time.Millisecond, answer)
				vote := &Request{Search: &Search{Want: Want{Priority: Live}}, began: b.now}
				if patience := b.window.patience(); patience > maxPatience || b.deadline(vote).Sub(b.now) != livePatience {
					t.Fatalf("the patience is %v, and a vote's is %v", patience, b.deadline(vote).Sub(b.now))
				}
			}
			ask(liars[:maxSamples])
			b.run(time.Second, answer)
			ask(honest[:minSamples])
			b.run(20*time.Millisecond, answer)
			if patience := b.window.patience(); patience != minPatience {
				t.Errorf("once %d honest dealers have been prompt, the patience is %v", minSamples, patience)
			}
			b.run(Timeout, answer)
			if patience := b.window.patience(); patience != minPatience {
				t.Errorf("the late answers to earlier requests raise it again, to %v", patience)
			}
		})
	}
}

// The honest dealers refuse until a second after the last dealer was asked.
// The liars stall, at once or only when they are asked again.
func TestAPersistentSearchGoesBackToTheSourcesThatFailedIt(t *testing.T) {
	for _, priority := range []Priority{Live, Manifests, Columns} {
		for _, standbys := range []int{0, 536} {
			for seed := range uint64(10) {
				b := newBench(64+standbys, seed)
				want := Want{Priority: priority, Bytes: 4 << 10, Sources: [][]committee.Node{b.nodes[:64]}, Fallback: b.nodes, Persistent: true}
				if priority == Columns {
					want.Parts = 22
				}
				search, asked, parts := b.Add(want), make(map[int]*Request), 0
				mended := b.now.Add(time.Hour)
				answer := func(r *Request) Outcome {
					i := index(r.From)
					if asked[i] == nil {
						asked[i] = r
					}
					switch {
					case i < 10 || i >= 64 || i < 21 && asked[i] != r:
						return silence
					case i < 21 || b.now.Before(mended):
						return refusal
					}
					parts++
					if parts < want.Parts {
						return Part
					}
					return Whole
				}
				for len(asked) < 64 {
					b.run(10*time.Millisecond, answer)
				}
				b.run(time.Second, answer)
				mended = b.now
				for !search.over {
					b.run(10*time.Millisecond, answer)
				}
				if took := b.now.Sub(mended); b.exhausted > 0 || took > 2*time.Second {
					t.Errorf("priority %d, %d standbys, seed %d: the search ended after %v, with %d parts", priority, standbys, seed, took, parts)
				}
			}
		}
	}
}

// A search for a lost piece must end, or the piece would never be reported or written off.
func TestRepeatedRequestsDoNotKeepASearchGoing(t *testing.T) {
	b := newBench(64, 0)
	b.Add(Want{Priority: Columns, Bytes: 1, Sources: [][]committee.Node{b.nodes}, Persistent: true})
	first := make(map[int]*Request)
	b.run(Timeout+3*time.Second, func(r *Request) Outcome {
		i := index(r.From)
		if first[i] == nil {
			first[i] = r
		}
		if i == 0 || i < 21 && first[i] != r && b.now.Sub(r.began) < Timeout-time.Second {
			return silence
		}
		return refusal
	})
	if b.exhausted != 1 || len(b.asked) <= 64 || len(b.asked) > 64*int(1+Timeout/probeEvery) {
		t.Errorf("the search ended %d times, after %d requests", b.exhausted, len(b.asked))
	}
}
