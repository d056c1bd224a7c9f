package setup

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/plain"
)

// A Reveal is what an operator publishes once it agrees to the terms.
type Reveal struct {
	Operator string      `json:"operator"`
	Terms    digest.Hash `json:"terms"`
	genesis.Reveal
}

// LoadTerms reads and checks what Assemble made: a genesis without its reveals.
func LoadTerms(path string) (*genesis.Genesis, error) {
	terms := new(genesis.Genesis)
	if err := config.LoadJSON(path, "the terms from `sealed genesis assemble`", text.MaxDocument, terms); err != nil {
		return nil, err
	}
	if len(terms.Reveals) > 0 {
		return nil, code.BadConfig.Errorf("terms: %s already has reveals; give the file that `sealed genesis assemble` made", path)
	}
	return terms, terms.CheckTerms()
}

// commit gives d a commitment to a new random value.
func (d *Descriptor) commit(operator *sign.PrivateKey) {
	rand.Read(d.Nonce[:])
	d.Commitment = genesis.Commit(d.Key, d.randomValue(operator))
}

// randomValue is derived from the operator's key, so it needs no file of its own.
func (d *Descriptor) randomValue(operator *sign.PrivateKey) digest.Hash {
	seed := operator.Seed()
	return digest.Sum(digest.FoundingValue, seed[:], d.Nonce[:])
}

func (d *Descriptor) contributor() genesis.Contributor {
	return genesis.Contributor{Operator: d.Operator, Key: d.Key, Commitment: d.Commitment}
}

// Recommit puts a commitment to a new random value in the descriptor, for a
// ceremony that starts again. The descriptor then matches no earlier genesis.
func (f Folder) Recommit() error {
	unlock, err := f.lock()
	if err != nil {
		return err
	}
	defer unlock()
	d, operator, err := f.load()
	if err != nil {
		return err
	}
	d.commit(operator)
	return f.publish(d, operator)
}

// Reveal checks the terms against the descriptor, and reveals the operator's random
// value for them. It never reveals one value for two sets of terms: whoever wrote
// the second might have known every value, and so have picked the founders.
func (f Folder) Reveal(terms *genesis.Genesis) (*Reveal, error) {
	unlock, err := f.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	d, operator, err := f.load()
	if err != nil {
		return nil, err
	}
	if err := d.Matches(terms); err != nil {
		return nil, err
	}
	id := terms.TermsID()
	path, record := f.path(fmt.Sprintf("revealed-%x", d.Commitment[:8])), fmt.Appendln(nil, id)
	switch earlier, err := os.ReadFile(path); {
	case errors.Is(err, fs.ErrNotExist):
		if err := config.Create(path, record, 0o600); err != nil {
			return nil, err
		}
	case err != nil:
		return nil, code.BadConfig.Errorf("dir: %v; make that file readable", err)
	case !bytes.Equal(earlier, record):
		return nil, code.Replayed.Errorf("this operator's random value is already revealed, for other terms (see %s); "+
			"if all agree to start again, every operator runs `sealed operator recommit` and publishes its descriptor again", path)
	default:
		// The run that wrote the record may have been killed before it was durable.
		if err := plain.Replace(path, record); err != nil {
			return nil, err
		}
	}
	return &Reveal{d.Operator, id, genesis.Reveal{Value: d.randomValue(operator), Signature: operator.Sign(id)}}, nil
}

// Draw returns the genesis that follows from the terms and a reveal of every
// contributor. It never goes on without one, since an operator that could leave its
// value out would have a choice of two committees.
func Draw(terms *genesis.Genesis, reveals []Reveal) (*genesis.Genesis, error) {
	g, id := *terms, terms.TermsID()
	g.Reveals = nil
	var missing []string
	for _, c := range terms.Contributors {
		i := slices.IndexFunc(reveals, func(r Reveal) bool { return r.Opens(c, id) })
		if i < 0 {
			missing = append(missing, committee.Printable(c.Operator))
			continue
		}
		g.Reveals = append(g.Reveals, reveals[i].Reveal)
	}
	if len(missing) > 0 {
		return nil, code.BadConfig.Errorf("reveals: there is no valid one for terms %v from %s; have each run `sealed operator reveal`, or start again without whoever refuses",
			id, strings.Join(missing, ", "))
	}
	return &g, g.Check()
}
