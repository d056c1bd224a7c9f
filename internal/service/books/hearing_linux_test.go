package books_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/meter"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/internal/service/books/proofs"
	"tidewater.example/sealed/internal/service/books/watchers"
	"tidewater.example/sealed/internal/service/daemon"
)

// hearingRate turns on the timing of an office alone beside its watchers. It is off because it takes
// a minute, six cores and 8 GB. `make test-office` turns it on. See journal/hearing-at-the-office.md.
var (
	hearingRate = flag.Int("hearing-rate", 0, "time each stage of hearing at so many deals a second")
	arrivalTime = flag.Duration("arrivals", phaseLength, "the time within which a lost office's members dial")
	crowdsUnder = flag.String("crowds-under", "env", "a command that runs the members, such as taskset, so that they leave the office its cores")
	openingCost = flag.Duration("opening", 50*time.Microsecond, "the CPU time that stands for opening one trade")
)

const (
	// Of each twelve members, three watch at this office from the start, and one comes over from a lost office after a phase.
	crowds, settled = 12, 3
	phaseLength     = 10 * time.Second
	blockEvery      = 175 * time.Millisecond
	crowdArgument   = "crowd-of-watchers"
)

var phases = [...]string{"calm", "while others come over", "after that"}

func TestMain(m *testing.M) {
	watchers.RunIfWorker()
	if len(os.Args) == 2 && os.Args[1] == crowdArgument {
		playCrowd()
		return
	}
	os.Exit(m.Run())
}

// A timetable says when the office gets each block.
type timetable struct {
	Began    time.Time
	PerBlock uint64
	Arrivals time.Duration
}

func (t timetable) due(position uint64) time.Time {
	return t.Began.Add(time.Duration((position-1)/t.PerBlock) * blockEvery)
}

// waits are in milliseconds since the block, by phase.
type waits [len(phases)][]int64

func (w *waits) note(t timetable, position uint64) {
	due := t.due(position)
	phase := due.Sub(t.Began) / phaseLength
	w[phase] = append(w[phase], time.Since(due).Milliseconds())
}

func quantiles(ms []int64) string {
	if slices.Sort(ms); len(ms) == 0 {
		return "none"
	}
	return fmt.Sprintf("%5d %5d %5d of %6d", ms[len(ms)/2], ms[len(ms)*9/10], ms[len(ms)*99/100], len(ms))
}

// A blockSource gives trades a block at a time, and keeps the cores busy as opening them would.
type blockSource struct {
	source
	timetable
}

func (s blockSource) Settle(context.Context, uint64, bool) iter.Seq2[*client.Trade, error] {
	const perEntry = 250
	began := time.Now()
	burn(100_000)
	rounds := int(100_000 * perEntry * *openingCost / time.Since(began))
	return func(yield func(*client.Trade, error) bool) {
		opened := make(chan chan []*client.Trade, runtime.GOMAXPROCS(0)-1)
		go func() {
			defer close(opened)
			for entry := range slices.Chunk(s.trades, perEntry) {
				time.Sleep(time.Until(s.due(entry[0].Position)))
				done := make(chan []*client.Trade, 1)
				opened <- done
				go func() { burn(rounds); done <- entry }()
			}
		}()
		for done := range opened {
			for _, t := range <-done {
				yield(t, nil)
			}
		}
	}
}

func burn(rounds int) (sum [32]byte) {
	for range rounds {
		sum = sha256.Sum256(sum[:])
	}
	return sum
}

func watchersKey(member int) *sign.PrivateKey {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(member))
	return sign.KeyFromSeed(seed)
}

// unevenDeals are among members of whom the nth is an nth as busy as the first. It also counts the pushes that each crowd is owed.
func unevenDeals(g *grid, count int, perBlock uint64) (_ source, owed [crowds]int) {
	trades, block, own := make([]*client.Trade, count), make([]byte, 3<<10), make([]byte, 2600)
	var signing errgroup.Group
	signing.SetLimit(runtime.GOMAXPROCS(0))
	pick := func() int { return int(math.Pow(members, rand.Float64())) - 1 }
	for i := range trades {
		terms, seller, buyer := g.terms(i), pick(), pick()
		if buyer == seller {
			buyer++
		}
		terms.Seller, terms.Buyer = g.names[seller], g.names[buyer]
		owed[seller%crowds]++
		owed[buyer%crowds]++
		signing.Go(func() error {
			trades[i] = g.Deal(terms)
			trades[i].Proof = &push.Proof{Height: 1 + uint64(i)/perBlock, Entry: i / 250, Block: block, Batch: block[:600], Trade: own}
			return nil
		})
	}
	signing.Wait()
	return source{g.Roster, markettest.Number(1, trades...)}, owed
}

// A crowdsPart is what one process of members is told.
type crowdsPart struct {
	Address    string
	Kind, Owed int
	Late       bool
}

// A crowdsReport is what it answers.
type crowdsReport struct {
	Heard    waits
	CaughtUp []int64 // milliseconds after each dialled
}

// playCrowd is a process of members who read their frames, and verify nothing.
func playCrowd() {
	var (
		part   crowdsPart
		table  timetable
		report crowdsReport
		mu     sync.Mutex
		owed   sync.WaitGroup
	)
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	check := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	check(in.Decode(&part))
	owed.Add(part.Owed)
	listen := func(conn net.Conn, dialled time.Time) {
		for last, current := uint64(0), !part.Late; ; {
			frame, err := officeapi.ReadFromOffice(conn)
			check(err)
			mu.Lock()
			switch f := frame.(type) {
			case *officeapi.Refusal:
				panic(f.Err())
			case *officeapi.Pong:
				if !current && f.TimeMs > 0 {
					current, report.CaughtUp = true, append(report.CaughtUp, time.Since(dialled).Milliseconds())
					owed.Done()
				}
			case *officeapi.Record:
				if f.Position <= last || len(f.Proof) == 0 {
					panic("a record is out of order, or has no proof")
				}
				last = f.Position
				report.Heard.note(table, last)
				owed.Done()
			}
			mu.Unlock()
		}
	}
	var dials []func() error
	for member := part.Kind; member < members; member += crowds {
		settings := pin.Client(func(sign.PublicKey) bool { return true })
		settings.Certificates, settings.NextProtos = []tls.Certificate{pin.Certificate(watchersKey(member))}, officeapi.WatchProtocols()
		dialer := &tls.Dialer{Config: settings, NetDialer: &net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(part.Kind), byte(1+member%199))}}}
		dials = append(dials, func() error {
			dialled := time.Now()
			conn, err := dialer.Dial("tcp", part.Address)
			check(err)
			conn.Write(officeapi.AppendFrame(nil, new(officeapi.Watch)))
			_, err = officeapi.ReadFromOffice(conn)
			check(err)
			go listen(conn, dialled)
			return nil
		})
	}
	if !part.Late {
		var dialling errgroup.Group
		dialling.SetLimit(256)
		for _, dial := range dials {
			dialling.Go(dial)
		}
		dialling.Wait()
	}
	check(out.Encode(true))
	mu.Lock()
	check(in.Decode(&table))
	mu.Unlock()
	if part.Late {
		owed.Add(len(dials))
		for _, dial := range dials {
			time.AfterFunc(time.Until(table.Began)+phaseLength+rand.N(table.Arrivals), func() { dial() })
		}
	}
	owed.Wait()
	check(out.Encode(report))
	in.Decode(new(bool)) // until it is ended
}

func TestHearingAtAnOfficeAlone(t *testing.T) {
	if *hearingRate == 0 {
		t.Skip("only with -hearing-rate")
	}
	daemon.PaceOfficesCollector()
	daemon.RelaxTimers()
	table := timetable{PerBlock: uint64(float64(*hearingRate) * blockEvery.Seconds()), Arrivals: *arrivalTime}
	total := table.PerBlock * uint64(time.Duration(len(phases))*phaseLength/blockEvery)
	g := newGrid(t, 20_000*29*86400)
	deals, owed := unevenDeals(g, int(total), table.PerBlock)
	names := make(map[client.PublicKey]string)
	for member, name := range g.names {
		names[watchersKey(member).Public()] = name
	}
	b, dir := open(t, markettest.Databases["SQLite"](t), g.Market), t.TempDir()
	keepUp(t, b)
	files, err := proofs.NewWriter(dir)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	feed := books.NewLoneFeed(b, files, dir, names)
	pool := watchers.NewPool(listener, watchers.Settings{Proofs: dir}, watchers.Limits{Workers: 15, WorkersLog: os.Stderr}, feed, slog.Default())
	ctx := t.Context()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { feed.Run(ctx) })
	running.Go(func() { pool.Run(ctx) })

	var toCrowds []*json.Encoder
	var fromCrowds []*json.Decoder
	for kind := range settled + 1 {
		command := append(strings.Fields(*crowdsUnder), os.Args[0], crowdArgument)
		crowd := exec.Command(command[0], command[1:]...)
		in, _ := crowd.StdinPipe()
		out, _ := crowd.StdoutPipe()
		crowd.Stderr = os.Stderr
		must(t, crowd.Start())
		defer crowd.Wait()
		defer crowd.Process.Kill()
		toCrowds, fromCrowds = append(toCrowds, json.NewEncoder(in)), append(fromCrowds, json.NewDecoder(out))
		must(t, toCrowds[kind].Encode(crowdsPart{listener.Addr().String(), kind, owed[kind], kind == settled}))
	}
	for _, from := range fromCrowds {
		must(t, from.Decode(new(bool)))
	}
	runtime.GC()
	table.Began = time.Now().Add(2 * time.Second)
	for _, to := range toCrowds {
		must(t, to.Encode(table))
	}

	var committed, announced, heard waits
	var stages errgroup.Group
	stages.Go(func() error { return b.Follow(ctx, blockSource{deals, table}) })
	stages.Go(func() (err error) {
		for noted := uint64(0); noted < total && err == nil; {
			err = b.Await(ctx, noted+1)
			for position := b.Position(); noted < position; noted++ {
				committed.note(table, noted+1)
			}
		}
		return err
	})
	stages.Go(func() error {
		for noted, news := uint64(0), new(watchers.News); noted < total; {
			all, err := feed.Next(ctx, news.Number)
			if err != nil {
				return err
			}
			news = all[len(all)-1]
			for ; noted < news.Through; noted++ {
				announced.note(table, noted+1)
			}
		}
		return nil
	})
	stages.Go(func() error {
		time.Sleep(time.Until(table.Began))
		for _, name := range phases {
			own, workers := officeCPU()
			time.Sleep(phaseLength)
			ownAfter, workersAfter := officeCPU()
			t.Logf("%-22s the first process took %.2f cores, and its workers %.2f", name, float64(ownAfter-own)/float64(phaseLength), float64(workersAfter-workers)/float64(phaseLength))
		}
		return nil
	})
	must(t, stages.Wait())
	for kind, from := range fromCrowds {
		var report crowdsReport
		must(t, from.Decode(&report))
		if kind == settled {
			t.Logf("ms until one that came over had caught up: %s", quantiles(report.CaughtUp))
			continue
		}
		for phase := range phases {
			heard[phase] = append(heard[phase], report.Heard[phase]...)
		}
	}
	for phase, name := range phases {
		t.Logf("%-22s committed %s | in the news %s | read %s", name, quantiles(committed[phase]), quantiles(announced[phase]), quantiles(heard[phase]))
	}
}

// officeCPU returns what this process has used, and what its workers have.
func officeCPU() (own, workers time.Duration) {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	for _, pid := range meter.Children(os.Getpid()) {
		var spent unix.Timespec
		if command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); !bytes.Contains(command, []byte(crowdArgument)) {
			unix.ClockGettime(int32(^pid<<3|2), &spent) // the process's own clock
		}
		workers += time.Duration(spent.Nano())
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), workers
}
