//go:build linux && amd64 && !purego

package lanes

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/sealed/internal/base/testkit/guardtest"
)

// betweenGuardPages runs a test on each path twice, with guard pages on either side of its operands.
func betweenGuardPages(t *testing.T, test func(*testing.T, guardtest.Side, *rand.Rand)) {
	onEachPath(t, func(t *testing.T) {
		rng := rand.New(rand.NewPCG(3, 3))
		test(t, guardtest.Start, rng)
		test(t, guardtest.End, rng)
	})
}

// Other tests check these results. This one fails by crashing.
func TestArithmeticStaysInItsOperands(t *testing.T) {
	betweenGuardPages(t, func(t *testing.T, side guardtest.Side, _ *rand.Rand) {
		out, a, b := guardtest.New[element](t, side), guardtest.New[element](t, side), guardtest.New[element](t, side)
		add(out, a, b)
		sub(out, a, b)
		mul(out, a, b)
		square(out, a, 3)
		reduce(out, a)
		p, q := guardtest.New[point](t, side), guardtest.New[addend](t, side)
		double(p, 2)
		doubleOmitting(p, 2, omitUpper)
		for skip := range omit(8) {
			addPoint(p, q, skip)
		}
		if ifma {
			quadDoubleIFMA((*quad)(out), 2)
			quadAddIFMA((*quad)(out), (*quadAddend)(a))
			steps := guardtest.New[[2]hornerStep](t, side)
			hornerIFMA(guardtest.New[integers](t, side), &steps[0], len(steps), guardtest.New[[width]uint64](t, side))
		}
	})
}

func TestReplaceWithEveryMask(t *testing.T) {
	betweenGuardPages(t, func(t *testing.T, side guardtest.Side, rng *rand.Rand) {
		out, with := guardtest.New[element](t, side), guardtest.New[element](t, side)
		for where := range 1 << width {
			before := corner(rng, 61)
			*out, *with = before, corner(rng, 61)
			replace(out, with, mask(where))
			for lane := range width {
				want := &before
				if where>>lane&1 == 1 {
					want = with
				}
				expect(t, "replace", out, lane, 61, want.number(lane))
			}
		}
	})
}

// expectSigned checks that a lane of got holds a lane of from, negated if the mask says so.
func expectSigned(t *testing.T, name string, got *affine, lane int, from *affine, fromLane int, negative mask) {
	t.Helper()
	sum, diff, twoDT := from.sum.number(fromLane), from.diff.number(fromLane), from.t.number(fromLane)
	if negative>>lane&1 == 1 {
		sum, diff, twoDT = diff, sum, twoDT.Neg(twoDT)
	}
	expect(t, name, &got.sum, lane, 52, sum)
	expect(t, name, &got.diff, lane, 52, diff)
	expect(t, name, &got.t, lane, 52, twoDT)
}

func TestTableSelectionWithEveryMask(t *testing.T) {
	betweenGuardPages(t, func(t *testing.T, side guardtest.Side, rng *rand.Rand) {
		addends, affines := guardtest.New[[8]addend](t, side), guardtest.New[[8]affine](t, side)
		for i := range addends {
			affines[i] = affine{corner(rng, 52), corner(rng, 52), corner(rng, 51)}
			addends[i] = addend{affines[i], corner(rng, 52)}
		}
		got := guardtest.New[addend](t, side)
		for m := 0; m < 1<<width && !t.Failed(); m++ {
			negative, i := mask(m), (m+m/8)%len(addends)
			got.pickAddend(addends, digit{uint8(i), negative})
			for lane := range width {
				expectSigned(t, "pickAddend", &got.affine, lane, &affines[i], lane, negative)
				expect(t, "pickAddend", &got.z, lane, 52, addends[i].z.number(lane))
			}
			*got = addend{}
			got.pickAffine(affines, digit{uint8(i), negative})
			for lane := range width {
				expectSigned(t, "pickAffine", &got.affine, lane, &affines[i], lane, negative)
			}
			for _, from := range []*addend{&addends[0], &addends[len(addends)-1]} {
				spread(got, from, i, negative)
				for lane := range width {
					expectSigned(t, "spread", &got.affine, lane, &from.affine, i, negative)
					expect(t, "spread", &got.z, lane, 52, from.z.number(i))
				}
			}
		}
	})
}

func TestEachLaneChoosesItsOwnEntry(t *testing.T) {
	betweenGuardPages(t, func(t *testing.T, side guardtest.Side, rng *rand.Rand) {
		addends, affines, got := guardtest.New[[8]addend](t, side), guardtest.New[[8]affine](t, side), guardtest.New[[2]addend](t, side)
		for i := range addends {
			affines[i] = affine{corner(rng, 52), corner(rng, 52), corner(rng, 51)}
			addends[i] = addend{affines[i], corner(rng, 52)}
		}
		for negative := 0; negative < 1<<width && !t.Failed(); negative++ {
			var chosen choices
			var entries [width]int
			for lane := range entries {
				entries[lane] = rng.IntN(len(addends))
				chosen.add(lane, digit{uint8(entries[lane]), mask(negative)})
			}
			got[0].chooseAffine(affines, chosen)
			got[1].chooseAddend(addends, chosen)
			for lane, i := range entries {
				expectSigned(t, "chooseAffine", &got[0].affine, lane, &affines[i], lane, mask(negative))
				expectSigned(t, "chooseAddend", &got[1].affine, lane, &affines[i], lane, mask(negative))
				expect(t, "chooseAddend", &got[1].z, lane, 52, addends[i].z.number(lane))
			}
		}
	})
}

func TestEachLaneLooksUpItsOwnEntry(t *testing.T) {
	betweenGuardPages(t, func(t *testing.T, side guardtest.Side, rng *rand.Rand) {
		if !ifma {
			t.Skip("only AVX-512 has wide tables")
		}
		table, got := guardtest.New[[2]affine](t, side), guardtest.New[affine](t, side)
		for half := range table {
			table[half] = affine{corner(rng, 52), corner(rng, 52), corner(rng, 51)}
		}
		for negative := 0; negative < 1<<width && !t.Failed(); negative++ {
			indexes := rng.Uint32()
			lookUpIFMA(got, table, indexes, mask(negative))
			for lane := range width {
				index := 0
				for bit := range 4 {
					index = 2*index + int(indexes>>(8*bit+lane)&1)
				}
				expectSigned(t, "lookUp", got, lane, &table[index/width], index%width, mask(negative))
			}
		}
	})
}

func TestQuadSelectionWithEveryDigit(t *testing.T) {
	betweenGuardPages(t, func(t *testing.T, side guardtest.Side, rng *rand.Rand) {
		if !ifma {
			t.Skip("only AVX-512 has quads")
		}
		table, got := guardtest.New[[8]quadAddend](t, side), guardtest.New[quadAddend](t, side)
		for i := range table {
			table[i] = quadAddend(corner(rng, 52))
		}
		for i := range table {
			for _, swap := range []int{0, width / 2} {
				quadPickIFMA(got, table, digit{uint8(i), allLanesIf(swap > 0)})
				for lane := range width {
					expect(t, "quadPick", (*element)(got), lane, 52, (*element)(&table[i]).number(lane^swap))
				}
			}
		}
	})
}

func TestGatherUndoesScatter(t *testing.T) {
	betweenGuardPages(t, func(t *testing.T, side guardtest.Side, rng *rand.Rand) {
		p, points := guardtest.New[point](t, side), guardtest.New[[width]*Point](t, side)
		for lane := range points {
			points[lane] = guardtest.New[Point](t, side)
		}
		want := point{corner(rng, 61), corner(rng, 61), corner(rng, 61), corner(rng, 61)}
		*p = want
		scatter(p, points)
		for lane, single := range points {
			for c, coordinate := range []*element{&want.x, &want.y, &want.z, &want.t} {
				for i := range coordinate {
					if single[c][i] != coordinate[i][lane] {
						t.Fatalf("scatter: limb %d of coordinate %d is wrong in lane %d", i, c, lane)
					}
				}
			}
		}
		*p = point{}
		gather(p, points)
		if *p != want {
			t.Error("gather gives another point")
		}
	})
}
