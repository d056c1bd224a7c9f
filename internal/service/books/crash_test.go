package books_test

import (
	"bufio"
	"context"
	"encoding/gob"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/service/books/markettest"
)

// A pacedSource gives its trades in blocks, each once the one before is committed, and says so.
// So a transaction is nearly always under way, however fast the machine is.
type pacedSource struct {
	source
	await func(context.Context, uint64) error
}

const pacedBlock = 60

func (s pacedSource) Settle(ctx context.Context, from uint64, follow bool) iter.Seq2[*client.Trade, error] {
	return func(yield func(*client.Trade, error) bool) {
		for t := range s.source.Settle(ctx, from, follow) {
			if (t.Position-from)%pacedBlock == 0 {
				s.await(ctx, t.Position-1)
				fmt.Println("block")
			}
			if !yield(t, nil) {
				return
			}
		}
	}
}

// TestOfficeToKill is the process that the next test kills.
func TestOfficeToKill(t *testing.T) {
	database := os.Getenv("BOOKS_TO_KILL")
	if database == "" {
		t.Skip("only as another test's child")
	}
	var trades []*client.Trade
	must(t, gob.NewDecoder(os.Stdin).Decode(&trades))
	m := markettest.New(t, names...)
	fmt.Println("block") // a kill may fall while the tables are made, too
	b := open(t, database, m)
	must(t, b.Follow(t.Context(), pacedSource{source{m.Roster, trades}, b.Await}))
}

func TestKilledAtRandomTheOfficeEndsWithTheTablesOfAFreshRun(t *testing.T) {
	onBoth(t, func(t *testing.T, newDatabase func(testing.TB) string) {
		m, fresh, killed := markettest.New(t, names...), newDatabase(t), newDatabase(t)
		trades := medley(m, 3000)
		open(t, fresh, m, trades...)
		file, err := os.Create(filepath.Join(t.TempDir(), "trades"))
		must(t, err)
		defer file.Close()
		must(t, gob.NewEncoder(file).Encode(trades))

		random, kills := rand.New(rand.NewPCG(3, 4)), 0
		for ; ; kills++ {
			file.Seek(0, 0)
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestOfficeToKill$")
			child.Env, child.Stdin = append(os.Environ(), "BOOKS_TO_KILL="+killed), file
			out, err := child.StdoutPipe()
			must(t, err)
			must(t, child.Start())
			lines, step := bufio.NewScanner(out), 10*time.Millisecond
			lines.Scan()
			for i := 0; i < kills%5 && lines.Text() == "block"; i++ {
				began := time.Now()
				lines.Scan()
				step = time.Since(began)
			}
			if lines.Text() != "block" {
				for lines.Scan() {
					t.Log(lines.Text())
				}
				must(t, child.Wait())
				break
			}
			time.Sleep(time.Duration(random.Float64() * float64(step)))
			child.Process.Kill()
			child.Wait()
		}
		rows := markettest.SameTables(t, fresh, killed)
		t.Logf("%d kills, %d rows", kills, rows)
		if kills < 5 {
			t.Errorf("there were only %d kills", kills)
		}
	})
}
