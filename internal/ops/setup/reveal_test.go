package setup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// A ceremony has four operators, of which the last is the attacker's.
type ceremony struct {
	*testing.T
	terms       Terms
	folders     []Folder
	descriptors []*Descriptor
}

func newCeremony(t *testing.T) *ceremony {
	authority := genesis.Authority{Threshold: 1, Keys: []sign.PublicKey{sign.NewKey().Public()}}
	c := &ceremony{T: t, terms: Terms{Name: "test", Seats: 4, Round: time.Hour, Authority: authority}}
	for _, name := range []string{"a", "b", "c", "d"} {
		f, d := operator(t, name)
		c.folders, c.descriptors = append(c.folders, f), append(c.descriptors, d)
	}
	return c
}

func (c *ceremony) assemble() *genesis.Genesis {
	terms, err := Assemble(c.terms, c.descriptors)
	check(c, err)
	return terms
}

func (c *ceremony) reveal(terms *genesis.Genesis) (reveals []Reveal) {
	for _, f := range c.folders {
		r, err := f.Reveal(terms)
		check(c, err)
		reveals = append(reveals, *r)
	}
	return reveals
}

// The attacker has the first node of each of 32 pools of two, and wants 22 founders.
// A fair draw gives it that with a chance of 2.5%, so 16 ceremonies all go its way
// with a chance of 1e-26. It hands in its descriptor last, and tries founding keys
// until all that it knows by then, its own random value included, predicts a win.
func TestTheLastDescriptorCannotPickTheFounders(t *testing.T) {
	const seats, wanted, ceremonies = 32, 22, 16
	captured := func(g *genesis.Genesis) bool {
		bad := 0
		for seat, founder := range g.Founders().Seats {
			if founder.Node == g.Pools[seat][0] {
				bad++
			}
		}
		return bad >= wanted
	}
	c := newCeremony(t)
	c.terms.Seats = seats
	keys := make([]*sign.PrivateKey, 8)
	c.descriptors = nil
	for o := range keys {
		keys[o] = sign.NewKey()
		d := &Descriptor{Operator: fmt.Sprint("op", o), Key: keys[o].Public()}
		for i := range 2 * seats / len(keys) {
			name := fmt.Sprint(d.Operator, "-", i)
			d.Processes = append(d.Processes, Process{Role: Node, Name: name, Address: name + ":1", Key: sign.NewKey().Public(), FoundingKey: sign.NewKey().Public()})
		}
		c.descriptors = append(c.descriptors, d)
	}
	c.descriptors[0].Processes = append(c.descriptors[0].Processes, Process{Role: Gateway, Name: "g", Address: "g:1", Key: sign.NewKey().Public()})
	last := len(keys) - 1

	for range ceremonies {
		for o, d := range c.descriptors {
			d.commit(keys[o])
		}
		guess := c.assemble()
		guess.Reveals = make([]genesis.Reveal, len(keys))
		guess.Reveals[last].Value = c.descriptors[last].randomValue(keys[last])
		node := &c.descriptors[last].Processes[0]
		listed, seat, _ := guess.Node(node.Key)
		for !captured(guess) {
			node.FoundingKey = sign.NewKey().Public()
			guess.FoundingKeys[seat][slices.Index(guess.Pools[seat], listed)] = node.FoundingKey
		}

		terms := c.assemble()
		if terms.TermsID() != guess.TermsID() {
			t.Fatal("the attacker did not get the terms that it chose")
		}
		var reveals []Reveal
		for o, d := range c.descriptors {
			reveals = append(reveals, Reveal{Reveal: genesis.Reveal{Value: d.randomValue(keys[o]), Signature: keys[o].Sign(terms.TermsID())}})
		}
		g, err := Draw(terms, reveals)
		check(t, err)
		if !captured(g) {
			return
		}
	}
	t.Errorf("the attacker picked the founders in all of %d ceremonies", ceremonies)
}

// Once the values are public the attacker can compute the founders of any terms.
func TestRevealedValuesServeNoOtherTerms(t *testing.T) {
	c := newCeremony(t)
	terms := c.assemble()
	reveals := c.reveal(terms)
	g, err := Draw(terms, reveals)
	check(t, err)
	if again := c.reveal(terms); !slices.Equal(again, reveals) {
		t.Error("revealing twice gave two answers")
	}

	c.descriptors[3].Processes[0].FoundingKey = sign.NewKey().Public()
	ground := c.assemble()
	if _, err := c.folders[0].Reveal(ground); !errors.Is(err, code.Replayed) {
		t.Errorf("revealing for other terms: %v", err)
	}
	_, err = Draw(ground, reveals)
	refused(t, err, "no valid one for terms")
	ground.Reveals = g.Reveals
	refused(t, ground.Check(), "reveals[0]: a did not reveal this value for these terms")

	// The last to reveal may sign as it likes, but cannot change its value.
	_, key, err := c.folders[3].load()
	check(t, err)
	reveals[3].Value[0]++
	reveals[3].Signature = key.Sign(terms.TermsID())
	_, err = Draw(terms, reveals)
	refused(t, err, "from d;")
	before := g.Founders().Hash()
	g.Reveals[3].Signature[0]++
	if g.Founders().Hash() != before {
		t.Error("a signature has a part in the draw")
	}
}

func TestAWithheldRevealBuysOnlyANewCeremony(t *testing.T) {
	c := newCeremony(t)
	first := c.assemble()
	reveals := c.reveal(first)
	_, err := Draw(first, reveals[:3])
	refused(t, err, "from d;")

	for i, f := range c.folders {
		check(t, f.Recommit())
		c.descriptors[i], err = LoadDescriptor(f.DescriptorPath())
		check(t, err)
	}
	second := c.assemble()
	fresh := c.reveal(second)
	g, err := Draw(second, fresh)
	check(t, err)
	check(t, c.descriptors[0].Matches(g))
	if fresh[0].Value == reveals[0].Value {
		t.Error("a revealed value served again")
	}

	// The attacker has now seen both results, and would go back to the first.
	abandoned, err := Draw(first, reveals)
	check(t, err)
	refused(t, c.descriptors[0].Matches(abandoned), "of an earlier ceremony")
}
