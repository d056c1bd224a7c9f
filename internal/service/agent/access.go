package agent

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"regexp"
	"strings"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/service/agent/notes"
	"tidewater.example/sealed/internal/storage/plain"
)

// TokenFile is the file of a profile that holds the token. Whoever can read it can trade as the member.
const TokenFile = notes.TokenFile

var validToken = regexp.MustCompile(`^[!-~]{22,512}$`)

// ParseAddress refuses any address but loopback, because the token and the trades travel in the clear.
func ParseAddress(address string) (netip.AddrPort, error) {
	numeric := address
	if port, ok := strings.CutPrefix(address, "localhost:"); ok {
		numeric = "127.0.0.1:" + port
	}
	parsed, err := netip.ParseAddrPort(numeric)
	if err != nil || !parsed.Addr().IsLoopback() {
		return parsed, fmt.Errorf("%q is not a loopback address with a port, such as 127.0.0.1:7450; the agent serves only its own machine", address)
	}
	return parsed, nil
}

func loadToken(path string) (string, error) {
	content, err := text.ReadFile(path, text.MaxSettings)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(rand.Text())
		err = plain.Create(path, content)
	}
	if err != nil {
		return "", client.ErrBadConfig.Errorf("the token: %v", err)
	}
	token := strings.TrimSpace(string(content))
	if !validToken.MatchString(token) {
		return "", client.ErrBadConfig.Errorf("%s must hold one word of 22 to 512 ASCII characters; remove it, and the agent makes a new token", path)
	}
	return token, nil
}

func (a *Agent) authenticate(r *http.Request) error {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(strings.TrimSpace(token)), []byte(a.token)) != 1 {
		return errBadToken.Errorf("send the header Authorization: Bearer, followed by the text of %s in the agent's profile", TokenFile)
	}
	return nil
}
