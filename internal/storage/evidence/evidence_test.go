package evidence

import (
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

var (
	key    = sign.KeyFromSeed([32]byte{1})
	chain  = seal.Chain{Ledger: digest.Hash{1}, Epoch: 3, Keys: []sign.PublicKey{key.Public(), sign.KeyFromSeed([32]byte{2}).Public()}}
	blockA = seal.BlockID{Hash: digest.Hash{'a'}, Parts: seal.Parts{Count: 1}}
	blockB = seal.BlockID{Hash: digest.Hash{'b'}, Parts: seal.Parts{Count: 1}}
)

func statement(p Position, block seal.BlockID) Statement {
	if p.Kind == Proposal {
		return Statement{Block: block, Signature: chain.SignProposal(key, p.Height, p.Round, -1, block)}
	}
	return Statement{Block: block, Signature: chain.SignVote(key, p.Kind, p.Height, p.Round, block)}
}

func proofAt(height uint64, kind seal.Kind) *DoubleVote {
	p := Position{Epoch: chain.Epoch, Height: height, Round: 2, Kind: kind}
	return &DoubleVote{p, [2]Statement{statement(p, blockA), statement(p, blockB)}}
}

func TestOnlyTwoDifferentSignedStatementsConvict(t *testing.T) {
	for kind := range seal.Precommit + 1 {
		proof := proofAt(7, kind)
		if err := proof.Verify(chain); err != nil {
			t.Fatal(err)
		}
		elsewhere := func(change func(*Position)) Statement {
			p := proof.Position
			change(&p)
			return statement(p, blockB)
		}
		recited := proof.Statements[0]
		recited.Cited++
		for name, second := range map[string]Statement{
			"the same again":            proof.Statements[0],
			"an unsigned field changed": recited,
			"another height":            elsewhere(func(p *Position) { p.Height++ }),
			"another round":             elsewhere(func(p *Position) { p.Round++ }),
			"another kind":              elsewhere(func(p *Position) { p.Kind = (p.Kind + 1) % 3 }),
		} {
			framing := DoubleVote{proof.Position, [2]Statement{proof.Statements[0], second}}
			if framing.Verify(chain) == nil {
				t.Errorf("%v: %s convicts", proof.Position, name)
			}
		}
		// No change to a proof moves it to another seat or position.
		data := wire.Marshal(proof)
		for bit := range 8 * len(data) {
			data[bit/8] ^= 1 << (bit % 8)
			var changed DoubleVote
			if wire.Unmarshal(data, &changed) == nil && changed.Position != proof.Position && changed.Verify(chain) == nil {
				t.Errorf("%v: it also convicts %v", proof.Position, changed.Position)
			}
			data[bit/8] ^= 1 << (bit % 8)
		}
		if proof.Verify(seal.Chain{Ledger: digest.Hash{2}, Epoch: chain.Epoch, Keys: chain.Keys}) == nil {
			t.Error("it holds on another ledger")
		}
	}
}

func TestAFolderKeepsOneIntactProofAgainstEachNode(t *testing.T) {
	mem := disktest.NewMem()
	folder := &Folder{FS: mem, Dir: "/evidence"}
	keeps := func(offered, want uint64) (path string) {
		t.Helper()
		path, err := folder.Keep(key.Public(), proofAt(offered, seal.Prevote))
		if err != nil {
			t.Fatal(err)
		}
		kept, err := Read(mem.Crash(), path)
		if err != nil || *kept != *proofAt(want, seal.Prevote) || folder.Len() != 1 {
			t.Fatalf("it has %d proofs, and kept %v: %v", folder.Len(), kept, err)
		}
		return path
	}
	keeps(1, 1)
	if err := disktest.Flip(mem, keeps(2, 1), 20); err != nil {
		t.Fatal(err)
	}
	keeps(3, 3)
}

func TestAProofThatWasKeptAcrossAKillSurvivesALossOfPower(t *testing.T) {
	for changes, more := 0, true; more; changes++ {
		mem, proof := disktest.NewMem(), proofAt(1, seal.Prevote)
		doomed, killed := disktest.KillAfter(mem, changes)
		_, _ = (&Folder{FS: doomed, Dir: "/evidence"}).Keep(key.Public(), proof)
		more = killed()
		path, err := (&Folder{FS: mem, Dir: "/evidence"}).Keep(key.Public(), proof)
		if err == nil {
			_, err = Read(mem.Crash(), path)
		}
		if err != nil {
			t.Errorf("after a kill at step %d and a loss of power, the proof is lost: %v", changes, err)
		}
	}
}
