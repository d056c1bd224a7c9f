package office

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"math/bits"
	"strconv"
	"strings"
)

// A Sum is an exact total of 128 bits. Ten of the largest deals overflow 64, and no ledger can overflow this.
type Sum struct {
	high int64
	low  uint64
}

// SumOf returns n as a Sum.
func SumOf(n int64) Sum { return Sum{n >> 63, uint64(n)} }

// Add adds t to s.
func (s *Sum) Add(t Sum) {
	low, carry := bits.Add64(s.low, t.low, 0)
	s.high, s.low = s.high+t.high+int64(carry), low
}

// Sub takes t from s.
func (s *Sum) Sub(t Sum) {
	low, borrow := bits.Sub64(s.low, t.low, 0)
	s.high, s.low = s.high-t.high-int64(borrow), low
}

// Words returns the total in two's complement.
func (s Sum) Words() (high int64, low uint64) { return s.high, s.low }

// SumOfWords is the inverse of Words.
func SumOfWords(high int64, low uint64) Sum { return Sum{high, low} }

// Big returns the total as a big integer.
func (s Sum) Big() *big.Int {
	n := big.NewInt(s.high)
	return n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(s.low))
}

func (s Sum) String() string {
	if s == SumOf(int64(s.low)) {
		return strconv.FormatInt(int64(s.low), 10)
	}
	return s.Big().String()
}

// MarshalJSON writes a number.
func (s Sum) MarshalJSON() ([]byte, error) { return []byte(s.String()), nil }

func (s *Sum) UnmarshalJSON(text []byte) error {
	if small, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		*s = SumOf(small)
		return nil
	}
	n, ok := new(big.Int).SetString(string(text), 10)
	if !ok || n.BitLen() > 127 {
		return errors.New("a sum is not an integer of 128 bits")
	}
	s.low = new(big.Int).And(n, new(big.Int).SetUint64(math.MaxUint64)).Uint64()
	s.high = n.Rsh(n, 64).Int64()
	return nil
}

// Money is an exact amount of the currency. As text, and in JSON, it is a string with nine decimals.
type Money struct{ Billionths Sum }

const decimals = 9

func (m Money) String() string {
	digits, negative := strings.CutPrefix(m.Billionths.String(), "-")
	digits = strings.Repeat("0", max(decimals+1-len(digits), 0)) + digits
	if negative {
		digits = "-" + digits
	}
	return digits[:len(digits)-decimals] + "." + digits[len(digits)-decimals:]
}

func (m Money) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

func (m *Money) UnmarshalText(text []byte) error {
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	if len(fraction) != decimals {
		return errors.New("an amount of money does not have nine decimals")
	}
	return m.Billionths.UnmarshalJSON(append(bytes.Clone(whole), fraction...))
}
