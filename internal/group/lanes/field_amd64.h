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

// A product is built in ten columns, Z10-Z19. The multiplier cuts each partial
// product at bit 52, so a high half counts twice in the next column.
#define LO VPMADD52LUQ
#define HI VPMADD52HUQ

#define CLEAR_COLUMNS CLEAR(Z10, Z11, Z12, Z13, Z14); CLEAR(Z15, Z16, Z17, Z18, Z19)

#define DOUBLE_COLUMNS_2_TO_8 \
	VPADDQ Z12, Z12, Z12; VPADDQ Z13, Z13, Z13; VPADDQ Z14, Z14, Z14; VPADDQ Z15, Z15, Z15; \
	VPADDQ Z16, Z16, Z16; VPADDQ Z17, Z17, Z17; VPADDQ Z18, Z18, Z18

#define DOUBLE_COLUMNS VPADDQ Z11, Z11, Z11; DOUBLE_COLUMNS_2_TO_8; VPADDQ Z19, Z19, Z19

// WRAP sets out to low + 19·high. The largest is 1 + 19·14 halves, below 2^61.
#define WRAP(low, high, out) \
	VPSLLQ $4, high, out; VPADDQ high, low, low; VPADDQ high, high, high; \
	VPADDQ low, out, out; VPADDQ high, out, out

#define WRAP_COLUMNS \
	WRAP(Z14, Z19, Z4); WRAP(Z10, Z15, Z0); WRAP(Z11, Z16, Z1); WRAP(Z12, Z17, Z2); WRAP(Z13, Z18, Z3)

#define ROW(half, b, c0, c1, c2, c3, c4) \
	half b, Z0, c0; half b, Z1, c1; half b, Z2, c2; half b, Z3, c3; half b, Z4, c4

#define MUL(m) \
	READ(m, Z5, Z6, Z7, Z8, Z9); \
	CLEAR_COLUMNS; \
	ROW(HI, Z5, Z11, Z12, Z13, Z14, Z15); \
	ROW(HI, Z6, Z12, Z13, Z14, Z15, Z16); \
	ROW(HI, Z7, Z13, Z14, Z15, Z16, Z17); \
	ROW(HI, Z8, Z14, Z15, Z16, Z17, Z18); \
	ROW(HI, Z9, Z15, Z16, Z17, Z18, Z19); \
	DOUBLE_COLUMNS; \
	ROW(LO, Z5, Z10, Z11, Z12, Z13, Z14); \
	ROW(LO, Z6, Z11, Z12, Z13, Z14, Z15); \
	ROW(LO, Z7, Z12, Z13, Z14, Z15, Z16); \
	ROW(LO, Z8, Z13, Z14, Z15, Z16, Z17); \
	ROW(LO, Z9, Z14, Z15, Z16, Z17, Z18); \
	WRAP_COLUMNS

// CROSS is the ten products of two different limbs, DIAGONAL the five squares.
#define CROSS(half, c1, c2, c3, c4, c5, c6, c7) \
	half Z0, Z3, c3; half Z0, Z4, c4; half Z1, Z4, c5; half Z0, Z1, c1; half Z0, Z2, c2; \
	half Z1, Z2, c3; half Z1, Z3, c4; half Z2, Z3, c5; half Z2, Z4, c6; half Z3, Z4, c7

#define DIAGONAL(half, c0, c2, c4, c6, c8) \
	half Z0, Z0, c0; half Z1, Z1, c2; half Z2, Z2, c4; half Z3, Z3, c6; half Z4, Z4, c8

// SQUARE adds the terms that count four times, then twice, then once.
#define SQUARE \
	CLEAR_COLUMNS; \
	CROSS(HI, Z12, Z13, Z14, Z15, Z16, Z17, Z18); \
	DOUBLE_COLUMNS_2_TO_8; \
	DIAGONAL(HI, Z11, Z13, Z15, Z17, Z19); \
	CROSS(LO, Z11, Z12, Z13, Z14, Z15, Z16, Z17); \
	DOUBLE_COLUMNS; \
	DIAGONAL(LO, Z10, Z12, Z14, Z16, Z18); \
	WRAP_COLUMNS
