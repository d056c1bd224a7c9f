//go:build !purego

#include "textflag.h"
#include "ifma_amd64.h"

// The accumulator is a quad: one point, with X, Y, Z and T in lanes 0 to 3, so that each formula of
// point_amd64.h takes two multiplications. Lanes 4 to 7 do the same to a second point, which nobody reads.
#define FROM(a, b, c, d) $(a + 4*b + 16*c + 64*d)
#define LANES(bits, k)   MOVL $(17*bits), AX; KMOVB AX, k

#define EACH_LIMB(do) do(Z0, Z5, BIAS0); do(Z1, Z6, BIAS); do(Z2, Z7, BIAS); do(Z3, Z8, BIAS); do(Z4, Z9, BIAS)

// FINISH takes (H, G, F, E) to the point (EF, GH, FG, EH).
#define LAST_FACTORS(z, other, bias) VPERMQ FROM(2, 0, 1, 0), z, other; VPERMQ FROM(3, 1, 2, 3), z, z
#define FINISH CARRY; EACH_LIMB(LAST_FACTORS); MUL_HELD; CARRY

// DOUBLE_FACTORS gives (X, Y, Z, X) and (X, Y, Z, Y), whose product is (A, B, ZZ, XY).
#define DOUBLE_FACTORS(z, other, bias) VPERMQ FROM(0, 1, 2, 1), z, other; VPERMQ FROM(0, 1, 2, 0), z, z

// DOUBLE_SUMS gives (H, G, F, E) = (B+A, B-A, 2ZZ+A-B, 2XY).
#define DOUBLE_SUMS(z, other, bias) \
	VPERMQ FROM(1, 1, 2, 3), z, other; VPERMQ FROM(0, 0, 0, 0), z, Z10; VPERMQ FROM(0, 0, 1, 0), z, Z11; \
	VPADDQ z, other, K1, other; VPADDQ bias, other, z; VPADDQ Z10, z, K2, z; VPSUBQ Z11, z, K3, z

// func quadDoubleIFMA(p *quad, times int)
TEXT ·quadDoubleIFMA(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ times+8(FP), CX
	CONSTANTS
	LANES(13, K1); LANES(4, K2); LANES(6, K3)
	LOAD(0(DI))

again:
	EACH_LIMB(DOUBLE_FACTORS); MUL_HELD; EACH_LIMB(DOUBLE_SUMS); FINISH
	DECQ CX
	JG   again
	STORE(0(DI))
	VZEROUPPER
	RET

// ADD_FACTOR gives (Y-X, Y+X, Z, T), whose product with the addend is (A, B, D, C).
#define ADD_FACTOR(z, other, bias) \
	VPERMQ FROM(1, 0, 0, 0), z, other; VPADDQ bias, other, other; VPSUBQ z, other, K1, z; VPADDQ z, other, K2, z

// ADD_SUMS gives (H, G, F, E) = (B+A, D+C, D-C, B-A).
#define ADD_SUMS(z, other, bias) \
	VPERMQ FROM(1, 2, 2, 1), z, other; VPERMQ FROM(0, 3, 3, 0), z, Z10; VPADDQ bias, other, other; \
	VPADDQ Z10, other, z; VPSUBQ Z10, other, K3, z

// func quadAddIFMA(p *quad, q *quadAddend)
TEXT ·quadAddIFMA(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ q+8(FP), SI
	CONSTANTS
	LANES(1, K1); LANES(2, K2); LANES(12, K3)
	LOAD(0(DI)); EACH_LIMB(ADD_FACTOR); CARRY; MUL(0(SI)); EACH_LIMB(ADD_SUMS); FINISH; STORE(0(DI))
	VZEROUPPER
	RET

// ENTRY reads an entry whether or not it is wanted. AX borrows at the wanted one alone.
#define ENTRY(i) \
	SUBQ $1, AX; SBBQ BX, BX; VPBROADCASTQ BX, Z20; KEEP((320*i)(SI), Z0, Z1, Z2, Z3, Z4)

#define SWAP_HALVES(z, other, bias) VSHUFI64X2 $0x4e, z, z, K1, z

// func quadPickIFMA(out *quadAddend, table *[8]quadAddend, d digit)
TEXT ·quadPickIFMA(SB), NOSPLIT, $0-18
	MOVQ    out+0(FP), DI
	MOVQ    table+8(FP), SI
	MOVBQZX d_index+16(FP), AX
	KMOVB   d_negative+17(FP), K1
	CLEAR(Z0, Z1, Z2, Z3, Z4)
	ENTRY(0); ENTRY(1); ENTRY(2); ENTRY(3); ENTRY(4); ENTRY(5); ENTRY(6); ENTRY(7)
	EACH_LIMB(SWAP_HALVES)
	STORE(0(DI))
	VZEROUPPER
	RET
