package agent

import (
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewater.example/sealed/client"
)

const (
	keyHeader = "Idempotency-Key"
	maxKey    = 255
	// reservedKeys begins the keys under which package deal saves.
	reservedKeys = "sealed/"
)

// keyedPaths are the operations at which no rule could tell a repeat from a second order without a key.
var keyedPaths = []string{"/v1/trades", "/v1/offers"}

// checkKeyHeader refuses a request whose key is missing, or is not what its caller can have meant.
func checkKeyHeader(r *http.Request) error {
	keys := r.Header.Values(keyHeader)
	switch {
	case len(keys) > 1:
		return client.ErrMalformed.Errorf("give one %s", keyHeader)
	case len(keys) == 1:
		return checkKey(keys[0])
	case r.Method != http.MethodPost:
		return nil
	}
	for name := range r.Header {
		if isNearKeyHeader(name) {
			return client.ErrMalformed.Errorf("the header %s is not read, so the request was not taken; name it %s", name, keyHeader)
		}
	}
	if slices.Contains(keyedPaths, r.URL.Path) {
		return client.ErrMalformed.Errorf("give each order a key of its own in the header %s, and the same one in every retry, as in %q", keyHeader, client.NewKey())
	}
	return nil
}

// isNearKeyHeader knows X-Idempotency-Key, Idempotency_Key, Idempotence-Key, Idempotency-Token and their like.
func isNearKeyHeader(name string) bool {
	name = strings.ToLower(name)
	return strings.Contains(name, "idem") || strings.Contains(name, "potenc")
}

// checkKey leaves a key with an invisible character or a wrong date to the outbox, since an earlier build may have saved a trade under it.
func checkKey(key string) error {
	blank := strings.Trim(key, "\"' \t") == ""
	if blank || len(key) > maxKey || !utf8.ValidString(key) || strings.HasPrefix(bareOf(key), reservedKeys) {
		return client.ErrMalformed.Errorf("give one %s, of 1 to %d bytes of UTF-8 besides any quotes, that does not begin with %q", keyHeader, maxKey, reservedKeys)
	}
	return nil
}
