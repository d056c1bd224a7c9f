package liar

import (
	"context"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

// A lie that fails its signature tests only the signature check. So some of each liar's
// false claims and denials must be signed as an honest dealer's are.
func TestLiarsSignTheirFalseAnswers(t *testing.T) {
	const epoch, tries = 1, 200
	l, dir, key := ledgertest.New(t, 4), t.TempDir(), sign.NewKey()
	saved := handover.Saved{Secrets: []*handover.Secrets{{Epoch: epoch, Signing: key.Seed()}}}
	if err := disk.Replace(disk.OS, filepath.Join(dir, keyring.Prefix+"-1"), wire.Marshal(&saved)); err != nil {
		t.Fatal(err)
	}
	tip := l.Add(ledger.Proposal{})
	mask := NewMask(Self{Genesis: l.Genesis, ID: l.Genesis.Pools[0][0].Key, Dir: dir, KeyFile: filepath.Join(dir, "key")})
	mask.handlers[remote.Block.ID].Store(new(peer.Handler(func(context.Context, peer.Caller, []byte) ([]byte, error) {
		return wire.Marshal(l.Blocks[0]), nil
	})))
	h, challenge := honest{newInsider(mask)}, attest.NewChallenge()
	answer := func(who liar, m peer.Method, question, truth, reply wire.Value) {
		data, err := who.serve(t.Context(), request{method: m, data: wire.Marshal(question), truth: func() ([]byte, error) { return wire.Marshal(truth), nil }})
		if err != nil || wire.Unmarshal(data, reply) != nil {
			t.Fatalf("%T gave no well-formed answer to %s: %v", who, m.Name, err)
		}
	}
	sometimes := func(what string, happens func() bool) {
		for range tries {
			if happens() {
				return
			}
		}
		t.Error("never saw", what)
	}

	for _, who := range []liar{forger{h}, boaster{h}} {
		sometimes("a signed claim of a false height", func() bool {
			var reply remote.TipReply
			truth := &remote.TipReply{Tip: tip.Sealed(), Claim: &attest.TipClaim{Height: tip.Header.Height}}
			answer(who, remote.Tip, &remote.TipRequest{Epoch: epoch, Challenge: challenge}, truth, &reply)
			return reply.Claim.Height != tip.Header.Height && reply.Claim.Valid(h.ledger, epoch, key.Public(), challenge)
		})
	}
	sometimes("a signed denial", func() bool {
		question, signature := &remote.DenyRequest{Epoch: epoch, Challenge: challenge}, new(sign.Signature)
		answer(forger{h}, remote.Deny, question, new(sign.Signature), signature)
		return key.Public().Verify(attest.DenialDigest(h.ledger, epoch, question.ID, challenge), *signature)
	})
	sometimes("a false registry under a header that names it", func() bool {
		var reply ledger.RegistryProof
		answer(forger{h}, remote.Registry, new(remote.RegistryRequest), &ledger.RegistryProof{Header: tip.Header, Seal: tip.Seal}, &reply)
		return reply.Header != tip.Header && reply.Record.Verify(&reply.Header) == nil
	})
	sometimes("a false block", func() bool {
		var reply ledger.Block
		answer(forger{h}, remote.Block, new(remote.Height(tip.Header.Height)), tip, &reply)
		return reply.Header != tip.Header
	})
}
