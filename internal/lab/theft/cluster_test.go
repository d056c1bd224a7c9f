package theft

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/draw"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ratchet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

const (
	seats = 4
	// patience bounds the wait for anything that must happen. It is no test of speed.
	patience = 90 * time.Second
)

var programDir string

func TestMain(m *testing.M) {
	var err error
	programDir, err = os.MkdirTemp("", "sealed-theft-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(programDir)
	m.Run()
}

// program builds the sealed command once, and returns its path.
var program = sync.OnceValue(func() string { return build("sealed") })

func build(command string) string {
	path := filepath.Join(programDir, command)
	out, err := exec.Command("go", "build", "-o", path, "tidewater.example/sealed/cmd/"+command).CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("building %s: %v\n%s", command, err, out))
	}
	return path
}

// sealed runs the stock program. If that fails, the error holds what it said.
func sealed(args ...string) ([]byte, error) {
	var stderr bytes.Buffer
	cmd := exec.Command(program(), args...)
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("sealed %v: %w: %s%s", args, err, stdout, &stderr)
	}
	return stdout, err
}

// A cluster is a devnet, the test's own replay of its blocks, and the trades that it
// confirmed. Its lower-case methods fail the test when they cannot do what they are asked.
type cluster struct {
	*devnet.Cluster
	t      *testing.T
	diskOf func(devnet.Process) disk.FS

	state  *ledger.State
	blocks []*ledger.Block
	rekeys map[sign.PublicKey][]*handover.Rekey // all that the ledger has taken, by ID

	founding []*sign.PrivateKey // of a stock, read before it started

	author, recipient *client.Member
	saved             []trade
}

type trade struct {
	*client.Receipt
	body []byte
}

func layOut(t *testing.T, nodes int) *cluster {
	layout, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: seats, Nodes: nodes, Gateways: 1, Round: 24 * time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { layout.Close() })
	return &cluster{
		Cluster: layout, t: t, diskOf: func(devnet.Process) disk.FS { return disk.OS },
		state: ledger.NewState(layout.Genesis), rekeys: make(map[sign.PublicKey][]*handover.Rekey),
	}
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// within returns a context that ends after d, or with the test.
func (c *cluster) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), d)
	c.t.Cleanup(cancel)
	return ctx
}

// eventually calls check until it returns nil, and fails with its last error.
func (c *cluster) eventually(check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.t.Fatalf("after %v: %v", patience, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// until waits for each node's own account to pass a test.
func (c *cluster) until(what string, test func(*remote.StatusReply) bool, nodes ...devnet.Process) {
	c.t.Helper()
	c.eventually(func() error {
		for i, s := range c.Statuses(c.t.Context(), nodes) {
			if s == nil || !test(s) {
				return fmt.Errorf("%s has not %s: %+v", nodes[i].Name, what, s)
			}
		}
		return nil
	})
}

// follow replays the blocks that some nodes have beyond c.state.
func (c *cluster) follow(nodes ...devnet.Process) {
	for _, p := range nodes {
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
		reply, err := c.Remote(p).Blocks(ctx, remote.BlocksRequest{Height: c.state.Tip.Height + 1})
		cancel()
		for i := 0; err == nil && i < len(reply.Blocks); i++ {
			c.apply(&reply.Blocks[i])
		}
	}
}

func (c *cluster) apply(b *ledger.Block) {
	c.must(c.state.Check(b))
	next, err := c.state.Apply(b)
	c.must(err)
	c.state, c.blocks = next, append(c.blocks, b)
	for _, note := range b.Body.Notes {
		if r := handover.RekeyIn(note.Handover); r != nil {
			c.rekeys[r.Node] = append(c.rekeys[r.Node], r)
		}
	}
}

// reach follows some nodes until the ledger passes a test.
func (c *cluster) reach(what string, test func() bool, nodes ...devnet.Process) {
	c.t.Helper()
	c.eventually(func() error {
		c.follow(nodes...)
		if !test() {
			return fmt.Errorf("the ledger has not %s, at height %d: %+v", what, c.state.Tip.Height, c.state.Handover.Status())
		}
		return nil
	})
}

// call has the authority call the next draw, and waits until that is on the ledger.
func (c *cluster) call(nodes ...devnet.Process) {
	c.t.Helper()
	c.follow(nodes...)
	number := c.state.Decrees + 1
	c.reach("taken the call", func() bool {
		if c.state.Decrees < number {
			_ = c.CallRound(c.within(5*time.Second), number) // it is repeated
		}
		return c.state.Decrees >= number
	}, nodes...)
}

// draw runs one round, until the nodes have seen its committee seal a block.
func (c *cluster) draw(nodes ...devnet.Process) {
	c.t.Helper()
	c.follow(nodes...)
	round := c.state.Committee.Round + 1
	c.call(nodes...)
	c.reachRound(round, nodes...)
}

func (c *cluster) reachRound(round uint64, nodes ...devnet.Process) {
	c.t.Helper()
	c.reach("handed over", func() bool {
		return c.state.Committee.Round >= round && c.state.Tip.Epoch == c.state.Committee.Epoch
	}, nodes...)
}

// round is a draw after which all nodes settle.
func (c *cluster) round() {
	c.t.Helper()
	c.draw(c.Nodes()...)
	c.settle(c.Nodes()...)
}

// settle waits until each node has rekeyed since the last draw and holds only the key that
// the ledger lists, raises no alarm, lacks no column, and has a vault share if it is seated.
func (c *cluster) settle(nodes ...devnet.Process) {
	c.t.Helper()
	c.eventually(func() error {
		c.follow(nodes...)
		for i, s := range c.Statuses(c.t.Context(), nodes) {
			if err := c.unsettled(nodes[i], s); err != nil {
				return fmt.Errorf("%s %w: %+v", nodes[i].Name, err, s)
			}
		}
		return nil
	})
}

func (c *cluster) unsettled(p devnet.Process, s *remote.StatusReply) error {
	file, _, err := keyring.ReadKeyFile(c.diskOf(p), c.KeyPath(p))
	taken := c.rekeys[p.Key]
	switch {
	case s == nil || !s.CaughtUp || s.Height != c.state.Tip.Height || s.Missing > 0:
		return errors.New("is behind")
	case s.LockedOut:
		return errors.New("is locked out")
	case len(taken) == 0 || taken[len(taken)-1].Draws < c.state.Committee.Round:
		return errors.New("has not rekeyed since the draw")
	case err != nil || file.Pending != nil || file.Key.Public() != c.state.Handover.NodeKey(p.Key):
		return fmt.Errorf("has other keys than the listed one (%v)", err)
	case s.Dealer && !(s.Voting && s.Dealing && s.Vault):
		return errors.New("cannot serve its seat")
	}
	return nil
}

// dealers returns the sitting dealers by seat, as of c.state.
func (c *cluster) dealers() []devnet.Process {
	var nodes []committee.Node
	for _, seat := range c.state.Committee.Seats {
		nodes = append(nodes, seat.Node)
	}
	return c.processesOf(nodes)
}

func (c *cluster) processesOf(nodes []committee.Node) (processes []devnet.Process) {
	for _, n := range nodes {
		processes = append(processes, c.Where(func(p devnet.Process) bool { return p.Key == n.Key })...)
	}
	return processes
}

// except returns all nodes but some.
func (c *cluster) except(nodes ...devnet.Process) []devnet.Process {
	return slices.DeleteFunc(c.Nodes(), func(p devnet.Process) bool { return slices.Contains(nodes, p) })
}

func (c *cluster) gateway() devnet.Process { return c.Where(devnet.Process.IsGateway)[0] }

// secretsIn returns what a keyring holds for an epoch, or nil.
func secretsIn(ring *keyring.Ring, epoch uint64) *handover.Secrets {
	var saved handover.Saved
	if wire.Unmarshal(ring.Peek(), &saved) != nil {
		return nil
	}
	if i := slices.IndexFunc(saved.Secrets, func(k *handover.Secrets) bool { return k.Epoch == epoch }); i >= 0 {
		return saved.Secrets[i]
	}
	return nil
}

// foresee computes the winners of the next draw by seat, from the disks of settled dealers.
func (c *cluster) foresee() []devnet.Process {
	next := draw.Round{Ledger: c.state.Ledger, Number: c.state.Committee.Round + 1}
	var used quorum.Seats
	var encoded []group.Encoded
	for seat, p := range c.dealers()[:c.Genesis.Size().Threshold()] {
		shares := secretsIn(c.Keyring(c.diskOf(p), p), c.state.Committee.Epoch).Shares
		used.Add(seat)
		encoded = append(encoded, next.Partial(&vault.Share{Seat: seat, Secret: shares.Draw}).Value)
	}
	values := make([]group.Point, len(encoded))
	group.DecodeEach(encoded, values, make([]bool, len(encoded)))
	return c.processesOf(draw.Winners(next.Seed(used, values), c.state.Registry.Pools))
}

// beforeADraw runs rounds until the next draw will pick, for some seat, a winner that
// passes a test. It returns that winner and the dealer of its seat.
func (c *cluster) beforeADraw(suits func(dealer, winner devnet.Process) bool) (dealer, winner devnet.Process) {
	c.t.Helper()
	for {
		dealers := c.dealers()
		for seat, winner := range c.foresee() {
			if suits(dealers[seat], winner) {
				return dealers[seat], winner
			}
		}
		c.round()
	}
}

func changesHands(dealer, winner devnet.Process) bool { return dealer != winner }

func (c *cluster) keyFile(p devnet.Process) *ratchet.File {
	c.t.Helper()
	file, _, err := keyring.ReadKeyFile(c.diskOf(p), c.KeyPath(p))
	c.must(err)
	return file
}

// post offers a rekey or a reset to the gateway.
func (c *cluster) post(note ratchet.Note) error {
	gateway := api.NewClient(api.Audience{Ledger: c.Genesis.ID(), Gateway: c.gateway().Key}, c.gateway().Address)
	defer gateway.Close()
	return gateway.Post(c.within(patience), wire.Marshal(noteOf(note)))
}

func noteOf(note ratchet.Note) *ledger.Note {
	return &ledger.Note{Handover: (&handover.Rekey{Note: note}).Encode()}
}

// openMembers starts new clients, which know only genesis and the roster.
func (c *cluster) openMembers() {
	for i, m := range []**client.Member{&c.author, &c.recipient} {
		var err error
		*m, err = client.Open(c.ProfileDir(devnet.MemberName(i)))
		c.must(err)
		c.t.Cleanup((*m).Close)
	}
}

func (c *cluster) save() {
	c.t.Helper()
	body := []byte(rand.Text())
	receipt, err := c.author.Submit(c.within(patience), c.recipient.Address(), body)
	c.must(err)
	c.saved = append(c.saved, trade{receipt, body})
}

// readAll has the counterparty rebuild every trade.
func (c *cluster) readAll() {
	c.t.Helper()
	for _, want := range c.saved {
		got, err := c.recipient.Read(c.within(patience), want.ID)
		c.must(err)
		if got.Position != want.Position || !bytes.Equal(got.Body, want.body) {
			c.t.Fatalf("the trade at position %d came back changed", want.Position)
		}
	}
}
