package share_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
)

type hexBytes = share.Piece

type splitVector struct {
	Name string `json:"name"`
	In   struct {
		Scope            share.Scope     `json:"scope"`
		Vault            group.Encoded   `json:"vault"`
		Delivery         []group.Encoded `json:"delivery"`
		AuthorSeed       digest.Hash     `json:"author_seed"`
		CounterpartySeed digest.Hash     `json:"counterparty_seed"`
		UnixSeconds      int64           `json:"unix_seconds"`
		Nonce            hexBytes        `json:"nonce"`
		Body             hexBytes        `json:"body"`
		Salt             hexBytes        `json:"salt"`
	} `json:"in"`
	Out struct {
		Author           share.Address   `json:"author"`
		Counterparty     share.Address   `json:"counterparty"`
		AuthorGrantKey   group.Encoded   `json:"author_grant_key"`
		Secret           group.Scalar    `json:"secret"`
		ID               share.ID        `json:"id"`
		ReaderKeys       [2]group.Scalar `json:"reader_keys"`
		CommitmentDigest digest.Hash     `json:"commitment_digest"`
		Draft            hexBytes        `json:"draft"`
		Split            hexBytes        `json:"split"`
		KeyShares        []group.Scalar  `json:"key_shares"`
		Pieces           []hexBytes      `json:"pieces"`
	} `json:"out"`
}

func TestSplitVectors(t *testing.T) {
	var vectors []splitVector
	for _, c := range []struct {
		n       quorum.Size
		size    int
		keyless quorum.Seats
	}{{4, 1, 0}, {7, 257, 1 << 2}, {64, 2048, 0}} {
		w := firstForm(t, c.n)
		for seat := range c.keyless.Each() {
			w.Delivery[seat] = group.Encoded{}
		}
		v := splitVector{Name: fmt.Sprintf("%d bytes for %d seats, %d without a key", c.size, c.n, c.keyless.Len())}
		in, out := &v.In, &v.Out
		in.Scope, in.Vault, in.Delivery, in.UnixSeconds = w.Scope, w.Vault, w.Delivery, w.Now.Unix()
		in.AuthorSeed, in.CounterpartySeed = digest.Hash(w.Bytes(32)), digest.Hash(w.Bytes(32))
		in.Nonce, in.Body = w.Bytes(32), w.Bytes(c.size)

		author, counterparty := share.NewKeys(in.AuthorSeed), share.NewKeys(in.CounterpartySeed)
		d := sharetest.FirstDraftFrom([32]byte(in.Nonce), author, w.Scope.Ledger, counterparty.Address(), in.Body, w.Now)
		sp := splitter(t, w, w.Scope)
		d = d.Salted(w.Rand)
		in.Salt = d.Salt()
		s := sp.Split(d)
		out.Author, out.Counterparty, out.Secret, out.ID = author.Address(), counterparty.Address(), d.Secret, d.ID()
		_, out.AuthorGrantKey = author.GrantKey()
		out.ReaderKeys[0], _ = author.ReaderKey(&s.Commitment)
		out.ReaderKeys[1], _ = counterparty.ReaderKey(&s.Commitment)
		out.CommitmentDigest, out.Draft, out.Split = s.Commitment.Digest(w.Scope), wire.Marshal(d), wire.Marshal(s)
		for _, sh := range sp.Shares(d) {
			out.KeyShares, out.Pieces = append(out.KeyShares, sh.KeyShare), append(out.Pieces, sh.Piece)
		}
		vectors = append(vectors, v)
	}
	sharetest.Golden(t, "splits.json", vectors)
}

type shareVector struct {
	Name    string      `json:"name"`
	Code    code.Code   `json:"code"`    // empty if the share is valid
	Failure string      `json:"failure"` // the step of the spec's check that fails
	Share   share.Share `json:"share"`
	Wire    hexBytes    `json:"wire"`
}

func TestShareVectors(t *testing.T) {
	checkShareVectors(t, firstForm(t, 7), "shares.json")
	keyed := sharetest.New(t, 7)
	keyed.Splitter = keyed.Splitter.Under(5)
	checkShareVectors(t, keyed, "keyed-shares.json")
}

func checkShareVectors(t *testing.T, w *sharetest.World, file string) {
	draft := w.Draft(t, 10)
	var vectors []shareVector
	add := func(name, failure string, cheat func(*share.Dealing), spoil func(*share.Share)) {
		d := w.Splitter.Deal(draft)
		if cheat != nil {
			cheat(d)
		}
		v := shareVector{Name: name, Failure: failure, Share: d.Shares(w.Scope)[6]}
		if spoil != nil {
			spoil(&v.Share)
		}
		if v.Wire = wire.Marshal(&v.Share); failure != "" {
			v.Code = code.BadShare
		}
		vectors = append(vectors, v)
	}
	add("valid", "", nil, nil)
	add("valid, though another seat was cheated", "", func(d *share.Dealing) { d.KeyShares[0] = w.Scalar() }, nil)
	add("no such seat", "seat", nil, func(s *share.Share) { s.Seat = 7 })
	add("a polynomial of too high a degree", "degree", func(d *share.Dealing) {
		d.F, d.G = append(d.F, w.Scalar()), append(d.G, w.Scalar())
		d.F.AtSeats(d.KeyShares)
		d.G.AtSeats(d.Blinds)
	}, nil)
	add("a short piece", "size", nil, func(s *share.Share) { s.Piece = s.Piece[8:] })
	add("R is no point", "point", func(d *share.Dealing) { d.Commitment.R = group.Encoded{1} }, nil)
	add("R is the identity", "point", func(d *share.Dealing) {
		d.Commitment.R, d.F[0] = group.Encoded{}, group.Scalar{}
		d.F.AtSeats(d.KeyShares)
	}, nil)
	add("committed off the polynomial", "binding", func(d *share.Dealing) { d.KeyShares[6] = w.Scalar() }, nil)
	add("another key share", "binding", nil, func(s *share.Share) { s.KeyShare = w.Scalar() })
	add("another piece", "binding", nil, func(s *share.Share) { s.Piece[0]++ })
	add("another seat", "binding", nil, func(s *share.Share) { s.Seat = 5 })
	add("another epoch", "binding", nil, func(s *share.Share) { s.Scope.Epoch++ })
	add("other readers", "binding", nil, func(s *share.Share) { slices.Reverse(s.Commitment.Readers[:]) })
	add("someone else's R", "schnorr", func(d *share.Dealing) { d.Commitment.R = w.Vault }, nil)
	if w.Form == share.KeyedForm {
		add("another roster", "binding", nil, func(s *share.Share) { s.Commitment.Roster++ })
		add("the serial of another order", "order", func(d *share.Dealing) { d.Commitment.Serial[0]++ }, nil)
		for _, forgery := range sharetest.Forgeries {
			add(forgery.Name, forgery.Failure, func(d *share.Dealing) { forgery.Forge(w, d) }, nil)
		}
	}

	messages := map[string]string{
		"seat": "no seat", "degree": "coefficients", "size": "size of its class",
		"point": "valid point", "binding": "does not match", "order": "key behind the trade's ID", "schnorr": "secret behind R",
	}
	for _, v := range sharetest.Golden(t, file, vectors) {
		err := v.Share.Check()
		if code.Of(err) != v.Code || !bytes.Contains(fmt.Append(nil, err), []byte(messages[v.Failure])) {
			t.Errorf("%s: %v", v.Name, err)
		}
	}
}

type openVector struct {
	Name       string           `json:"name"`
	Code       code.Code        `json:"code"` // on both roads; empty if the trade opens
	Scope      share.Scope      `json:"scope"`
	Vault      group.Encoded    `json:"vault"`
	Commitment share.Commitment `json:"commitment"`
	Secret     group.Scalar     `json:"secret"`
	Shared     group.Encoded    `json:"shared"`
	Ciphertext hexBytes         `json:"ciphertext"`
	Body       hexBytes         `json:"body"`
}

// Each vector that is malformed fails one step of the rule, and passes the others if it can.
func TestOpenVectors(t *testing.T) {
	w := firstForm(t, 4)
	d := w.Draft(t, 10)
	s := w.Splitter.Split(d)
	valid := openVector{
		Name: "valid", Scope: w.Scope, Vault: w.Vault, Commitment: s.Commitment,
		Secret: d.Secret, Shared: sharetest.Times(d.Secret, w.Vault), Ciphertext: s.Ciphertext, Body: d.Body,
	}
	vectors := []openVector{valid}
	add := func(name string, m share.Commitment, shared group.Encoded, ciphertext []byte) {
		v := valid
		v.Name, v.Code, v.Body = name, code.MalformedTrade, nil
		v.Commitment, v.Shared, v.Ciphertext = m, shared, ciphertext
		vectors = append(vectors, v)
	}
	for _, j := range junk {
		plaintext := padded(w, d)
		j.spoil(plaintext)
		ciphertext := encrypt(valid.Shared, d.ID(), plaintext)
		add("wrong "+j.name, commitTo(w, d, ciphertext), valid.Shared, ciphertext)
	}
	steered := encrypt(w.Delivery[0], d.ID(), padded(w, d))
	add("wrong key, to which liars steer the vault road", commitTo(w, d, steered), w.Delivery[0], steered)
	for _, debt := range hiddenDebts {
		hidden := *d
		debt.hide(w, &hidden)
		hidden.Sign(w.Author, w.Scope.Ledger)
		s := w.Splitter.Split(&hidden)
		add(debt.name, s.Commitment, valid.Shared, s.Ciphertext)
	}
	other := *d
	other.Body = []byte("never saved")
	other.Sign(w.Author, w.Scope.Ledger)
	add("a second body for the commitment", s.Commitment, valid.Shared, w.Splitter.Split(&other).Ciphertext)
	empty := *d
	empty.Body = nil
	empty.Sign(w.Author, w.Scope.Ledger)
	split := w.Splitter.Split(&empty)
	add("an empty body", split.Commitment, valid.Shared, split.Ciphertext)
	front := s.Commitment
	front.Class++
	roomy := make([]byte, front.CiphertextSize(w.Scope.Size)-12-16)
	copy(roomy, padded(w, d))
	split = w.Splitter.Seal(share.Deal(w.Scope, front, &d.Trade, encrypt(valid.Shared, d.ID(), roomy)))
	add("a body of a smaller class", split.Commitment, valid.Shared, split.Ciphertext)
	own := w.Splitter.Deal(d)
	own.F[1] = w.Scalar()
	own.F.AtSeats(own.KeyShares)
	add("a polynomial of the author's own", w.Splitter.Seal(own).Commitment, valid.Shared, s.Ciphertext)

	for _, v := range sharetest.Golden(t, "openings.json", vectors) {
		trade, bySecret := w.Opener.BySecret(v.Scope, &v.Commitment, &v.Secret, v.Ciphertext)
		_, _, byVault := w.Opener.ByVault(v.Scope, &v.Commitment, v.Shared, v.Ciphertext)
		if code.Of(bySecret) != v.Code || code.Of(byVault) != v.Code || v.Code == "" && !bytes.Equal(trade.Body, v.Body) {
			t.Errorf("%s: %v and %v", v.Name, bySecret, byVault)
		}
	}
}
