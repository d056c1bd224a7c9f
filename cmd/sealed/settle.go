package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"sync"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/ops/cli"
	"tidewater.example/sealed/internal/ops/settle"
	"tidewater.example/sealed/internal/protocol/ledger"
)

type streamFlags struct {
	profileFlag
	From uint64 `default:"1" placeholder:"POSITION" help:"The first position to print."`

	// Follow makes a standing feed: the command prints each trade as it is saved, waits through outages, and never
	// ends by itself. See docs/clients.md.
	Follow bool `help:"Keep printing trades as they are saved."`

	Timeout time.Duration `default:"1m" help:"How long to keep trying while the ledger does not answer. --follow says so instead, and keeps trying."`
}

func (f streamFlags) with(do func(*client.Member) error) error {
	return f.profileFlag.with(func(member *client.Member) error {
		if f.Follow {
			return do(member.OnDelay(f.Timeout, f.warner()))
		}
		return do(member.WithTimeout(f.Timeout))
	})
}

// warner returns a function that reports an outage. A stream has many requests
// under way, and each is delayed, so it leaves out those that follow closely on another.
func (f streamFlags) warner() func(error) {
	var mu sync.Mutex
	var warned time.Time
	return func(err error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(warned) > f.Timeout/2 {
			warned = time.Now()
			fmt.Fprintf(os.Stderr, "Still waiting after %v or more: %v. If the gateways have changed, put the new roster in the profile.\n", f.Timeout, err)
		}
	}
}

// ended drops the error of an interrupt, which is how following with no end is stopped.
func (f streamFlags) ended(ctx context.Context, err error) error {
	if f.Follow && interrupted(ctx, err) {
		return nil
	}
	return err
}

// interrupted reports whether a signal is what caused an error.
func interrupted(ctx context.Context, err error) bool {
	return ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, client.ErrUnavailable))
}

// timeFlags select trades by the time of their block.
type timeFlags struct {
	Since time.Time `placeholder:"TIME" help:"Only trades saved at or after this time, as in 2027-06-01T00:00:00+02:00."`
	Until time.Time `placeholder:"TIME" help:"Only trades saved before this time."`
}

func (f timeFlags) Validate() error {
	if !f.Until.IsZero() && !f.Since.Before(f.Until) {
		return errors.New("--until: is not after --since")
	}
	return nil
}

type settleCommand struct {
	streamFlags
	To *uint64 `placeholder:"POSITION" help:"The last position to print."`
	timeFlags
	Format settle.Format `default:"json" enum:"json,csv" help:"json or csv."`

	// Out lets a run go on where the last one stopped, even after a crash: one that was killed after 17,926 of
	// 261,645 trades still wrote each position once. It is off because it needs a file of its own. Set it for any
	// settlement that is run again. See journal/setup.md, "Resuming settlement".
	Out string `placeholder:"FILE" help:"Add to this file, from after the last trade that it holds."`

	// Shard divides the work among processes. It is off because one keeps up with the grid's peak. Turn it on
	// when settlement falls behind. See journal/shards.md.
	Shard client.Shard `placeholder:"K/N" help:"Print only the Kth of N shards of the ledger, which take 16,384 positions in turn. K/N:SIZE sets that number."`

	CheckAll bool `hidden:"" help:"Check every line of the --out file first, as every run does."`
}

func (c *settleCommand) Validate() error {
	switch {
	case c.To != nil && *c.To < max(c.From, 1):
		return errors.New("--to: lies before --from")
	case c.Since.After(time.Now()):
		return errors.New("--since: has not come yet")
	case c.Until.After(time.Now()) && !c.Follow:
		return errors.New("--until: has not come yet, so the output would be short; add --follow to wait for it")
	}
	return c.timeFlags.Validate()
}

func (c *settleCommand) Run(ctx context.Context) error {
	return c.with(func(member *client.Member) error {
		member = member.WithShard(c.Shard)
		first, empty, err := member.StartOf(ctx, c.selection()) // the file must know that before it is touched
		if err != nil {
			return err
		}
		c.From = first
		if !empty {
			c.Since = time.Time{} // the position says it all
		}
		origin := settle.Origin{Shard: c.Shard, Ledger: member.Ledger().ID()}
		if c.Out == "" {
			w, err := settle.NewWriter(os.Stdout, c.Format, origin)
			if err != nil {
				return err
			}
			return c.write(ctx, member, w, c.selection(), nil)
		}
		f, err := settle.Open(c.Out, c.Format, origin, c.From)
		if err != nil {
			return err
		}
		if f.LacksDeals() {
			fmt.Fprintf(os.Stderr, "An earlier build began %s, so it goes on without the columns of deals. Settle into a new file to get them.\n", c.Out)
		}
		return errors.Join(c.resume(ctx, member, f), f.Close())
	})
}

// resume holds a file against the ledger, and then adds to it.
func (c *settleCommand) resume(ctx context.Context, member *client.Member, f *settle.File) error {
	if err := c.belongs(ctx, member, f.Last); err != nil {
		return err
	}
	unknown, err := f.CheckLost(func(lost client.Span) iter.Seq2[*client.Trade, error] {
		return member.WithTimeout(c.Timeout).SettleRange(ctx, client.Range{From: lost.First, To: lost.Last, Follow: true}) // which needs no quorum
	})
	if err != nil {
		return err
	}
	rest := c.selection()
	rest.Last, rest.Skipped = f.Last.Position, f.Skipped
	if len(unknown) > 0 {
		fmt.Fprintf(os.Stderr, "No answer came about the written-off trades at positions %v. New trades are added all the same.\n", unknown)
	}
	if err := c.write(ctx, member, f.Writer, rest, f.Lost); err != nil || len(unknown) == 0 {
		return err
	}
	return code.Unavailable.Errorf("%s has the new trades, but those at positions %v may have been recovered since it listed them as written off; run this again, or leave them out with a higher --from", c.Out, unknown)
}

func (c *settleCommand) selection() client.Range {
	return client.Range{From: c.From, To: *cmp.Or(c.To, new(uint64)), Since: c.Since, Until: c.Until, Follow: c.Follow}
}

// stopped returns the error of a run that did not reach an end. uncovered is the position from which it has left out every trade, or zero.
func (c *settleCommand) stopped(ctx context.Context, err error, uncovered uint64) error {
	switch {
	case !interrupted(ctx, err):
		return err
	case c.To != nil || !c.Until.IsZero():
		return code.Unavailable.Errorf("the run was stopped before its end, so its output is short; run it again")
	case uncovered > 0:
		return code.NotAuthorized.Errorf("the run was stopped while it waited for a grant that covers position %d or a later one", uncovered)
	}
	return c.ended(ctx, err)
}

// belongs keeps one ledger's trades from being added to another's file.
func (c *settleCommand) belongs(ctx context.Context, member *client.Member, last client.Entry) error {
	if last.Position == 0 {
		return nil
	}
	receipt, err := member.Lookup(ctx, last.ID)
	if errors.Is(err, client.ErrUnknownID) || err == nil && receipt.Position != last.Position {
		return code.BadConfig.Errorf("out: the last trade in %s is not this ledger's trade %d; choose a new file", c.Out, last.Position)
	}
	return err
}

// write adds a range to an output that has some trades as written off already.
func (c *settleCommand) write(ctx context.Context, member *client.Member, w *settle.Writer, r client.Range, lost ledger.Spans) error {
	from := max(r.From, r.Last+1)
	var bar *cli.Progress
	if c.Out != "" || !cli.IsTerminal(os.Stdout) { // or it would be drawn among the trades
		bar = cli.NewProgress("trades", func() uint64 { return max(claimedTrades(ctx, member.Ledger())+1, from) - from })
	}
	defer bar.Close()
	defer func() { nameLost(lost) }()
	var uncovered uint64
	r.LeftOut = func(position uint64) {
		uncovered = position
		fmt.Fprintf(os.Stderr, "No grant covers position %d. Trades are left out from there to the next that a grant covers.\n", position)
	}
	for t, err := range member.SettleRange(ctx, r) {
		if err != nil {
			return c.stopped(ctx, err, uncovered)
		}
		uncovered = 0
		verdict, err := judge(ctx, member, t)
		if err != nil {
			return c.stopped(ctx, err, uncovered)
		}
		if err := w.Write(t, verdict); err != nil {
			return err
		}
		if t.WrittenOff {
			lost = lost.With(ledger.Span{First: t.Position, Last: t.Position})
		}
		bar.Set(t.Position + 1 - from)
	}
	return nil
}

func nameLost(lost ledger.Spans) {
	if len(lost) > 0 {
		fmt.Fprintf(os.Stderr, "The trades at positions %v could not be rebuilt, and the authority has written them off. Their lines have the kind %s.\n", lost, energy.KindWrittenOff)
	}
}

// judge returns a trade's verdict, and first fetches the roster that this takes.
func judge(ctx context.Context, member *client.Member, t *client.Trade) (deal.Verdict, error) {
	if !member.Ledger().Roster().Covers(t.Roster) {
		fmt.Fprintf(os.Stderr, "Trade %d was saved under roster %d. Waiting for a gateway to serve that roster.\n", t.Position, t.Roster.Number)
	}
	roster, err := member.RosterFor(ctx, t)
	if err != nil {
		return deal.Verdict{}, err
	}
	return deal.Judge(t, roster)
}

// claimedTrades is one gateway's word, which is good enough for a progress bar.
func claimedTrades(ctx context.Context, l *client.Ledger) uint64 {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	g := l.Gateways()[0]
	gateway := api.NewClient(api.Audience{Ledger: l.Genesis().ID(), Gateway: g.Key}, g.Address)
	defer gateway.Close()
	status, _ := gateway.Status(ctx)
	return status.GetPosition()
}
