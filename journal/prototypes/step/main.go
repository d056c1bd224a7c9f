// Command step measures a recursive proof that a quorum of each committee since genesis named the next (bug 95).
// It makes a real setup, proves two handovers, the second on top of the first, and verifies both.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"math/big"
	"reflect"
	"syscall"
	"time"

	"github.com/consensys/gnark-crypto/ecc"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
	hostmimc "github.com/consensys/gnark-crypto/ecc/bn254/fr/mimc"
	hosteddsa "github.com/consensys/gnark-crypto/ecc/bn254/twistededwards/eddsa"
	curves "github.com/consensys/gnark-crypto/ecc/twistededwards"
	"github.com/consensys/gnark/backend/groth16"
	"github.com/consensys/gnark/backend/witness"
	"github.com/consensys/gnark/constraint"
	"github.com/consensys/gnark/frontend"
	"github.com/consensys/gnark/frontend/cs/r1cs"
	"github.com/consensys/gnark/logger"
	bn "github.com/consensys/gnark/std/algebra/emulated/sw_bn254"
	"github.com/consensys/gnark/std/algebra/native/twistededwards"
	"github.com/consensys/gnark/std/hash/mimc"
	"github.com/consensys/gnark/std/math/emulated"
	recursion "github.com/consensys/gnark/std/recursion/groth16"
	"github.com/consensys/gnark/std/selector"
	"github.com/consensys/gnark/std/signature/eddsa"
)

const seats, quorum = 64, 43

var field = ecc.BN254.ScalarField()

type (
	innerKey   = recursion.VerifyingKey[bn.G1Affine, bn.G2Affine, bn.GTEl]
	innerProof = recursion.Proof[bn.G1Affine, bn.G2Affine]
)

// A seal shows that a quorum of Keys, the committee of Epoch, signed Next.
type seal struct {
	Genesis, Epoch, Next frontend.Variable
	Keys                 [seats]eddsa.PublicKey
	Signers              [quorum]frontend.Variable
	Signatures           [quorum]eddsa.Signature
}

func (s *seal) Define(api frontend.API) error {
	curve := must(twistededwards.NewEdCurve(api, curves.BN254))
	xs, ys := s.coordinates()
	message := hash(api, s.Genesis, s.Epoch, s.Next)
	for k, seat := range s.Signers {
		if k > 0 {
			api.ToBinary(api.Sub(seat, s.Signers[k-1], 1), 6) // The seats rise, so none signs twice.
		}
		key := eddsa.PublicKey{A: twistededwards.Point{X: selector.Mux(api, seat, xs...), Y: selector.Mux(api, seat, ys...)}}
		h := must(mimc.NewMiMC(api))
		if err := eddsa.Verify(curve, s.Signatures[k], message, key, &h); err != nil {
			return err
		}
	}
	return nil
}

func (s *seal) coordinates() (xs, ys []frontend.Variable) {
	for _, key := range s.Keys {
		xs, ys = append(xs, key.A.X), append(ys, key.A.Y)
	}
	return xs, ys
}

// A step proves Claim = H(genesis, the hash of its own verifying key, epoch + 1, the next committee).
// The founders' step verifies a proof that means nothing, since a circuit cannot branch.
type step struct {
	Claim   frontend.Variable `gnark:",public"`
	KeyHash frontend.Variable
	Seal    seal
	Key     innerKey
	Proof   innerProof
	Before  recursion.Witness[bn.ScalarField]
}

func (s *step) Define(api frontend.API) error {
	if err := s.Seal.Define(api); err != nil {
		return err
	}
	xs, ys := s.Seal.coordinates()
	sitting := hash(api, append(xs, ys...)...)
	scalars := must(emulated.NewField[bn.ScalarField](api))
	before := api.FromBinary(scalars.ToBitsCanonical(&s.Before.Public[0])...)
	founding := api.IsZero(s.Seal.Epoch)
	later := api.Sub(1, founding)
	api.AssertIsEqual(api.Mul(founding, api.Sub(sitting, s.Seal.Genesis)), 0)
	api.AssertIsEqual(api.Mul(later, api.Sub(s.KeyHash, hash(api, limbs(reflect.ValueOf(s.Key))...))), 0)
	api.AssertIsEqual(api.Mul(later, api.Sub(before, hash(api, s.Seal.Genesis, s.KeyHash, s.Seal.Epoch, sitting))), 0)
	api.AssertIsEqual(s.Claim, hash(api, s.Seal.Genesis, s.KeyHash, api.Add(s.Seal.Epoch, 1), s.Seal.Next))
	verifier := must(recursion.NewVerifier[bn.ScalarField, bn.G1Affine, bn.G2Affine, bn.GTEl](api))
	return verifier.AssertProof(s.Key, s.Proof, s.Before, recursion.WithSubgroupCheck())
}

// A filler has the shape of a step's proof: one public input and one commitment.
type filler struct {
	Claim frontend.Variable `gnark:",public"`
	Root  frontend.Variable
}

func (f *filler) Define(api frontend.API) error {
	api.AssertIsDifferent(must(api.(frontend.Committer).Commit(f.Root)), 0)
	api.AssertIsEqual(f.Claim, api.Mul(f.Root, f.Root))
	return nil
}

func hash(api frontend.API, parts ...frontend.Variable) frontend.Variable {
	h := must(mimc.NewMiMC(api))
	h.Write(parts...)
	return h.Sum()
}

// limbs lists the limbs of every emulated number in v.
func limbs(v reflect.Value) (all []frontend.Variable) {
	switch v.Kind() {
	case reflect.Struct:
		if e, ok := v.Interface().(emulated.Element[emulated.BN254Fp]); ok {
			e.Initialize(field)
			return e.Limbs
		}
		for i := range v.NumField() {
			if v.Type().Field(i).IsExported() {
				all = append(all, limbs(v.Field(i))...)
			}
		}
	case reflect.Slice:
		for i := range v.Len() {
			all = append(all, limbs(v.Index(i))...)
		}
	}
	return all
}

func hostHash(parts ...frontend.Variable) *big.Int {
	h := hostmimc.NewMiMC()
	for _, part := range parts {
		b := must(new(fr.Element).SetInterface(part)).Bytes()
		must(h.Write(b[:]))
	}
	return new(big.Int).SetBytes(h.Sum(nil))
}

type committee struct {
	keys [seats]*hosteddsa.PrivateKey
	hash *big.Int
}

func newCommittee() (c committee) {
	var xs, ys []frontend.Variable
	for i := range c.keys {
		c.keys[i] = must(hosteddsa.GenerateKey(rand.Reader))
		xs, ys = append(xs, c.keys[i].PublicKey.A.X), append(ys, c.keys[i].PublicKey.A.Y)
	}
	c.hash = hostHash(append(xs, ys...)...)
	return c
}

func (c committee) seal(genesis *big.Int, epoch int, next *big.Int) seal {
	s := seal{Genesis: genesis, Epoch: epoch, Next: next}
	message := hostHash(genesis, epoch, next).FillBytes(make([]byte, 32))
	for i, key := range c.keys {
		s.Keys[i].Assign(curves.BN254, key.PublicKey.Bytes())
	}
	for k := range quorum {
		s.Signers[k] = k * seats / quorum
		s.Signatures[k].Assign(curves.BN254, must(c.keys[k*seats/quorum].Sign(message, hostmimc.NewMiMC())))
	}
	return s
}

type proven struct {
	key    groth16.VerifyingKey
	proof  groth16.Proof
	public witness.Witness
}

func prove(system constraint.ConstraintSystem, pk groth16.ProvingKey, vk groth16.VerifyingKey, values frontend.Circuit) proven {
	w := must(frontend.NewWitness(values, field))
	return proven{vk, must(groth16.Prove(system, pk, w, recursion.GetNativeProverOptions(field, field))), must(w.Public())}
}

func assign(s seal, keyHash *big.Int, before proven) *step {
	return &step{
		Claim:   hostHash(s.Genesis, keyHash, s.Epoch.(int)+1, s.Next),
		KeyHash: keyHash,
		Seal:    s,
		Key:     must(recursion.ValueOfVerifyingKey[bn.G1Affine, bn.G2Affine, bn.GTEl](before.key)),
		Proof:   must(recursion.ValueOfProof[bn.G1Affine, bn.G2Affine](before.proof)),
		Before:  must(recursion.ValueOfWitness[bn.ScalarField](before.public)),
	}
}

func main() {
	dry := flag.Bool("dry", false, "count the constraints and solve the founders' step, with no setup")
	flag.Parse()
	logger.Disable()
	small := must(frontend.Compile(field, r1cs.NewBuilder, &filler{}))
	pk, vk, err := groth16.Setup(small)
	check(err)
	last := prove(small, pk, vk, &filler{Claim: 9, Root: 3})
	fmt.Println("constraints of the seal alone:", must(frontend.Compile(field, r1cs.NewBuilder, &seal{})).GetNbConstraints())
	system := must(frontend.Compile(field, r1cs.NewBuilder, &step{
		Key:    recursion.PlaceholderVerifyingKey[bn.G1Affine, bn.G2Affine, bn.GTEl](small),
		Proof:  recursion.PlaceholderProof[bn.G1Affine, bn.G2Affine](small),
		Before: recursion.PlaceholderWitness[bn.ScalarField](small),
	}))
	fmt.Println("constraints of a step:", system.GetNbConstraints())
	solve := func(s *step) error { return system.IsSolved(must(frontend.NewWitness(s, field))) }
	committees := []committee{newCommittee(), newCommittee(), newCommittee()}
	genesis := committees[0].hash
	if *dry {
		s := assign(committees[0].seal(genesis, 0, committees[1].hash), big.NewInt(1), last)
		fmt.Println("limbs of a key:", len(limbs(reflect.ValueOf(s.Key))), "hash:", hostHash(limbs(reflect.ValueOf(s.Key))...), "solved:", solve(s))
		return
	}

	timed("setup", func() { pk, vk, err = groth16.Setup(system) })
	check(err)
	fmt.Println("bytes of the proving key:", must(pk.WriteRawTo(io.Discard)), "and of the verifying key:", must(vk.WriteTo(io.Discard)))
	keyHash := hostHash(limbs(reflect.ValueOf(must(recursion.ValueOfVerifyingKey[bn.G1Affine, bn.G2Affine, bn.GTEl](vk))))...)
	var first proven
	for epoch := range 2 {
		values := assign(committees[epoch].seal(genesis, epoch, committees[epoch+1].hash), keyHash, last)
		timed("prove", func() { last = prove(system, pk, vk, values) })
		timed("verify", func() {
			check(groth16.Verify(last.proof, vk, last.public, recursion.GetNativeVerifierOptions(field, field)))
		})
		fmt.Println("bytes of the proof:", must(last.proof.WriteTo(io.Discard)))
		if epoch == 0 {
			first = last
		}
	}

	refused := func(s seal) bool {
		_, err := groth16.Prove(system, pk, must(frontend.NewWitness(assign(s, keyHash, first), field)), recursion.GetNativeProverOptions(field, field))
		return err != nil
	}
	thief := newCommittee()
	fmt.Println("a stranger's committee is refused:", refused(thief.seal(genesis, 1, thief.hash)))
	short := committees[1].seal(genesis, 1, thief.hash)
	short.Signers[1], short.Signatures[1] = short.Signers[0], short.Signatures[0]
	fmt.Println("42 signers are refused:", refused(short))
}

func timed(name string, f func()) {
	var before, after syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	start := time.Now()
	f()
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	cpu := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	fmt.Printf("%s: %v, CPU %v, peak memory so far %d MiB\n", name, time.Since(start), cpu, after.Maxrss>>10)
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
