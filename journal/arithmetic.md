# Checking the arithmetic from outside

`group/lanes` and `digest` hold hand-written assembly, and every node must reach the same verdict on any input that a liar can craft, whichever
path its processor takes. Their tests compared the assembly with our own slow path, mostly on random input.

An independent review of 55a26c1 compared all paths with outside references and found no error. It then planted 13 bugs, and **our tests missed 7**.
Nothing said when a processor had left AVX-512 untested, either. The inputs, the planted bugs and the method of the proof below are that review's.

## What runs now

| Code | Reference |
|---|---|
| Decoding, products and sums in `group`, and Schnorr batches | gtank/ristretto255, and RFC 9496's vectors |
| The field and point kernels | `math/big` and filippo.io/edwards25519, on limbs at the corners and on points that a sender can choose |
| Signatures, alone, in batches and in the lanes | hdevalence/ed25519consensus, on 1,109 published cases and 627 crafted ones |
| Scalars and polynomials | `math/big`, on numbers at the edges of words and limbs |
| SHA-256 in lanes | `crypto/sha256` |
| Erasure coding, on each of the library's six kernels | Lagrange's formula, a byte at a time |
| Addresses in the assembly | Guard pages on either side of each operand |
| Limb bounds and stack frames | A symbolic proof from the assembler's listing, `TestLimbBounds` |

## Planted bugs

`make test-arithmetic-planted` took 18 s on a shared 32-core EPYC with IFMA. It caught all 13, and a fourteenth of our own. A control with no bug passed.

| Bug | Path | Caught by, among the new tests |
|---|---|---|
| A lost carry in reduce | IFMA | `TestReduceNearMultiplesOfThePrimeAndPowersOfTwo`, `TestLimbBounds` and others |
| A limb left out of the comparison with p | AVX2 | `TestReduceNearMultiplesOfThePrimeAndPowersOfTwo` |
| A limb left out of the test for zero | AVX2 | The same |
| No carry before a product | AVX2 | `TestLimbBounds`, `TestProductsMatchTheReference` and others |
| A wrong bias in negation (two bugs) | IFMA, AVX2 | `TestTableSelectionWithEveryMask`, `TestChosenPointsMatchTheReference` |
| A read past a table | IFMA | `TestTableSelectionWithEveryMask`, by a guard page |
| A short stack frame | AVX2 | `TestLimbBounds` alone |
| A read past a message | AVX-512 | `TestAVX512StaysInItsOperands`, by a guard page |
| A 16-bit length in SHA-256's padding | AVX-512 | `TestSumEachMatchesTheStandardLibrary` |
| Encodings need not be canonical | AVX2 | `TestDecodingMatchesTheReference` |
| Points need not be on the curve | AVX2 | `TestDecodeEdwardsMatchesTheReference` |
| 24-bit weights for signatures | AVX2 | `TestWeightsHave128RandomBits` |
| 24-bit weights for Schnorr claims (ours) | Pure Go | `TestSchnorrWeightsHave128RandomBits` |

Short weights give the right verdict on everything but a crafted batch, so no comparison with a reference can see them. The tests look at the weights.

The kernels for [one trade](one-trade.md) brought nine more, and all 23 are caught.

| Bugs | Caught by |
|---|---|
| In scalars: a lost carry, and a word left out of either comparison | `TestScalarsMatchBigNumbers`, `TestOnlyScalarsBelowTheOrderAreDecoded`. No older test of `group` caught the comparisons |
| In polynomials: a lost carry, and a read past the coefficients | `TestHornerBoundsAndFormula`, which proves the kernel's formula too, and a guard page |
| In a single product: no carry, no bias, a wrong lane, and a read past the table | `TestQuadLimbBounds`, which runs four lanes in step, the references, and a guard page |

## Choices

- **The proof is a Go test.** The review's was 184 lines of Python. Keeping it would have added Python to what `make test` needs, and `go test ./...` would
  have left it out. The port is nearly three times as long and takes 0.2 s. With the constant 19 changed to 18, it refuses the field kernels' formulas.
  It assumes the bounds of its inputs, follows one turn of each loop, and leaves out table selection and the Go callers.
- **No vectors are copied.** The curve25519-voi module carries Zcash's, CCTV's, ed25519-speccheck's and Wycheproof's, and `go.sum` pins it, so the test reads them
  there. The price is older editions: the review's newer files had more cases. The published verdicts are not the oracle, since they follow other rules than ZIP-215.
- **Fewer random cases.** The review's checks took 19 s. Each package now takes under 2 s, and still catches every bug, because the edges do the catching.
  `-effort N` in `group` and `-every-size` in `sign` run more.
- **Each path is a separate run,** since the engine is chosen when a process starts. A run must also show that it took the engine it is named for:
  a misspelt `GODEBUG` would otherwise test one path twice.
- **The lab's checker** used `crypto/ed25519`, which refuses signatures that ZIP-215 and the dealers accept, so a liar could raise a false alarm.
  It now uses ed25519consensus, and still shares no verifier with the product.

Not tried: ARM, a real processor without AVX-512, and timing leaks.
