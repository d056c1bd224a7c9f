package thief

import (
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
)

// A copied is what the thief took of one node. The node's key shares are not here, because
// the secrecy check gives the thief all that the node ever stored under these secrets.
type copied struct {
	devnet.Process
	round uint64
	keys  []*sign.PrivateKey // from the key file
	saved []byte             // from the secrets files
}

func secretsIn(saved []byte) []*handover.Secrets {
	var decoded handover.Saved
	if wire.Unmarshal(saved, &decoded) != nil {
		return nil
	}
	return decoded.Secrets
}

func (t *thief) peek(p devnet.Process) []byte {
	return t.Cluster.Keyring(disk.OS, p).Peek()
}

func (t *thief) copyNode(p devnet.Process) (c *copied, err error) {
	c = &copied{Process: p, round: t.State().Committee.Round, saved: t.peek(p)}
	// A node overwrites the file that it has just replaced, so a read may find it blank.
	for range 3 {
		c.keys, err = t.Cluster.CopyKeys(p)
		if err == nil {
			t.record.Copies++
			t.keep(p, history.Copied, secretsIn(c.saved))
			return c, nil
		}
	}
	return nil, err
}

// copyPool copies every node of a seat's pool, unless its dealer has yet to save its shares.
func (t *thief) copyPool(sitting *committee.Committee, seat int) (done bool, err error) {
	pool := t.Cluster.Where(func(p devnet.Process) bool { return p.Seat == seat })
	dealer := pool[slices.IndexFunc(pool, func(p devnet.Process) bool { return p.Role(sitting) == devnet.Dealer })]
	if !slices.ContainsFunc(secretsIn(t.peek(dealer)), func(k *handover.Secrets) bool { return k.Epoch == sitting.Epoch && k.Shares != nil }) {
		return false, nil
	}
	for _, p := range pool {
		c, err := t.copyNode(p)
		if err != nil {
			return false, err
		}
		t.unused = append(t.unused, c)
	}
	return true, nil
}

// keep adds secrets to the loot. A later version of the same secrets may have gained its
// shares, and replaces the earlier one.
func (t *thief) keep(p devnet.Process, source history.Source, secrets []*handover.Secrets) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, k := range secrets {
		loot := history.Loot{Node: p.Name, Source: source, Epoch: k.Epoch, Seat: k.Seat, Voting: sign.KeyFromSeed(k.Signing).Public(), Secrets: wire.Marshal(k)}
		i := slices.IndexFunc(t.record.Loot, func(l history.Loot) bool { return l.Epoch == loot.Epoch && l.Voting == loot.Voting })
		if i < 0 {
			t.record.Loot = append(t.record.Loot, loot)
		} else if k.Shares != nil {
			t.record.Loot[i].Secrets = loot.Secrets
		}
	}
}

// holdings are the seats of one committee whose keys the thief has.
type holdings struct {
	counted quorum.Seats // by the threat model's rule
	dealt   quorum.Seats // the keys are the thief's own
}

func (t *thief) held(c *committee.Committee) (h holdings) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.record.Loot {
		if l.SitsIn(c) && l.Source != history.DealtByOldCopy {
			h.counted.Add(l.Seat)
		}
		if l.SitsIn(c) && l.Source != history.Copied {
			h.dealt.Add(l.Seat)
		}
	}
	return h
}
