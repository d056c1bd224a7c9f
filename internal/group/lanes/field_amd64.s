//go:build !purego

#include "textflag.h"
#include "field_amd64.h"

DATA ·constants+0(SB)/8, $((1<<51) - 1)
DATA ·constants+8(SB)/8, $19
DATA ·constants+16(SB)/8, $(((1<<51) - 19) << 11)
DATA ·constants+24(SB)/8, $(((1<<51) - 1) << 11)
GLOBL ·constants(SB), RODATA|NOPTR, $32

// func add(out, a, b *element)
TEXT ·add(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	CONSTANTS
	LOAD(0(SI)); ADD(0(DX)); CARRY; STORE(0(DI))
	VZEROUPPER
	RET

// func sub(out, a, b *element)
TEXT ·sub(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	CONSTANTS
	LOAD(0(SI)); SUB(0(DX)); CARRY; STORE(0(DI))
	VZEROUPPER
	RET

// func mul(out, a, b *element)
TEXT ·mul(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	CONSTANTS
	LOAD(0(SI)); MUL(0(DX)); CARRY; STORE(0(DI))
	VZEROUPPER
	RET

// func square(out, a *element, times int)
TEXT ·square(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ times+16(FP), CX
	CONSTANTS
	LOAD(0(SI))

again:
	SQUARE; CARRY
	DECQ CX
	JG   again
	STORE(0(DI))
	VZEROUPPER
	RET

#define RIPPLE(from, to) VPSRLQ $51, from, Z5; VPANDQ LOW51, from, from; VPADDQ Z5, to, to
#define PEEK(limb)       VPADDQ limb, Z5, Z5; VPSRLQ $51, Z5, Z5

// func reduce(out, a *element) (zero, odd mask)
TEXT ·reduce(SB), NOSPLIT, $0-18
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	CONSTANTS
	LOAD(0(SI)); CARRY

	// Now a < 2p, and a >= p exactly if a + 19 carries out of bit 254.
	VMOVDQA64 NINETEEN, Z5
	PEEK(Z0); PEEK(Z1); PEEK(Z2); PEEK(Z3); PEEK(Z4)
	LO        NINETEEN, Z5, Z0
	RIPPLE(Z0, Z1); RIPPLE(Z1, Z2); RIPPLE(Z2, Z3); RIPPLE(Z3, Z4)
	VPANDQ    LOW51, Z4, Z4
	STORE(0(DI))

	VPSLLQ    $63, Z0, Z5
	VPTESTMQ  Z5, Z5, K1
	KMOVB     K1, odd+17(FP)
	VPORQ     Z1, Z0, Z0; VPORQ Z2, Z0, Z0; VPORQ Z3, Z0, Z0; VPORQ Z4, Z0, Z0
	VPTESTNMQ Z0, Z0, K1
	KMOVB     K1, zero+16(FP)
	VZEROUPPER
	RET

// func replace(out, a *element, where mask)
TEXT ·replace(SB), NOSPLIT, $0-17
	MOVQ  out+0(FP), DI
	MOVQ  a+8(FP), SI
	KMOVB where+16(FP), K1
	LOAD(0(DI))
	READ(0(SI), Z5, Z6, Z7, Z8, Z9)
	VMOVDQA64 Z5, K1, Z0; VMOVDQA64 Z6, K1, Z1; VMOVDQA64 Z7, K1, Z2; VMOVDQA64 Z8, K1, Z3; VMOVDQA64 Z9, K1, Z4
	STORE(0(DI))
	VZEROUPPER
	RET
