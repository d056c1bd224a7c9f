// Package setup founds a ledger among operators who share no secret. Each makes
// its keys in a folder of its own and publishes a signed descriptor. Anyone
// assembles the terms from the descriptors. Each operator reviews them and then
// reveals a random value, and the values together draw the founders.
package setup

import (
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
)

const (
	version      = 2
	maxProcesses = quorum.MaxSeats * genesis.MaxPool
)

// A Role is what a process does.
type Role string

const (
	Node    Role = "node"
	Gateway Role = "gateway"
)

// A Descriptor is all that an operator tells the others.
type Descriptor struct {
	Version   int            `json:"version"`
	Operator  string         `json:"operator"`
	Key       sign.PublicKey `json:"key"` // the operator's; it signs descriptors, the terms and resets
	Processes []Process      `json:"processes"`

	// Commitment is to the operator's random value for the draw of the founders,
	// which follows from the operator's secret key and Nonce.
	Commitment digest.Hash `json:"commitment"`
	Nonce      digest.Hash `json:"nonce"`

	Signature sign.Signature `json:"signature"`
}

// A Process is a node or a gateway.
type Process struct {
	Role    Role           `json:"role"`
	Name    string         `json:"name"`
	Address string         `json:"address"`
	Key     sign.PublicKey `json:"key"`

	// Site is where the process runs, if the operator says. Only the operator signs
	// it, because a node that moves no longer has the key that signed its entry.
	Site string `json:"site,omitempty"`

	// FoundingKey is a node's, for epoch 0. One that joins by decree needs none.
	FoundingKey sign.PublicKey `json:"founding_key,omitzero"`

	// Enlistment is the process's own signature on its entry and its operator, so
	// that no operator can list another's key.
	Enlistment sign.Signature `json:"enlistment"`
}

// LoadDescriptor reads a descriptor and verifies it.
func LoadDescriptor(path string) (*Descriptor, error) {
	d := new(Descriptor)
	if err := config.LoadJSON(path, "an operator's descriptor", text.MaxDocument, d); err != nil {
		return nil, err
	}
	if err := d.Check(); err != nil {
		return nil, code.BadConfig.Errorf("%s: %v", path, err)
	}
	return d, nil
}

// Check verifies the operator's signature, and each process's on its own entry.
func (d *Descriptor) Check() error {
	if d.Version != version {
		return fmt.Errorf("version: is %d, but this build reads %d; use a matching build", d.Version, version)
	}
	if err := committee.CheckName(d.Operator); err != nil {
		return fmt.Errorf("operator: %w", err)
	}
	if len(d.Processes) > maxProcesses {
		return fmt.Errorf("processes: list at most %d", maxProcesses)
	}
	for i, p := range d.Processes {
		if err := p.check(d.Processes[:i]); err != nil {
			return fmt.Errorf("processes[%d].%w", i, err)
		}
		if !p.Key.Sound() || !p.Key.Verify(d.enlistment(p), p.Enlistment) {
			return fmt.Errorf("processes[%d].enlistment: the key of %s did not sign this entry; ask %s for a fresh copy", i, p.Name, d.Operator)
		}
	}
	if !d.Key.Sound() || !d.Key.Verify(d.digest(), d.Signature) {
		return fmt.Errorf("signature: is not the operator's on this content; ask %s for a fresh copy", d.Operator)
	}
	return nil
}

func (p Process) check(others []Process) error {
	if p.Role != Node && p.Role != Gateway {
		return fmt.Errorf("role: is %q; choose %s or %s", p.Role, Node, Gateway)
	}
	if err := committee.CheckName(p.Name); err != nil {
		return fmt.Errorf("name: %w", err)
	}
	if slices.ContainsFunc(others, func(q Process) bool { return q.Name == p.Name }) {
		return fmt.Errorf("name: %q is taken; choose another", p.Name)
	}
	if err := committee.CheckName(p.Site); p.Site != "" && err != nil {
		return fmt.Errorf("site: %w", err)
	}
	if !config.Dialable(p.Address) || len(p.Address) > committee.MaxText {
		return fmt.Errorf("address: is %q; give the host:port that others dial, such as \"node1.example.org:7400\"", p.Address)
	}
	return nil
}

// Node returns the named node as the ledger lists it.
func (d *Descriptor) Node(name string) (committee.Node, error) {
	p, err := d.find(Node, name)
	return d.node(p), err
}

// Gateway returns the named gateway as the ledger lists it.
func (d *Descriptor) Gateway(name string) (genesis.Gateway, error) {
	p, err := d.find(Gateway, name)
	return p.gateway(), err
}

func (d *Descriptor) find(role Role, name string) (Process, error) {
	if i := slices.IndexFunc(d.Processes, func(p Process) bool { return p.Role == role && p.Name == name }); i >= 0 {
		return d.Processes[i], nil
	}
	return Process{}, code.BadConfig.Errorf("the descriptor of %s lists no %s %q; have the operator run `sealed operator add-%[2]s`", d.Operator, role, name)
}

func (d *Descriptor) node(p Process) committee.Node {
	return committee.Node{Name: p.Name, Operator: d.Operator, Address: p.Address, Key: p.Key, OperatorKey: d.Key}
}

func (p Process) gateway() genesis.Gateway {
	return genesis.Gateway{Name: p.Name, Address: p.Address, Key: p.Key}
}

func (d *Descriptor) enlistment(p Process) digest.Hash {
	node := d.node(p)
	parts := [][]byte{d.Key[:], wire.Marshal(&node), []byte(p.Role)}
	if p.FoundingKey != (sign.PublicKey{}) {
		parts = append(parts, p.FoundingKey[:])
	}
	return digest.Sum(digest.Enlistment, parts...)
}

// digest covers everything, since each enlistment covers all of its entry but the site.
func (d *Descriptor) digest() digest.Hash {
	parts := [][]byte{d.Key[:], d.Commitment[:], d.Nonce[:], digest.U64(uint64(len(d.Processes)))}
	for _, p := range d.Processes {
		h := d.enlistment(p)
		parts = append(parts, h[:])
	}
	sites := d.Sites() // no name has the first byte of an extension
	return digest.Sum(digest.Descriptor, append(parts, []byte(d.Operator), wire.Marshal(wire.Func(sites.CodeAsExtension)))...)
}
