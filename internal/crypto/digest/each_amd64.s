//go:build !purego

#include "go_asm.h"

// SHA-256 (FIPS 180-4, section 6.2.2) with one message in each 32-bit lane.
// Z0-Z15 are the last 16 words of the schedule, Z16-Z23 the working variables,
// and Z24-Z27 scratch. The stack holds the state between blocks.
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

// Gathers and scatters would move words between messages and lanes, but on AMD's processors they cost
// as much as the hashing. So quarters of a register are loaded and stored, and transposed in place.
#define SAVED_OFFSETS 512

// TRANSPOSE transposes the 4x4 matrix of words in each quarter of four registers, and swaps each word's bytes.
#define TRANSPOSE(a, b, c, d) \
	VPUNPCKLDQ b, a, Z24; VPUNPCKHDQ b, a, Z25; VPUNPCKLDQ d, c, Z26; VPUNPCKHDQ d, c, Z27; \
	VPUNPCKLQDQ Z26, Z24, a; VPUNPCKHQDQ Z26, Z24, b; VPUNPCKLQDQ Z27, Z25, c; VPUNPCKHQDQ Z27, Z25, d; \
	VPSHUFB SWAP, a, a; VPSHUFB SWAP, b, b; VPSHUFB SWAP, c, c; VPSHUFB SWAP, d, d

#define QUARTERS_IN(at, x, z) \
	VMOVDQU at(SI)(R10*1), x; VINSERTI32X4 $1, at(SI)(R11*1), z, z; \
	VINSERTI32X4 $2, at(SI)(R12*1), z, z; VINSERTI32X4 $3, at(SI)(R13*1), z, z

// BLOCKS_IN loads the blocks of lanes i, i+4, i+8 and i+12.
#define BLOCKS_IN(i, xa, a, xb, b, xc, c, xd, d) \
	MOVL (SAVED_OFFSETS+4*i)(BX), R10; MOVL (SAVED_OFFSETS+4*i+16)(BX), R11; \
	MOVL (SAVED_OFFSETS+4*i+32)(BX), R12; MOVL (SAVED_OFFSETS+4*i+48)(BX), R13; \
	QUARTERS_IN(0, xa, a); QUARTERS_IN(16, xb, b); QUARTERS_IN(32, xc, c); QUARTERS_IN(48, xd, d)

// HASH_OUT stores the hash of one lane, if it had any block. AX has those lanes.
#define HASH_OUT(lane, quarter, low, high) \
	BTL $(lane), AX; JCC 3(PC); \
	VEXTRACTI32X4 $quarter, low, (32*(lane))(DI); VEXTRACTI32X4 $quarter, high, (32*(lane)+16)(DI)

#define HASHES_OUT(i, low, high) \
	HASH_OUT(i, 0, low, high); HASH_OUT(i+4, 1, low, high); HASH_OUT(i+8, 2, low, high); HASH_OUT(i+12, 3, low, high)

#define EACH_VARIABLE(do) \
	do(0, Z16); do(1, Z17); do(2, Z18); do(3, Z19); do(4, Z20); do(5, Z21); do(6, Z22); do(7, Z23)

#define START(i, v)    VPBROADCASTD (tables_initialState+4*i)(R9), v; VMOVDQA32 v, (64*i)(BX)
#define CHAIN(i, v)    VPADDD (64*i)(BX), v, v; VMOVDQA32 v, BUSY, (64*i)(BX)
#define FINAL(i, v)    VMOVDQA32 (64*i)(BX), v

// func sumLanes(out *Hash, buf *byte, start, counts *[16]uint32, t *tables)
TEXT ·sumLanes(SB), 0, $640-40
	MOVQ out+0(FP), DI
	MOVQ buf+8(FP), SI
	MOVQ start+16(FP), AX
	MOVQ counts+24(FP), DX
	MOVQ t+32(FP), R9
	LEAQ 63(SP), BX
	ANDQ $-64, BX
	VMOVDQU32       (DX), LEFT
	VBROADCASTI32X4 tables_bigEndian(R9), SWAP
	VPTESTMD        LEFT, LEFT, BUSY
	KMOVW           BUSY, K3
	VMOVDQU32.Z     (AX), BUSY, OFFSETS // a lane that is idle reads the first block, or its own last one
	EACH_VARIABLE(START)

block:
	VMOVDQA32 OFFSETS, SAVED_OFFSETS(BX)
	BLOCKS_IN(0, X0, Z0, X4, Z4, X8, Z8, X12, Z12)
	BLOCKS_IN(1, X1, Z1, X5, Z5, X9, Z9, X13, Z13)
	BLOCKS_IN(2, X2, Z2, X6, Z6, X10, Z10, X14, Z14)
	BLOCKS_IN(3, X3, Z3, X7, Z7, X11, Z11, X15, Z15)
	TRANSPOSE(Z0, Z1, Z2, Z3)
	TRANSPOSE(Z4, Z5, Z6, Z7)
	TRANSPOSE(Z8, Z9, Z10, Z11)
	TRANSPOSE(Z12, Z13, Z14, Z15)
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
	VPTERNLOGD $0xff, Z24, Z24, Z24 // -1
	VPADDD     Z24, LEFT, BUSY, LEFT
	VPTESTMD   LEFT, LEFT, BUSY
	VPADDD.BCST tables_blockSize(R9), OFFSETS, BUSY, OFFSETS
	KORTESTW   BUSY, BUSY
	JNZ        block

	EACH_VARIABLE(FINAL)
	TRANSPOSE(Z16, Z17, Z18, Z19)
	TRANSPOSE(Z20, Z21, Z22, Z23)
	KMOVW K3, AX
	HASHES_OUT(0, Z16, Z20)
	HASHES_OUT(1, Z17, Z21)
	HASHES_OUT(2, Z18, Z22)
	HASHES_OUT(3, Z19, Z23)
	VZEROUPPER
	RET
