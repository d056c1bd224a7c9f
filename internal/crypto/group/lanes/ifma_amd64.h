// Arithmetic modulo p = 2^255 - 19 on an accumulator, Z0-Z4: five limbs of weight
// 2^51, eight lanes to a register. An operand m is such an element in memory.
//
// The multiplier reads only 52 bits of a limb, so its inputs must be "tight"
// (below 2^52). Products are "loose" (below 2^61). A few of them may be added
// and subtracted before one CARRY, which takes any limbs and makes them tight.
//
// Z5-Z24 are scratch. CONSTANTS sets the rest.

#define LOW51    Z31
#define NINETEEN Z30
#define BIAS0    Z29 // lowest limb of 2^11·p
#define BIAS     Z28 // its other limbs

#define CONSTANTS \
	VPBROADCASTQ ·constants+0(SB), LOW51; \
	VPBROADCASTQ ·constants+8(SB), NINETEEN; \
	VPBROADCASTQ ·constants+16(SB), BIAS0; \
	VPBROADCASTQ ·constants+24(SB), BIAS

#define READ(m, a, b, c, d, e) \
	VMOVDQU64 0+m, a; VMOVDQU64 64+m, b; VMOVDQU64 128+m, c; VMOVDQU64 192+m, d; VMOVDQU64 256+m, e

#define WRITE(m, a, b, c, d, e) \
	VMOVDQU64 a, 0+m; VMOVDQU64 b, 64+m; VMOVDQU64 c, 128+m; VMOVDQU64 d, 192+m; VMOVDQU64 e, 256+m

#define LOAD(m)  READ(m, Z0, Z1, Z2, Z3, Z4)
#define STORE(m) WRITE(m, Z0, Z1, Z2, Z3, Z4)

#define CLEAR(a, b, c, d, e) \
	VPXORQ a, a, a; VPXORQ b, b, b; VPXORQ c, c, c; VPXORQ d, d, d; VPXORQ e, e, e

// KEEP ors in m & Z20. A masked load would do, but might skip the cache line.
#define KEEP(m, a, b, c, d, e) \
	VPTERNLOGQ $0xf8, 0+m, Z20, a; VPTERNLOGQ $0xf8, 64+m, Z20, b; VPTERNLOGQ $0xf8, 128+m, Z20, c; \
	VPTERNLOGQ $0xf8, 192+m, Z20, d; VPTERNLOGQ $0xf8, 256+m, Z20, e

#define LIMBWISE(op, a, b, c, d, e) \
	op a, Z0, Z0; op b, Z1, Z1; op c, Z2, Z2; op d, Z3, Z3; op e, Z4, Z4

#define ADD(m) LIMBWISE(VPADDQ, 0+m, 64+m, 128+m, 192+m, 256+m)
#define TWICE  LIMBWISE(VPADDQ, Z0, Z1, Z2, Z3, Z4)

// SUB first adds a multiple of p, about 2^62 a limb, so that none goes negative.
#define SUB(m) \
	LIMBWISE(VPADDQ, BIAS0, BIAS, BIAS, BIAS, BIAS); \
	LIMBWISE(VPSUBQ, 0+m, 64+m, 128+m, 192+m, 256+m)

// CARRY moves all five carries at once, which leaves limbs below 2^51 + 2^18.
#define CARRY \
	VPSRLQ $51, Z4, Z9; VPSRLQ $51, Z0, Z5; VPSRLQ $51, Z1, Z6; VPSRLQ $51, Z2, Z7; VPSRLQ $51, Z3, Z8; \
	LIMBWISE(VPANDQ, LOW51, LOW51, LOW51, LOW51, LOW51); \
	VPMADD52LUQ NINETEEN, Z9, Z0; \
	VPADDQ Z5, Z1, Z1; VPADDQ Z6, Z2, Z2; VPADDQ Z7, Z3, Z3; VPADDQ Z8, Z4, Z4

// A product has ten columns. The multiplier cuts each partial product at bit 52,
// so its high half counts twice in the next column: a column is summed as high
// halves, doubled, and then given its low halves.
//
// Columns 5-9 (Z15-Z19) come first, because each wraps around to the column five
// below it (Z10-Z14) 19 times over. Starting that one from 9 times the upper one
// lets its doubling do most of the work. The largest sum is 1 + 19·14 halves.
#define LO VPMADD52LUQ
#define HI VPMADD52HUQ

#define DOUBLE(c) VPADDQ c, c, c
#define DOUBLE_UPPER DOUBLE(Z15); DOUBLE(Z16); DOUBLE(Z17); DOUBLE(Z18); DOUBLE(Z19)
#define DOUBLE_LOWER DOUBLE(Z10); DOUBLE(Z11); DOUBLE(Z12); DOUBLE(Z13); DOUBLE(Z14)

#define SHIFT_UPPER(by) \
	VPSLLQ by, Z15, Z10; VPSLLQ by, Z16, Z11; VPSLLQ by, Z17, Z12; VPSLLQ by, Z18, Z13; VPSLLQ by, Z19, Z14

#define ADD_UPPER(a, b, c, d, e) \
	VPADDQ Z15, Z10, a; VPADDQ Z16, Z11, b; VPADDQ Z17, Z12, c; VPADDQ Z18, Z13, d; VPADDQ Z19, Z14, e

// WEIGHTn adds one half of each product of limbs i and j with i + j = n.
#define WEIGHT0(half, c) half Z5, Z0, c
#define WEIGHT1(half, c) half Z5, Z1, c; half Z6, Z0, c
#define WEIGHT2(half, c) half Z5, Z2, c; half Z6, Z1, c; half Z7, Z0, c
#define WEIGHT3(half, c) half Z5, Z3, c; half Z6, Z2, c; half Z7, Z1, c; half Z8, Z0, c
#define WEIGHT4(half, c) half Z5, Z4, c; half Z6, Z3, c; half Z7, Z2, c; half Z8, Z1, c; half Z9, Z0, c
#define WEIGHT5(half, c) half Z6, Z4, c; half Z7, Z3, c; half Z8, Z2, c; half Z9, Z1, c
#define WEIGHT6(half, c) half Z7, Z4, c; half Z8, Z3, c; half Z9, Z2, c
#define WEIGHT7(half, c) half Z8, Z4, c; half Z9, Z3, c
#define WEIGHT8(half, c) half Z9, Z4, c

#define MUL(m) READ(m, Z5, Z6, Z7, Z8, Z9); MUL_HELD

// MUL_HELD multiplies by Z5-Z9.
#define MUL_HELD \
	CLEAR(Z15, Z16, Z17, Z18, Z19); \
	WEIGHT4(HI, Z15); WEIGHT5(HI, Z16); WEIGHT6(HI, Z17); WEIGHT7(HI, Z18); WEIGHT8(HI, Z19); \
	DOUBLE_UPPER; \
	WEIGHT5(LO, Z15); WEIGHT6(LO, Z16); WEIGHT7(LO, Z17); WEIGHT8(LO, Z18); \
	SHIFT_UPPER($3); ADD_UPPER(Z10, Z11, Z12, Z13, Z14); \
	WEIGHT3(HI, Z14); WEIGHT2(HI, Z13); WEIGHT1(HI, Z12); WEIGHT0(HI, Z11); \
	DOUBLE_LOWER; \
	WEIGHT4(LO, Z14); WEIGHT3(LO, Z13); WEIGHT2(LO, Z12); WEIGHT1(LO, Z11); WEIGHT0(LO, Z10); \
	ADD_UPPER(Z0, Z1, Z2, Z3, Z4)

// In a square, a product of two different limbs counts twice more. So a column
// takes the terms that count four times, then twice, then once.
#define SQUARE \
	CLEAR(Z15, Z16, Z17, Z18, Z19); \
	HI Z0, Z4, Z15; HI Z1, Z4, Z16; HI Z2, Z4, Z17; HI Z3, Z4, Z18; HI Z1, Z3, Z15; HI Z2, Z3, Z16; \
	DOUBLE(Z15); DOUBLE(Z16); DOUBLE(Z17); DOUBLE(Z18); \
	HI Z2, Z2, Z15; HI Z3, Z3, Z17; HI Z4, Z4, Z19; \
	LO Z1, Z4, Z15; LO Z2, Z4, Z16; LO Z3, Z4, Z17; LO Z2, Z3, Z15; \
	DOUBLE_UPPER; \
	LO Z3, Z3, Z16; LO Z4, Z4, Z18; \
	VPSLLQ $2, Z19, Z14; VPSLLQ $2, Z18, Z13; VPSLLQ $2, Z17, Z12; VPSLLQ $3, Z16, Z11; VPSLLQ $3, Z15, Z10; \
	HI Z0, Z3, Z14; HI Z0, Z2, Z13; HI Z0, Z1, Z12; HI Z1, Z2, Z14; \
	DOUBLE(Z14); DOUBLE(Z13); DOUBLE(Z12); ADD_UPPER(Z10, Z11, Z12, Z13, Z14); \
	HI Z1, Z1, Z13; HI Z0, Z0, Z11; \
	LO Z0, Z4, Z14; LO Z0, Z3, Z13; LO Z0, Z2, Z12; LO Z0, Z1, Z11; LO Z1, Z3, Z14; LO Z1, Z2, Z13; \
	DOUBLE_LOWER; \
	LO Z2, Z2, Z14; LO Z1, Z1, Z12; LO Z0, Z0, Z10; \
	ADD_UPPER(Z0, Z1, Z2, Z3, Z4)
