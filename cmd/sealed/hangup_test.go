package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/ops/devnet"
)

func writeCertificate(t *testing.T, dir string, serial int64) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), NotAfter: time.Now().AddDate(1, 0, 0)}
	chain, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	check(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "tls.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: chain}), 0o600))
	check(t, os.WriteFile(filepath.Join(dir, "tls.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
}

func TestAHangupReloadsTheCertificateAndEndsNoProcess(t *testing.T) {
	t.Parallel()
	c, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Gateways: 1})
	check(t, err)
	defer c.Close()
	ports, release, err := devnet.ReservePorts(1)
	check(t, err)
	defer release()
	gateway, address := c.Where(devnet.Process.IsGateway)[0], fmt.Sprint("127.0.0.1:", ports[0])
	dir := filepath.Dir(c.ConfigPath(gateway))
	writeCertificate(t, dir, 1)
	settings := fmt.Sprintf("\n[browsers]\nlisten = %q\norigins = ['*']\ncertificate = 'tls.crt'\nkey = 'tls.key'\n", address)
	check(t, os.WriteFile(c.ConfigPath(gateway), []byte(readFile(t, c.ConfigPath(gateway))+settings), 0o600))

	// start returns a function that sends SIGHUP once the process has begun, and waits for a line of its log.
	start := func(role string, p devnet.Process, begun string) (hangUp func(logs string)) {
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		check(t, err)
		process := exec.Command("sealed", role, "--config", c.ConfigPath(p))
		process.Stderr = log
		check(t, process.Start())
		t.Cleanup(func() {
			check(t, process.Process.Signal(syscall.SIGTERM))
			check(t, process.Wait())
			log.Close()
		})
		await := func(line string) {
			for giveUp := time.Now().Add(2 * time.Minute); !strings.Contains(readFile(t, log.Name()), line); time.Sleep(20 * time.Millisecond) {
				if time.Now().After(giveUp) {
					t.Fatalf("the %s never logs %q:\n%s", role, line, readFile(t, log.Name()))
				}
			}
		}
		await(begun)
		return func(logs string) {
			check(t, process.Process.Signal(syscall.SIGHUP))
			await(logs)
		}
	}
	shows := func(serial int64) {
		t.Helper()
		conn, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
		check(t, err)
		defer conn.Close()
		if got := conn.ConnectionState().PeerCertificates[0].SerialNumber.Int64(); got != serial {
			t.Fatalf("the gateway shows certificate %d, and not %d", got, serial)
		}
	}

	hangUp := start("gateway", gateway, "serving members")
	shows(1)
	check(t, os.WriteFile(filepath.Join(dir, "tls.crt"), []byte("half of a renewal"), 0o600))
	hangUp("keeping the browsers' certificate")
	shows(1)
	writeCertificate(t, dir, 2)
	hangUp("reloaded the browsers' certificate")
	shows(2)
	start("node", c.Nodes()[0], "starting")("restart this process to change a setting")
}
