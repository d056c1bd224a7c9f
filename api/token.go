package api

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/base64"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// A token in use has between 10 and 20 minutes left, and a gateway takes up to
// 30, so the two clocks may differ by 10 minutes either way.
const (
	tokenLife    = 20 * time.Minute
	tokenRenewal = 10 * time.Minute
	tokenMaxLife = 30 * time.Minute
)

// An Audience is one gateway of one ledger. A token is worthless at any other.
type Audience struct {
	Ledger  digest.Hash
	Gateway sign.PublicKey
}

// A Token lets its bearer use a gateway in a member's name. It gives no right
// to author or read a trade.
//
// The salt keeps a member from signing one token twice, as two commands in one second
// would. Ed25519 then repeats its nonce, and one flipped bit gives the gateway the key.
type Token struct {
	Member    sign.PublicKey
	Expires   uint64 // Unix seconds
	Salt      [16]byte
	Signature sign.Signature
}

func (t *Token) Code(c *wire.Codec) {
	c.Version(1)
	t.Member.Code(c)
	c.U64(&t.Expires)
	c.Fixed(t.Salt[:])
	t.Signature.Code(c)
}

func (t *Token) digest(a Audience) digest.Hash {
	return digest.Sum(digest.GatewayToken, a.Ledger[:], a.Gateway[:], t.Member[:], digest.U64(t.Expires), t.Salt[:])
}

// Equal takes the same time wherever the signatures differ.
func (t *Token) Equal(other *Token) bool {
	return subtle.ConstantTimeCompare(t.Signature[:], other.Signature[:]) == 1 &&
		t.Member == other.Member && t.Expires == other.Expires && t.Salt == other.Salt
}

// String returns the token as it follows "Bearer ".
func (t *Token) String() string { return base64.RawURLEncoding.EncodeToString(wire.Marshal(t)) }

// ParseToken reverses String. It verifies nothing.
func ParseToken(text string) (Token, error) {
	var t Token
	data, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || wire.Unmarshal(data, &t) != nil {
		return Token{}, code.Unauthenticated.Errorf("the request has no well-formed bearer token")
	}
	return t, nil
}

// CheckTime refuses a token that has expired or would live too long.
func (t *Token) CheckTime(now time.Time) error {
	if t.Expires < uint64(now.Unix()) || t.Expires > uint64(now.Add(tokenMaxLife).Unix()) {
		return code.Unauthenticated.Errorf("the token is not valid at %s; check the clock", now.UTC().Format(time.RFC3339))
	}
	return nil
}

// CheckSignature refuses a token that its member did not sign for this audience.
func (t *Token) CheckSignature(a Audience) error {
	if !t.Member.Verify(t.digest(a), t.Signature) {
		return code.Unauthenticated.Errorf("the token was not signed for this gateway and ledger")
	}
	return nil
}

// A Credential signs one member's tokens, and reuses each while it is fresh.
// It is safe for concurrent use.
type Credential struct {
	key *sign.PrivateKey

	mu     sync.Mutex
	issued []issued // one for each gateway used
}

type issued struct {
	audience Audience
	expires  int64
	header   string
}

// NewCredential does no work until a token is needed.
func NewCredential(key *sign.PrivateKey) *Credential { return &Credential{key: key} }

// Authorization returns the value of the header of that name.
func (c *Credential) Authorization(a Audience, now time.Time) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := 0
	for i < len(c.issued) && c.issued[i].audience != a {
		i++
	}
	if i == len(c.issued) {
		c.issued = append(c.issued, issued{audience: a})
	}
	held := &c.issued[i]
	if latest := now.Add(tokenLife).Unix(); held.expires < now.Add(tokenRenewal).Unix() || held.expires > latest {
		t := Token{Member: c.key.Public(), Expires: uint64(latest)}
		rand.Read(t.Salt[:])
		t.Signature = c.key.Sign(t.digest(a))
		held.expires, held.header = latest, bearer+t.String()
	}
	return held.header
}

const bearer = "Bearer "
