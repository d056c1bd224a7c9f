//go:build !purego

#include "go_asm.h"

// SHA-256 (FIPS 180-4, section 6.2.2) with one message in each 32-bit lane.
// Z0-Z15 are the last 16 words of the schedule, Z16-Z23 the working variables,
// and Z24-Z26 scratch. The stack holds the state between blocks.
#define OFFSETS Z28
#define LEFT    Z29 // blocks still to do
#define SWAP    Z30
#define BUSY    K1

// Truth tables for VPTERNLOGD.
#define XOR3     $0x96
#define CHOOSE   $0xca
#define MAJORITY $0xe8

// SIGMA adds three turns of x, xored together, to sum. The last may be a shift.
#define SIGMA(x, r1, r2, last, r3, sum) \
	VPRORD r1, x, Z24; VPRORD r2, x, Z25; last r3, x, Z26; \
	VPTERNLOGD XOR3, Z26, Z25, Z24; VPADDD Z24, sum, sum

#define LOGIC(table, x, y, z, sum) VMOVDQA32 x, Z24; VPTERNLOGD table, z, y, Z24; VPADDD Z24, sum, sum

#define ROUND(a, b, c, d, e, f, g, h, w, i) \
	VPADDD.BCST (4*i)(R8), h, h; VPADDD w, h, h; \
	LOGIC(CHOOSE, e, f, g, h); SIGMA(e, $6, $11, VPRORD, $25, h); \
	VPADDD h, d, d; \
	LOGIC(MAJORITY, a, b, c, h); SIGMA(a, $2, $13, VPRORD, $22, h)

#define EXPAND(w16, w15, w7, w2) \
	SIGMA(w15, $7, $18, VPSRLD, $3, w16); VPADDD w7, w16, w16; SIGMA(w2, $17, $19, VPSRLD, $10, w16)

#define WORD_IN(i, w) KMOVW BUSY, K2; VPXORD w, w, w; VPGATHERDD (4*i)(SI)(OFFSETS*1), K2, w; VPSHUFB SWAP, w, w

#define EACH_VARIABLE(do) \
	do(0, Z16); do(1, Z17); do(2, Z18); do(3, Z19); do(4, Z20); do(5, Z21); do(6, Z22); do(7, Z23)

#define START(i, v)    VPBROADCASTD (tables_initialState+4*i)(R9), v; VMOVDQA32 v, (64*i)(BX)
#define CHAIN(i, v)    VPADDD (64*i)(BX), v, v; VMOVDQA32 v, BUSY, (64*i)(BX)
#define WORD_OUT(i, v) VMOVDQA32 (64*i)(BX), v; VPSHUFB SWAP, v, v; KMOVW K3, K2; VPSCATTERDD v, K2, (4*i)(DI)(OFFSETS*1)

// func sumLanes(out *Hash, buf *byte, start, counts *[16]uint32, t *tables)
TEXT ·sumLanes(SB), 0, $576-40
	MOVQ out+0(FP), DI
	MOVQ buf+8(FP), SI
	MOVQ start+16(FP), AX
	MOVQ counts+24(FP), DX
	MOVQ t+32(FP), R9
	LEAQ 63(SP), BX
	ANDQ $-64, BX
	VMOVDQU32       (AX), OFFSETS
	VMOVDQU32       (DX), LEFT
	VBROADCASTI32X4 tables_bigEndian(R9), SWAP
	VPTESTMD        LEFT, LEFT, BUSY
	KMOVW           BUSY, K3
	EACH_VARIABLE(START)

block:
	WORD_IN(0, Z0); WORD_IN(1, Z1); WORD_IN(2, Z2); WORD_IN(3, Z3)
	WORD_IN(4, Z4); WORD_IN(5, Z5); WORD_IN(6, Z6); WORD_IN(7, Z7)
	WORD_IN(8, Z8); WORD_IN(9, Z9); WORD_IN(10, Z10); WORD_IN(11, Z11)
	WORD_IN(12, Z12); WORD_IN(13, Z13); WORD_IN(14, Z14); WORD_IN(15, Z15)
	LEAQ tables_roundConstants(R9), R8
	MOVQ $4, CX

sixteenRounds:
	ROUND(Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z0, 0)
	ROUND(Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z1, 1)
	ROUND(Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z2, 2)
	ROUND(Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z3, 3)
	ROUND(Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z4, 4)
	ROUND(Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z5, 5)
	ROUND(Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z6, 6)
	ROUND(Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z7, 7)
	ROUND(Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z8, 8)
	ROUND(Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z9, 9)
	ROUND(Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z10, 10)
	ROUND(Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z11, 11)
	ROUND(Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z12, 12)
	ROUND(Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z13, 13)
	ROUND(Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z14, 14)
	ROUND(Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z15, 15)
	DECQ CX
	JZ   chain
	EXPAND(Z0, Z1, Z9, Z14)
	EXPAND(Z1, Z2, Z10, Z15)
	EXPAND(Z2, Z3, Z11, Z0)
	EXPAND(Z3, Z4, Z12, Z1)
	EXPAND(Z4, Z5, Z13, Z2)
	EXPAND(Z5, Z6, Z14, Z3)
	EXPAND(Z6, Z7, Z15, Z4)
	EXPAND(Z7, Z8, Z0, Z5)
	EXPAND(Z8, Z9, Z1, Z6)
	EXPAND(Z9, Z10, Z2, Z7)
	EXPAND(Z10, Z11, Z3, Z8)
	EXPAND(Z11, Z12, Z4, Z9)
	EXPAND(Z12, Z13, Z5, Z10)
	EXPAND(Z13, Z14, Z6, Z11)
	EXPAND(Z14, Z15, Z7, Z12)
	EXPAND(Z15, Z0, Z8, Z13)
	ADDQ $64, R8
	JMP  sixteenRounds

chain:
	EACH_VARIABLE(CHAIN)
	ADDQ       $64, SI
	VPTERNLOGD $0xff, Z24, Z24, Z24 // -1
	VPADDD     Z24, LEFT, BUSY, LEFT
	VPTESTMD   LEFT, LEFT, BUSY
	KORTESTW   BUSY, BUSY
	JNZ        block

	VMOVDQU32 tables_outputOffsets(R9), OFFSETS
	EACH_VARIABLE(WORD_OUT)
	VZEROUPPER
	RET
