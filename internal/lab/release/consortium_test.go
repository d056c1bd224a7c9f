package release

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab/guide"
)

const traders = 16

// The script and the test take turns by files.
const (
	untilLoaded = `
touch founded
until test -e loaded; do sleep 0.1; done
`
	// The new keys admit a member, so that everybody must take a roster of theirs, and the old ones can no longer sign.
	afterTheChanges = `
sealed member init --profile gym --genesis public/genesis.json --roster coop/roster.json
sealed member card --profile gym --name gym > coop/gym.card
until sealed authority propose admit-member $ledger --out coop/gym.json coop/gym.card; do sleep 1; done
if sealed authority sign $ledger --key ben/key coop/gym.json; then exit 1; fi
for holder in cho dee; do sealed authority sign $ledger --key $holder/key coop/gym.json; done
sealed authority apply $ledger coop/gym.json
echo 'the first of the gym' | sealed submit --profile gym --to bakery --timeout 5m -
until sealed status --genesis public/genesis.json | grep -E '^round +4,'; do sleep 1; done # which the replacement called
until sealed status --genesis public/genesis.json | grep '^isle-1 .* 127.0.0.1:7411 .*dealer, ready'; do sleep 1; done

stop() { for pid in $(jobs -p); do if grep -qaE "$1" /proc/$pid/cmdline; then kill -9 $pid; fi; done; }
stop east/ && rm -r east/east-*
touch changed
until test -e unloaded; do sleep 0.1; done
until sealed settle --profile office > office/settled.json; do sleep 1; done
sealed audit --genesis public/genesis.json --node isle-1
sealed decrees --genesis public/genesis.json | grep -E '^[0-9]+ (add-nodes|retire-nodes|set-addresses|replace-authority)' | wc -l | grep -x 4

# Two dealers are left, so each read takes the newcomer's column and its share.
stop 'north/|south/'
touch thinned
until test -e rebuilt; do sleep 0.1; done
`
)

// followTheGuides founds a ledger with the installed programs, and then changes its consortium under load.
// No trade may fail, and each must be rebuilt by settlement and by its counterparty.
func followTheGuides(t *testing.T, m machine) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	commands := func(page string) string {
		text, err := os.ReadFile(filepath.Join(m.checkout, "docs", page))
		check(err)
		return guide.Commands(string(text))
	}
	dir, script := t.TempDir(), commands("operators.md")+untilLoaded+commands("consortium.md")+afterTheChanges
	running, ended := context.WithCancel(t.Context())
	var shell sync.WaitGroup
	t.Cleanup(shell.Wait)
	shell.Go(func() {
		defer ended()
		if err := guide.Run(t, script, dir, filepath.Join(m.dir, "bin"), 15*time.Minute); err != nil {
			t.Error(err)
		}
	})
	tell := func(file string) { check(os.WriteFile(filepath.Join(dir, file), nil, 0o600)) }
	await := func(file string) {
		for retry.Sleep(running, 50*time.Millisecond) {
			if _, err := os.Stat(filepath.Join(dir, file)); err == nil {
				return
			}
		}
		t.Fatalf("the script has ended before %q", file)
	}
	open := func(profile string) *client.Member {
		member, err := client.Open(filepath.Join(dir, profile))
		check(err)
		t.Cleanup(member.Close)
		return member.WithTimeout(5 * time.Minute)
	}

	await("founded")
	load := startLoad(running, open("school"))
	tell("loaded")
	await("changed")
	check(load.stop())
	tell("unloaded")
	await("thinned")
	slices.Sort(load.waits)
	t.Logf("%d trades in epochs %d to %d; the median wait was %v, and the longest %v",
		len(load.waits), slices.Min(load.epochs), slices.Max(load.epochs), load.waits[len(load.waits)/2], slices.Max(load.waits))
	if crossed := slices.Max(load.epochs) - slices.Min(load.epochs); crossed < 3 {
		t.Errorf("the load crossed only %d handovers", crossed)
	}
	check(load.compareSettlement(filepath.Join(dir, "office/settled.json")))
	check(load.readAll(running, open("bakery")))
	tell("rebuilt")
	<-running.Done()
}

// A load is trades by name with the bakery, each begun when the one before it is saved.
type load struct {
	traders  errgroup.Group
	stopping chan struct{}

	mu     sync.Mutex
	bodies map[client.ID][]byte
	waits  []time.Duration
	epochs []uint64
}

func startLoad(ctx context.Context, author *client.Member) *load {
	l := &load{stopping: make(chan struct{}), bodies: make(map[client.ID][]byte)}
	for range traders {
		l.traders.Go(func() error {
			for {
				if err := l.trade(ctx, author); err != nil {
					return err
				}
				select {
				case <-l.stopping:
					return l.trade(ctx, author) // one that begins after the last change
				default:
				}
			}
		})
	}
	return l
}

func (l *load) trade(ctx context.Context, author *client.Member) error {
	body, began := bytes.Repeat([]byte(rand.Text()), 1+mrand.IntN(80)), time.Now()
	to, err := author.Resolve(ctx, "bakery")
	if err != nil {
		return err
	}
	receipt, err := author.Submit(ctx, to, body)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bodies[receipt.ID], l.waits, l.epochs = body, append(l.waits, time.Since(began)), append(l.epochs, receipt.Epoch)
	return nil
}

func (l *load) stop() error {
	close(l.stopping)
	return l.traders.Wait()
}

func (l *load) compareSettlement(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	found := 0
	for lines := json.NewDecoder(f); ; {
		var line struct {
			ID   client.ID
			Data []byte
		}
		err := lines.Decode(&line)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		if body, ours := l.bodies[line.ID]; ours && bytes.Equal(body, line.Data) {
			found++
		}
	}
	if found != len(l.bodies) {
		return fmt.Errorf("settlement has %d of %d trades", found, len(l.bodies))
	}
	return nil
}

func (l *load) readAll(ctx context.Context, reader *client.Member) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(2 * traders)
	for id, body := range l.bodies {
		reads.Go(func() error {
			trade, err := reader.Read(ctx, id)
			if err == nil && !bytes.Equal(trade.Body, body) {
				err = fmt.Errorf("trade %v came back changed", id)
			}
			return err
		})
	}
	return reads.Wait()
}
