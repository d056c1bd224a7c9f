package config

import (
	"fmt"
	"net"
	"strconv"
	"strings"
)

// Dialable reports whether address has a host and a port that name one place to connect to.
func Dialable(address string) bool {
	host, port, err := net.SplitHostPort(address)
	number, _ := strconv.ParseUint(port, 10, 32)
	return err == nil && host != "" && !net.ParseIP(host).IsUnspecified() && number > 0 && number < 1<<16 &&
		!strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' })
}

// CheckAddresses checks the addresses that a person gave for a setting, and that will be dialled.
// Beyond Dialable, it refuses the punctuation of a list or a URL, which no host's name has.
func CheckAddresses(setting string, addresses ...string) error {
	for _, address := range addresses {
		if !Dialable(address) || strings.ContainsAny(address, `,;/@"'`) {
			return fmt.Errorf("%s: %q is not one host:port; write each like \"node1.example.org:7400\"", setting, address)
		}
	}
	return nil
}

// listenPort returns the port of an address to listen on. It refuses an empty port, for which the system would pick any.
func listenPort(address string) (port int, ok bool) {
	_, service, err := net.SplitHostPort(address)
	if err != nil || service == "" {
		return 0, false
	}
	port, err = net.LookupPort("tcp", service)
	return port, err == nil
}

// CheckNetwork checks the settings that hold addresses.
func (p *Process) CheckNetwork() error {
	if port, ok := listenPort(p.Listen); !ok || port == 0 {
		return fmt.Errorf("listen: is %q; give host:port, such as \"0.0.0.0:7400\"", p.Listen)
	}
	if _, ok := listenPort(p.Monitor); !ok && p.Monitor != "" {
		return fmt.Errorf("monitor: is %q; give host:port, such as \"127.0.0.1:7401\", or leave it out", p.Monitor)
	}
	return CheckAddresses("seeds", p.Seeds...)
}
