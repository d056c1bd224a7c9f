package books

import (
	"context"
	"slices"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/officeapi"
)

var errNotTheAuthor = code.NotAuthorized.Errorf("a trade is disclosed only to the member that holds the key which signed it")

// disclose opens the trade at the request's position to its author. The name is not enough,
// or the thief of a member's new key could read what was written under the old ones.
func (s *server) disclose(ctx context.Context, caller client.Card, r *officeapi.Request[officeapi.Authorship], _ func(*struct{}) error) (*officeapi.Disclosed, error) {
	if r.Through == 0 {
		return nil, errNotTheAuthor
	}
	var stored []trade
	err := s.books.read(ctx, func(v *view) (err error) {
		stored, err = v.tradesAt(int64(r.Through))
		return err
	})
	if err != nil {
		return nil, err
	}
	if string(stored[0].author) != caller.Name {
		return nil, errNotTheAuthor
	}
	disclosure, err := s.member.Prove(ctx, client.ID(stored[0].id))
	if code.Of(err) == code.WrittenOff {
		return nil, code.WrittenOff.Errorf("trade %d is written off", r.Through)
	}
	if err != nil {
		return nil, code.Unavailable.Errorf("the office cannot rebuild trade %d (%s)", r.Through, code.Of(err))
	}
	opened, _, err := client.VerifyDisclosure(s.member.Ledger().Genesis(), disclosure)
	if err != nil {
		return nil, err
	}
	claim := officeapi.AuthorshipDigest(r.Ledger, r.Through, caller.Sign)
	if !slices.ContainsFunc(r.Query.Signatures, func(s sign.Signature) bool { return opened.Author.Verify(claim, s) }) {
		return nil, errNotTheAuthor
	}
	return &officeapi.Disclosed{Disclosure: disclosure}, nil
}
