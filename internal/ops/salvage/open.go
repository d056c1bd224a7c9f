package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Keys are the secrets that open trades.
type Keys struct {
	Vault group.Scalar
	Audit []*share.AuditSecret
	// Grantees may have held a grant. The audit keys that were ever sealed to them are taken from genesis, the decrees and nodes' snapshots.
	Grantees []*share.Keys
	// LostAudit are the audit keys that nobody has any more. Their trades count as written off.
	LostAudit []group.Encoded
}

// auditSecrets returns the audit keys that were ever sealed to some grantees. That takes a pass over all blocks,
// because a grant that was issued late carries the keys of earlier trades.
func (r *Remains) auditSecrets(ctx context.Context, g *genesis.Genesis, grantees []*share.Keys) []*share.AuditSecret {
	secrets := OpenBoxes(grantees, g.Boxes)
	for _, record := range r.registries {
		secrets = append(secrets, OpenBoxes(grantees, record.Boxes)...)
	}
	for b, err := range r.order(ctx, g) {
		if err != nil {
			break // the run itself reports that
		}
		for _, note := range b.Body.Notes {
			if note.Decree != nil {
				secrets = append(secrets, OpenBoxes(grantees, note.Decree.Boxes)...)
			}
		}
	}
	return secrets
}

// OpenBoxes returns the audit keys in those boxes that are sealed to any of some grantees. A box proves itself.
func OpenBoxes(grantees []*share.Keys, boxes []genesis.Box) (secrets []*share.AuditSecret) {
	if len(boxes) == 0 {
		return nil
	}
	for _, grantee := range grantees {
		_, own := grantee.GrantKey()
		for _, box := range boxes {
			if box.Grantee != own {
				continue
			}
			if secret, ok := grantee.OpenBox(box.AuditKey, box.Sealed); ok {
				secrets = append(secrets, secret)
			}
		}
	}
	return secrets
}

// A lock is what opens the trades of one audit key.
type lock struct {
	vault     *group.Scalar
	opener    *share.Opener
	recipient share.Recipient
	lacking   error // the audit key is not at hand
	lost      bool  // and nobody has it
}

func (k *Keys) lockOf(c *committee.Committee) (*lock, error) {
	if new(group.Point).BaseMul(&k.Vault).Encode() != c.Vault[0] {
		return nil, code.BadCommittee.Errorf("the deposit is not of this ledger's vault key, so it is forged; try another copy")
	}
	key := c.AuditKey()
	opener, err := share.NewOpener(c.Vault[0], key)
	l := &lock{vault: &k.Vault, opener: opener}
	if i := slices.IndexFunc(k.Audit, func(s *share.AuditSecret) bool { return s.Public() == key }); i >= 0 {
		l.recipient = k.Audit[i].Recipient()
	} else if key != (group.Encoded{}) {
		l.lacking = code.NoAuditKey.Errorf("it was saved under audit key %s; name that key's file with --audit-key, or the profile of a grant's holder with --profile. "+
			"Only if nobody has the key, name it with --lost-audit-key", genesis.AuditKey.Format(key))
		l.lost = slices.Contains(k.LostAudit, key)
	}
	return l, err
}

// A job is one entry of a block. Jobs run side by side, and are reported in order.
type job struct {
	block   sealedBlock
	entry   int
	scope   share.Scope
	listed  uint64 // the height of the first block that lists the batch
	sources []source
	lock    *lock

	done     chan struct{}
	trades   []*client.Trade
	unopened error // why the trades have nothing but their entries
	unlisted bool  // no manifest lists them, so they lack their IDs too
	err      error // a fault of this program
}

// blank returns a trade with no more than a block's header says of it.
func (b sealedBlock) blank(position uint64) *client.Trade {
	return &client.Trade{Entry: client.Entry{Position: position, Time: time.UnixMilli(int64(b.Header.TimeMs)).UTC()}, Roster: b.Header.Roster}
}

func (j *job) run() {
	defer close(j.done)
	entry, first := &j.block.Body.Entries[j.entry], j.block.FirstOf(j.entry)
	m := j.manifest()
	var indexes []int
	for index, position := range entry.Positions(first) {
		indexes = append(indexes, index)
		t := j.block.blank(position)
		if m != nil {
			t.ID = m.ID(index)
		}
		j.trades = append(j.trades, t)
	}
	if m == nil {
		j.unlisted = true
		j.unopened = code.Damaged.Errorf("no folder has a good manifest of its batch, in block %d; add more folders and archives%s", j.block.Header.Height, j.lastResort())
		return
	}
	ciphertexts, err := j.ciphertexts(m)
	j.unopened = cmp.Or(err, j.lock.lacking)
	if j.unopened == nil {
		j.err = j.open(m, indexes, ciphertexts)
	}
}

// lastResort ends the advice for a batch that cannot be opened.
func (j *job) lastResort() string {
	return fmt.Sprintf(". If nothing helps, give those trades up with --without %v", ledger.Span{First: j.trades[0].Position, Last: j.trades[len(j.trades)-1].Position})
}

func (j *job) manifest() *batch.Manifest {
	certificate := &j.block.Body.Entries[j.entry].Certificate
	for _, s := range j.sources {
		for m := range s.manifests(j.listed, certificate.Batch) {
			if certificate.Matches(j.scope.Ledger, &m.Header) && m.Check(j.scope) == nil {
				return m
			}
		}
	}
	return nil
}

func (j *job) ciphertexts(m *batch.Manifest) ([][]byte, error) {
	var columns []batch.Column
	var seats quorum.Seats
	for _, s := range j.sources {
		for checked := range s.columns(j.listed, j.block.Body.Entries[j.entry].Certificate.Batch, m) {
			for _, column := range checked {
				seats.Add(column.Seat)
			}
			columns = append(columns, checked...)
			if seats.Len() >= j.scope.Size.Threshold() {
				return batch.Ciphertexts(m, columns)
			}
		}
	}
	return nil, code.Damaged.Errorf("the folders have good columns of %d pools for it, and it takes %d; add other pools' folders and archives, and the dealers' folders `spares`%s",
		seats.Len(), j.scope.Size.Threshold(), j.lastResort())
}

// open gives each trade its verdict. The key and the ciphertext are beyond doubt, so a trade that fails is its author's fault.
func (j *job) open(m *batch.Manifest, indexes []int, ciphertexts [][]byte) error {
	attempts, encoded := make([]share.Attempt, len(indexes)), make([]group.Encoded, len(indexes))
	for i, index := range indexes {
		attempts[i] = share.Attempt{Commitment: new(m.At(index)), Ciphertext: ciphertexts[index], Recipient: j.lock.recipient}
		encoded[i] = attempts[i].Commitment.R
	}
	points, valid, shared := make([]group.Point, len(indexes)), make([]bool, len(indexes)), make([]group.Encoded, len(indexes))
	group.DecodeEach(encoded, points, valid)
	if i := slices.Index(valid, false); i >= 0 {
		j.unopened = code.BadBatch.Errorf("a quorum acknowledged trade %d, whose point is not in the group%s", j.trades[i].Position, j.lastResort())
		return nil
	}
	group.MulEach(j.lock.vault, points, shared)
	for i := range attempts {
		attempts[i].Shared = shared[i]
	}
	j.lock.opener.OpenEach(j.scope, attempts)
	for i, t := range j.trades {
		switch a := &attempts[i]; {
		case a.Err == nil:
			t.Author, t.From, t.To, t.Body = a.Trade.Author, a.Trade.From(), a.Trade.To, a.Trade.Body
		case errors.Is(a.Err, code.MalformedTrade):
			t.Malformed = true
		default:
			return code.Internal.Errorf("trade %d has no verdict: %v", t.Position, a.Err)
		}
	}
	return nil
}
