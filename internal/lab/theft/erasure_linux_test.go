package theft

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/sealed/internal/lab/puppet"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/storage/disk"
)

// erasureLimit is the grace of 10 s, and as much again for a busy machine.
const erasureLimit = 20 * time.Second

// requireErased fails unless the nodes' memory and files come to hold nothing that the ledger is done with.
// Kinds are the secrets that the search must have had at least.
func (v *inventory) requireErased(nodes []devnet.Process, kinds ...string) {
	v.t.Helper()
	v.look() // the last look may be from before the committee sat, when its keys were only offered
	deadline, erased := time.Now().Add(erasureLimit), v.erased()
	for _, kind := range kinds {
		if !slices.Contains(slices.Collect(maps.Values(erased)), kind) {
			v.t.Errorf("the search lacks %s", kind)
		}
	}
	for _, p := range nodes {
		if k := secretsIn(v.Keyring(disk.OS, p), v.state.Committee.Epoch); k != nil {
			kept := needles{}
			kept.add("it", k.Shares.Vault.Bytes())
			if found := v.search(p, kept); len(found) != 3 {
				v.t.Errorf("a sitting dealer's share lies in its memory and two files, but the search finds %q", found)
			}
			break
		}
	}
	time.Sleep(time.Until(deadline) - erasureLimit/2)
	for _, p := range nodes {
		found := v.search(p, erased)
		if len(found) > 0 {
			v.t.Logf("at the first look: %q", found)
			time.Sleep(time.Until(deadline))
			found = v.search(p, erased)
		}
		if len(found) > 0 {
			v.t.Errorf("left behind:\n%s", strings.Join(found, "\n"))
		}
	}
}

var ofEveryEpoch = []string{
	"a founding key", "a node key", "a voting key", "a storage key", "a delivery key", "a re-sharing key", "a key share",
	"a share of the vault key", "a share of the chain key", "a sub-share of the vault key", "a pad's point", "a coefficient of the vault key",
}

func TestNoSecretOutlastsAHandoverOrAnEscrow(t *testing.T) {
	t.Parallel()
	v := takeInventory(newStock(t, seats))
	v.trade(v.Nodes()...)
	v.round()
	v.trade(v.Nodes()...)

	absent := v.Nodes()[seats-1]
	v.must(v.Kill(absent))
	v.draw(v.except(absent)...)
	v.must(v.Start(absent))
	v.settle(v.Nodes()...)
	v.trade(v.Nodes()...)
	v.round()
	v.requireErased(v.Nodes(), append(slices.Clone(ofEveryEpoch), "the key of a release")...)
	v.readAll()

	for _, p := range v.Processes {
		var limit unix.Rlimit
		if err := unix.Prlimit(v.PID(p), unix.RLIMIT_CORE, nil, &limit); err != nil || limit.Max != 0 {
			t.Errorf("%s may dump %d bytes of its memory (%v)", p.Name, limit.Max, err)
		}
	}
}

var labProgram = sync.OnceValue(func() string { return build("sealed-lab") })

func TestNoSecretOutlastsAComplaint(t *testing.T) {
	t.Parallel()
	v := takeInventory(newStock(t, seats))
	spoiler := v.Nodes()[0]
	v.must(v.Kill(spoiler))
	v.must(puppet.Strings(v.ConfigPath(spoiler)).Give(puppet.Orders{Serial: 1, Liar: "spoiler"}))
	v.Command, v.liar = []string{labProgram()}, spoiler.Seat
	v.must(v.Start(spoiler))
	v.settle(v.Nodes()...)
	isComplaint := func(n handover.Note) bool { _, is := n.Body.(*handover.Complaint); return is }
	// The spoiler must deal before enough others have. It has more to compute, so on an idle machine it never would.
	stop := v.stutter(v.except(spoiler)...)
	defer stop()
	for !slices.ContainsFunc(v.notes(), isComplaint) {
		v.round()
	}
	stop()
	v.trade(v.Nodes()...)
	v.round()
	v.requireErased(v.except(spoiler), ofEveryEpoch...)
}

// stutter lets nodes run for only a fifth of the time, until stop is called.
func (v *inventory) stutter(nodes ...devnet.Process) (stop func()) {
	ctx, cancel := context.WithCancel(v.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			stopped := v.Signal(unix.SIGSTOP, nodes...)
			time.Sleep(8 * time.Millisecond)
			if err := errors.Join(stopped, v.Signal(unix.SIGCONT, nodes...)); err != nil {
				v.t.Error(err)
				return
			}
			time.Sleep(2 * time.Millisecond)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func TestNoSecretOutlastsALapse(t *testing.T) {
	t.Parallel()
	v := takeInventory(newStock(t, 3*seats))
	var absent []devnet.Process
	for {
		absent = slices.DeleteFunc(v.foresee(), func(p devnet.Process) bool { return slices.Contains(v.dealers(), p) })
		if len(absent) >= 2 {
			break
		}
		v.round()
	}
	present := v.except(absent[:2]...)
	winners := slices.DeleteFunc(v.foresee(), func(p devnet.Process) bool { return !slices.Contains(present, p) })
	v.must(v.Kill(absent[:2]...))
	v.call(present...)
	v.reach("lapsed", func() bool { return v.state.Handover.Status().Lapse != "" }, v.dealers()[0])
	v.settle(present...)
	v.mu.Lock()
	offered := slices.ContainsFunc(slices.Collect(maps.Values(v.seats)), func(k *handover.Secrets) bool { return k.Epoch > v.state.Committee.Epoch })
	v.mu.Unlock()
	if !offered {
		t.Fatal("no winner offered keys")
	}
	v.requireErased(append(winners, v.dealers()[0]), "a re-sharing key")
}
