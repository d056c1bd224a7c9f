//go:build !purego

#include "textflag.h"

// LOAD reads the next line's slice, and masks what lies past its end.
#define LOAD(z) VMOVDQU8.Z (R8), K1, z; ADDQ CX, R8

// ADD2 adds the products of two lines of high to Z24.
#define ADD2(at, a, b) \
	VGF2P8AFFINEQB.BCST $0, at(R9), a, Z25; \
	VGF2P8AFFINEQB.BCST $0, (at+8)(R9), b, Z26; \
	VPTERNLOGQ $0x96, Z25, Z26, Z24

// func foldGFNI(low, high *byte, width int, factors *[47]uint64)
TEXT ·foldGFNI(SB), NOSPLIT, $0-32
	MOVQ low+0(FP), DI
	MOVQ high+8(FP), SI
	MOVQ width+16(FP), CX
	MOVQ factors+24(FP), BX
	MOVQ CX, DX // bytes of each line that are left

slice:
	MOVQ $-1, AX
	CMPQ DX, $64
	JGE  masked
	BZHIQ DX, AX, AX

masked:
	KMOVQ AX, K1
	MOVQ  SI, R8
	LOAD(Z0); LOAD(Z1); LOAD(Z2); LOAD(Z3); LOAD(Z4); LOAD(Z5)
	LOAD(Z6); LOAD(Z7); LOAD(Z8); LOAD(Z9); LOAD(Z10); LOAD(Z11)
	LOAD(Z12); LOAD(Z13); LOAD(Z14); LOAD(Z15); LOAD(Z16); LOAD(Z17)
	LOAD(Z18); LOAD(Z19); LOAD(Z20); LOAD(Z21); LOAD(Z22); LOAD(Z23)
	MOVQ DI, R8
	LEAQ 184(BX), R9 // line a of low takes the factors from 23 − a on

line:
	VMOVDQU8.Z (R8), K1, Z24
	ADD2(0, Z0, Z1); ADD2(16, Z2, Z3); ADD2(32, Z4, Z5)
	ADD2(48, Z6, Z7); ADD2(64, Z8, Z9); ADD2(80, Z10, Z11)
	ADD2(96, Z12, Z13); ADD2(112, Z14, Z15); ADD2(128, Z16, Z17)
	ADD2(144, Z18, Z19); ADD2(160, Z20, Z21); ADD2(176, Z22, Z23)
	VMOVDQU8 Z24, K1, (R8)
	ADDQ CX, R8
	SUBQ $8, R9
	CMPQ R9, BX
	JCC  line

	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $64, DX
	JGT  slice
	VZEROUPPER
	RET
