//go:build typescript

package client_test

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/ops/devnet"
)

// buildSealed links the command for all the tests. It stays among the client's built files, where Go links it again only if it has changed.
var buildSealed = sync.OnceValues(func() (string, error) {
	program, err := filepath.Abs(typescriptDir + "/dist/sealed")
	if err != nil {
		return "", err
	}
	if out, err := exec.Command("go", "build", "-o", program, "../cmd/sealed").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return program, nil
})

// newCluster lays out real processes, and does not start them.
func newCluster(t *testing.T, o devnet.Options) *devnet.Cluster {
	if overHTTP {
		t.Skip("the way changes only the fakes, so the run with frames is this very test")
	}
	t.Parallel()
	program, err := buildSealed()
	must(t, err)
	c, err := devnet.Create(t.TempDir(), o)
	must(t, err)
	c.Command = []string{program}
	t.Cleanup(func() { must(t, c.Down(), c.Close()) })
	return c
}

func openMember(t *testing.T, c *devnet.Cluster, name string) *client.Member {
	m, err := client.Open(c.ProfileDir(name))
	must(t, err)
	t.Cleanup(m.Close)
	return m
}

func TestTypeScriptAndGoReadEachOther(t *testing.T) {
	c := newCluster(t, devnet.Options{Dealers: 7, Nodes: 14})
	ctx := within(t, 5*time.Minute)
	must(t, c.Up(ctx))
	gopher, ts, profile := openMember(t, c, "m0"), newScript(t), c.ProfileDir("m1")
	toScript, err := gopher.Resolve(ctx, "m1")
	must(t, err)

	saved := make(map[client.ID][]byte)
	trade := func(epoch uint64) (ids []client.ID) {
		for _, size := range []int{1, 2048, 65536} {
			body := make([]byte, size)
			rand.Read(body)
			ours, err := gopher.Submit(ctx, toScript, body)
			must(t, err)
			file, _ := json.Marshal(ours)
			ts.expect("", task{Profile: profile, Verb: "verify", Receipt: file})
			order := task{Profile: profile, Verb: "place", Key: client.NewKey(), To: "m0", Body: body}
			theirs := ts.saves(c.Genesis, order)
			same := client.Order{Reference: order.Key, To: "m0", Body: func(_, _ client.Address) ([]byte, error) { return body, nil }}
			if again, repeated, err := openMember(t, c, "m1").Place(ctx, same); err != nil || !repeated || again.Position != theirs.Position {
				t.Fatalf("Go repeats the order, and gets %+v and %v", again, err)
			}
			if ours.Epoch != epoch || theirs.Epoch != epoch {
				t.Fatalf("saved in epochs %d and %d", ours.Epoch, theirs.Epoch)
			}
			saved[ours.ID], saved[theirs.ID], ids = body, body, append(ids, ours.ID, theirs.ID)
		}
		return ids
	}
	roads := map[string]client.Road{"any": client.AnyRoad, "keys": client.KeyRoad, "vault": client.VaultRoad}
	read := func(ids []client.ID, by ...string) {
		for _, id := range ids {
			for _, road := range by {
				ts.reads(profile, id, road, saved[id])
				if got, err := gopher.By(roads[road]).Read(ctx, id); err != nil || !bytes.Equal(got.Body, saved[id]) {
					t.Fatalf("Go, by road %q: %v", road, err)
				}
			}
		}
	}

	old := trade(1)
	read(old, "keys", "vault")
	ts.reads(c.ProfileDir(devnet.Settlement), old[1], "any", saved[old[1]])
	ts.expect(code.NotAuthorized, task{Profile: c.ProfileDir("m2"), Verb: "read", ID: old[1]})
	draft := ts.expect("", task{Profile: profile, Verb: "prepare", To: "m0", Body: body}).Draft

	// The script hears nothing of the handover, and splits for the old committee first.
	must(t, c.Handover(ctx))
	r := ts.saves(c.Genesis, task{Profile: profile, Verb: "save", Draft: draft})
	d, err := gopher.Ledger().UnmarshalDraft(draft)
	must(t, err)
	if again, err := openMember(t, c, "m1").Save(ctx, d); err != nil || again.Position != r.Position || r.Epoch != 2 {
		t.Fatalf("one draft, saved by both: %+v, %+v, %v", r, again, err)
	}
	read(trade(2), "keys", "vault")

	// Only one gateway is left, and a bare threshold of the new dealers.
	sitting := c.Committee(ctx)
	must(t, c.Kill(c.Where(func(p devnet.Process) bool {
		seat, seated := sitting.SeatOf(p.Key)
		return p.Name != "g1" && (!seated || seat >= sitting.Size().Threshold())
	})...))
	read(old, "any", "vault")
}

func TestTypeScriptLeavesARemovedGatewayAlone(t *testing.T) {
	c := newCluster(t, devnet.Options{Dealers: 4})
	must(t, c.Up(within(t, 5*time.Minute)))
	roster, err := client.LoadRoster(c.RosterPath(), c.Genesis)
	must(t, err)
	roster.Number, roster.Gateways = roster.Number+1, c.Genesis.Gateways[1:]
	roster.Endorsements, err = c.Endorse(roster.Digest())
	must(t, err, c.HandOut(roster), c.Kill(c.Where(devnet.Process.IsGateway)[0]))

	// A reader believes this only from every gateway that it still counts on.
	newScript(t).expect(code.UnknownID, task{Profile: c.ProfileDir("m0"), Verb: "read", TimeoutMs: 20_000})
}

func TestTypeScriptWithNoRosterReportsATradeThatBindsNobody(t *testing.T) {
	c := newCluster(t, devnet.Options{Dealers: 4})
	must(t, c.Up(within(t, 5*time.Minute)))
	draft, err := openMember(t, c, "m0").Prepare(addressOf(stranger), body)
	must(t, err)
	newScript(t).expect(code.UnknownMember, task{Profile: c.ProfileDir("m0"), NoRoster: true, Verb: "save", Draft: client.MarshalDraft(draft)})
}

func findBrowser(t *testing.T) string {
	browser, err := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	if err != nil && os.Getenv("CHROMIUM") == "" {
		t.Skip("install chromium, or name a browser in CHROMIUM")
	}
	must(t, err)
	return browser
}

// openPage starts a browser. The last of its arguments is the page's URL.
func openPage(t *testing.T, browser string, arguments ...string) (stop func()) {
	cmd := exec.Command(browser, "--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--remote-debugging-port=0", "--user-data-dir="+t.TempDir())
	if os.Geteuid() == 0 {
		cmd.Args = append(cmd.Args, "--no-sandbox") // or it will not start
	}
	cmd.Args = append(cmd.Args, arguments...)
	cmd.Stderr, cmd.SysProcAttr = io.Discard, &syscall.SysProcAttr{Setpgid: true}
	must(t, cmd.Start())
	return func() {
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		cmd.Wait()
	}
}

func TestTypeScriptInABrowser(t *testing.T) {
	browser := findBrowser(t)
	c := newCluster(t, devnet.Options{Dealers: 4})
	ctx := within(t, 5*time.Minute)

	mux, reports := http.NewServeMux(), make(chan []byte, 1)
	mux.Handle("/page.html", http.FileServer(http.Dir(typescriptDir+"/test")))
	mux.Handle("/sealed.js", http.FileServer(http.Dir(typescriptDir+"/dist")))
	mux.HandleFunc("/report", func(_ http.ResponseWriter, r *http.Request) {
		data, _ := io.ReadAll(r.Body)
		reports <- data
	})
	site := httptest.NewServer(mux)
	defer site.Close()

	fingerprint := writeCertificate(t, filepath.Join(c.Dir, "processes", "g0"))
	open := serveBrowsers(t, c, "g0", fmt.Sprintf("origins = [%q]\ncertificate = 'tls.crt'\nkey = 'tls.key'", site.URL))
	closed := serveBrowsers(t, c, "g1", "origins = ['https://elsewhere.example']")
	must(t, c.Up(ctx))

	gopher := openMember(t, c, "m0")
	to, err := gopher.Resolve(ctx, "m1")
	must(t, err)
	offer, err := gopher.Submit(ctx, to, body)
	must(t, err)
	seed, seedErr := c.Seed()
	roster, err := os.ReadFile(c.RosterPath())
	must(t, seedErr, err)
	mux.HandleFunc("/task", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string]any{
			"seed": seed.Derive("m1"), "genesis": string(c.Genesis.JSON()), "roster": string(roster),
			"url": "https://" + open, "closedUrl": "http://" + closed, "id": offer.ID, "reply": "agreed",
		})
	})

	defer openPage(t, browser, "--ignore-certificate-errors-spki-list="+fingerprint, site.URL+"/page.html")()

	var report struct {
		Error, Keys, Vault string
		Receipt            json.RawMessage
		ShutOut            bool
	}
	select {
	case data := <-reports:
		must(t, json.Unmarshal(data, &report))
	case <-ctx.Done():
		t.Fatal("the page sent no report")
	}
	if report.Error != "" || report.Keys != string(body) || report.Vault != string(body) || !report.ShutOut {
		t.Fatalf("%s; read %q and %q; other origins are shut out: %v", report.Error, report.Keys, report.Vault, report.ShutOut)
	}
	receipt, err := client.VerifyReceipt(c.Genesis, report.Receipt)
	must(t, err)
	if got, err := gopher.Read(ctx, receipt.ID); err != nil || string(got.Body) != "agreed" || got.Author != to.Sign {
		t.Fatalf("the browser's trade: %v", err)
	}
}

// serveBrowsers adds a second listener to a gateway's config, and returns its address.
func serveBrowsers(t *testing.T, c *devnet.Cluster, gateway, settings string) string {
	ports, release, err := devnet.ReservePorts(1) // any outgoing connection could take one that the system chose
	must(t, err)
	t.Cleanup(release)
	address := fmt.Sprint("127.0.0.1:", ports[0])
	path := filepath.Join(c.Dir, "processes", gateway, "config.toml")
	config, err := os.ReadFile(path)
	must(t, err, os.WriteFile(path, fmt.Appendf(config, "[browsers]\nlisten = %q\n%s\n", address, settings), 0o600))
	return address
}

// writeCertificate makes one for loopback, and returns the fingerprint by which Chromium can be told to trust it.
func writeCertificate(t *testing.T, dir string) string {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{IPAddresses: []net.IP{{127, 0, 0, 1}}, NotBefore: time.Now(), NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, _ := x509.MarshalPKCS8PrivateKey(key)
	public, _ := x509.MarshalPKIXPublicKey(key.Public())
	must(t, err,
		os.WriteFile(filepath.Join(dir, "tls.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(filepath.Join(dir, "tls.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
	sum := sha256.Sum256(public)
	return base64.StdEncoding.EncodeToString(sum[:])
}
