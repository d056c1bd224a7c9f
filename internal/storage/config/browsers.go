package config

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"tidewater.example/sealed/internal/base/text"
)

// Browsers is a gateway's second listener, for members that cannot pin its key.
type Browsers struct {
	Listen      string   `toml:"listen" comment:"The host:port to listen on."`
	Origins     []string `toml:"origins" comment:"The sites whose pages may call, such as https://trade.example.com, or * for all."`
	Certificate string   `toml:"certificate,omitempty" comment:"A chain of certificates that browsers trust, in PEM. It is read at start, and at SIGHUP. On loopback, leave it out for plain HTTP."`
	Key         string   `toml:"key,omitempty" comment:"The certificate's private key, in PEM."`

	TLS *tls.Certificate `toml:"-"` // loaded from the two files, or nil
}

func (b *Browsers) load(base string) error {
	if _, ok := listenPort(b.Listen); !ok {
		return fmt.Errorf("listen: is %q; give host:port, such as \"0.0.0.0:443\"", b.Listen)
	}
	if len(b.Origins) == 0 {
		return errors.New("origins: is missing; list the sites whose pages may call, or \"*\"")
	}
	for _, origin := range b.Origins {
		if err := checkOrigin(origin); err != nil {
			return fmt.Errorf("origins: holds %q; %w", origin, err)
		}
	}
	if b.Certificate == "" && b.Key == "" {
		host, _, _ := net.SplitHostPort(b.Listen)
		if ip, _ := netip.ParseAddr(host); ip.IsLoopback() || host == "localhost" {
			return nil
		}
		return errors.New("certificate: is missing; name one and its key, or listen on 127.0.0.1")
	}
	if b.Certificate == "" || b.Key == "" {
		return errors.New("certificate, key: one is missing; name both")
	}
	if err := cmp.Or(Locate("certificate", &b.Certificate, base), Locate("key", &b.Key, base)); err != nil {
		return err
	}
	var err error
	b.TLS, err = b.ReadCertificate()
	return err
}

// ReadCertificate reads the two files, and refuses a certificate that is not valid now.
func (b *Browsers) ReadCertificate() (*tls.Certificate, error) {
	chain, unreadChain := text.ReadFile(b.Certificate, text.MaxSettings)
	key, unreadKey := text.ReadFile(b.Key, text.MaxSettings)
	pair, err := tls.X509KeyPair(chain, key)
	if err := cmp.Or(unreadChain, unreadKey, err); err != nil {
		return nil, fmt.Errorf("certificate, key: %w; name two PEM files that belong together", err)
	}
	switch now := time.Now(); {
	case now.After(pair.Leaf.NotAfter):
		return nil, fmt.Errorf("certificate: expired on %s; renew it, or remove [browsers] to serve the other members meanwhile", pair.Leaf.NotAfter.Format(time.RFC3339))
	case now.Before(pair.Leaf.NotBefore):
		return nil, fmt.Errorf("certificate: is not valid until %s; check this machine's clock", pair.Leaf.NotBefore.Format(time.RFC3339))
	}
	return &pair, nil
}

// checkOrigin refuses an origin that no browser would send, since they are compared as text.
func checkOrigin(origin string) error {
	if origin == "*" {
		return nil
	}
	u, err := url.Parse(origin)
	if err != nil || origin != u.Scheme+"://"+u.Host || strings.HasSuffix(u.Host, ":") || strings.HasPrefix(u.Port(), "0") ||
		CheckAddresses("origins", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443"))) != nil {
		return errors.New("give a scheme and a host alone, in ASCII, such as \"https://trade.example.com\"")
	}
	if u.Scheme == "https" && u.Port() == "443" || u.Scheme == "http" && u.Port() == "80" {
		return fmt.Errorf("browsers leave the default port out, so write %q", strings.TrimSuffix(origin, ":"+u.Port()))
	}
	return nil
}
