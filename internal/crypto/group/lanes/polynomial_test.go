package lanes_test

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
)

// This file is the algebra of the proof in bounds_test.go.

// A polynomial has integer coefficients, none of them zero. A key is a product of
// unknowns, written as their numbers in sorted runes, and "" is the constant term.
// Polynomials are never changed once made.
type polynomial map[string]*big.Int

func powerOfTwo(bits uint) *big.Int { return new(big.Int).Lsh(big.NewInt(1), bits) }
func allOnes(bits uint) *big.Int    { return new(big.Int).Sub(powerOfTwo(bits), big.NewInt(1)) }

func constant(c *big.Int) polynomial {
	p := polynomial{}
	p.accumulate("", c)
	return p
}

// accumulate adds a term to a polynomial that is still being made.
func (p polynomial) accumulate(term string, c *big.Int) {
	if old, ok := p[term]; ok {
		c = new(big.Int).Add(old, c)
	}
	p[term] = c
	if c.Sign() == 0 {
		delete(p, term)
	}
}

func (p polynomial) plus(q polynomial) polynomial {
	sum := polynomial{}
	maps.Copy(sum, p)
	for term, c := range q {
		sum.accumulate(term, c)
	}
	return sum
}

func (p polynomial) times(q polynomial) polynomial {
	product := polynomial{}
	for a, c := range p {
		for b, d := range q {
			product.accumulate(string(slices.Sorted(slices.Values([]rune(a+b)))), new(big.Int).Mul(c, d))
		}
	}
	return product
}

func (p polynomial) minus(q polynomial) polynomial { return p.plus(q.times(constant(big.NewInt(-1)))) }
func (p polynomial) shifted(bits uint) polynomial  { return p.times(constant(powerOfTwo(bits))) }

// value returns p's value if it has no unknowns.
func (p polynomial) value() (*big.Int, bool) {
	if len(p) == 0 {
		return new(big.Int), true
	}
	c, ok := p[""]
	return c, ok && len(p) == 1
}

// An algebra holds what is known of the unknowns. Each lies between 0 and its bound.
type algebra struct {
	bounds     []*big.Int
	remainders map[rune]polynomial      // what each remainder equals, in earlier unknowns
	splits     map[string][2]polynomial // so that one value always splits into the same unknowns
}

func newAlgebra() *algebra {
	return &algebra{remainders: map[rune]polynomial{}, splits: map[string][2]polynomial{}}
}

func (a *algebra) unknown(bound *big.Int) polynomial {
	a.bounds = append(a.bounds, bound)
	return polynomial{string(rune(len(a.bounds) - 1)): big.NewInt(1)}
}

// span returns a least and a greatest value that p cannot pass.
func (a *algebra) span(p polynomial) (low, high *big.Int) {
	low, high = new(big.Int), new(big.Int)
	for term, c := range p {
		extreme := new(big.Int).Set(c)
		for _, u := range term {
			extreme.Mul(extreme, a.bounds[u])
		}
		if term == "" || c.Sign() < 0 {
			low.Add(low, extreme)
		}
		if term == "" || c.Sign() > 0 {
			high.Add(high, extreme)
		}
	}
	return low, high
}

// fits reports whether p is always an unsigned number of so many bits.
func (a *algebra) fits(p polynomial, bits uint) bool {
	low, high := a.span(p)
	return low.Sign() >= 0 && high.BitLen() <= int(bits)
}

// split divides p, which is never negative, by a power of two.
func (a *algebra) split(p polynomial, bits uint) (quotient, remainder polynomial) {
	if c, ok := p.value(); ok {
		return constant(new(big.Int).Rsh(c, bits)), constant(new(big.Int).And(c, allOnes(bits)))
	}
	if a.fits(p, bits) {
		return polynomial{}, p
	}
	key := fmt.Sprintf("%d %q", bits, p) // fmt sorts the terms
	if parts, ok := a.splits[key]; ok {
		return parts[0], parts[1]
	}
	_, high := a.span(p)
	quotient, remainder = a.unknown(high.Rsh(high, bits)), a.unknown(allOnes(bits))
	a.remainders[rune(len(a.bounds)-1)] = p.minus(quotient.shifted(bits))
	a.splits[key] = [2]polynomial{quotient, remainder}
	return quotient, remainder
}

// expand replaces every remainder in p by what it equals, the latest first.
func (a *algebra) expand(p polynomial) polynomial {
	for _, u := range slices.Backward(slices.Sorted(maps.Keys(a.remainders))) {
		expanded := polynomial{}
		for term, c := range p {
			product := polynomial{strings.ReplaceAll(term, string(u), ""): c}
			for range strings.Count(term, string(u)) {
				product = product.times(a.remainders[u])
			}
			for term, c := range product {
				expanded.accumulate(term, c)
			}
		}
		p = expanded
	}
	return p
}
