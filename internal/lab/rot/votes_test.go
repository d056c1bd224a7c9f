package rot

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
)

// The layout of a signing record is that of docs/spec/ordering.md.
const (
	pageSize = 4096
	slotSize = 2 * pageSize
	proofsAt = 2 * (slotSize + pageSize)
	// In a copy of the record, the height, the round and the lock's round follow a checksum, a version and a key.
	positionAt, positionSize = 4 + 1 + 32, 8 + 4 + 4
)

// harmEveryRecord kills all nodes at once, damages each dealer's signing record, and
// checks that all of them vote again.
func (c *cluster) harmEveryRecord(harm func(file []byte, newer int)) {
	c.save(3, 100)
	dealers := c.dealers()
	c.kill(c.Nodes()...)
	for _, p := range dealers {
		path := c.file(p, "engine/record-*", -1)
		file, newer := c.contents(path), 0
		if bytes.Compare(file[positionAt:][:positionSize], file[slotSize+positionAt:][:positionSize]) < 0 {
			newer = 1
		}
		harm(file, newer)
		c.must(os.WriteFile(path, file, 0o600))
	}
	c.start(c.Nodes()...)
	c.carriesOn(dealers...)
}

func TestABlackoutTearsEveryDealersSigningRecord(t *testing.T) {
	newCluster(t).harmEveryRecord(func(file []byte, newer int) {
		// The next write goes to the older slot, and its sync carries the newer one's witness.
		clear(file[(1-newer)*slotSize:][:slotSize])
		clear(file[2*slotSize+newer*pageSize:][:pageSize])
	})
}

func TestEveryDealerLosesTheNewerSlotOfItsSigningRecord(t *testing.T) {
	newCluster(t).harmEveryRecord(func(file []byte, newer int) { clear(file[newer*slotSize:][:slotSize]) })
}

// waitAbstaining returns once the dealer has said that it abstains, and fails if it votes first.
func (c *cluster) waitAbstaining(p devnet.Process) {
	c.t.Helper()
	c.eventually(func() error {
		said := bytes.Contains(c.contents(c.LogPath(p)), []byte("abstains_through"))
		if s := c.status(p); s != nil && s.Voting {
			c.t.Fatalf("%s votes, though it cannot know what it has signed", p.Name)
		}
		if !said {
			return errors.New("it has not said that it abstains")
		}
		return nil
	})
}

func TestADealerWithoutItsEngineFolderAbstainsAndComesBack(t *testing.T) {
	c := newCluster(t)
	c.save(3, 100)
	dealers := c.dealers()
	victim, absent := dealers[0], dealers[1]
	c.kill(victim, absent)
	c.must(os.RemoveAll(filepath.Join(c.DataDir(victim), "engine")))
	c.start(victim)
	c.waitAbstaining(victim) // no block can be made meanwhile
	c.start(absent)
	c.waitFit(dealers...)
	c.kill(absent)
	c.save(1, 100)
	c.start(absent)
	c.carriesOn(dealers...)
}

func TestDealersThatAllLostTheirEngineFoldersStillServeReaders(t *testing.T) {
	c := newCluster(t)
	c.save(3, 100)
	dealers := c.dealers()
	c.kill(c.Nodes()...)
	for _, p := range dealers {
		c.must(os.RemoveAll(filepath.Join(c.DataDir(p), "engine")))
	}
	c.start(c.Nodes()...)
	for _, p := range dealers {
		c.waitAbstaining(p)
	}
	c.eventually(func() error { return c.readEach(patience) })

	// The runbook's way out.
	for _, p := range dealers {
		consent := fmt.Sprint("vote-anyway-at-", c.status(p).Height+1)
		c.must(os.WriteFile(filepath.Join(c.DataDir(p), "engine", consent), nil, 0o600))
	}
	c.kill(dealers...)
	c.start(dealers...)
	c.carriesOn(dealers...)
}

// voteTwice takes the liar's place, and sends the witness two prepares for one round until it has counted them.
func (c *cluster) voteTwice(liar, witness devnet.Process) {
	sitting := c.Committee(c.within(patience))
	c.kill(liar)
	var saved handover.Saved
	c.must(wire.Unmarshal(c.Keyring(disk.OS, liar).Peek(), &saved))
	signing := sign.KeyFromSeed(saved.Secrets[len(saved.Secrets)-1].Signing)
	links, err := peer.New(signing, peer.Options{})
	c.must(err)
	links.Show(liar.Key, signing)
	defer links.Close()

	chain := ledger.SealChain(c.Genesis.ID(), sitting)
	c.eventually(func() error {
		if proofs, _ := c.metric(witness, "sealed_node_double_votes_total"); proofs > 0 {
			return nil
		}
		if !c.Running(witness) {
			c.t.Fatalf("the double vote has stopped %s", witness.Name)
		}
		s := c.status(witness)
		if s == nil {
			return errors.New("the witness does not answer")
		}
		height := s.Height + 1
		for _, b := range []byte("ab") {
			id := seal.BlockID{Hash: digest.Hash{b}, Parts: seal.Parts{Count: 1}}
			signature := chain.SignVote(signing, seal.Prevote, height, 0, id)
			vote := &ibft.Vote{Own: ibft.Votes{Kind: ibft.Prepare, Block: id, Seats: 1 << liar.Seat, Signed: []ibft.Signed{{Signature: signature}}}}
			links.Send(c.Remote(witness).Addr, remote.Vote, wire.Marshal(&ibft.Message{Epoch: sitting.Epoch, Height: height, Payload: vote}))
		}
		return errors.New("no double vote is counted")
	})
}

// The liar chooses when proofs are written, so a failure to write one must not stop a node.
func TestAProofThatCannotBeKeptStopsNoNode(t *testing.T) {
	c := newCluster(t)
	liar, witness := c.dealers()[0], c.dealers()[1]
	c.must(os.WriteFile(filepath.Join(c.DataDir(witness), "evidence"), nil, 0o600)) // in the folder's way
	c.voteTwice(liar, witness)
	c.save(1, 100) // which needs the witness's vote
	if proofs, _ := c.metric(witness, "sealed_node_double_vote_proofs"); proofs != 1 {
		t.Errorf("the alert must be raised all the same, but %v proofs are counted", proofs)
	}
}

func TestADoubleVoteIsKeptAndAnyoneCanCheckIt(t *testing.T) {
	c := newCluster(t)
	epoch, committeePath := c.save(1, 100)[0].Receipt.Epoch, filepath.Join(t.TempDir(), "committee")
	_, err := c.run("committee", "--genesis", c.GenesisPath(), "--epoch", fmt.Sprint(epoch), "--out", committeePath)
	c.must(err)
	liar, witness := c.dealers()[0], c.dealers()[1]
	c.voteTwice(liar, witness)
	c.kill(witness)
	c.start(witness)
	c.waitCaughtUp(witness)
	if proofs, _ := c.metric(witness, "sealed_node_double_vote_proofs"); proofs != 1 {
		t.Errorf("after a restart it has %v proofs", proofs)
	}

	proof := c.file(witness, "evidence/*.proof", 0)
	convicts := func(source ...string) bool {
		out, _ := c.run(slices.Concat([]string{"evidence", "--genesis", c.GenesisPath(), proof}, source)...)
		return strings.HasPrefix(string(out), "Dealer "+liar.Name+" signed two versions of the prevote")
	}
	if !convicts("--node", witness.Address) {
		t.Error("the proof does not hold against a node's committees")
	}
	anchorPath := filepath.Join(t.TempDir(), "anchor")
	_, _ = c.run("anchor", "--genesis", c.GenesisPath(), "--out", anchorPath) // the file is missed below if this fails
	c.kill(c.Processes...)
	if !convicts("--committee", committeePath, "--anchor", anchorPath) || convicts("--committee", committeePath, "--anchor", committeePath) {
		t.Error("the proof fails beside the ledger's anchor file, or holds beside another file")
	}
	if !convicts("--committee", committeePath) {
		t.Error("the proof does not hold with no network")
	}
	if convicts() {
		t.Error("a dealer is named, though nothing shows who sat in that epoch")
	}

	c.flip(proof, len(c.contents(proof))/2)
	if convicts("--committee", committeePath) {
		t.Error("a damaged proof convicts")
	}
	c.start(c.Processes...)
	c.waitFit(witness)
	if proofs, _ := c.metric(witness, "sealed_node_double_vote_proofs"); proofs != 1 {
		t.Errorf("a damaged proof must keep the alert raised, but %v are counted", proofs)
	}
}
