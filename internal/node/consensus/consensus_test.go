package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/storage/signing"
	"tidewater.example/sealed/internal/storage/watermark"
)

func TestABlockTakesThreeSyncsAndFiveMessagesADealer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const seats, blocks = 7, 10
		c := newCluster(t, seats)
		start(c.dealers...)
		c.reach(2, 5*time.Second)
		var syncs, messages atomic.Int64
		c.locked(func() {
			c.passes = func(int, int, []byte) bool { return messages.Add(1) > 0 }
			c.dealers[0].fault = func(op, _ string, do func() error) error {
				if op == "sync" {
					syncs.Add(1)
				}
				return do()
			}
		})
		c.reach(2+blocks, time.Second)
		if syncs.Load() != 3*blocks || messages.Load() > 5*(seats-1)*blocks {
			t.Errorf("%d blocks took a dealer %d syncs, and all of them %d messages", blocks, syncs.Load(), messages.Load())
		}
	})
}

func TestACommitLeavesOnlyOnceAllThatRestsOnItIsDurable(t *testing.T) {
	eitherWay(t, 4, func(t *testing.T, c *cluster) {
		var commits atomic.Int64
		c.passes = func(from, _ int, message []byte) bool {
			height, d := commitIn(message), c.dealers[from]
			if height == 0 {
				return true
			}
			commits.Add(1)
			durable, told := d.disk.Crash(), false
			mark, err := watermark.Open(durable, keyFile, c.chain.Ledger, d.key.Public(), watermark.Mark{})
			c.locked(func() { told = slices.Contains(d.told, height) })
			if err != nil || mark.Mark().Signed < height || signing.SignedHeight(durable, d.dir) < height || d.running().Locked() < height || !told {
				t.Errorf("seat %d committed too soon at height %d (%v)", from, height, err)
			}
			return true
		}
		start(c.dealers...)
		c.reach(5, 5*time.Second)
		if commits.Load() < 10 {
			t.Errorf("only %d commits were seen", commits.Load())
		}
	})
}

func TestAStartDoesNotTellOfAnOldLockAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		c.passes = func(_, _ int, message []byte) bool { return commitIn(message) == 0 }
		start(c.dealers...)
		time.Sleep(2 * time.Second)
		for _, d := range c.dealers {
			d.losePower()
		}
		// Rounds go on turning, so the records are written, but no new lock can form.
		c.locked(func() {
			c.dealers[0].told, c.passes = nil, func(_, _ int, message []byte) bool { return len(message) < 40 }
		})
		start(c.dealers...)
		e := c.dealers[0].running()
		before := e.Waiting().Round
		time.Sleep(10 * time.Second)
		c.locked(func() {
			if told := c.dealers[0].told; e.Locked() != 1 || e.Waiting().Round <= before || len(told) > 0 {
				t.Errorf("locked at %d, from round %d to %d, and told of %v", e.Locked(), before, e.Waiting().Round, told)
			}
		})
	})
}

// One seat is dead, so each block needs all three of the others. Their disks fail at the same write, and then their power.
func TestPowerFailsAtEveryWriteOfEveryDealer(t *testing.T) {
	for writes := range int64(48) {
		eitherWay(t, 4, func(t *testing.T, c *cluster) {
			cut := errors.New("no power")
			live := c.dealers[:3]
			start(live...)
			c.reach(1, 5*time.Second)
			var done atomic.Int64
			c.locked(func() {
				for _, d := range live {
					d.fault = func(_, _ string, do func() error) error {
						if done.Add(1) > writes {
							return cut
						}
						return do()
					}
				}
			})
			c.want(6)
			time.Sleep(time.Second)
			failures := 0
			for _, d := range live {
				failures += len(d.running().Failed())
				d.losePower()
				c.locked(func() { d.fault = nil })
			}
			start(live...)
			c.reach(6, 10*time.Second)
			if failures == 0 {
				t.Errorf("after %d writes, no engine told of its disk", writes)
			}
		})
	}
}

func TestSyncsOfThreeSecondsStillSeal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		start(c.dealers...)
		c.reach(2, 5*time.Second)
		c.locked(func() {
			for _, d := range c.dealers {
				d.fault = func(op, _ string, do func() error) error {
					if op == "sync" {
						time.Sleep(3 * time.Second)
					}
					return do()
				}
			}
		})
		c.reach(7, 5*7*time.Second)
	})
}

func TestADealerThatLostItsRecordCatchesUpAbstainsAndVotesAgain(t *testing.T) {
	eitherWay(t, 4, func(t *testing.T, c *cluster) {
		start(c.dealers...)
		c.reach(2, 5*time.Second)
		d := c.dealers[0]
		d.losePower()
		must(t, d.disk.RemoveAll(d.dir))
		c.locked(func() {
			c.passes = func(from, _ int, message []byte) bool {
				if height := commitIn(message); from == 0 && height > 0 && height <= 4 {
					t.Errorf("it committed at height %d", height)
				}
				return true
			}
		})
		start(d)
		if e := d.running(); !e.Abstaining() || e.Locked() != 4 {
			t.Errorf("it abstains: %v, and is locked through %d", e.Abstaining(), e.Locked())
		}
		time.Sleep(5 * time.Second) // it asks for the two blocks itself
		c.dealers[1].losePower()
		c.reach(9, 5*time.Second)
		start(c.dealers[1])
		c.reach(9, 5*time.Second)
	})
}

func TestOneWrongClockIsOverruledButARefusalIsNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 7)
		c.dealers[0].judge = fmt.Errorf("dated ahead; %w", ErrAhead)
		start(c.dealers[:5]...)
		c.reach(10, 2*time.Second)
		c.locked(func() { c.dealers[0].judge, c.dealers[1].judge = errors.New("bad"), errors.New("bad") })
		c.want(11)
		time.Sleep(300 * time.Millisecond)
		if w := c.dealers[2].running().Waiting(); w.Height != 11 {
			t.Errorf("a refused block was sealed: %+v", w)
		}
	})
}

func TestDoubleVotesLeaveProofsOfTodaysFormat(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		turns := ibft.Turns{Seats: 4}
		witness := c.dealers[turns.Proposer(3)]
		start(witness)
		for _, kind := range []ibft.Kind{ibft.Propose, ibft.Prepare, ibft.Commit} {
			liar := c.dealers[turns.Proposer(uint64(kind))]
			for body := range byte(2) {
				block := ibft.NewBlock(nil, []byte{body})
				signature := ibft.Keys{Chain: c.chain, Key: liar.key}.Sign(ibft.Statement{Kind: kind, Height: 1, Block: block.ID()})
				var p ibft.Payload = &ibft.Proposal{Signature: signature, Block: block}
				if kind != ibft.Propose {
					p = &ibft.Vote{Own: ibft.Votes{Kind: kind, Block: block.ID(), Seats: 1 << liar.seat, Signed: []ibft.Signed{{Signature: signature}}}}
				}
				liar.Send(witness.seat, wire.Marshal(&ibft.Message{Epoch: c.chain.Epoch, Height: 1, Payload: p}))
			}
		}
		time.Sleep(time.Second)
		c.locked(func() {
			for _, proof := range c.proofs {
				must(t, wire.Clone(proof).Verify(c.chain))
			}
			if len(c.proofs) != 3 {
				t.Errorf("there are %d proofs", len(c.proofs))
			}
		})
	})
}
