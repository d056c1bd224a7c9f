//go:build show

package show

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/lab/fault"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

func TestKillEveryProcess(t *testing.T) {
	r := start(t, 2**dealers)
	r.play(steady(500, 15, workload.Fault{At: 6, For: 1, Kind: workload.Kill, Who: workload.All}))
	r.logsAgree()
	r.rebuildsAll()
}

func TestDeadDealers(t *testing.T) {
	r := start(t, *dealers)
	sitting, f := r.sitting(), r.size.Faulty()
	rand.Shuffle(len(sitting), func(i, j int) { sitting[i], sitting[j] = sitting[j], sitting[i] })
	r.load(steady(200, 3))
	r.must(r.Kill(sitting[:f]...))
	t.Logf("with %d dead, %d more trades were saved", f, len(r.load(steady(200, 5)).History.Trades))

	living := sitting[2*f:]
	r.must(r.Kill(sitting[f : 2*f]...))
	author := r.controller(r.connect(), 0)
	if _, err := author.Submit(r.within(10*time.Second), author.Address(), []byte("too late")); !errors.As(err, new(*client.PendingError)) {
		t.Errorf("with %d dead, a trade ended with %v", 2*f, err)
	}
	for i, s := range r.Statuses(t.Context(), living) {
		if s == nil || s.Trades != uint64(len(r.saved)) {
			t.Errorf("%s reports %+v, after %d trades", living[i].Name, s, len(r.saved))
		}
	}
	t.Logf("with %d dead, nothing was saved in 10 s", 2*f)
	r.rebuildsAll()
}

func TestFewNewDealersRebuildAll(t *testing.T) {
	if *dealers < 7 {
		t.Skip("it takes 7 dealers for one to lie and another to die")
	}
	r := start(t, 2**dealers)
	f, founders := r.size.Faulty(), r.sitting()
	cheated := r.saveCheating(f)
	r.load(steady(200, 3))
	r.must(r.Handover(r.within(patience)))
	outgoing := r.sitting()

	faults := []workload.Fault{
		{At: 3, Kind: workload.Lie, Who: workload.Outgoing, Count: f - f/2},
		{At: 3.5, Kind: workload.Kill, Who: workload.Outgoing, Count: f / 2},
		{At: 5, Kind: workload.Handover},
	}
	w := steady(200, 20, faults...)
	w.Reads = workload.Reads{PerTrade: 0.1, Age: workload.Uniform} // for the liars to lie to
	h, figures := r.play(w)
	if t.Failed() {
		return
	}
	handover := figures.Faults[2]
	t.Logf("with %d outgoing dealers lying and %d dead, the handover took %v ms", faults[0].Count, faults[1].Count, handover.EndedMs-handover.BeganMs)

	honest := slices.DeleteFunc(r.sitting(), func(p devnet.Process) bool { return !h.Sound(p.Name) })
	newcomer := func(p devnet.Process) bool { return !slices.Contains(founders, p) && !slices.Contains(outgoing, p) }
	leave := func(which string, few []devnet.Process) {
		r.must(r.Kill(r.nodesBut(few)...))
		r.must(r.Start(few...))
		newcomers := slices.DeleteFunc(slices.Clone(few), func(p devnet.Process) bool { return !newcomer(p) })
		t.Logf("only %d dealers are left, %s; %d of them never sat before", len(few), which, len(newcomers))
	}

	leave("from the cheated seats up", honest[:r.size.Threshold()])
	r.rebuildsAll(cheated...)

	rand.Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
	few := honest[:r.size.Threshold()]
	leave("drawn at random, and all other disks are deleted", few)
	for _, p := range r.nodesBut(few) {
		r.must(os.RemoveAll(r.DataDir(p)))
	}
	r.rebuildsAll(cheated...)
}

// saveCheating saves a few trades for which the first seats get no valid key share.
func (r *rig) saveCheating(seats int) (ids []client.ID) {
	ledger, ctx := r.connect(), r.within(patience)
	for i := range 4 {
		author, body := r.controller(ledger, controllers-1-i), bytes.Repeat([]byte{byte(i)}, 2048)
		splitter, err := author.Splitter(ctx)
		r.must(err)
		draft, err := author.Prepare(r.controller(ledger, 0).Address(), body)
		r.must(err)
		split := splitter.Split(draft)
		for seat := range seats {
			split.Sealed[seat][0] ^= 1
		}
		receipt, err := author.SaveSplit(ctx, split)
		r.must(err)
		r.saved[receipt.ID], ids = trade{receipt.Position, 0, history.SumOf(body)}, append(ids, receipt.ID)
	}
	return ids
}

// giveSmallDisk mounts a file system in memory as a node's data folder, and returns that.
func (r *rig) giveSmallDisk(p devnet.Process, size string) (dir string) {
	dir = r.DataDir(p)
	r.must(os.MkdirAll(dir, 0o700))
	if out, err := exec.Command("mount", "-t", "tmpfs", "-o", "size="+size, "small", dir).CombinedOutput(); err != nil {
		r.t.Skipf("a small disk takes the right to mount one: %s", out)
	}
	r.t.Cleanup(func() { exec.Command("umount", "--lazy", dir).Run() })
	r.must(devnet.AllowInMemory(r.ConfigPath(p)))
	return dir
}

func TestFullDisk(t *testing.T) {
	r := layOut(t, *dealers)
	victim := r.Nodes()[0]
	dir := r.giveSmallDisk(victim, "128m")
	r.must(fault.Prepare(r.Cluster, r.Processes, false))
	r.must(r.Up(r.within(patience)))
	r.load(steady(200, 3))

	ballast := filepath.Join(dir, "ballast")
	if err := os.WriteFile(ballast, make([]byte, 128<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk: %v", err)
	}
	r.load(steady(200, 5))
	r.await("the node has stopped", func() bool { return !r.Running(victim) })
	log, err := os.ReadFile(r.LogPath(victim))
	r.must(err)
	_, last, _ := strings.Cut(r.Exited(victim).Error(), "says: ")
	t.Logf("running on a full disk, it stopped with: %s", strings.ReplaceAll(last, dir, "DIR"))
	if !strings.Contains(last, syscall.ENOSPC.Error()) || bytes.Contains(log, []byte("\ngoroutine ")) {
		t.Errorf("that was no clean stop:\n%s", log)
	}
	r.must(r.Start(victim))
	r.load(steady(200, 5))
	r.await("the node runs read-only", func() bool {
		s := r.Statuses(r.within(patience), r.Nodes()[:1])[0]
		return s != nil && s.CaughtUp && s.Full && !s.Voting
	})

	r.must(os.Remove(ballast))
	r.await("the node votes again", func() bool {
		s := r.Statuses(r.within(patience), r.Nodes()[:1])[0]
		return s != nil && s.Voting
	})
	r.logsAgree()
	// With these gone, no trade is saved without its ack and its vote.
	r.must(r.Kill(r.Nodes()[1 : 1+r.size.Faulty()]...))
	t.Logf("given room, it came back, and %d trades that needed it were saved", len(r.load(steady(200, 3)).History.Trades))
	r.rebuildsAll()
}

// Every node has a small disk of its own, which trades fill.
func TestEveryDiskFills(t *testing.T) {
	r := layOut(t, *dealers)
	for _, p := range r.Nodes() {
		r.giveSmallDisk(p, "32m")
	}
	r.must(fault.Prepare(r.Cluster, r.Processes, false))
	r.must(r.Up(r.within(patience)))
	r.load(steady(200, 3))

	author := r.controller(r.connect(), 0).WithTimeout(10 * time.Second)
	var refusal error
	for refusal == nil {
		body := bytes.Repeat([]byte{byte(len(r.saved))}, 64_000)
		var receipt *client.Receipt
		if receipt, refusal = author.Submit(t.Context(), author.Address(), body); refusal == nil {
			r.saved[receipt.ID] = trade{receipt.Position, 0, history.SumOf(body)}
		}
	}
	t.Logf("after %d trades, a member is told: %v", len(r.saved), refusal)
	if !strings.Contains(refusal.Error(), "disks are full") {
		t.Error("that does not say what is wrong")
	}
	r.rebuildsAll()

	r.must(r.Kill(r.Processes...))
	r.must(r.Start(r.Processes...))
	r.await("the nodes have caught up", func() bool {
		return !slices.ContainsFunc(r.Statuses(t.Context(), r.Nodes()), func(s *remote.StatusReply) bool { return s == nil || !s.CaughtUp })
	})
	r.rebuildsAll()
	t.Log("every trade was rebuilt, also after every process was killed and started on the full disks")

	for _, p := range r.Nodes() {
		r.must(exec.Command("mount", "-o", "remount,size=128m", r.DataDir(p)).Run())
	}
	t.Logf("given room, and with no restart, the ledger saved %d more", len(r.load(steady(200, 3)).History.Trades))
	r.rebuildsAll()
}
