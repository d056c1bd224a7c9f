package stored

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/ops/devnet"
	genesisfile "tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/archive/s3"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/oldrefs"
	"tidewater.example/sealed/internal/storage/volume"
)

// testdata/make-version-3.sh and make-version-3-caches.sh say what these archives hold.
const (
	version3     = "testdata/version-3.tar.gz"
	version3Hash = "d9469c74a601886f2b3c2cc792463031382cf16f64fae8712d748a489a7da5e2"

	version3Caches     = "testdata/version-3-caches.tar.gz"
	version3CachesHash = "de3216434c3fa05e1312c2f321021351596116ec9b607b0f8c2589174b84f23c"
)

// unpackVersion3 unpacks the ledger, and over it the files that only a larger one has.
func unpackVersion3(t *testing.T) {
	requireUnchanged(t, version3, version3Hash)
	requireUnchanged(t, version3Caches, version3CachesHash)
	caches, err := filepath.Abs(version3Caches)
	check(t, err)
	unpack(t, version3)
	run(t, "tar", "--extract", "--no-same-owner", "--file", caches)
}

func TestALedgerOfFormatVersion3OpensWhole(t *testing.T) {
	isolated(t, func(t *testing.T) {
		unpackVersion3(t)
		trades := listedTrades(t, 7)
		verifyEach(t, trades)
		run(t, "sealed", "verify", genesis, "--anchor", "anchor.json", trades[0].receipt)
		run(t, "sealed", "verify", genesis, "--roster", "run/roster.json", "deals/standing.disclosure")

		// The node that was away for five rounds comes back too.
		run(t, "sealed", "dev", "start", "--dir", "run")
		withCluster(t, func(c *devnet.Cluster) { requireVersion(t, c, 4, 8) })
		for node := range 8 {
			awaitDrop(t, fmt.Sprintf("run/data/n%d/history", node), uint64(len(trades)))
		}
		rebuildEach(t, trades)
		checkBooks(t)

		// One member needs its owner's word. After the upgrade no old outbox is needed.
		check(t, os.WriteFile("second", []byte("second"), 0o600))
		refused(t, "needs_upgrade", "m6", "submit", "--to", "m0", "--ref", "reused", "second")
		refused(t, "--accept-reused", "m6", "member", "upgrade")
		as(t, "m6", "member", "upgrade", "--accept-reused")
		requireUnsent(t, "m4", "m0", "unsent")
		for member := range 7 {
			check(t, os.RemoveAll(fmt.Sprintf("run/members/m%d/outbox", member)))
		}
		retryWithSale(t, trades, 24)
		retryCases(t)
		resumeAgent(t, 30)

		// The ledger had 29 trades and the agent's queue two, so no retry has saved another.
		setAuditKey(t)
		run(t, "sealed", "dev", "handover", "--dir", "run")
		check(t, os.WriteFile("unsent", []byte("unsent"), 0o600))
		trades = append(trades, save(t, "m4", "m0", "unsent", "unsent", 32), save(t, "m5", "m2", "new", "trades/3.body", 33))
		rebuildEach(t, trades)
		resumeSettlements(t, trades)
		resumeShards(t)
		auditEachNode(t)
	})
}

// setAuditKey follows the runbook for a ledger that has no audit key, and waits until the key is in force.
func setAuditKey(t *testing.T) {
	status := func() string {
		out, _, _ := try("sealed", "status", genesis) // it fails during a handover
		return out
	}
	await := func(text string) {
		for deadline := time.Now().Add(2 * time.Minute); !strings.Contains(status(), text); time.Sleep(200 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the status never said %q:\n%s", text, status())
			}
		}
	}
	await("none: a third of any one committee can open every trade")
	key := strings.TrimSpace(run(t, "sealed", "authority", "audit-key", "new", "--out", "run/authority/audit.key"))
	run(t, "sealed", "authority", "propose", "set-audit-key", genesis, "--out", "audit.json", key)
	grant := strings.TrimSpace(run(t, "sealed", "member", "grant-key", "--profile", "run/members/settlement"))
	for _, holder := range []string{"key0", "key1"} {
		run(t, "sealed", "authority", "sign", genesis, "--key", "run/authority/"+holder, "--audit-key", "run/authority/audit.key", "--grant", grant, "audit.json")
	}
	run(t, "sealed", "authority", "apply", genesis, "audit.json")
	await(key + ", from epoch")
}

func TestThePinsOfFormatVersion3AreRead(t *testing.T) {
	dir := t.TempDir()
	for _, archive := range []string{version3, version3Caches} {
		run(t, "tar", "--extract", "--no-same-owner", "--file", archive, "--directory", dir)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "none")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "none")
	bucket, err := s3.Open("s3://sealed/n0?endpoint=http://127.0.0.1:1") // no request is made
	check(t, err)
	g, err := genesisfile.Load(filepath.Join(dir, "run/genesis.json"))
	check(t, err)
	history := filepath.Join(dir, "run/data/n0/history")
	catalogue := volume.ReadCatalogue(disk.OS, history)
	if catalogue.Len() != 14 {
		t.Fatalf("the catalogue has %d volumes", catalogue.Len())
	}
	site := cold.NewReader(g, catalogue, bucket).KeepPins(disk.OS, history).Sites[0]
	for number := range catalogue.Len() {
		for _, kind := range []volume.Kind{volume.Common, volume.Seals, 0} {
			pinned, known := site.Pinned(catalogue.At(number), kind)
			if !known || pinned.Version != fmt.Sprintf("%d.%d", number, kind) || pinned.Size != 1000+int64(number) {
				t.Errorf("file %v of volume %d has the pin %+v (%t)", kind, number, pinned, known)
			}
		}
	}
}

// retryCases repeats the orders that left the rarer files in the outboxes.
func retryCases(t *testing.T) {
	for _, c := range []struct{ author, to, reference, body, refusal string }{
		{"m0", "m1", "typed", "typed", ""}, // it was first sent with a carriage return
		{"m0", "m1", "typed", "another", "replayed"},
		{"m1", "m0", "void", "void", "ended"},
		{"m3", "m0", "own", "own", ""},
		{"m3", "m0", "adopted", "adopted", ""},
		{"m3", "m0", "sibling", "sibling", ""},
		{"m3", "m0", "earlier", "earlier", ""},
		{"m3", "m0", "later", "later", ""},
		{"m4", "m0", "unseen", "unseen", ""},
		{"m6", "m0", "reused", "second", ""},
		{"m6", "m0", "reused", "first", "replayed"},
	} {
		check(t, os.WriteFile("body", []byte(c.body), 0o600))
		receipt, stderr, err := try("sealed", "submit", "--profile", "run/members/"+c.author, "--to", c.to, "--ref", c.reference, "body")
		if (err != nil) != (c.refusal != "") || !strings.Contains(stderr, c.refusal) {
			t.Fatalf("%+v ended with %v: %s", c, err, stderr)
		}
		samePlace(t, receipt, "cases/"+c.reference+".receipt")
	}
	for deal, taker := range map[string]string{"standing": "m1", "cancellation": "m4"} {
		first, _, _ := try("sealed", "deal", "accept", "--profile", "run/members/"+taker, "deals/"+deal+".offer") // it fails as replayed
		samePlace(t, first, "deals/"+deal+".receipt")
	}
	voids := as(t, "settlement", "deal", "void", "--reason", "stolen key", placeOf(t, file(t, "deals/voided.receipt")).ID)
	beginsAsPlaces(t, voids, "deals/void.receipt")
}

// beginsAsPlaces compares receipts, one on each line, with those in a file.
func beginsAsPlaces(t *testing.T, receipts, stored string) {
	for want := range strings.Lines(file(t, stored)) {
		var got string
		got, receipts, _ = strings.Cut(receipts, "\n")
		if placeOf(t, got) != placeOf(t, want) {
			t.Errorf("a retry gave %v, but %s has %v", placeOf(t, got), stored, placeOf(t, want))
		}
	}
}

// With --from only the slips name a member's trades, so every kind of slip that any release wrote must be read.
func TestTheSlipsOfEveryReleaseAreRead(t *testing.T) {
	for _, archive := range []string{archive, version2, version3} {
		dir := t.TempDir()
		run(t, "tar", "--extract", "--no-same-owner", "--file", archive, "--directory", dir, "run/members")
		outboxes, err := filepath.Glob(filepath.Join(dir, "run/members/*/outbox"))
		check(t, err)
		read := make(map[string]bool)
		for _, outbox := range append(outboxes, filepath.Join(dir, "run/members/m3/second")) {
			slips, err := oldrefs.ReadSlips(outbox)
			check(t, err)
			for _, s := range slips {
				read[s.Path] = !s.Damaged && (s.Draft == nil || s.Draft.ID() == s.ID)
			}
		}
		slips := 0
		for path := range filesIn(t, dir) {
			ofNoReference := filepath.Base(filepath.Dir(path)) == "recovered" && len(filepath.Base(path)) > 64
			if strings.Contains(path, ".slip") && !ofNoReference || strings.Contains(path, "/unread/") {
				slips++
				if !read[path] {
					t.Errorf("%s: %s was not read", archive, path)
				}
			}
		}
		if slips < 10 {
			t.Errorf("%s has only %d slips", archive, slips)
		}
	}
}
