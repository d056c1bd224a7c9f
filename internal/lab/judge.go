package lab

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/check"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/report"
	"tidewater.example/sealed/internal/lab/secrecy"
	"tidewater.example/sealed/internal/lab/tap"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// tappedTrades is about how many trades of a run have their traffic kept.
const tappedTrades = 1000

// TapEvery returns how thinly the experiment's traffic is to be sampled.
func (e *Experiment) TapEvery() int {
	due := 0
	for range e.Workload.Trades() {
		due++
	}
	return 1 + due/tappedTrades
}

// Tap has the processes collect evidence from their next start on.
func Tap(c *devnet.Cluster, processes []devnet.Process, every int) (err error) {
	for _, p := range processes {
		if p.IsOffice() {
			continue // it holds a grant, and so may know every trade
		}
		err = errors.Join(err, tap.Arm(c.ConfigPath(p), tap.Config{
			Dir: tapDir(c, p), Data: dataDir(c, p), KeyFile: c.KeyPath(p), FoundingKey: c.FoundingKeyPath(p), Ledger: c.Genesis.ID(), Every: every,
		}))
	}
	return err
}

// tapDir is beside the process's data, where hard links reach.
func tapDir(c *devnet.Cluster, p devnet.Process) string { return c.DataDir(p) + ".tap" }

func dataDir(c *devnet.Cluster, p devnet.Process) string {
	if p.IsGateway() {
		return ""
	}
	return c.DataDir(p)
}

// judge makes every check that there is evidence for, and adds to run the blocks
// and erasures that it found.
func (e *Experiment) judge(ctx context.Context, run *report.Run, f *check.Findings) error {
	c, h, began := e.Cluster, run.History, time.Now()
	var nodes []remote.Node
	for _, p := range c.Nodes() {
		if h.Sound(p.Name) {
			nodes = append(nodes, c.Remote(p))
		}
	}
	if len(nodes) == 0 {
		return code.BadConfig.Errorf("the faults leave no honest node running to check against")
	}
	order := check.Logs(ctx, c.Genesis, nodes, f)
	if run.Blocks = order.Blocks; len(order.Sealed) == 0 {
		return ctx.Err()
	}
	check.History(h, order, e.Workload.Reads.Settlement, f)
	check.Quorums(order, f)
	if err := check.Receipts(h, c.Genesis, order, f); err != nil {
		return err
	}
	check.NodeKeys(ctx, h, order, nodes, len(nodes) == len(c.Nodes()), f)
	e.Log.Info("checked the history", "after", time.Since(began).Round(time.Millisecond))

	seed, err := c.Seed()
	if err != nil {
		return err
	}
	readers := check.Readers{Members: seed.Members(controllers(e.Workload)), Settlement: seed.Keys(devnet.Settlement)}
	if err := e.readAgain(ctx, readers, h, order, f); err != nil {
		return err
	}
	e.Log.Info("read again", "after", time.Since(began).Round(time.Millisecond))

	suspects, err := e.suspects(ctx, h, order)
	if err != nil {
		return err
	}
	if untapped := len(c.Processes) - len(suspects); untapped > 0 {
		f.Skip("P10 and P11, and the disks of %d processes: this machine has no taps of theirs", untapped)
	}
	if len(suspects) == 0 {
		f.Skip("P12: this machine has no taps")
		return ctx.Err()
	}
	if err := check.Alarms(h, suspects, f); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(filepath.Dir(c.DataDir(c.Processes[0])), "checking-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := check.Disks(ctx, order, suspects, scratch, f); err != nil {
		return err
	}
	e.Log.Info("checked the disks", "after", time.Since(began).Round(time.Millisecond))

	if run.Erasures, err = check.Erasures(ctx, order, suspects, f); err != nil {
		return err
	}
	if len(suspects) < len(c.Processes) {
		return ctx.Err()
	}
	spy := secrecy.Run{History: h, Order: order, Members: readers.Members, Suspects: suspects, Findings: f}
	spy.AuditKeys, err = c.AuditKeys()
	if err != nil {
		return err
	}
	err = spy.Check(ctx)
	e.Log.Info("checked secrecy", "after", time.Since(began).Round(time.Millisecond))
	return errors.Join(err, ctx.Err())
}

// readAgain reads as new clients would, unless the faults have left them too few
// honest dealers, or no honest gateway.
func (e *Experiment) readAgain(ctx context.Context, r check.Readers, h *history.History, order *check.Order, f *check.Findings) (err error) {
	sitting := order.Committees[len(order.Committees)-1].Seats
	var liars, unsound, forgetful int
	for _, dealer := range sitting {
		if h.Lied(dealer.Name) {
			liars++
		}
		if !h.Sound(dealer.Name) {
			unsound++
		} else if len(lostDisk(h, dealer.Name)) > 0 {
			forgetful++
		}
	}
	tolerated := check.Tolerated(len(sitting))
	if len(sitting)-unsound <= tolerated || !slices.ContainsFunc(e.Cluster.Genesis.Gateways, func(g client.Gateway) bool { return h.Sound(g.Name) }) {
		f.Skip("P3, P7 and P8, by reads after the run: too few sound dealers are left, or no sound gateway")
		return nil
	}
	r.NoQuorum = unsound+forgetful > tolerated
	r.KeyRoad = liars == 0 && !r.NoQuorum
	if r.Ledger, err = client.Connect(e.Cluster.Genesis, client.Options{}); err != nil {
		return err
	}
	defer r.Ledger.Close()
	r.Reread(ctx, h, order, f)
	r.Absences(ctx, order, f)
	if e.Workload.Hearing {
		e.askOffices(ctx, r, h, order, f)
	}
	if len(h.Faults) > 0 && !e.SettleOnce {
		r.Resettle(ctx, h, order, f)
	}
	return nil
}

// askOffices checks those offices that the faults have left running.
func (e *Experiment) askOffices(ctx context.Context, r check.Readers, h *history.History, order *check.Order, f *check.Findings) {
	if r.NoQuorum {
		f.Skip("P45 to P47, by the offices' answers and tables: too few sound dealers are left to prove the ledger's end")
		return
	}
	var offices []check.Office
	for _, p := range e.Cluster.Offices() {
		if !h.Sound(p.Name) {
			f.Skip("P45 to P47, by the answers and tables of %s: it never recovered", p.Name)
			continue
		}
		o := check.Office{Name: p.Name, Address: p.Address}
		if e.Cluster.Running(p) {
			o.Database = e.Cluster.DatabasePath(p)
		}
		offices = append(offices, o)
	}
	asking := check.Offices{Readers: r}
	for i := range r.Members {
		asking.Names = append(asking.Names, devnet.MemberName(i))
	}
	asking.Check(ctx, offices, h, order, f)
}

func lostDisk(h *history.History, name string) (times []time.Time) {
	for _, f := range h.Faults {
		if f.Befell(name) && (f.Kind == workload.WipeDisk || f.Kind == workload.OldDisk) {
			times = append(times, h.Start.Add(f.Began))
		}
	}
	return times
}

// killed returns when each fault that stopped a process began.
func killed(h *history.History, name string) (times []time.Time) {
	for _, f := range h.Faults {
		if f.Befell(name) && f.Kind.Stops() {
			times = append(times, h.Start.Add(f.Began))
		}
	}
	return times
}

// usurped returns the epochs in which a node's seat had a thief's keys.
func usurped(h *history.History, order *check.Order, name string) (epochs []uint64) {
	for _, l := range h.Theft().Loot {
		if l.Node == name && l.Source != history.Copied && l.Epoch <= order.Sitting() && l.SitsIn(order.Committees[l.Epoch]) {
			epochs = append(epochs, l.Epoch)
		}
	}
	return epochs
}

// suspects returns the processes whose evidence is on this machine.
func (e *Experiment) suspects(ctx context.Context, h *history.History, order *check.Order) (suspects []*check.Suspect, err error) {
	c := e.Cluster
	for _, p := range c.Processes {
		s := &check.Suspect{
			Name: p.Name, Data: dataDir(c, p), KeyFile: c.KeyPath(p), Log: c.LogPath(p), Vigil: tap.Vigil(tapDir(c, p)),
			Lied: h.Lied(p.Name), Sound: h.Sound(p.Name), LostDisk: lostDisk(h, p.Name), Killed: killed(h, p.Name), Usurped: usurped(h, order, p.Name),
		}
		s.OpenArchives = func(catalogue *volume.Catalogue) *cold.Reader {
			archives, _ := c.Archives(p) // with none, every read fails
			return cold.NewReader(c.Genesis, catalogue, archives...)
		}
		if s.Lives, err = tap.Lives(tapDir(c, p)); err == nil {
			s.Metrics, suspects = metrics(ctx, p), append(suspects, s)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return suspects, nil
}

// metrics returns nothing for a process that is down or paused.
func metrics(ctx context.Context, p devnet.Process) []byte {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.Monitor+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return text
}
