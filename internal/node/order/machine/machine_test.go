package machine

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

const testHeight = 7

func committee(t testing.TB, n int) (seal.Chain, []*sign.PrivateKey, *Rules) {
	chain := seal.Chain{Ledger: digest.Hash{1}, Epoch: 2}
	var keys []*sign.PrivateKey
	for seat := range n {
		keys = append(keys, sign.KeyFromSeed([32]byte{byte(seat)}))
		chain.Keys = append(chain.Keys, keys[seat].Public())
	}
	rules, err := NewRules(chain)
	if err != nil {
		t.Fatal(err)
	}
	return chain, keys, rules
}

// A seal is a commit that CometBFT itself would make and accept.
func TestSealIsCometsCommit(t *testing.T) {
	for _, n := range []int{4, 5, 6, 7, 63, 64} {
		chain, keys, rules := committee(t, n)
		block, round := rules.Block(testHeight, []byte("header"), make([]byte, n<<12)), n-4
		set := types.NewVoteSet(rules.chainID, testHeight, int32(round), cmtproto.PrecommitType, rules.validators)
		s := block.Unsigned(round)
		for seat := 0; !set.HasTwoThirdsMajority(); seat++ {
			signature := chain.SignVote(keys[seat], seal.Precommit, testHeight, round, block.ID)
			if _, err := set.AddVote(&types.Vote{Type: cmtproto.PrecommitType, Height: testHeight, Round: int32(round),
				BlockID: cometID(block.ID), Timestamp: never, Signature: signature[:],
				ValidatorAddress: rules.validators.Validators[seat].Address, ValidatorIndex: int32(seat)}); err != nil {
				t.Fatal(err)
			}
			s.Seats.Add(seat)
			s.Signatures = append(s.Signatures, signature)
		}
		commit := set.MakeExtendedCommit(types.ABCIParams{}).ToCommit()
		if err := rules.validators.VerifyCommit(rules.chainID, cometID(block.ID), testHeight, commit); err != nil {
			t.Error(err)
		}
		if err := s.Verify(chain, testHeight, block.Header); err != nil || s.Seats.Len() != chain.Size().Quorum() {
			t.Errorf("%d seats: CometBFT's quorum is %d: %v", n, s.Seats.Len(), err)
		}
		want := types.VoteSignBytes(rules.chainID, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: testHeight, Round: int32(round), Timestamp: never})
		if got := chain.VoteBytes(seal.Prevote, testHeight, round, seal.BlockID{}); !bytes.Equal(got, want) {
			t.Errorf("a vote for no block is %x, want %x", got, want)
		}
	}
}

// A script drives seat 0 of 4 by hand. No timeout fires unless it says so.
type script struct {
	*Machine
	t      testing.TB
	chain  seal.Chain
	keys   []*sign.PrivateKey
	rules  *Rules
	path   string
	events chan event

	verified Verified
	log      Log
}

type event struct {
	round int
	wait  Wait
	kind  seal.Kind
	block seal.BlockID
}

func newScript(t testing.TB) *script {
	chain, keys, rules := committee(t, 4)
	s := &script{t: t, chain: chain, keys: keys, rules: rules, path: filepath.Join(t.TempDir(), "wal")}
	s.start()
	s.await(event{wait: ForProposal})
	return s
}

var proposers = []int{2, 0, 3, 1}

func (s *script) setup() Setup {
	return Setup{Height: testHeight, Proposers: proposers, Verified: &s.verified, Log: &s.log}
}

func (s *script) start() History {
	s.log = Log{Path: s.path}
	history, err := s.log.Recover(s.rules, testHeight)
	if err == nil {
		s.events = make(chan event, 4096)
		s.Machine, err = Start(s.rules, s.setup(), s)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return history
}

func (s *script) Waiting(round int, w Wait) { s.events <- event{round: round, wait: w} }
func (s *script) Valid(digest.Hash) bool    { return true }
func (s *script) Fail(err error)            { s.t.Error(err) }

func (s *script) Vote(kind seal.Kind, round int, id seal.BlockID) {
	s.events <- event{round: round, kind: kind, block: id}
}

// await skips to the event with want's round and step, and checks its block.
func (s *script) await(want event) {
	s.t.Helper()
	for {
		select {
		case got := <-s.events:
			if got.round == want.round && got.wait == want.wait && got.kind == want.kind {
				if got.block != want.block {
					s.t.Fatalf("vote %d of round %d is for %v, want %v", got.kind, got.round, got.block.Hash, want.block.Hash)
				}
				return
			}
		case <-time.After(time.Minute):
			s.t.Fatalf("never saw %+v", want)
		}
	}
}

func (s *script) cast(kind seal.Kind, round int, id seal.BlockID, seats ...int) {
	for _, seat := range seats {
		s.AddVote(Vote{Kind: kind, Round: round, Block: id, Seat: seat, Signature: s.chain.SignVote(s.keys[seat], kind, testHeight, round, id)})
	}
}

func (s *script) propose(round int, name string) seal.BlockID {
	return s.proposeAs(proposers[round%4], round, name)
}

func (s *script) proposeAs(seat, round int, name string) seal.BlockID {
	block := s.rules.Block(testHeight, []byte(name), make([]byte, 100))
	s.AddProposal(Proposal{Round: round, Polka: -1, Block: block, Signature: s.chain.SignProposal(s.keys[seat], testHeight, round, -1, block.ID)})
	return block.ID
}

// lock takes the machine to round 1, locked on a block of round 0.
func (s *script) lock() seal.BlockID {
	a := s.propose(0, "a")
	s.await(event{kind: seal.Prevote, block: a})
	s.cast(seal.Prevote, 0, a, 0, 1, 2)
	s.await(event{kind: seal.Precommit, block: a})
	s.Expire(0, ForPrecommits)
	s.await(event{round: 1, wait: ForProposal})
	return a
}

func TestReplayRestoresTheLock(t *testing.T) {
	s := newScript(t)
	a := s.lock()
	s.Stop()
	// As if CometBFT had just rotated its log.
	if err := os.Rename(s.path, s.path+".000"); err != nil {
		t.Fatal(err)
	}
	history := s.start()
	defer s.Stop()
	if len(history.Votes) != 3 || len(history.Proposals) != 1 || history.Proposals[0].Block.ID != a || history.Damaged != 0 {
		t.Errorf("history: %+v", history)
	}
	s.propose(1, "b")
	s.await(event{round: 1, kind: seal.Prevote, block: a})
}

func TestEquivocatorCountsTowardsAQuorum(t *testing.T) {
	s := newScript(t)
	defer s.Stop()
	a := s.propose(0, "a")
	s.await(event{kind: seal.Prevote, block: a})
	s.cast(seal.Prevote, 0, seal.BlockID{}, 1)
	s.cast(seal.Prevote, 0, a, 0, 2)
	s.await(event{wait: ForPrevotes})
	s.ExpectQuorum(seal.Prevote, 0, a)
	s.cast(seal.Prevote, 0, a, 1)
	s.await(event{kind: seal.Precommit, block: a})
}

func TestMoreVotesThanCometQueues(t *testing.T) {
	s := newScript(t)
	defer s.Stop()
	for round := range 140 {
		s.cast(seal.Prevote, round, seal.BlockID{}, 0, 1, 2, 3)
		s.cast(seal.Precommit, round, seal.BlockID{}, 0, 1, 2, 3)
		s.await(event{round: round, wait: ForPrecommits})
		s.Expire(round, ForPrecommits)
		s.await(event{round: round + 1, wait: ForProposal})
	}
}

func lockedLog(t testing.TB) (*script, []byte) {
	s := newScript(t)
	s.lock()
	s.Stop()
	log, err := os.ReadFile(s.path)
	if err != nil {
		t.Fatal(err)
	}
	return s, log
}

// A crash can undo the truncation with which a height begins.
func TestAnEarlierHeightsLogIsNoDamageAndNoInput(t *testing.T) {
	s, stale := lockedLog(t)
	for _, log := range []*Log{&s.log, {Path: s.path}} {
		if err := os.WriteFile(s.path, stale, 0o600); err != nil {
			t.Fatal(err)
		}
		history, err := log.Recover(s.rules, testHeight+1)
		left, _ := os.ReadFile(s.path)
		if err != nil || !reflect.DeepEqual(history, History{}) || !bytes.Equal(left, marker()) {
			t.Errorf("recovered %+v and left %d bytes: %v", history, len(left), err)
		}
	}
}

func TestStartsFromADamagedLog(t *testing.T) {
	s, log := lockedLog(t)
	for at := 0; at < len(log); at += 23 {
		flipped := bytes.Clone(log)
		flipped[at] ^= 0x10
		for i, damaged := range [][]byte{flipped, log[:at]} {
			if err := os.WriteFile(s.path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if history := s.start(); i == 0 && history.Damaged == 0 {
				t.Errorf("a flipped bit at %d went unseen", at)
			}
			s.await(event{wait: ForProposal})
			s.Stop()
		}
	}
}

type failing struct {
	*script
	failed chan error
}

func (f failing) Fail(err error) { f.failed <- err }

func TestFailedLogWriteSurfaces(t *testing.T) {
	s, _ := lockedLog(t)
	host := failing{s, make(chan error, 1024)}
	m, err := Start(s.rules, s.setup(), host)
	if err != nil {
		t.Fatal(err)
	}
	defer m.Stop()
	// CometBFT opens its log anew every second.
	if err := os.RemoveAll(filepath.Dir(s.path)); err != nil {
		t.Fatal(err)
	}
	for round := 1; len(host.failed) == 0; round++ {
		if round > 500 {
			t.Fatal("no failure was reported")
		}
		m.Expire(round, ForPrecommits)
		time.Sleep(20 * time.Millisecond)
	}
}

// A signature that the host has checked for one seat and message vouches for no other.
func TestCometRefusesForgedVotes(t *testing.T) {
	s := newScript(t)
	defer s.Stop()
	a := s.propose(0, "a")
	s.await(event{kind: seal.Prevote, block: a})
	forged := sign.Signature{1}
	s.verified.Add(0, s.chain.VoteBytes(seal.Prevote, testHeight, 0, a), forged)
	s.verified.Add(1, s.chain.VoteBytes(seal.Precommit, testHeight, 0, a), forged)
	s.AddVote(Vote{Kind: seal.Prevote, Block: a, Seat: 1, Signature: forged})
	s.cast(seal.Prevote, 0, a, 2, 3)
	s.cast(seal.Prevote, 0, seal.BlockID{}, 0)
	s.await(event{wait: ForPrevotes})
	s.Expire(0, ForPrevotes)
	s.await(event{kind: seal.Precommit}) // for no block
}

func TestCometChecksWhoseTurnItIs(t *testing.T) {
	s := newScript(t)
	defer s.Stop()
	for round := range 9 {
		for seat := range 4 {
			if seat != proposers[round%4] {
				s.proposeAs(seat, round, "out of turn")
			}
		}
		s.await(event{round: round, kind: seal.Prevote, block: s.propose(round, "in turn")})
		s.Expire(round, ForPrecommits)
		s.await(event{round: round + 1, wait: ForProposal})
	}
}

func TestProposalBytesAreComets(t *testing.T) {
	chain, _, rules := committee(t, 4)
	id := rules.Block(testHeight, []byte("header"), nil).ID
	block := cometID(id)
	for _, c := range [][2]int{{0, -1}, {1, 0}, {300, 200}} {
		want := types.ProposalSignBytes(rules.chainID, &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: testHeight,
			Round: int32(c[0]), PolRound: int32(c[1]), BlockID: block.ToProto(), Timestamp: never})
		if got := chain.ProposalBytes(testHeight, c[0], c[1], id); !bytes.Equal(got, want) {
			t.Errorf("round %d citing %d is %x, want %x", c[0], c[1], got, want)
		}
	}
}

// Dealers whose builds disagree on a block's ID take each other's proposals for forgeries.
// If this fails after an upgrade of CometBFT, that upgrade would split a running committee.
func TestBlockIDIsPinned(t *testing.T) {
	_, _, rules := committee(t, 4)
	id := rules.Block(testHeight, []byte("header"), make([]byte, 100<<10)).ID
	const want = "880e4b5f5b2103aba7664264e8f05180622c523190ad34d2345530f7d00ed83d 2 bf5973ce360e7bce0fe9bf9ba7d411007f9b1e13e6e89c0f1729b2d2ad89546c"
	if got := fmt.Sprintf("%x %d %x", id.Hash[:], id.Parts.Count, id.Parts.Root[:]); got != want {
		t.Errorf("the ID is %s", got)
	}
}

type panicking struct{ failing }

func (panicking) Valid(digest.Hash) bool { panic("planted") }

func TestADeadMachineSurfaces(t *testing.T) {
	s := newScript(t)
	s.Stop()
	host := panicking{failing{s, make(chan error, 1)}}
	var err error
	if s.Machine, err = Start(s.rules, s.setup(), host); err != nil {
		t.Fatal(err)
	}
	defer s.Stop()
	s.propose(0, "a")
	if err := <-host.failed; !errors.Is(err, ErrDied) || !strings.Contains(err.Error(), "planted") {
		t.Errorf("failed with %v", err)
	}
}

func FuzzLog(f *testing.F) {
	s, log := lockedLog(f)
	f.Add(log)
	f.Fuzz(func(t *testing.T, log []byte) {
		_, good := parse(s.rules, testHeight, log)
		if history, again := parse(s.rules, testHeight, good); history.Damaged > 0 || !bytes.Equal(again, good) {
			t.Error("a repaired log needs repair")
		}
	})
}
