package read

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
)

const (
	// keySharesPatience is how long liars may answer for key shares a few at a time, before all dealers are asked at once.
	keySharesPatience = 2 * time.Second

	// fewRuns is the most runs that may be lacking when lenders are asked again. Liars can fill
	// a response with copies of one run, so each that is lacking can cost a PieceBudget.
	fewRuns = 8
)

// A rung collects one kind of secret and one kind of text from one committee.
type rung struct {
	c       *climb
	dealers *committee.Committee
	n       quorum.Size
	secret  Secret
	text    Text

	slots  []slot
	shares [quorum.MaxSeats][][32]byte // by seat, then slot

	texts   quorum.Seats            // the seats whose piece or column is in
	pieces  [quorum.MaxSeats][]byte // by seat
	givers  [quorum.MaxSeats]int    // who sent each piece
	columns []batch.Column
	lenders quorum.Seats // last answered with another seat's run or column, and may have more
}

// A slot is a trade's place on a rung.
type slot struct {
	*trade
	keyless  bool // needs this rung's secret
	given    quorum.Seats
	withheld quorum.Seats // found no right to the trade
	denied   quorum.Seats // and were sure of it
}

// newRung makes a slot for each trade that the rung could help.
func (c *climb) newRung(dealers *committee.Committee, secret Secret, text Text) *rung {
	if text <= c.text {
		text = NoText
	}
	r := &rung{c: c, dealers: dealers, n: dealers.Size(), secret: secret, text: text}
	for i := range c.trades {
		t := &c.trades[i]
		hasKey := t.secret != nil || t.shared != nil && (t.proven || secret != ProvenVaultShares)
		keyless := !hasKey && secret != NoSecret && (!t.misled || secret == ProvenVaultShares)
		if !t.done() && (keyless || hasKey && text != NoText) {
			r.slots = append(r.slots, slot{trade: t, keyless: keyless})
		}
	}
	return r
}

// gather asks dealers until nothing is lacking or nobody is left to ask. Doubts
// about a dealer only ever put it last.
func (r *rung) gather(ctx context.Context) error {
	var asked, heard quorum.Seats
	for seat := range r.dealers.Seats {
		if r.dealers.Seats[seat].Keyless() {
			asked.Add(seat) // it has nothing to seal with
		}
	}
	doubted := r.c.suspects.among(r.dealers, r.c.now()) | r.c.silent
	if r.secret == KeyShares {
		doubted |= r.n.All() &^ r.holders()
	}

	began := r.c.now()

	// Asking for more and more spares keeps liars from costing a round trip each.
	for spare := 0; ; spare = min(2*spare+1, int(r.n)) {
		q, slots, lacking := r.query()
		open := r.n.All() &^ asked
		if lacking > 0 && open == 0 && heard.Len() < r.n.Threshold() && r.dealers == r.c.sitting.Committee {
			// Higher rungs cure lies, not silence, and would add to the load that may have caused it.
			return code.Unavailable.Errorf("%d dealers answered, and it takes %d", heard.Len(), r.n.Threshold())
		}
		if lacking == 0 || open == 0 {
			return nil
		}
		if trusted := open &^ doubted; trusted.Len() >= lacking {
			open = trusted
		}
		want := min(lacking+spare, open.Len())
		answers, err := r.c.source.Ask(ctx, q, want, r.n.All()&^open)
		if err := cmp.Or(err, ctx.Err()); err != nil { // answers are costly to open, and nobody waits for late ones
			return err
		}
		var answered quorum.Seats
		size := 0
		for seat := range open.Each() {
			if answer, ok := answers[seat]; ok {
				answered.Add(seat)
				size += len(answer)
			}
		}
		if answered == 0 {
			asked |= open
			if r.dealers == r.c.sitting.Committee {
				r.c.silent |= open
			}
			continue
		}
		if answered.Len() < want {
			doubted |= open // rather than wait for the same seats a second time
		}
		allHadTime := open == r.n.All()&^asked && answered.Len() < want
		r.open(q, slots, answered, answers)
		asked, heard = asked|answered, heard|answered
		if texts := r.n.Threshold() - r.texts.Len(); texts > 0 && (q.Text == Columns || texts <= fewRuns) {
			asked, r.lenders = asked&^r.lenders, 0
		}
		// Liars can keep a response from coming back short, by giving just as many answers as are wanted.
		if r.secret == KeyShares && r.c.hasty && q.Text != Columns && answered.Len() == want && r.c.now().Sub(began) >= keySharesPatience {
			doubted, spare = r.n.All(), int(r.n)
		}
		// Liars could now answer one at a time, each at the last moment. The vault costs less than that.
		if allHadTime && r.secret == KeyShares && r.c.hasty && heard.Len() >= r.n.Threshold() {
			r.c.leftKeyShares = true
			return nil
		}
		// So could they if dealers with forged roots had room for too few runs.
		// A response that reached its budget is short for that reason, and liars must not gain the cost of columns by it.
		if allHadTime && size < PieceBudget && heard.Len() >= r.n.Threshold() && r.needsOnlyRuns() {
			return nil
		}
	}
}

// needsOnlyRuns reports whether the rung has its shares, and lacks a text for which columns would do.
func (r *rung) needsOnlyRuns() bool {
	q, _, _ := r.query()
	return q.Secret == NoSecret && q.Text == ProvenPieces
}

// holders returns the seats that said they hold the key shares wanted.
func (r *rung) holders() (seats quorum.Seats) {
	for _, ack := range r.c.job.certificate.Acks {
		if len(r.slots) > 1 || !ack.Refused.Has(r.slots[0].index) {
			seats.Add(ack.Seat)
		}
	}
	return seats
}

// query asks for what is lacking. It also returns the slots of the query's
// trades, and how many more good answers it takes at the least.
func (r *rung) query() (q *Query, slots []int, lacking int) {
	job := r.c.job
	q = &Query{Epoch: r.dealers.Epoch, Height: job.height, Entry: job.entry, Reader: r.c.key.public, Ephemeral: r.c.ephemeral.public}
	texts := 0
	if r.text != NoText {
		texts = max(r.n.Threshold()-r.texts.Len(), 0)
	}
	for i := range r.slots {
		s := &r.slots[i]
		shares := 0
		if s.keyless {
			shares = max(r.n.Threshold()-s.given.Len(), 0)
		}
		if shares+texts == 0 || s.denied.Len() >= r.n.Quorum() {
			continue
		}
		if shares > 0 {
			q.Secret = r.secret
		}
		if texts > 0 {
			q.Text = r.text
		}
		q.Trades, slots, lacking = append(q.Trades, s.index), append(slots, i), max(lacking, shares, texts)
	}
	if q.Text == Columns {
		q.ColumnSize = r.c.manifest.ColumnSize()
	}
	if q.Text >= ProvenPieces {
		q.Held = r.texts
	}
	return q, slots, lacking
}

// open unseals the answers of some seats, and takes those that pass their checks.
func (r *rung) open(q *Query, slots []int, seats quorum.Seats, answers map[int][]byte) {
	keys := make([]group.Encoded, 0, seats.Len())
	for seat := range seats.Each() {
		keys = append(keys, r.dealers.Seats[seat].Delivery)
	}
	points := decodeAll(keys) // a quorum vouched for them
	withReader, withEphemeral := make([]group.Encoded, len(keys)), make([]group.Encoded, len(keys))
	group.MulEach(r.c.key.secret, points, withReader)
	group.MulEach(r.c.ephemeral.secret, points, withEphemeral)

	query := q.Digest(r.c.scope.Ledger)
	for i, seat := range slices.Collect(seats.Each()) {
		aead := newCipher(withReader[i], withEphemeral[i], query, seat)
		var a Answer
		if wire.Unmarshal(answers[seat], &a) != nil {
			r.useless(seat)
		} else if d, err := a.open(aead, a.Sealed); errors.Is(err, code.Unauthenticated) {
			r.useless(seat)
		} else if err != nil || !r.take(q, query, slots, seat, d) {
			r.lied(seat)
		}
	}
}

// take checks a disclosure as far as it can be checked alone, and keeps it.
func (r *rung) take(q *Query, query digest.Hash, slots []int, seat int, d *Disclosure) bool {
	if len(d.Parts) != len(slots) || q.Secret == ProvenVaultShares && !r.proves(query, slots, seat, d) || !r.takeText(q, seat, d) {
		return false
	}
	if r.shares[seat] == nil && q.Secret != NoSecret {
		r.shares[seat] = make([][32]byte, len(r.slots))
	}
	allowed, given := false, false
	for k, part := range d.Parts {
		s := &r.slots[slots[k]]
		if part.Verdict == Denied {
			s.denied.Add(seat)
		}
		if part.Verdict.withholds() {
			s.withheld.Add(seat)
			continue
		}
		allowed = true
		if part.Verdict == Given && q.Secret != NoSecret {
			given = true
			s.given.Add(seat)
			r.shares[seat][slots[k]] = part.Share
		}
	}
	// A dealer that never said that it holds key shares is no less use on the next rung for lacking them.
	owesShares := q.Secret != NoSecret && (q.Secret != KeyShares || r.holders().Has(seat))
	if allowed && (owesShares && !given || q.Text != NoText && len(d.Pieces)+len(d.Columns) == 0) {
		r.useless(seat)
	}
	return true
}

// proves checks the proof that covers all the vault shares of a disclosure.
func (r *rung) proves(query digest.Hash, slots []int, seat int, d *Disclosure) bool {
	var bases, partials []group.Encoded
	for k, part := range d.Parts {
		if part.Verdict == Given {
			bases, partials = append(bases, r.slots[slots[k]].Commitment.R), append(partials, part.Share)
		}
	}
	if len(bases) == 0 {
		return true
	}
	if d.Proof == nil {
		return false
	}
	_, err := vault.Verify(query, r.c.sitting.publics()[seat], decodeAll(bases), partials, *d.Proof)
	return err == nil
}

// takeText keeps pieces or columns. A dealer sends its own, or others' if the batch's root for its
// own was junk: several pieces, or one column. It is asked again only if it lent a run or a column that
// was lacking, so each further query follows one that brought a text.
func (r *rung) takeText(q *Query, seat int, d *Disclosure) bool {
	switch q.Text {
	case Pieces, ProvenPieces:
		t := r.slots[0].trade
		for _, p := range d.Pieces {
			piece := p.Bare
			if q.Text == ProvenPieces {
				if p.Run == nil {
					return false
				}
				piece, _ = r.c.job.header.CheckRun(p.Seat, t.index, p.Run) // nil if it fails
			}
			if p.Seat >= int(r.n) || len(piece) != t.Commitment.PieceSize(r.n) {
				return false
			}
			if !r.texts.Has(p.Seat) {
				r.texts.Add(p.Seat)
				r.pieces[p.Seat], r.givers[p.Seat] = piece, seat
			}
			if q.Text == ProvenPieces && p.Seat != seat && !q.Held.Has(p.Seat) {
				r.lenders.Add(seat)
			}
		}
	case Columns:
		for _, column := range d.Columns {
			if r.texts.Len() < r.n.Threshold() && !r.texts.Has(column.Seat) {
				if r.c.manifest.CheckColumn(r.c.scope.Ledger, &column) != nil {
					return false
				}
				r.texts.Add(column.Seat)
				r.columns = append(r.columns, column)
			}
			if column.Seat != seat && !q.Held.Has(column.Seat) {
				r.lenders.Add(seat)
			}
		}
	}
	return true
}

// refusal returns why the dealers give no key to a trade, if that ends its climb.
//
// Only a quorum can deny. It shares an honest dealer with the quorum that sealed
// any grant, and that dealer would have been unsure. Fewer may be the liars and
// honest dealers that never saw the grant's block.
func (r *rung) refusal(s *slot) error {
	switch t := r.n.Threshold(); {
	case s.denied.Len() >= r.n.Quorum():
		return code.NotAuthorized.Errorf("neither a party to the trade at position %d, nor covered by a grant", s.Position)
	case r.secret != KeyShares && s.keyless && s.given.Len() < t && s.withheld.Len() >= t:
		return code.Unconfirmed.Errorf("%d dealers know of no right to the trade at position %d, but it takes %d that vote to rule out a new grant",
			s.withheld.Len(), s.Position, r.n.Quorum())
	}
	return nil
}

// decode turns pieces or columns into ciphertexts, if there are enough.
func (r *rung) decode() error {
	c := r.c
	if r.texts.Len() < r.n.Threshold() {
		return nil
	}
	c.text = r.text
	if r.text != Columns {
		var err error
		c.trades[0].ciphertext, err = share.Decode(r.n, r.pieces[:r.n])
		return err
	}
	all, err := batch.Ciphertexts(c.manifest, r.columns)
	if err != nil {
		return code.Internal.Errorf("decoding checked columns: %v", err)
	}
	for i := range c.trades {
		c.trades[i].ciphertext = all[c.trades[i].index]
	}
	return nil
}

// combine interpolates the shares. Trades that were served by the same seats,
// as nearly all are, share their weights and one batched multiplication.
func (r *rung) combine() {
	bySeats := make(map[quorum.Seats][]int)
	for i := range r.slots {
		if s := &r.slots[i]; s.keyless && s.given.Len() >= r.n.Threshold() {
			seats := s.given
			for seats.Len() > r.n.Threshold() {
				seats &= seats - 1 // drops the lowest
			}
			bySeats[seats] = append(bySeats[seats], i)
		}
	}
	for seats, slots := range bySeats {
		if r.secret == KeyShares {
			r.combineKeyShares(seats, slots)
		} else {
			r.combineVaultShares(seats, slots)
		}
	}
}

// A share that is no scalar or no point counts as zero here, and is caught like
// any other lie when the trade fails to open.

func (r *rung) combineKeyShares(seats quorum.Seats, slots []int) {
	weights, order := group.Lagrange(seats), slices.Collect(seats.Each())
	values, secrets := make([]group.Scalar, len(order)), make([]group.Scalar, len(slots))
	for k, i := range slots {
		for j, seat := range order {
			if values[j].SetBytes(r.shares[seat][i]) != nil {
				values[j] = group.Scalar{}
			}
		}
		secrets[k] = group.Dot(weights, values)
		r.slots[i].secret = &secrets[k]
	}
}

func (r *rung) combineVaultShares(seats quorum.Seats, slots []int) {
	var rows [][]group.Point
	encoded := make([]group.Encoded, len(slots))
	for seat := range seats.Each() {
		for k, i := range slots {
			encoded[k] = r.shares[seat][i]
		}
		rows = append(rows, decodeAll(encoded))
	}
	group.CombineEach(group.Lagrange(seats), rows, encoded)
	for k, i := range slots {
		r.slots[i].shared, r.slots[i].proven = &encoded[k], r.secret == ProvenVaultShares
	}
}

func (r *rung) useless(seat int) { r.c.suspects.useless(r.dealers.Seats[seat].Key, r.c.now()) }
func (r *rung) lied(seat int)    { r.c.suspects.lied(r.dealers.Seats[seat].Key, r.c.now()) }

// decodeAll gives the identity for what is no point.
func decodeAll(encoded []group.Encoded) []group.Point {
	points := make([]group.Point, len(encoded))
	group.DecodeEach(encoded, points, make([]bool, len(encoded)))
	return points
}
