// Sealed-agent runs beside a controller, and offers it the ledger as HTTP and JSON. See docs/agent.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"

	"tidewater.example/sealed/internal/base/logqueue"
	"tidewater.example/sealed/internal/ops/cli"
	"tidewater.example/sealed/internal/service/agent"
	"tidewater.example/sealed/internal/storage/plain"
)

const defaultAddress = "127.0.0.1:7450"

const help = `Usage: sealed-agent --profile=DIR [flags]
       sealed-agent init --profile=DIR [--genesis=FILE] [--roster=FILE]
       sealed-agent card --profile=DIR --name=NAME
       sealed-agent replace-key --profile=DIR

Offer one member's saving, reading, deals, proofs and inbox as HTTP, and print
the URL. Callers send the text of agent.token, which is made in the profile.
/openapi.json describes every operation. limits.toml in the profile bounds the
deals that the agent makes.

Commands:
  init              Make a member's key and profile. Genesis and the roster are
                    genesis.json and roster.json in the profile by default.
  card              Print the card with which the authority admits the member.
  replace-key       Give the profile a new key. A running agent changes to it
                    once its card is admitted.

Flags:
  --profile=DIR     The member's profile.
  --listen=ADDRESS  A loopback address. The default is ` + defaultAddress + `, and
                    port 0 takes a free one.
  --drain-rate=N    Queued trades to send in a second after an outage. The
                    default is 10,000 divided by the number of members.
  --version         Print the release and its commit.

Example:
  sealed-agent --profile school &
  curl http://` + defaultAddress + `/openapi.json`

type command struct {
	agent.Options
	address  netip.AddrPort
	listener *net.TCPListener // nil until the first agent is open
}

func main() {
	c := &command{address: netip.MustParseAddrPort(defaultAddress)}
	program := cli.Small{
		Name: "sealed-agent", Help: help, Commands: c.enrollment(),
		Default: cli.SmallCommand{
			Flags: cli.SmallFlags{"profile": c.setProfile, "listen": c.setAddress, "drain-rate": c.setDrainRate}, Required: []string{"profile"},
			Run: c.run,
		},
	}
	os.Exit(program.Run())
}

func (c *command) setProfile(dir string) error {
	c.Profile = dir
	return nil
}

func (c *command) setAddress(address string) (err error) {
	c.address, err = agent.ParseAddress(address)
	return err
}

func (c *command) setDrainRate(number string) (err error) {
	c.DrainRate, err = strconv.ParseFloat(number, 64)
	if err == nil && c.DrainRate >= 0.01 && c.DrainRate <= 10_000 {
		return nil
	}
	return errors.New("choose a number from 0.01 to 10000")
}

func (c *command) run(ctx context.Context) error {
	signal.Ignore(syscall.SIGPIPE)
	log := logqueue.New(os.Stderr)
	defer log.Close()
	c.Log = slog.New(slog.NewJSONHandler(log, nil))

	// What root wrote in the profile would lock its owner's agent out, and the owner's links could lead root anywhere.
	owner, err := plain.BecomeOwnerOf(filepath.Join(c.Profile, "agent"), c.Profile)
	if err != nil {
		return fmt.Errorf("the profile belongs to user %d, whom root cannot become (%w); run the agent as that user", owner, err)
	} else if owner != 0 {
		c.Log.Info("root has started the agent on another user's profile, so it runs as that user", "uid", owner)
	}
	limitCores()
	limitMemory(0)
	defer c.closeListener()
	for {
		err := c.serve(ctx)
		if !errors.Is(err, agent.ErrProfileChanged) {
			return err
		}
		c.Log.Info("the profile's keys or first_card have changed, so the agent starts again with them")
	}
}

// serve runs the agent with the profile as it is now.
func (c *command) serve(ctx context.Context) error {
	a, err := agent.Open(c.Options)
	if err != nil {
		return err
	}
	defer a.Close()
	limitMemory(len(a.Roster().Cards))

	if c.listener == nil {
		c.listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(c.address))
		if err != nil {
			return fmt.Errorf("%w; choose another address with --listen", err)
		}
		fmt.Printf("http://%v\n", c.listener.Addr())
	}
	if err := c.listener.SetDeadline(time.Time{}); err != nil {
		return err
	}
	return a.Serve(ctx, lentListener{c.listener})
}

func (c *command) closeListener() {
	if c.listener != nil {
		c.listener.Close()
	}
}

// A lentListener keeps its port when it is closed, so that callers wait for the next agent and are not refused.
type lentListener struct{ *net.TCPListener }

// Close only ends Accept.
func (l lentListener) Close() error { return l.SetDeadline(time.Unix(1, 0)) }

// limitCores keeps the soft limit on memory effective. With many threads on a busy
// machine, trades allocate faster than the collector frees. See journal/agent.md.
func limitCores() { runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2)) }

// limitMemory has the collector work harder before the process outgrows a controller. The limit is soft, and it
// grows with the roster, so that a larger cooperative's agent does not spend its time collecting. See journal/agent.md.
func limitMemory(cards int) {
	const fixedBytes, bytesPerCard, usualCards = 14_000_000, 600, 40_000
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(fixedBytes + bytesPerCard*int64(max(cards, usualCards)))
	}
}
