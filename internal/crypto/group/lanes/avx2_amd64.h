// The macros of ifma_amd64.h for AVX2, with the same bounds on limbs. The
// accumulator is Y0-Y4, and holds four lanes: half of an element in memory.
//
// Y5-Y13 are scratch, and so are 480 bytes at R8. CONSTANTS sets the rest.

#define LOW26    Y14
#define NINETEEN Y15
#define LOW51    ·narrowConstants+0(SB)
#define BIAS0    ·narrowConstants+32(SB)
#define BIAS     ·narrowConstants+64(SB)
#define LANEBITS ·narrowConstants+96(SB)

#define CONSTANTS \
	VPBROADCASTQ ·constants+0(SB), LOW26; VPSRLQ $25, LOW26, LOW26; \
	VPBROADCASTQ ·constants+8(SB), NINETEEN

#define LOAD(m) \
	VMOVDQU 0+m, Y0; VMOVDQU 64+m, Y1; VMOVDQU 128+m, Y2; VMOVDQU 192+m, Y3; VMOVDQU 256+m, Y4

#define STORE(m) \
	VMOVDQU Y0, 0+m; VMOVDQU Y1, 64+m; VMOVDQU Y2, 128+m; VMOVDQU Y3, 192+m; VMOVDQU Y4, 256+m

#define LIMBWISE(op, a, b, c, d, e) \
	op a, Y0, Y0; op b, Y1, Y1; op c, Y2, Y2; op d, Y3, Y3; op e, Y4, Y4

#define ADD(m) LIMBWISE(VPADDQ, 0+m, 64+m, 128+m, 192+m, 256+m)
#define TWICE  LIMBWISE(VPADDQ, Y0, Y1, Y2, Y3, Y4)

#define SUB(m) \
	LIMBWISE(VPADDQ, BIAS0, BIAS, BIAS, BIAS, BIAS); \
	LIMBWISE(VPSUBQ, 0+m, 64+m, 128+m, 192+m, 256+m)

#define CARRY \
	VPSRLQ $51, Y4, Y9; VPSRLQ $51, Y0, Y5; VPSRLQ $51, Y1, Y6; VPSRLQ $51, Y2, Y7; VPSRLQ $51, Y3, Y8; \
	VMOVDQU LOW51, Y10; VPMULUDQ NINETEEN, Y9, Y9; \
	LIMBWISE(VPAND, Y10, Y10, Y10, Y10, Y10); \
	LIMBWISE(VPADDQ, Y9, Y5, Y6, Y7, Y8)

// The multiplier takes 32 bits, so a limb is cut into two halves of 26. That makes
// an element L + 2^26·H, and by Karatsuba's trick a product is three products of
// five limbs by five: of the Ls, of the sums, and of the Hs. Each takes one
// operand in Y5-Y9, wraps around by 19, and leaves its columns in the accumulator.
#define HIGH(i)   (32*i)(R8)
#define LOWS(i)   (160+32*i)(R8)
#define MIDDLE(i) (320+32*i)(R8)

#define EACH_LIMB(step) step(0, Y0, Y5); step(1, Y1, Y6); step(2, Y2, Y7); step(3, Y3, Y8); step(4, Y4, Y9)

#define TO_LOWS(i, c, a)  VPAND LOW26, c, a; VPSRLQ $26, c, c; VMOVDQU c, HIGH(i)
#define TO_SUMS(i, c, a)  VMOVDQU c, LOWS(i); VPADDQ HIGH(i), a, a
#define TO_HIGHS(i, c, a) VPSUBQ LOWS(i), c, c; VMOVDQU c, MIDDLE(i); VMOVDQU HIGH(i), a

// MERGE puts lows + 2^26·middle + 2^52·highs in c, but for what belongs to the next
// limb, which it puts in a.
#define MERGE(i, c, a) \
	VMOVDQU MIDDLE(i), Y11; VPSUBQ c, Y11, Y11; \
	VPADDQ c, c, a; VPSRLQ $25, Y11, Y12; VPADDQ Y12, a, a; \
	VPSLLQ $26, Y11, c; VPAND Y10, c, c; VPADDQ LOWS(i), c, c

#define FINISH \
	VMOVDQU LOW51, Y10; \
	EACH_LIMB(MERGE); \
	VPSLLQ $4, Y9, Y10; VPADDQ Y9, Y0, Y0; VPADDQ Y9, Y9, Y9; VPADDQ Y10, Y9, Y9; \
	LIMBWISE(VPADDQ, Y9, Y5, Y6, Y7, Y8)

#define TERM(a, b, c) VPMULUDQ a, b, Y13; VPADDQ Y13, c, c

// These put a half of a limb in Y10.
#define LOW_OF(m)  VPAND m, LOW26, Y10
#define HIGH_OF(m) VMOVDQU m, Y10; VPSRLQ $26, Y10, Y10
#define SUM_OF(m)  VMOVDQU m, Y12; VPSRLQ $26, Y12, Y10; VPAND LOW26, Y12, Y12; VPADDQ Y12, Y10, Y10

#define ROW(b0, b1, b2, b3, b4, c0, c1, c2, c3, c4) \
	VPMULUDQ NINETEEN, Y10, Y11; \
	TERM(Y5, b0, c0); TERM(Y6, b1, c1); TERM(Y7, b2, c2); TERM(Y8, b3, c3); TERM(Y9, b4, c4)

#define PRODUCT(half, m) \
	half(0+m); VPMULUDQ Y5, Y10, Y0; VPMULUDQ Y6, Y10, Y1; VPMULUDQ Y7, Y10, Y2; VPMULUDQ Y8, Y10, Y3; VPMULUDQ Y9, Y10, Y4; \
	half(64+m); ROW(Y10, Y10, Y10, Y10, Y11, Y1, Y2, Y3, Y4, Y0); \
	half(128+m); ROW(Y10, Y10, Y10, Y11, Y11, Y2, Y3, Y4, Y0, Y1); \
	half(192+m); ROW(Y10, Y10, Y11, Y11, Y11, Y3, Y4, Y0, Y1, Y2); \
	half(256+m); ROW(Y10, Y11, Y11, Y11, Y11, Y4, Y0, Y1, Y2, Y3)

#define MUL(m) \
	EACH_LIMB(TO_LOWS); PRODUCT(LOW_OF, m); \
	EACH_LIMB(TO_SUMS); PRODUCT(SUM_OF, m); \
	EACH_LIMB(TO_HIGHS); PRODUCT(HIGH_OF, m); \
	FINISH

// Y10 and Y11 are 19 times the last two limbs, and Y12 is twice each limb in turn.
#define SELF_PRODUCT \
	VPMULUDQ NINETEEN, Y8, Y10; VPMULUDQ NINETEEN, Y9, Y11; \
	VPADDQ Y5, Y5, Y12; VPMULUDQ Y5, Y5, Y0; \
	VPMULUDQ Y12, Y6, Y1; VPMULUDQ Y12, Y7, Y2; VPMULUDQ Y12, Y8, Y3; VPMULUDQ Y12, Y9, Y4; \
	VPADDQ Y6, Y6, Y12; TERM(Y6, Y6, Y2); TERM(Y12, Y7, Y3); TERM(Y12, Y8, Y4); TERM(Y12, Y11, Y0); \
	VPADDQ Y7, Y7, Y12; TERM(Y7, Y7, Y4); TERM(Y12, Y10, Y0); TERM(Y12, Y11, Y1); \
	VPADDQ Y8, Y8, Y12; TERM(Y8, Y10, Y1); TERM(Y12, Y11, Y2); \
	TERM(Y9, Y11, Y3)

#define SQUARE \
	EACH_LIMB(TO_LOWS); SELF_PRODUCT; \
	EACH_LIMB(TO_SUMS); SELF_PRODUCT; \
	EACH_LIMB(TO_HIGHS); SELF_PRODUCT; \
	FINISH
