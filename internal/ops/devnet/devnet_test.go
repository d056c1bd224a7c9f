package devnet

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/member"
	"tidewater.example/sealed/internal/storage/profiles"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// idle returns a cluster whose processes only sleep.
func idle(t *testing.T, o Options) *Cluster {
	t.Helper()
	c, err := Create(t.TempDir(), o)
	must(t, err)
	c.Command = []string{"sh", "-c", "exec sleep 60"}
	t.Cleanup(func() { must(t, errors.Join(c.Down(), c.Close())) })
	return c
}

func TestLayout(t *testing.T) {
	c := idle(t, Options{Nodes: 150, Members: 100, Hosts: []string{"a", "b"}, GatewayHosts: []string{"c", "d", "e"}, WholePools: true})
	roles := make(map[string]int)
	founders := c.Genesis.Founders()
	for _, p := range c.Processes {
		roles[fmt.Sprint(p.Role(founders), " on ", p.Host)]++
	}
	if roles["dealer on a"] != 32 || roles["standby on b"] != 43 || roles["gateway on e"] != 1 {
		t.Errorf("got %v", roles)
	}
	node, err := config.LoadNode(c.file(c.Processes[0], "config.toml"))
	must(t, err)
	if node.Dir != c.DataDir(c.Processes[0]) || strings.HasPrefix(node.Key, node.Dir) {
		t.Errorf("got %+v", node)
	}

	seed, err := c.Seed()
	must(t, err)
	profile, err := profiles.Load(c.ProfileDir("m1"))
	must(t, err)
	roster, err := member.LoadRoster(profile.Roster, c.Genesis)
	must(t, err)
	last, _ := roster.ByName("m99")
	if keys := seed.Members(100); keys[1].Address() != profile.Keys.Address() || keys[99].Address() != last.Address {
		t.Error("the seed, the profiles and the roster disagree")
	}
	if _, err := Create(c.Dir, Options{}); !errors.Is(err, code.BadConfig) {
		t.Errorf("laid out over a cluster: %v", err)
	}
}

func TestPoolsAreSpreadEvenlyOverTheMachines(t *testing.T) {
	for _, hosts := range []int{10, 16, 48, 64, 75, 128} {
		o := Options{Dealers: 64, Nodes: 600}
		for i := range hosts {
			o.Hosts = append(o.Hosts, fmt.Sprint(i))
		}
		nodes, pools := make(map[string]int), make(map[string]bool)
		for i := range o.Nodes {
			nodes[o.hostOf(i)]++
			pools[fmt.Sprint(i%o.Dealers, " on ", o.hostOf(i))] = true
		}
		if len(pools) != o.Nodes {
			t.Errorf("on %d machines, %d nodes share one with another of their pool", hosts, o.Nodes-len(pools))
		}
		for _, host := range o.Hosts {
			if extra := nodes[host] - o.Nodes/hosts; extra < 0 || extra > 1 {
				t.Errorf("machine %s of %d has %d nodes", host, hosts, nodes[host])
			}
		}
	}
}

func TestAProcessWithItsOwnMachineGetsNoSettings(t *testing.T) {
	c := idle(t, Options{Dealers: 4, Hosts: []string{"a", "b", "c", "d"}, GatewayHosts: []string{"e", "f"}})
	for _, p := range c.Processes {
		if env := c.tuning(p); len(env) > 0 {
			t.Errorf("%s gets %q", p.Name, env)
		}
	}
}

func TestStandbysTakeNoThreadsFromADealer(t *testing.T) {
	c := idle(t, Options{Dealers: 4, Nodes: 36, Hosts: []string{"a", "b", "c", "d"}, GatewayHosts: []string{"e", "f"}})
	for _, p := range c.Processes {
		if env := c.tuning(p); len(env) > 0 {
			t.Errorf("%s gets %q", p.Name, env)
		}
	}
}

func TestClustersMadeAtOnceShareNoPort(t *testing.T) {
	var taken sync.Map
	var wg sync.WaitGroup
	for range 8 {
		wg.Go(func() {
			ports, guards, err := reservePorts(200)
			if err != nil {
				t.Error(err)
			}
			t.Cleanup(func() { closeAll(guards) })
			for _, port := range ports {
				if _, twice := taken.LoadOrStore(port, true); twice {
					t.Errorf("port %d was given twice", port)
				}
			}
		})
	}
	wg.Wait()
}

func TestStartKillAndDown(t *testing.T) {
	c, other := idle(t, Options{Dealers: 4}), idle(t, Options{Dealers: 4})
	must(t, errors.Join(c.Start(c.Processes...), other.Start(other.Processes...)))
	victim, survivor := c.Processes[0], c.Processes[1]
	pid := c.PID(survivor)

	must(t, c.Kill(victim))
	if s := c.Status(t.Context()); s.Processes[0].Up || !s.Processes[1].Up || c.Exited(c.Processes...) == nil {
		t.Errorf("got %+v", s.Processes[:2])
	}
	must(t, c.Start(c.Processes...))
	if !c.Running(victim) || c.PID(survivor) != pid {
		t.Error("start must start those that are down, and no others")
	}

	must(t, errors.Join(c.Signal(syscall.SIGSTOP, victim), c.Down()))
	if len(c.Where(c.Running)) > 0 || other.Exited(other.Processes...) != nil {
		t.Error("down must stop all of its own cluster, and none of another")
	}
}

// A process that was killed a moment ago may hold its lock a little longer.
func TestOneThatIsStillDyingIsRevived(t *testing.T) {
	c := idle(t, Options{Dealers: 4})
	victim := c.Processes[0]
	c.Command = []string{"sh", "-c", "exec sleep 1"}
	must(t, c.Start(victim))
	dying := c.PID(victim)

	c.Command = []string{"sh", "-c", "exec sleep 60"}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel() // it will never be ready
		for pid := dying; ctx.Err() == nil && (pid == dying || pid == 0); pid = c.PID(victim) {
			time.Sleep(10 * time.Millisecond)
		}
	}()
	if err := c.Revive(ctx, victim); !c.Running(victim) || c.PID(victim) == dying {
		t.Errorf("it was not started again: %v", err)
	}
}

func TestAReusedPIDIsLeftAlone(t *testing.T) {
	c := idle(t, Options{Dealers: 4})
	stranger := exec.Command("sleep", "60")
	must(t, stranger.Start())
	must(t, os.WriteFile(c.file(c.Processes[0], "pid"), fmt.Appendln(nil, stranger.Process.Pid), 0o644))
	must(t, errors.Join(c.Down(), stranger.Process.Signal(syscall.SIGUSR1)))
	if err := stranger.Wait(); !strings.Contains(err.Error(), syscall.SIGUSR1.String()) {
		t.Errorf("the stranger ended with %v", err)
	}
}

func TestATestBinaryIsNeverStarted(t *testing.T) {
	c, err := Create(t.TempDir(), Options{Dealers: 4})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if c.Start() == nil { // of no process, so that failing here is harmless
		t.Error("it would have run the tests again")
	}
}

// A cluster that is laid out but not running holds no socket, and must keep its ports all the same.
func TestAStoppedClusterKeepsItsPorts(t *testing.T) {
	c, err := Create(t.TempDir(), Options{Dealers: 4})
	must(t, err)
	must(t, c.Close())
	block := int(netip.MustParseAddrPort(c.Processes[0].Address).Port()) - 1

	if guard, taken := takeBlock(block, false); taken {
		guard.Close()
		t.Error("another cluster could take its ports")
	}
	must(t, os.Remove(c.path("cluster.json")))
	if leaseHolder(block) == c.Dir {
		t.Error("its ports are still kept now that it is gone")
	}
}
