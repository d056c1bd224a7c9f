package client

import (
	"crypto/rand"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/crypto/share"
)

const (
	// MaxKey is the length in bytes of the longest key of an order.
	MaxKey = 1024

	// KeyLead is how far a key may be dated ahead of the ledger. No card saves a key that is dated later
	// than its own retirement plus this, so later keys need not ask that card. See docs/spec/order-keys.md.
	KeyLead = 10 * time.Minute

	keyPrefix     = "at:"
	keyTimeLayout = "2006-01-02T15:04:05Z"
)

// NewKey returns a new key for an order, dated by this machine's clock. Make it when the order is made,
// store it with the order, and pass the same key in every attempt. [Member.NewKey] also corrects the clock.
func NewKey() string { return newKey(time.Now(), "") }

// NewKey is the function of that name, but goes by [Member.Clock]. It makes no call. Just after a lost key of the
// member was replaced, it dates the key up to ten minutes ahead, so that the order is not refused with ErrLostKey.
func (m *Member) NewKey() string {
	now := m.ledger.now()
	return newKey(monotonic.Later(now, m.pastLostCards(now)), m.ledger.KeyMark())
}

func newKey(t time.Time, mark string) string {
	return keyPrefix + t.UTC().Format(keyTimeLayout) + "/" + mark + rand.Text()
}

// KeyTime returns the time of a key such as "at:2027-06-01T12:00:00Z/anything". Any other key that
// begins with "at:" is ErrMalformed. The rest, such as "order-17" or a UUID, are valid and have no time.
func KeyTime(key string) (t time.Time, dated bool, err error) {
	rest, dated := strings.CutPrefix(key, keyPrefix)
	if !dated {
		return time.Time{}, false, nil
	}
	text, _, slashed := strings.Cut(rest, "/")
	t, err = time.Parse(keyTimeLayout, text)
	exact := err == nil && t.Format(keyTimeLayout) == text
	if !slashed || !exact || t.Year() < 1970 || t.Year() > 2999 {
		return time.Time{}, false, code.Malformed.Errorf("the key %+.80q begins with at:, so it must go on with a time in UTC and a slash, "+
			"as in at:2027-06-01T12:00:00Z/order-17", key)
	}
	return t, true, nil
}

// BareKey returns the one spelling of a key that came from a person, a file or a header. It removes white space and
// byte order marks at the ends, and quotes around the whole, and composes accents. It fails with ErrMalformed
// if what is left is no valid key, or could look like another one.
func BareKey(typed string) (string, error) {
	if len(typed) > 4*MaxKey {
		return "", errLongKey(typed)
	}
	if !utf8.ValidString(typed) {
		return "", errKeyEncoding(typed)
	}
	key := unwrapKey(typed)
	switch {
	case !utf8.ValidString(key): // an escape between quotes gave the bytes
		return "", errKeyEncoding(typed)
	case key == "":
		return "", code.Malformed.Errorf("the order's key is empty; give each order a key of its own, as `sealed key` prints")
	case len(key) > MaxKey:
		return "", errLongKey(key)
	case strings.ContainsFunc(key, invisible):
		return "", code.Malformed.Errorf("the key %+.80q has an invisible character, so it could be taken for another; remove that character", typed)
	}
	if _, _, err := KeyTime(key); err != nil {
		return "", err
	}
	return key, nil
}

func errLongKey(key string) error {
	return code.Malformed.Errorf("the order's key has %d bytes, and may have at most %d", len(key), MaxKey)
}

func errKeyEncoding(key string) error {
	return code.Malformed.Errorf("the key %+.80q is not text in UTF-8; write a binary key in hexadecimal", key)
}

// unwrapKey removes padding and quotes until none are left, so that a bare key is its own bare spelling.
func unwrapKey(key string) string {
	for {
		key = strings.TrimFunc(norm.NFC.String(key), isPadding)
		inner, err := strconv.Unquote(key)
		if err != nil || key[0] != '"' {
			return key
		}
		key = inner
	}
}

// CheckQuotes refuses a bare key that is still in quotes, because what lies between them is not escaped as a quoted string must be.
// Its caller may mean the key without them, which is another. An order that has its trade under such a key keeps it.
func CheckQuotes(key string) error {
	if len(key) < 2 || key[0] != '"' || key[len(key)-1] != '"' {
		return nil
	}
	return code.Malformed.Errorf("the key %+.80q is in quotes, but has a backslash or a quote inside that is not escaped; give it without the quotes", key)
}

func isPadding(c rune) bool { return unicode.IsSpace(c) || unicode.Is(unicode.Cf, c) }

// invisible leaves out the joiners, which some scripts need inside words.
func invisible(c rune) bool {
	return unicode.In(c, unicode.Cc, unicode.Cf) && !unicode.Is(unicode.Join_Control, c)
}

// An orderKey is a valid key in its bare spelling.
type orderKey struct {
	text  string
	time  time.Time // if dated
	dated bool
}

// parseKey refuses a key that is not bare. To mend it in silence would make one order of two that a program tells apart.
func parseKey(text string) (orderKey, error) {
	bare, err := BareKey(text)
	if err != nil {
		return orderKey{}, err
	}
	if bare != text {
		return orderKey{}, code.Malformed.Errorf("the key %+.80q has white space or quotes at its ends, or accents that are not composed; use %+.80q", text, bare)
	}
	t, dated, err := KeyTime(text)
	return orderKey{text, t, dated}, err
}

// birth is the first part of the ID of the key's trade.
func (k orderKey) birth() uint32 {
	if !k.dated {
		return share.Undated
	}
	return share.BirthAt(k.time)
}

// ripeAt reports whether the key may be saved once the ledger has a block of this time.
func (k orderKey) ripeAt(t time.Time) bool { return !k.dated || !t.Before(k.ripens()) }

// ripens returns the earliest time at which a dated key is ripe.
func (k orderKey) ripens() time.Time { return k.time.Add(-KeyLead) }

func (k orderKey) errTooEarly(clock string, now time.Time) error {
	return code.TooEarly.Errorf("the key is dated %s, which is over %v after %s, %s; date a key by when its order is made, and not by its delivery",
		k.time.Format(keyTimeLayout), KeyLead, clock, now.UTC().Format(keyTimeLayout))
}

// CheckKey reports, with no call, whether a bare key can be used now. It fails with ErrMalformed, or with
// ErrTooEarly if the key is dated over ten minutes ahead of the clock that NewKey goes by, or with ErrLostKey if the
// ledger's predecessor may have saved it.
func (m *Member) CheckKey(key string) error {
	k, err := parseKey(key)
	if err != nil {
		return err
	}
	if now := m.ledger.now(); !k.ripeAt(now) {
		return k.errTooEarly("this machine's time", now)
	}
	return m.checkPredecessor(k)
}
