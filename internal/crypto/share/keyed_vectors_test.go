package share_test

import (
	"bytes"
	"fmt"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
)

type keyedSplitVector struct {
	Name string `json:"name"`
	In   struct {
		Scope            share.Scope     `json:"scope"`
		Roster           uint64          `json:"roster"`
		Vault            group.Encoded   `json:"vault"`
		Audit            group.Encoded   `json:"audit"`
		Delivery         []group.Encoded `json:"delivery"`
		AuthorSeed       digest.Hash     `json:"author_seed"`
		CounterpartySeed digest.Hash     `json:"counterparty_seed"`
		Key              string          `json:"key"` // empty for a draft with no key
		Birth            uint32          `json:"birth"`
		UnixSeconds      int64           `json:"unix_seconds"` // from which a draft with no key takes its birth
		Nonce            hexBytes        `json:"nonce"`
		Body             hexBytes        `json:"body"`
		Salt             hexBytes        `json:"salt"`
	} `json:"in"`
	Out struct {
		Author           share.Address   `json:"author"`
		Counterparty     share.Address   `json:"counterparty"`
		OrderSecret      hexBytes        `json:"order_secret"` // κ
		OrderPoint       group.Encoded   `json:"order_point"`  // K
		Secret           group.Scalar    `json:"secret"`       // u
		PointSecret      group.Scalar    `json:"point_secret"` // r
		ID               share.ID        `json:"id"`
		ReaderKeys       [2]group.Scalar `json:"reader_keys"`
		CommitmentDigest digest.Hash     `json:"commitment_digest"`
		Draft            hexBytes        `json:"draft"`
		Split            hexBytes        `json:"split"`
		KeyShares        []group.Scalar  `json:"key_shares"`
		Pieces           []hexBytes      `json:"pieces"`
	} `json:"out"`
}

func TestKeyedSplitVectors(t *testing.T) {
	var vectors []keyedSplitVector
	for _, c := range []struct {
		n     quorum.Size
		size  int
		audit uint64
		key   string
		birth uint32
	}{
		{4, 1, 0, "", 225_000_000},
		{7, 257, 17, "order-17 \u00e9", share.Undated},
		{64, 2048, 0, "at:2027-01-15T08:00:00Z/meter-4", 225_000_000},
	} {
		w := withAuditKey(t, c.n, c.audit)
		v := keyedSplitVector{Name: fmt.Sprintf("%d bytes for %d seats, with the key %q", c.size, c.n, c.key)}
		in, out := &v.In, &v.Out
		in.Scope, in.Roster, in.Vault, in.Audit, in.Delivery = w.Scope, 5, w.Vault, w.Audit, w.Delivery
		in.Key, in.Birth, in.UnixSeconds = c.key, c.birth, w.Now.Unix()
		in.AuthorSeed, in.CounterpartySeed = digest.Hash(w.Bytes(32)), digest.Hash(w.Bytes(32))
		in.Nonce, in.Body = w.Bytes(32), w.Bytes(c.size)

		author, counterparty, ledger := share.NewKeys(in.AuthorSeed), share.NewKeys(in.CounterpartySeed), w.Scope.Ledger
		d, err := share.NewDraft(author, ledger, counterparty.Address(), in.Body, w.Now, bytes.NewReader(in.Nonce))
		if c.key != "" {
			d, err = share.NewDraftIn(author.Slot(ledger, c.birth, c.key), author, ledger, counterparty.Address(), in.Body, bytes.NewReader(in.Nonce))
		}
		if err != nil {
			t.Fatal(err)
		}
		d = d.Salted(w.Rand)
		in.Salt = d.Salt()
		s := w.Splitter.Split(d)
		out.Author, out.Counterparty, out.ID = author.Address(), counterparty.Address(), d.ID()
		out.OrderSecret, out.OrderPoint, out.Secret, out.PointSecret = d.Order[:], s.K, d.Secret, d.PointSecret()
		out.ReaderKeys[0], _ = author.ReaderKey(&s.Commitment)
		out.ReaderKeys[1], _ = counterparty.ReaderKey(&s.Commitment)
		out.CommitmentDigest, out.Draft, out.Split = s.Commitment.Digest(w.Scope), wire.Marshal(d), wire.Marshal(s)
		for _, sh := range w.Splitter.Shares(d) {
			out.KeyShares, out.Pieces = append(out.KeyShares, sh.KeyShare), append(out.Pieces, sh.Piece)
		}
		vectors = append(vectors, v)
	}
	sharetest.Golden(t, "keyed-splits.json", vectors)
}

type keyedOpenVector struct {
	Name             string           `json:"name"`
	Code             code.Code        `json:"code"` // for every reader and road; empty if the trade opens
	Scope            share.Scope      `json:"scope"`
	Vault            group.Encoded    `json:"vault"`
	Audit            group.Encoded    `json:"audit"`
	AuditSecret      group.Scalar     `json:"audit_secret"`
	AuthorSeed       digest.Hash      `json:"author_seed"`
	CounterpartySeed digest.Hash      `json:"counterparty_seed"`
	Commitment       share.Commitment `json:"commitment"`
	Secret           group.Scalar     `json:"secret"`       // u, as a disclosure has it
	PointSecret      group.Scalar     `json:"point_secret"` // r, as key shares give it
	Shared           group.Encoded    `json:"shared"`       // as vault shares give it
	Ciphertext       hexBytes         `json:"ciphertext"`
	Body             hexBytes         `json:"body"`
}

func TestKeyedOpenVectors(t *testing.T) {
	var vectors []keyedOpenVector
	for _, secret := range []uint64{0, 17} {
		w := withAuditKey(t, 4, secret)
		d := w.Draft(t, 10)
		honest := w.save(d, cheat{})
		add := func(name string, s *saved) {
			v := keyedOpenVector{
				Name: name, Scope: w.Scope, Vault: w.Vault, Audit: w.Audit, AuditSecret: w.secret,
				AuthorSeed: share.SeedOf(w.Author), CounterpartySeed: share.SeedOf(w.Counterparty),
				Commitment: s.Commitment, Secret: s.u, PointSecret: s.r, Shared: s.vaulted, Ciphertext: s.ciphertext, Body: d.Body,
			}
			if s != honest {
				v.Code, v.Body = code.MalformedTrade, nil
				w.refusedByAll(t, name, s, honest)
			}
			vectors = append(vectors, v)
		}
		if secret != 0 {
			add("valid, under an audit key", honest)
			add("the third wrap is for no audit key", w.save(d, cheat{keys: func(_ *group.Encoded, readers *[3]group.Encoded) { readers[2] = group.Encoded{} }}))
			continue
		}
		add("valid", honest)
		for _, by := range keyedCheats(w) {
			add(by.name, w.save(d, by))
		}
		second := w.save(d, cheat{draft: func(d *share.Draft) { d.Body = []byte("never saved") }})
		second.Commitment = honest.Commitment
		add("a second body for the commitment", second)
	}
	sharetest.Golden(t, "keyed-openings.json", vectors)
}
