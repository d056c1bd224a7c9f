//go:build !purego

#include "textflag.h"
#include "avx2_amd64.h"
#include "point_amd64.h"

#define FOUR(at, a, b, c, d) \
	DATA ·narrowConstants+(at+0)(SB)/8, $(a); DATA ·narrowConstants+(at+8)(SB)/8, $(b); \
	DATA ·narrowConstants+(at+16)(SB)/8, $(c); DATA ·narrowConstants+(at+24)(SB)/8, $(d)
#define SAME(at, a) FOUR(at, a, a, a, a)

SAME(0, (1<<51) - 1)
SAME(32, ((1<<51) - 19) << 11)
SAME(64, ((1<<51) - 1) << 11)
FOUR(96, 1, 2, 4, 8)
GLOBL ·narrowConstants(SB), RODATA|NOPTR, $128

// Each function goes through its work twice, for lanes 0-3 and then 4-7. R9 is
// the offset of the half, which NEXT_HALF also adds to the operands.
#define FIRST_HALF XORQ R9, R9

#define NEXT_HALF(label) \
	ADDQ $32, DI; ADDQ $32, SI; ADDQ $32, DX; ADDQ $32, R9; \
	CMPQ R9, $64; JNE label; \
	VZEROUPPER

// NEXT_HALF_IF_WANTED is NEXT_HALF and the return, for a function that may be told to omit the upper half.
#define NEXT_HALF_IF_WANTED(label) \
	TESTB $4, skip+16(FP); JNZ lowerOnly; \
	NEXT_HALF(label); RET; \
lowerOnly: \
	VZEROUPPER; RET

// SCRATCH places the scratch of MUL and SQUARE in the frame.
#define SCRATCH(at) LEAQ (at+63)(SP), R8; ANDQ $-64, R8

// LANE_MASK spreads the low four bits of AX over Y13, and shifts them out.
#define LANE_MASK \
	VMOVQ AX, X13; VPBROADCASTQ X13, Y13; VPAND LANEBITS, Y13, Y13; VPCMPEQQ LANEBITS, Y13, Y13; \
	SHRQ $4, AX

// func addAVX2(out, a, b *element)
TEXT ·addAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	CONSTANTS
	FIRST_HALF

half:
	LOAD(0(SI)); ADD(0(DX)); CARRY; STORE(0(DI))
	NEXT_HALF(half)
	RET

// func subAVX2(out, a, b *element)
TEXT ·subAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	CONSTANTS
	FIRST_HALF

half:
	LOAD(0(SI)); SUB(0(DX)); CARRY; STORE(0(DI))
	NEXT_HALF(half)
	RET

// func mulAVX2(out, a, b *element)
TEXT ·mulAVX2(SB), 0, $544-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	CONSTANTS
	SCRATCH(0)
	FIRST_HALF

half:
	LOAD(0(SI)); MUL(0(DX)); CARRY; STORE(0(DI))
	NEXT_HALF(half)
	RET

// The halves take turns here, so that one runs while the other waits for its carries.
//
// func squareAVX2(out, a *element, times int)
TEXT ·squareAVX2(SB), 0, $544-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ times+16(FP), CX
	CONSTANTS
	SCRATCH(0)

again:
	LOAD(0(SI)); SQUARE; CARRY; STORE(0(DI))
	LOAD(32(SI)); SQUARE; CARRY; STORE(32(DI))
	MOVQ DI, SI
	DECQ CX
	JG   again
	VZEROUPPER
	RET

#define RIPPLE(from, to) VPSRLQ $51, from, Y5; VPAND LOW51, from, from; VPADDQ Y5, to, to
#define PEEK(limb)       VPADDQ limb, Y5, Y5; VPSRLQ $51, Y5, Y5

// SIGNS shifts the top bits of four lanes into the high half of a mask.
#define SIGNS(y, into) VMOVMSKPD y, AX; SHLQ $4, AX; SHRQ $4, into; ORQ AX, into

// func reduceAVX2(out, a *element) (zero, odd mask)
TEXT ·reduceAVX2(SB), NOSPLIT, $0-18
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	XORQ BX, BX
	XORQ CX, CX
	CONSTANTS
	FIRST_HALF

half:
	LOAD(0(SI)); CARRY
	VMOVDQA  NINETEEN, Y5
	PEEK(Y0); PEEK(Y1); PEEK(Y2); PEEK(Y3); PEEK(Y4)
	TERM(NINETEEN, Y5, Y0)
	RIPPLE(Y0, Y1); RIPPLE(Y1, Y2); RIPPLE(Y2, Y3); RIPPLE(Y3, Y4)
	VPAND    LOW51, Y4, Y4
	STORE(0(DI))

	VPSLLQ   $63, Y0, Y5
	SIGNS(Y5, CX)
	VPOR     Y1, Y0, Y0; VPOR Y2, Y0, Y0; VPOR Y3, Y0, Y0; VPOR Y4, Y0, Y0
	VPXOR    Y5, Y5, Y5
	VPCMPEQQ Y5, Y0, Y0
	SIGNS(Y0, BX)
	NEXT_HALF(half)
	MOVB     BX, zero+16(FP)
	MOVB     CX, odd+17(FP)
	RET

#define BLEND(i, c, a) VPBLENDVB Y13, (64*i)(SI), c, c

// func replaceAVX2(out, a *element, where mask)
TEXT ·replaceAVX2(SB), NOSPLIT, $0-17
	MOVQ    out+0(FP), DI
	MOVQ    a+8(FP), SI
	MOVBQZX where+16(FP), AX
	FIRST_HALF

half:
	LANE_MASK
	LOAD(0(DI)); EACH_LIMB(BLEND); STORE(0(DI))
	NEXT_HALF(half)
	RET

// func doubleAVX2(p *point, times int, skip omit)
TEXT ·doubleAVX2(SB), 0, $3104-17
	MOVQ p+0(FP), DI
	CONSTANTS
	TEMPORARIES
	SCRATCH(2560)
	FIRST_HALF

half:
	MOVQ times+8(FP), CX

again:
	DOUBLE_XYZ
	DECQ CX
	JG   again
	FINISH_T
	NEXT_HALF_IF_WANTED(half)

// func addPointAVX2(p *point, q *addend, skip omit)
TEXT ·addPointAVX2(SB), 0, $3104-17
	MOVQ p+0(FP), DI
	MOVQ q+8(FP), SI
	CONSTANTS
	TEMPORARIES
	SCRATCH(2560)
	FIRST_HALF

half:
	ADD_PRODUCTS
	LOAD(PZ)
	TESTB $1, skip+16(FP)
	JNZ   unitZ
	CARRY; MUL(QZ)

unitZ:
	ADD_SUMS
	TESTB $2, skip+16(FP)
	JNZ   noT
	FINISH_T

noT:
	FINISH_XYZ
	NEXT_HALF_IF_WANTED(half)

// NEGATE negates the addend at DI in the lanes of AX: sum and difference change
// places, and t becomes 2p - t, which is still tight.
#define NEGATE_LIMB(i, twoP) \
	VMOVDQU (64*i)(DI), Y0; VMOVDQU (320+64*i)(DI), Y1; VMOVDQU (640+64*i)(DI), Y2; \
	VPXOR Y0, Y1, Y3; VPAND Y13, Y3, Y3; VPXOR Y3, Y0, Y0; VPXOR Y3, Y1, Y1; \
	VPSUBQ Y2, twoP, Y3; VPBLENDVB Y13, Y3, Y2, Y2; \
	VMOVDQU Y0, (64*i)(DI); VMOVDQU Y1, (320+64*i)(DI); VMOVDQU Y2, (640+64*i)(DI)

#define NEGATE \
	VMOVDQU BIAS0, Y4; VPSRLQ $10, Y4, Y4; VMOVDQU BIAS, Y5; VPSRLQ $10, Y5, Y5; \
	FIRST_HALF; \
half: \
	LANE_MASK; \
	NEGATE_LIMB(0, Y4); NEGATE_LIMB(1, Y5); NEGATE_LIMB(2, Y5); NEGATE_LIMB(3, Y5); NEGATE_LIMB(4, Y5); \
	NEXT_HALF(half)

// WANTED borrows at the wanted entry alone.
#define WANTED(x, y) SUBQ $1, AX; SBBQ BX, BX; VMOVQ BX, x; VPBROADCASTQ x, y
#define KEEP(m, wanted) VPAND m, wanted, Y1; VPOR Y1, Y0, Y0

// func pickAVX2(out *addend, table *affine, stride uintptr, d digit)
TEXT ·pickAVX2(SB), NOSPLIT, $0-26
	MOVQ    out+0(FP), DI
	MOVQ    table+8(FP), SI
	MOVQ    stride+16(FP), DX
	MOVBQZX d_index+24(FP), AX
	WANTED(X6, Y6); WANTED(X7, Y7); WANTED(X8, Y8); WANTED(X9, Y9)
	WANTED(X10, Y10); WANTED(X11, Y11); WANTED(X12, Y12); WANTED(X13, Y13)
	LEAQ    (DX)(DX*2), R8
	LEAQ    (SI)(DX*4), BX
	XORQ    CX, CX

row:
	VPAND   (SI), Y6, Y0; KEEP((SI)(DX*1), Y7); KEEP((SI)(DX*2), Y8); KEEP((SI)(R8*1), Y9)
	KEEP((BX), Y10); KEEP((BX)(DX*1), Y11); KEEP((BX)(DX*2), Y12); KEEP((BX)(R8*1), Y13)
	VMOVDQU Y0, (DI)(CX*1)
	ADDQ    $32, SI
	ADDQ    $32, BX
	ADDQ    $32, CX
	CMPQ    CX, DX
	JNE     row
	MOVBQZX d_negative+25(FP), AX
	NEGATE
	RET

// func spreadAVX2(out, q *addend, lane int, negative mask)
TEXT ·spreadAVX2(SB), NOSPLIT, $0-25
	MOVQ out+0(FP), DI
	MOVQ q+8(FP), SI
	MOVQ lane+16(FP), AX
	LEAQ (SI)(AX*8), SI
	XORQ CX, CX

limb:
	VPBROADCASTQ (SI)(CX*1), Y0
	VMOVDQU      Y0, (DI)(CX*1)
	VMOVDQU      Y0, 32(DI)(CX*1)
	ADDQ         $64, CX
	CMPQ         CX, $1280
	JNE          limb
	MOVBQZX      negative+24(FP), AX
	NEGATE
	RET

// TRANSPOSE transposes the 4x4 matrix in Y0-Y3.
#define TRANSPOSE \
	VPUNPCKLQDQ Y1, Y0, Y4; VPUNPCKHQDQ Y1, Y0, Y5; VPUNPCKLQDQ Y3, Y2, Y6; VPUNPCKHQDQ Y3, Y2, Y7; \
	VPERM2I128 $0x20, Y6, Y4, Y0; VPERM2I128 $0x20, Y7, Y5, Y1; VPERM2I128 $0x31, Y6, Y4, Y2; VPERM2I128 $0x31, Y7, Y5, Y3

#define POINTERS MOVQ 0(SI), AX; MOVQ 8(SI), BX; MOVQ 16(SI), CX; MOVQ 24(SI), R8

// GATHER and SCATTER move limbs i to i+3 of four points.
#define GATHER(i) \
	VMOVDQU (8*i)(AX), Y0; VMOVDQU (8*i)(BX), Y1; VMOVDQU (8*i)(CX), Y2; VMOVDQU (8*i)(R8), Y3; \
	TRANSPOSE; \
	VMOVDQU Y0, (64*i)(DI); VMOVDQU Y1, (64*i+64)(DI); VMOVDQU Y2, (64*i+128)(DI); VMOVDQU Y3, (64*i+192)(DI)

#define SCATTER(i) \
	VMOVDQU (64*i)(DI), Y0; VMOVDQU (64*i+64)(DI), Y1; VMOVDQU (64*i+128)(DI), Y2; VMOVDQU (64*i+192)(DI), Y3; \
	TRANSPOSE; \
	VMOVDQU Y0, (8*i)(AX); VMOVDQU Y1, (8*i)(BX); VMOVDQU Y2, (8*i)(CX); VMOVDQU Y3, (8*i)(R8)

// func gatherAVX2(p *point, from *[8]*Point)
TEXT ·gatherAVX2(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ from+8(FP), SI
	FIRST_HALF

half:
	POINTERS
	GATHER(0); GATHER(4); GATHER(8); GATHER(12); GATHER(16)
	NEXT_HALF(half)
	RET

// func scatterAVX2(p *point, to *[8]*Point)
TEXT ·scatterAVX2(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ to+8(FP), SI
	FIRST_HALF

half:
	POINTERS
	SCATTER(0); SCATTER(4); SCATTER(8); SCATTER(12); SCATTER(16)
	NEXT_HALF(half)
	RET
