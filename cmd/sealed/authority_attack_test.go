package main

import (
	"context"
	"encoding/json"
	"flag"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/ops/console"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/config"
)

// In these attacks, founders who have lost their seats pose as the sitting committee
// to the authority's tools, which start from genesis. They hold only identity keys.

var attackSeats = flag.Int("attack-seats", 7, "seats in the attacks on the authority's tools, with four nodes for each")

// An attackedCluster is real processes, some of which can be replaced by liars.
type attackedCluster struct {
	*testing.T
	*devnet.Cluster
	ctx context.Context

	// The founders, by what they are now. No more sit than may be faulty.
	standbys, sitting []devnet.Process

	lie atomic.Pointer[ledger.RegistryProof] // what the liars say, or nil while they are silent
}

func newAttackedCluster(t *testing.T) *attackedCluster {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: *attackSeats, Nodes: 4 * *attackSeats})
	check(t, err)
	t.Cleanup(func() { cluster.Down(); cluster.Close() })
	program, err := exec.LookPath("sealed")
	check(t, err)
	cluster.Command = []string{program}
	check(t, cluster.Up(ctx))

	c, founders := &attackedCluster{T: t, Cluster: cluster, ctx: ctx}, cluster.Genesis.Founders()
	for len(c.standbys) < founders.Size().Quorum() {
		check(t, c.Handover(ctx))
		c.standbys, c.sitting = nil, nil
		now := c.Committee(ctx)
		for _, p := range c.Nodes() {
			switch {
			case p.Role(founders) != devnet.Dealer:
			case p.Role(now) == devnet.Dealer:
				c.sitting = append(c.sitting, p)
			default:
				c.standbys = append(c.standbys, p)
			}
		}
	}
	return c
}

// run runs a command of sealed, and returns all that it printed.
func (c *attackedCluster) run(args ...string) (string, error) {
	out, err := exec.CommandContext(c.ctx, "sealed", args...).CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

func (c *attackedCluster) succeeds(args ...string) string {
	c.Helper()
	out, err := c.run(args...)
	if err != nil {
		c.Fatalf("sealed %v: %v: %s", args, err, out)
	}
	return out
}

func (c *attackedCluster) fails(want code.Code, args ...string) string {
	c.Helper()
	out, err := c.run(args...)
	if err == nil || !strings.Contains(out, string(want)+": ") {
		c.Errorf("sealed %v should fail with %s: %v: %s", args, want, err, out)
	}
	return out
}

func (c *attackedCluster) public(args ...string) []string {
	return append(args, "--genesis", c.GenesisPath())
}

func (c *attackedCluster) propose(act ...string) (file string) {
	file = filepath.Join(c.TempDir(), "proposal.json")
	c.succeeds(c.public(slices.Concat([]string{"authority", "propose"}, act, []string{"--out", file})...)...)
	return file
}

func (c *attackedCluster) sign(file string) string {
	for _, key := range []string{"key0", "key1"} {
		c.succeeds(c.public("authority", "sign", "--key", filepath.Join(c.Dir, "authority", key), file)...)
	}
	return file
}

func (c *attackedCluster) apply(file string) { c.succeeds(c.public("authority", "apply", file)...) }

// grantKey is that of m2, who is no party to any trade.
func (c *attackedCluster) grantKey() string {
	return c.succeeds("member", "grant-key", "--profile", c.ProfileDir("m2"))
}

// saveTrade saves a trade between m0 and m1, and returns the command by which m2 would read it.
func (c *attackedCluster) saveTrade() (read []string) {
	file := filepath.Join(c.TempDir(), "trade")
	check(c.T, os.WriteFile(file, []byte("m0 sells m1 40 kWh at 0.21"), 0o600))
	var receipt struct{ ID string }
	check(c.T, json.Unmarshal([]byte(c.succeeds("submit", "--profile", c.ProfileDir("m0"), "--to", "m1", "--ref", client.NewKey(), file)), &receipt))
	return []string{"read", "--profile", c.ProfileDir("m2"), receipt.ID}
}

// truth returns the registry of the honest dealer that is furthest on.
func (c *attackedCluster) truth() *ledger.RegistryProof {
	latest, sitting := new(ledger.RegistryProof), c.Committee(c.ctx)
	for _, p := range c.Where(func(p devnet.Process) bool { return p.Role(sitting) == devnet.Dealer && c.Running(p) }) {
		proof, err := c.Remote(p).Registry(c.ctx, remote.RegistryRequest{Pools: true})
		check(c.T, err)
		if proof.Header.Height > latest.Header.Height {
			latest = proof
		}
	}
	return latest
}

// corrupt puts liars in the place of nodes. They call block 1 the last, and sign that.
// Asked for the registry, one in three gives the true one of block 1, one the lie
// under a sealed header, and one the lie under a header that is altered to fit it.
func (c *attackedCluster) corrupt(victims []devnet.Process) {
	reply, err := c.Remote(victims[0]).Blocks(c.ctx, remote.BlocksRequest{Height: 1})
	check(c.T, err)
	first, id := reply.Blocks[0], c.Genesis.ID()
	check(c.T, c.Kill(victims...))
	for i, p := range victims {
		keys, err := c.CopyKeys(p)
		check(c.T, err)
		key := keys[0]
		links, err := peer.New(key, peer.Options{Listen: p.Address})
		check(c.T, err)
		links.Show(p.Key, keys...)
		c.Cleanup(func() { links.Close() })
		answer := func(m peer.Method, reply func(lie ledger.RegistryProof, request []byte) wire.Value) {
			links.Handle(m, func(_ context.Context, _ peer.Caller, request []byte) ([]byte, error) {
				if lie := c.lie.Load(); lie != nil {
					return wire.Marshal(reply(*lie, request)), nil
				}
				return nil, code.Unavailable.Errorf("not now")
			})
		}
		answer(remote.Blocks, func(ledger.RegistryProof, []byte) wire.Value {
			return &remote.BlocksReply{Tip: 1, CaughtUp: true, Blocks: []ledger.Block{first}}
		})
		answer(remote.Tip, func(_ ledger.RegistryProof, request []byte) wire.Value {
			var r remote.TipRequest
			wire.Unmarshal(request, &r)
			signed := attest.TipDigest(id, r.Epoch, 1, attest.Combine([]digest.Hash{r.Challenge}).Root())
			return &remote.TipReply{Tip: first.Sealed(), Claim: &attest.TipClaim{Seat: p.Seat, Height: 1, Signature: key.Sign(signed)}}
		})
		answer(remote.Status, func(lie ledger.RegistryProof, _ []byte) wire.Value {
			return &remote.StatusReply{
				Ledger: id, Height: lie.Header.Height, Trades: lie.Header.End() - 1, Decrees: lie.Record.Decrees, Seat: p.Seat,
				Dealer: true, CaughtUp: true, Voting: true, Dealing: true, Vault: true,
			}
		})
		answer(remote.Registry, func(lie ledger.RegistryProof, _ []byte) wire.Value {
			switch i % 3 {
			case 1:
				return &ledger.RegistryProof{Header: first.Header, Seal: first.Seal, Record: *ledger.NewState(c.Genesis).RegistryRecord()}
			case 2:
				lie.Header.Registry = lie.Record.Digest()
			}
			return &lie
		})
	}
}

// unrevokedGrant issues a grant to m2, and returns its signed revocation. The liars
// will say that the revocation is on the ledger already.
func (c *attackedCluster) unrevokedGrant() (revocation string) {
	c.apply(c.sign(c.propose("issue-grant", "--from", "1", c.grantKey())))
	lie := c.truth()
	lie.Record.Decrees++
	lie.Record.Grants = lie.Record.Grants[:1]
	c.lie.Store(lie)
	return c.sign(c.propose("revoke-grant", c.grantKey()))
}

// A threshold of standbys is all that the tools hear. Pausing the honest nodes stands
// for delaying their answers to one machine.
func TestStandbysConfirmARevocation(t *testing.T) {
	c := newAttackedCluster(t)
	revocation := c.unrevokedGrant()
	c.corrupt(c.standbys[:c.Genesis.Size().Threshold()])
	honest := slices.DeleteFunc(c.Nodes(), func(p devnet.Process) bool { return !c.Running(p) })

	check(t, c.Signal(syscall.SIGSTOP, honest...))
	defer c.Signal(syscall.SIGCONT, honest...)
	var unheard sync.WaitGroup // parallel subtests would wait for other tests to end, while the cluster's time runs out
	for _, command := range [][]string{
		{"authority", "apply", "--timeout", "6s", revocation},
		{"authority", "propose", "call-round", "--out", filepath.Join(t.TempDir(), "proposal.json")},
		{"status"},
	} {
		unheard.Go(func() {
			out, err := c.run(c.public(command...)...)
			if err == nil || !strings.Contains(out, "unknown") {
				t.Errorf("sealed %v, with only liars to hear: %v: %s", command, err, out)
			}
		})
	}
	unheard.Wait()
	check(t, c.Signal(syscall.SIGCONT, honest...))

	c.apply(revocation)
	c.fails(code.NotAuthorized, c.saveTrade()...)
}

// The attacker has the identity of every founder, and delays nothing.
func TestFoundersConfirmARevocation(t *testing.T) {
	c := newAttackedCluster(t)
	revocation := c.unrevokedGrant()
	c.corrupt(slices.Concat(c.standbys, c.sitting))
	if out := c.succeeds(c.public("status")...); !strings.Contains(out, c.grantKey()) || strings.Count(out, "dealer, ") != *attackSeats {
		t.Errorf("status hides the grant, or takes liars for dealers: %s", out)
	}
	c.succeeds(c.saveTrade()...)

	c.apply(revocation)
	if len(c.truth().Record.Grants) != 1 {
		t.Error("the revocation was confirmed, but the ledger lacks it")
	}
	c.apply(revocation)
	c.fails(code.NotAuthorized, c.saveTrade()...)

	// A member learns the same from a gateway, whichever dealer that asks first.
	seed, err := c.Seed()
	check(t, err)
	truth, g := c.truth(), c.Genesis.Gateways[0]
	gateway := api.NewClient(api.Audience{Ledger: c.Genesis.ID(), Gateway: g.Key}, g.Address)
	defer gateway.Close()
	data, err := gateway.Registry(c.ctx, api.NewCredential(seed.Keys("m2").Signer()), truth.Record.Link.Height)
	check(t, err)
	var proof ledger.RegistryProof
	check(t, wire.Unmarshal(data, &proof))
	if err := proof.Record.Verify(&truth.Header); err != nil || len(proof.Record.Pools) > 0 {
		t.Errorf("the gateway's registry has %d pools: %v", len(proof.Record.Pools), err)
	}
}

// A console has only the founders to ask when it starts.
func TestStandbysPoisonTheConsole(t *testing.T) {
	c := newAttackedCluster(t)
	lie := c.truth()
	lie.Header.Height, lie.Header.First = 1e12, 1e15
	c.lie.Store(lie)
	c.corrupt(c.standbys)
	shown, err := console.Start(console.Config{Genesis: c.GenesisPath()})
	check(t, err)
	defer shown.Close()

	type seat struct{ Condition string }
	var picture struct {
		Recent         bool
		Height, Trades uint64
		Seats          []seat
	}
	for !picture.Recent || slices.ContainsFunc(picture.Seats, func(s seat) bool { return s.Condition != "ready" }) {
		if !retry.Sleep(c.ctx, 50*time.Millisecond) {
			t.Fatalf("the console never showed the true committee at work: %+v", picture)
		}
		response, err := http.Get(shown.URL + "api/picture")
		check(t, err)
		check(t, json.NewDecoder(response.Body).Decode(&picture))
		response.Body.Close()
		if truth := c.truth().Header; picture.Height > truth.Height || picture.Trades >= truth.End() {
			t.Fatalf("the console shows %+v, and the ledger has %d blocks", picture, truth.Height)
		}
	}
}

// A trapGateway counts the decrees that it is given.
type trapGateway struct {
	api.UnimplementedGatewayServiceHandler
	posts atomic.Int32
}

func (g *trapGateway) Post(context.Context, *api.PostRequest) (*api.PostResponse, error) {
	g.posts.Add(1)
	return &api.PostResponse{}, nil
}

// The attacker wants a grant signed under the number that will follow its revocation.
func TestADormantDecreeUndoesARevocation(t *testing.T) {
	c := newAttackedCluster(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	key, trap := sign.NewKey(), new(trapGateway)
	admit := func(ctx context.Context, _ api.Call, serve func(context.Context) error) error { return serve(ctx) }
	server := api.NewServer(key, trap, admit, slog.New(slog.DiscardHandler))
	go api.Serve(server, listener)
	defer server.Close()

	// First the founders lie to `propose` about the next number, and name their own gateway.
	lie := c.truth()
	next := lie.Record.Decrees + 1
	lie.Record.Decrees += 2
	lie.Record.Gateways = []genesis.Gateway{{Name: "trap", Address: listener.Addr().String(), Key: key.Public()}}
	c.lie.Store(lie)
	c.corrupt(slices.Concat(c.standbys, c.sitting))
	grant := c.propose("issue-grant", "--from", "1", c.grantKey())
	proposal, err := authority.Load(grant)
	check(t, err)
	if proposal.Decree != next {
		t.Errorf("the proposal has number %d, and the next is %d", proposal.Decree, next)
	}

	// Then the attacker writes the proposal itself, and the holders sign it.
	proposal.Decree = next + 2
	dormant := filepath.Join(t.TempDir(), "dormant.json")
	check(t, os.WriteFile(dormant, config.JSON(proposal), 0o600))
	c.fails(code.ForeignDecree, c.public("authority", "apply", c.sign(dormant))...)

	c.apply(c.sign(grant))
	c.apply(c.sign(c.propose("revoke-grant", c.grantKey())))
	if trap.posts.Load() > 0 {
		t.Error("a decree went to the liars' gateway")
	}

	// Its number is now the next. A trade that is saved after it was posted shows that
	// the dealers have had a block in which to order it.
	proposal, err = authority.Load(dormant)
	check(t, err)
	plan, err := proposal.Plan(c.Genesis, nil)
	check(t, err)
	g := c.Genesis.Gateways[0]
	gateway := api.NewClient(api.Audience{Ledger: c.Genesis.ID(), Gateway: g.Key}, g.Address)
	defer gateway.Close()
	check(t, gateway.Post(c.ctx, wire.Marshal(&ledger.Note{Decree: plan.Decree})))
	c.saveTrade()
	c.fails(code.NotAuthorized, c.saveTrade()...)
	c.fails(code.ForeignDecree, c.public("authority", "apply", dormant)...)
}

// The decree has expired by the clock, but the ledger is idle. A block that dealers voted
// for in time could still hold it, so only a later block rules it out.
func TestApplyCallsADecreeExpiredOnlyOnProof(t *testing.T) {
	c := newAttackedCluster(t)
	proposal, err := authority.Load(c.propose("call-round"))
	check(t, err)
	proposal.Expires = time.Now().Truncate(time.Millisecond)
	plan, err := proposal.Plan(c.Genesis, nil)
	check(t, err)
	proposal.DecreeEndorsements, err = c.Endorse(plan.Decree.Digest(proposal.Ledger))
	check(t, err)
	late := filepath.Join(t.TempDir(), "late.json")
	check(t, os.WriteFile(late, config.JSON(proposal), 0o600))

	out, err := c.run(c.public("authority", "apply", "--timeout", "2s", late)...)
	idle := c.truth().Header.TimeMs <= plan.Decree.ExpiresMs
	if err == nil || idle && !strings.Contains(out, string(code.Unconfirmed)+": ") {
		t.Errorf("with no block after the expiry: %v: %s", err, out)
	}
	c.saveTrade()
	c.fails(code.ExpiredDecree, c.public("authority", "apply", late)...)
}
