//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SHA-256 of two messages with the SHA extensions. One message leaves the unit idle half of the time, since each
// round waits for the last. A state is two registers, ABEF and CDGH, and four more hold 16 words of its schedule.
// The rounds read X0, and X13 is scratch.
#define SWAP X14

#define WORDS_IN(at, w) MOVOU at, w; PSHUFB SWAP, w
#define BLOCK_IN(from, a, b, c, d) \
	WORDS_IN(0(from), a); WORDS_IN(16(from), b); WORDS_IN(32(from), c); WORDS_IN(48(from), d); ADDQ $64, from

#define FOUR_ROUNDS(i, w, abef, cdgh) \
	MOVOU (16*i)(R8), X0; PADDD w, X0; SHA256RNDS2 X0, abef, cdgh; PSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, cdgh, abef

// EXPAND replaces the oldest four words of the schedule with the next four.
#define EXPAND(w16, w12, w8, w4) \
	SHA256MSG1 w12, w16; MOVO w4, X13; PALIGNR $4, w8, X13; PADDD X13, w16; SHA256MSG2 w4, w16

#define ROUNDS(i, first, second) FOUR_ROUNDS(i, first, X1, X2); FOUR_ROUNDS(i, second, X7, X8)

#define CHAIN(at, v) MOVOU at(SP), X13; PADDD X13, v

#define HASH_OUT(to, abef, cdgh) \
	MOVO abef, X13; PUNPCKHQDQ cdgh, X13; PUNPCKLQDQ cdgh, abef; \
	PSHUFB SWAP, X13; PSHUFB SWAP, abef; MOVOU X13, 0(to); MOVOU abef, 16(to)

// func sumPair(outA, outB *Hash, a, b *byte, count int, t *tables)
TEXT ·sumPair(SB), NOSPLIT, $64-48
	MOVQ  a+16(FP), SI
	MOVQ  b+24(FP), DI
	MOVQ  count+32(FP), DX
	MOVQ  t+40(FP), R9
	MOVOU tables_bigEndian(R9), SWAP
	MOVOU tables_pairState(R9), X1
	MOVOU (tables_pairState+16)(R9), X2
	MOVO  X1, X7
	MOVO  X2, X8

block:
	MOVOU X1, 0(SP)
	MOVOU X2, 16(SP)
	MOVOU X7, 32(SP)
	MOVOU X8, 48(SP)
	BLOCK_IN(SI, X3, X4, X5, X6)
	BLOCK_IN(DI, X9, X10, X11, X12)
	LEAQ  tables_roundConstants(R9), R8
	MOVQ  $3, CX

sixteenRounds:
	ROUNDS(0, X3, X9); EXPAND(X3, X4, X5, X6); EXPAND(X9, X10, X11, X12)
	ROUNDS(1, X4, X10); EXPAND(X4, X5, X6, X3); EXPAND(X10, X11, X12, X9)
	ROUNDS(2, X5, X11); EXPAND(X5, X6, X3, X4); EXPAND(X11, X12, X9, X10)
	ROUNDS(3, X6, X12); EXPAND(X6, X3, X4, X5); EXPAND(X12, X9, X10, X11)
	ADDQ $64, R8
	DECQ CX
	JNZ  sixteenRounds

	ROUNDS(0, X3, X9); ROUNDS(1, X4, X10); ROUNDS(2, X5, X11); ROUNDS(3, X6, X12)
	CHAIN(0, X1); CHAIN(16, X2); CHAIN(32, X7); CHAIN(48, X8)
	DECQ DX
	JNZ  block

	MOVQ  outA+0(FP), SI
	MOVQ  outB+8(FP), DI
	MOVOU tables_bigEndianPairs(R9), SWAP
	HASH_OUT(SI, X1, X2)
	HASH_OUT(DI, X7, X8)
	RET
