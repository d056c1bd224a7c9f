//go:build !purego

#include "textflag.h"

// The sum is Z0-Z8, in limbs of weight 2^42. Z9 is scratch.
#define POINT Z31
#define LOW42 Z30

DATA ·low42+0(SB)/8, $((1<<42) - 1)
GLOBL ·low42(SB), RODATA|NOPTR, $8

#define EACH_LIMB(do) do(0, Z0); do(64, Z1); do(128, Z2); do(192, Z3); do(256, Z4); do(320, Z5); do(384, Z6); do(448, Z7); do(512, Z8)
#define LOAD_LIMB(at, z)  VMOVDQU64 at(DI), z
#define STORE_LIMB(at, z) VMOVDQU64 z, at(DI)
#define SCALE_LIMB(at, z) VPMULLQ POINT, z, z

// TERM multiplies the sum by the point, and adds the coefficient at an offset from SI.
#define TERM(at) \
	EACH_LIMB(SCALE_LIMB); \
	VPADDQ.BCST (at)(SI), Z0, Z0; VPADDQ.BCST (at+8)(SI), Z1, Z1; VPADDQ.BCST (at+16)(SI), Z2, Z2; \
	VPADDQ.BCST (at+24)(SI), Z3, Z3; VPADDQ.BCST (at+32)(SI), Z4, Z4; VPADDQ.BCST (at+40)(SI), Z5, Z5

#define CARRY42(from, to) VPSRLQ $42, from, Z9; VPANDQ LOW42, from, from; VPADDQ Z9, to, to

// func hornerIFMA(sum *integers, steps *hornerStep, count int, x *[8]uint64)
TEXT ·hornerIFMA(SB), NOSPLIT, $0-32
	MOVQ         sum+0(FP), DI
	MOVQ         steps+8(FP), SI
	MOVQ         count+16(FP), CX
	MOVQ         x+24(FP), DX
	VMOVDQU64    (DX), POINT
	VPBROADCASTQ ·low42(SB), LOW42
	EACH_LIMB(LOAD_LIMB)

step:
	TERM(0); TERM(48); TERM(96)
	CARRY42(Z0, Z1); CARRY42(Z1, Z2); CARRY42(Z2, Z3); CARRY42(Z3, Z4)
	CARRY42(Z4, Z5); CARRY42(Z5, Z6); CARRY42(Z6, Z7); CARRY42(Z7, Z8)
	ADDQ $144, SI
	DECQ CX
	JG   step
	EACH_LIMB(STORE_LIMB)
	VZEROUPPER
	RET
