package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/lab/guide"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/protocol/deposit"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
)

var drillSeats = flag.Int("drill", 0, "run TestDrill with this many seats, as `make drill` does")

// A drill is a disaster on real processes, and the recovery from it by the commands of docs/salvage.md.
type drill struct {
	*testing.T
	dir     string
	cluster *devnet.Cluster
	month   time.Time // in which every deal is delivered
	bodies  [][]byte  // of the trades that are no deals

	// The first seats lie, and only the last survive. No seat is both.
	liars, survivors []devnet.Process
}

func TestDrill(t *testing.T) {
	if *drillSeats == 0 {
		t.Skip("make drill runs it")
	}
	now := time.Now().UTC()
	d := &drill{T: t, dir: t.TempDir(), month: time.Date(now.Year(), now.Month()+2, 1, 0, 0, 0, 0, time.UTC)}
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"found the ledger", d.found},
		{"deposit beside liars", d.depositBesideLiars},
		{"trade through handovers", d.tradeThroughHandovers},
		{"destroy all but a threshold of pools", d.destroy},
		{"salvage", d.salvage},
		{"go on with a new ledger", d.succeed},
	} {
		began := time.Now()
		step.run()
		t.Logf("%s: %.1f s", step.name, time.Since(began).Seconds())
	}
}

func (d *drill) path(parts ...string) string {
	return filepath.Join(d.dir, filepath.Join(parts...))
}

func (d *drill) try(command string) (stdout, stderr string, err error) {
	var out, said bytes.Buffer
	shell := exec.CommandContext(d.Context(), "bash", "-euo", "pipefail", "-c", command)
	shell.Dir, shell.Stdout, shell.Stderr = d.dir, &out, &said
	err = shell.Run()
	return out.String(), said.String(), err
}

func (d *drill) run(format string, args ...any) string {
	d.Helper()
	command := fmt.Sprintf(format, args...)
	out, said, err := d.try(command)
	if err != nil {
		d.Fatalf("%s: %v: %s", command, err, said)
	}
	return out
}

// fails runs a command that must fail for a reason, and returns what it printed until then.
func (d *drill) fails(reason, command string) string {
	d.Helper()
	out, said, err := d.try(command)
	if err == nil || !strings.Contains(said, reason) {
		d.Fatalf("%s: should fail with %q, and gives %v: %s", command, reason, err, said)
	}
	return out
}

func (d *drill) await(what string, holds func() bool) {
	d.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !holds(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (d *drill) found() {
	seats := *drillSeats
	d.run("mkdir receipts parts; sealed dev up --dir run --dealers %d --nodes %d --operators %[1]d --gateways 1 --archive $PWD/archives --volume-trades 2 --hot-volumes 1", seats, seats+3)
	var err error
	d.cluster, err = devnet.Open(d.path("run"))
	check(d.T, err)
	d.cluster.Command = []string{"sealed"}
	d.Cleanup(func() {
		d.cluster.Down()
		d.cluster.Close()
	})
	n := d.cluster.Genesis.Size()
	dealers := d.dealers()
	d.liars = dealers[:n.Faulty()]
	d.survivors = d.cluster.Where(func(p devnet.Process) bool { return p.Seat >= int(n)-n.Threshold() })
}

// dealers returns those that sit, by seat.
func (d *drill) dealers() []devnet.Process {
	var dealers []devnet.Process
	for _, seat := range d.cluster.Committee(d.Context()).Seats {
		dealers = append(dealers, d.cluster.Where(func(p devnet.Process) bool { return p.Key == seat.Key })...)
	}
	return dealers
}

// depositBesideLiars has the first deposit made again, by every liar and as few honest dealers as will do.
func (d *drill) depositBesideLiars() {
	c, dealers := d.cluster, d.dealers()
	d.await("the dealers have their shares", func() bool {
		return !slices.ContainsFunc(c.Statuses(d.Context(), dealers), func(s *remote.StatusReply) bool { return s == nil || !s.Vault })
	})
	honest, err := salvage.LoadDeposit(c.Genesis, d.path("run", "deposit"))
	check(d.T, err)
	d.run("sealed deal offer --profile run/members/m3 --to m2 --sell --wh 500 --price 100000 --start %s --valid-for 2h --timeout 5m > queued.offer", d.month.Format(time.RFC3339))
	check(d.T, c.Down())
	d.run("rm -f run/deposit run/data/*/deposit-*")
	for _, liar := range d.liars {
		d.plantLie(liar, honest.Committee)
	}

	// While the ledger is down, a member queues two orders and an acceptance. One copy of its profile will never hear that they were saved.
	queued := strings.TrimSpace(d.run("sealed key"))
	d.run("echo %s > queued.key; echo 'queued twice' > queued", queued)
	for _, key := range []string{queued, "order-17"} {
		d.await("an order is queued", func() bool {
			d.fails("", "sealed submit --profile run/members/m2 --to m1 --timeout 1s --ref "+key+" queued")
			return strings.Contains(d.run("sealed outbox list --profile run/members/m2"), key)
		})
	}
	d.await("the acceptance is queued", func() bool {
		d.fails("", "sealed deal accept --profile run/members/m2 --timeout 1s queued.offer")
		return strings.Contains(d.run("sealed outbox list --profile run/members/m2"), "sealed/accept/")
	})
	d.run("cp -a run/members/m2 run/members/forgetful")

	check(d.T, c.Start(dealers[:c.Genesis.Size().Quorum()]...))
	d.await("there is a whole deposit", func() bool {
		_, _, err := d.try("sealed deposit --genesis run/genesis.json --out deposit")
		return err == nil
	})
	d.run("sealed dev start --dir run")
	check(d.T, c.WaitReady(d.Context(), c.Processes...))
	d.run("sealed outbox flush --profile run/members/m2 --timeout 5m; sealed submit --profile run/members/m2 --to m1 --ref %s queued > queued.receipt", queued)
}

// plantLie gives a stopped dealer a valid dealing in which one survivor's sub-share is spoilt. Its node then serves that as its own.
func (d *drill) plantLie(liar devnet.Process, c *ledger.ProvenCommittee) {
	ring := d.cluster.Keyring(disk.OS, liar)
	defer ring.Close()
	content, _, err := ring.Load(c.Epoch)
	check(d.T, err)
	var saved handover.Saved
	check(d.T, wire.Unmarshal(content, &saved))
	held := saved.Secrets[slices.IndexFunc(saved.Secrets, func(s *handover.Secrets) bool { return s.Epoch == c.Epoch && s.Shares != nil })]
	id, name := d.cluster.Genesis.ID(), c.Hash()
	dealing := deposit.Deal(id, c.Committee, &vault.Share{Seat: liar.Seat, Secret: held.Shares.Vault})
	dealing.Sealed[len(c.Seats)-1-liar.Seat], dealing.Proof = group.RandomScalar(rand.Reader), vault.Proof{}
	dealing.Proof = vault.ProveKnowledge(digest.Sum(digest.DepositDealing, id[:], name[:], wire.Marshal(dealing)), &held.Shares.Vault)
	lie, err := deposit.New(id, c)
	check(d.T, err)
	check(d.T, lie.Add(wire.Marshal(dealing)))
	check(d.T, salvage.SaveDeposit(filepath.Join(d.cluster.DataDir(liar), fmt.Sprint("deposit-", c.Epoch)), lie))
}

// trade saves two files and a deal, in which m0 sells m1 so many watt-hours.
func (d *drill) trade(wh int) {
	for _, size := range []int{2000, 40_000} {
		body := make([]byte, size)
		rand.Read(body)
		d.bodies = append(d.bodies, body)
		check(d.T, os.WriteFile(d.path("body"), body, 0o600))
		d.run("sealed submit --profile run/members/m0 --to m1 --timeout 5m body > receipts/file-%d", len(d.bodies))
	}
	d.run(`sealed deal offer --profile run/members/m0 --to m1 --sell --wh %d --price 100000 --start %s --timeout 5m > offer
		sealed deal accept --profile run/members/m1 --timeout 5m offer > receipts/deal-%[1]d`, wh, d.month.Format(time.RFC3339))
}

func (d *drill) tradeThroughHandovers() {
	c := d.cluster
	ctx, cancel := context.WithTimeout(d.Context(), 10*time.Minute)
	defer cancel()
	d.trade(1000)
	check(d.T, c.Handover(ctx))
	d.trade(2000)

	// The second handover brings a second audit key.
	key, err := c.NewAuditKey()
	check(d.T, err)
	d.await("the second audit key is in force", func() bool {
		_ = c.Decree(ctx, ledger.Decree{Number: 3, Act: ledger.SetAuditKey, AuditKey: key}) // it is offered until it is ordered
		return c.Committee(ctx).AuditKey() == key
	})
	d.trade(4000)

	d.run(`sealed settle --profile run/members/settlement --timeout 5m > settled.json
		sealed settle --profile run/members/settlement --timeout 5m --format csv > settled.csv
		sealed statement --profile run/members/settlement --timeout 5m --month %s --zone UTC > billed.csv`, d.month.Format("2006-01"))
	last := uint64(strings.Count(readFile(d.T, d.path("settled.json")), "\n"))
	d.await("the survivors have every column, and have moved the first ones to their archives", func() bool {
		for i, s := range c.Statuses(ctx, d.survivors) {
			_, err := os.Stat(filepath.Join(c.DataDir(d.survivors[i]), "history", "base"))
			if s == nil || s.Trades < last || s.Missing > 0 || s.Owes || err != nil {
				return false
			}
		}
		return true
	})
}

// destroy leaves the survivors' histories and archives, and what is kept offline.
func (d *drill) destroy() {
	c := d.cluster
	check(d.T, c.Kill(c.All()...))
	d.run("mkdir left")
	for _, p := range d.survivors {
		d.run("mkdir left/%[1]s; mv run/data/%[1]s/history left/%[1]s/; cp -an archives/%[2]s left/; cp -an run/operators/%[2]s operator-%[3]d", p.Name, p.Operator, p.Seat)
	}
	d.run("rm -r archives run/data run/processes run/operators")
	if left := d.run("find . -name '*secrets*' -o -name spare -o -name keyshares -o -name '*.db'"); left != "" {
		d.Fatalf("these have survived: %s", left)
	}
}

// digests returns that of each file in a folder.
func (d *drill) digests(folder string) map[string][32]byte {
	files := make(map[string][32]byte)
	check(d.T, filepath.WalkDir(d.path(folder), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = sha256.Sum256([]byte(readFile(d.T, path)))
		}
		return err
	}))
	return files
}

func (d *drill) salvage() {
	n, before := d.cluster.Genesis.Size(), d.digests("left")
	var parts []string
	for seat := int(n) - n.Threshold(); seat < int(n); seat++ {
		d.run("sealed operator open-deposit --dir operator-%d --genesis run/genesis.json --deposit deposit --out parts/%[1]d", seat)
		parts = append(parts, fmt.Sprintf("--part parts/%d ", seat))
	}
	d.checkThatLiesWereMet()
	const base = "sealed salvage --genesis run/genesis.json --roster run/roster.json --deposit deposit "
	const firstKey, bothKeys = "--audit-key run/authority/audit.key ", "$(printf -- '--audit-key %s ' run/authority/audit*.key) "
	withParts, settled := base+strings.Join(parts, ""), readFile(d.T, d.path("settled.json"))
	whole := withParts + bothKeys + "--receipt receipts --receipt queued.receipt "

	salvaged := d.run("%s left/* | tee salvaged.json", whole)
	if salvaged != settled || d.run("%s --format csv left/*", whole) != readFile(d.T, d.path("settled.csv")) {
		d.Fatalf("salvage prints\n%s\nand settle printed\n%s", salvaged, settled)
	}
	d.checkBodies(salvaged)

	var allButOnePool string
	for _, p := range d.survivors {
		if p.Seat < int(n)-1 {
			allButOnePool += fmt.Sprintf("left/%s left/%s ", p.Name, p.Operator)
		}
	}
	for reason, command := range map[string]string{
		"and it takes":                  base + strings.Join(parts[1:], "") + bothKeys + "left/*",
		"no_audit_key":                  withParts + "left/*",
		"good columns of":               whole + allButOnePool,
		"which follows position 0, but": whole + "left/n*", // the archives have the first blocks
	} {
		if out := d.fails(reason, command); out != "" {
			d.Errorf("%s has opened %s", command, out)
		}
	}
	d.run("mkdir first; cp -a left/utility-* first/; find first -name '*-*.*' ! -name '000000000-*' -type d -prune -exec rm -r {} +")
	for reason, command := range map[string]string{
		"no_audit_key":       withParts + firstKey + "left/*",
		"no receipt is of":   withParts + bothKeys + "first/*",
		"its end is missing": whole + "first/*", // the first volume alone
	} {
		if out := d.fails(reason, command); out == "" || out == settled || !strings.HasPrefix(settled, out) {
			d.Errorf("%s should print the first trades, and prints %s", command, out)
		}
	}

	d.fails("its end is missing", whole+"--books old.db first/*") // and leaves no file, or the next would be refused
	billed := d.run("%s --books old.db left/*; sealed statement --books old.db --genesis run/genesis.json --month %s --zone UTC | tee old.csv", whole, d.month.Format("2006-01"))
	if billed != readFile(d.T, d.path("billed.csv")) {
		d.Errorf("the salvaged books give\n%s\nand the office gave\n%s", billed, readFile(d.T, d.path("billed.csv")))
	}
	if !maps.Equal(before, d.digests("left")) {
		d.Error("salvage has changed the folders")
	}
}

// checkThatLiesWereMet counts the sub-shares that the survivors' operators could not open.
func (d *drill) checkThatLiesWereMet() {
	n, opened := d.cluster.Genesis.Size(), 0
	paths, _ := filepath.Glob(d.path("parts", "*"))
	for _, path := range paths {
		var part deposit.Part
		check(d.T, wire.Unmarshal([]byte(readFile(d.T, path)), &part))
		opened += len(part.SubShares)
	}
	if spoilt := n.Quorum()*n.Threshold() - opened; spoilt != n.Faulty() {
		d.Fatalf("%d sub-shares are spoilt, and %d dealers lied", spoilt, n.Faulty())
	}
}

func (d *drill) checkBodies(salvaged string) {
	wanted := d.bodies
	for line := range strings.Lines(salvaged) {
		var trade struct{ Data []byte }
		check(d.T, json.Unmarshal([]byte(line), &trade))
		if len(wanted) > 0 && bytes.Equal(trade.Data, wanted[0]) {
			wanted = wanted[1:]
		}
	}
	if lines := strings.Count(salvaged, "\n"); len(wanted) > 0 || lines != 12 {
		d.Fatalf("%d trades are salvaged, and %d files are missing", lines, len(wanted))
	}
}

// succeed founds a ledger by the operators' guide, for the same members.
func (d *drill) succeed() {
	founding, _, _ := strings.Cut(readFile(d.T, "../../docs/operators.md"), "\n## 5. ")
	script := strings.NewReplacer(
		"sealed genesis assemble ", "sealed genesis assemble --old-genesis run/genesis.json --old-roster run/roster.json ",
		"sealed genesis check ", "sealed genesis check --old-genesis run/genesis.json --old-roster run/roster.json --old-ended "+time.Now().Format(time.RFC3339)+" ",
		"grant-key --profile office", "grant-key --profile run/members/settlement",
	).Replace(guide.Commands(founding))
	script += fmt.Sprintf("month=%s start=%s\n", d.month.Format("2006-01"), d.month.Format(time.RFC3339)) + readFile(d.T, "testdata/drill.sh")
	check(d.T, guide.Run(d.T, script, d.dir, d.TempDir(), 10*time.Minute))

	// 1,000, 2,000 and 4,000 Wh were sold on the old ledger, and 8,000 on the new, at 0.1 for a kWh. The queued 500 count once.
	total := d.run(`awk -F, 'FNR > 1 { bought[$1] += $3; sold[$1] += $4; due[$1] += $5 }
		END { for (m in due) printf "%%s %%d %%d %%.6f\n", m, bought[m], sold[m], due[m] }' old.csv new.csv | sort`)
	if want := "m0 0 15000 1.500000\nm1 15000 0 -1.500000\nm2 500 0 -0.050000\nm3 0 500 0.050000\n"; total != want {
		d.Errorf("the month on both ledgers comes to\n%s", total)
	}
}
