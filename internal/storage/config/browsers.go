package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
)

// Browsers is a gateway's second listener, for members that cannot pin its key.
type Browsers struct {
	Listen      string   `toml:"listen" comment:"The host:port to listen on."`
	Origins     []string `toml:"origins" comment:"The sites whose pages may call, such as https://trade.example.com, or * for all."`
	Certificate string   `toml:"certificate,omitempty" comment:"A chain of certificates that browsers trust, in PEM. It is read at start. On loopback, leave it out for plain HTTP."`
	Key         string   `toml:"key,omitempty" comment:"The certificate's private key, in PEM."`

	TLS *tls.Certificate `toml:"-"` // loaded from the two files, or nil
}

func (b *Browsers) load(base string) error {
	host, _, err := net.SplitHostPort(b.Listen)
	if err != nil {
		return fmt.Errorf("listen: is %q; give host:port, such as \"0.0.0.0:443\"", b.Listen)
	}
	if len(b.Origins) == 0 {
		return errors.New("origins: is missing; list the sites whose pages may call, or \"*\"")
	}
	for _, origin := range b.Origins {
		if u, err := url.Parse(origin); origin != "*" && (err != nil || u.Host == "" || origin != u.Scheme+"://"+u.Host) {
			return fmt.Errorf("origins: holds %q; give a scheme and a host alone, such as \"https://trade.example.com\"", origin)
		}
	}
	if b.Certificate == "" && b.Key == "" {
		if ip, _ := netip.ParseAddr(host); ip.IsLoopback() || host == "localhost" {
			return nil
		}
		return errors.New("certificate: is missing; name one and its key, or listen on 127.0.0.1")
	}
	for _, path := range []*string{&b.Certificate, &b.Key} {
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(base, *path)
		}
	}
	pair, err := tls.LoadX509KeyPair(b.Certificate, b.Key)
	if err != nil {
		return fmt.Errorf("certificate, key: %w; name two PEM files that belong together", err)
	}
	b.TLS = &pair
	return nil
}
