package setup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/strictjson"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

func check(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func refused(t *testing.T, err error, says string) {
	if t.Helper(); !errors.Is(err, code.BadConfig) || !strings.Contains(err.Error(), says) {
		t.Errorf("got %v, want %q", err, says)
	}
}

// operator returns a folder with two nodes and a gateway.
func operator(t testing.TB, name string) (Folder, *Descriptor) {
	f := Folder(t.TempDir())
	_, err := f.Init(name)
	check(t, err)
	for i, role := range []Role{Node, Node, Gateway} {
		_, err := f.Add(role, Settings{Name: fmt.Sprint(name, i), Address: fmt.Sprint(name, ":", 7400+i)})
		check(t, err)
	}
	d, err := LoadDescriptor(f.DescriptorPath())
	check(t, err)
	return f, d
}

func founders(t *testing.T) (terms Terms, descriptors []*Descriptor) {
	for _, name := range []string{"a", "b", "c", "d"} {
		_, d := operator(t, name)
		descriptors = append(descriptors, d)
	}
	keys := []sign.PublicKey{sign.NewKey().Public(), sign.NewKey().Public()}
	return Terms{Name: "test", Seats: 4, Round: time.Hour, Authority: genesis.Authority{Threshold: 2, Keys: keys}}, descriptors
}

func TestOrderDoesNotChangeGenesis(t *testing.T) {
	terms, descriptors := founders(t)
	first, err := Assemble(terms, descriptors)
	check(t, err)
	slices.Reverse(descriptors)
	slices.Reverse(terms.Authority.Keys)
	second, err := Assemble(terms, descriptors)
	check(t, err)
	if !bytes.Equal(first.JSON(), second.JSON()) {
		t.Error("two assemblers disagree")
	}
}

func TestAssembleRefuses(t *testing.T) {
	terms, descriptors := founders(t)
	_, err := Assemble(terms, descriptors[:3])
	refused(t, err, "could hold 2 of 4 seats")
	_, impostor := operator(t, "a")
	_, err = Assemble(terms, append(descriptors, impostor))
	refused(t, err, "two descriptors share the name")
	terms.Authority.Threshold = 3
	_, err = Assemble(terms, descriptors)
	refused(t, err, "authority: threshold")
	descriptors[1].Processes[0].FoundingKey = sign.PublicKey{}
	_, err = Assemble(terms, descriptors)
	refused(t, err, "founding_key: node b0 of b has none")
}

func TestAnAssemblerCannotCheatUnseen(t *testing.T) {
	terms, descriptors := founders(t)
	for says, cheat := range map[string]func(*genesis.Genesis){
		"node a0 of a is missing or altered":            func(g *genesis.Genesis) { g.Pools[0][0].Key = sign.NewKey().Public() },
		"node a1 of a is missing or altered":            func(g *genesis.Genesis) { g.Pools[0][1].Address = "elsewhere:1" },
		"gateway a2 of a is missing or altered":         func(g *genesis.Genesis) { g.Gateways = g.Gateways[1:] },
		"founding key of a1 of a is missing or altered": func(g *genesis.Genesis) { g.FoundingKeys[0][1] = sign.NewKey().Public() },
		"commitment of a for the draw":                  func(g *genesis.Genesis) { g.Contributors = g.Contributors[1:] },
		`"b0" is listed under a`:                        func(g *genesis.Genesis) { g.Pools[1][0].Operator = "a" },
	} {
		g, err := Assemble(terms, descriptors)
		check(t, err)
		check(t, descriptors[0].Matches(g))
		cheat(g)
		refused(t, Review(new(bytes.Buffer), g, descriptors[:1]), says)
	}

	g, err := Assemble(terms, descriptors)
	check(t, err)
	g.Pools[0], g.Pools[1] = g.Pools[1], g.Pools[0]
	g.FoundingKeys[0], g.FoundingKeys[1] = g.FoundingKeys[1], g.FoundingKeys[0]
	var review bytes.Buffer
	if check(t, Review(&review, g, descriptors)); !strings.Contains(review.String(), "BY HAND") {
		t.Errorf("shuffled pools pass without remark:\n%s", &review)
	}
}

func TestDescriptorsCannotBeForged(t *testing.T) {
	_, rival := operator(t, "b")
	for _, c := range []struct {
		says   string
		resign bool
		forge  func(*Descriptor)
	}{
		{"signature:", false, func(d *Descriptor) { d.Processes = d.Processes[1:] }},
		{"processes[0].enlistment:", false, func(d *Descriptor) { d.Operator = "b" }},
		{"processes[1].enlistment:", true, func(d *Descriptor) { d.Processes[1].Address = "elsewhere:1" }},
		{"processes[1].enlistment:", true, func(d *Descriptor) { d.Processes[1].FoundingKey = rival.Processes[1].FoundingKey }},
		{"processes[2].enlistment:", true, func(d *Descriptor) { d.Processes[2].Role = Node }},
		{"processes[3].enlistment:", true, func(d *Descriptor) { d.Processes = append(d.Processes, rival.Processes[0]) }},
		{"signature:", false, func(d *Descriptor) { d.Commitment[0]++ }},
		{"operator:", true, func(d *Descriptor) { d.Operator = "a\x1b[2K" }},
		{"version:", true, func(d *Descriptor) { d.Version++ }},
	} {
		f, _ := operator(t, "a")
		d, key, err := f.load()
		check(t, err)
		if c.forge(d); c.resign {
			d.Signature = key.Sign(d.digest())
		}
		check(t, os.WriteFile(f.DescriptorPath(), config.JSON(d), 0o644))
		_, err = LoadDescriptor(f.DescriptorPath())
		refused(t, err, c.says)
	}
}

func TestKeysArePrivateAndStay(t *testing.T) {
	f, before := operator(t, "a")
	_, err := f.Init("a")
	refused(t, err, "never overwritten")
	for says, s := range map[string]Settings{
		`name: "a0" is taken`: {Name: "a0", Address: "a:1"},
		`name: is "../x"`:     {Name: "../x", Address: "a:1"},
		"address:":            {Name: "x", Address: "0.0.0.0:1"},
		"monitor:":            {Name: "x", Address: "a:1", Monitor: "7401"},
	} {
		_, err := f.Add(Node, s)
		refused(t, err, says)
	}
	settings, err := config.LoadNode(f.ConfigPath("a0"))
	check(t, err)
	file, _, err := keyring.ReadKeyFile(disk.OS, settings.Key)
	check(t, err)
	if info, _ := os.Stat(settings.Key); info.Mode().Perm() != 0o600 {
		t.Errorf("the key file has the mode %v", info.Mode())
	}
	if file.Key.Public() != before.Processes[0].Key || settings.ID != file.ID {
		t.Error("the node's key changed")
	}
}

func FuzzDescriptor(f *testing.F) {
	_, seed := operator(f, "a")
	f.Add(config.JSON(seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		if d := new(Descriptor); strictjson.Unmarshal(data, d) == nil {
			d.Check()
		}
	})
}
