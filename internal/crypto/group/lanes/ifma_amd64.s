//go:build !purego

#include "textflag.h"
#include "ifma_amd64.h"
#include "point_amd64.h"

DATA ·constants+0(SB)/8, $((1<<51) - 1)
DATA ·constants+8(SB)/8, $19
DATA ·constants+16(SB)/8, $(((1<<51) - 19) << 11)
DATA ·constants+24(SB)/8, $(((1<<51) - 1) << 11)
GLOBL ·constants(SB), RODATA|NOPTR, $32

// func addIFMA(out, a, b *element)
TEXT ·addIFMA(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	CONSTANTS
	LOAD(0(SI)); ADD(0(DX)); CARRY; STORE(0(DI))
	VZEROUPPER
	RET

// func subIFMA(out, a, b *element)
TEXT ·subIFMA(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	CONSTANTS
	LOAD(0(SI)); SUB(0(DX)); CARRY; STORE(0(DI))
	VZEROUPPER
	RET

// func mulIFMA(out, a, b *element)
TEXT ·mulIFMA(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	CONSTANTS
	LOAD(0(SI)); MUL(0(DX)); CARRY; STORE(0(DI))
	VZEROUPPER
	RET

// func squareIFMA(out, a *element, times int)
TEXT ·squareIFMA(SB), NOSPLIT, $0-24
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

// func reduceIFMA(out, a *element) (zero, odd mask)
TEXT ·reduceIFMA(SB), NOSPLIT, $0-18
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

// func replaceIFMA(out, a *element, where mask)
TEXT ·replaceIFMA(SB), NOSPLIT, $0-17
	MOVQ  out+0(FP), DI
	MOVQ  a+8(FP), SI
	KMOVB where+16(FP), K1
	LOAD(0(DI))
	READ(0(SI), Z5, Z6, Z7, Z8, Z9)
	VMOVDQA64 Z5, K1, Z0; VMOVDQA64 Z6, K1, Z1; VMOVDQA64 Z7, K1, Z2; VMOVDQA64 Z8, K1, Z3; VMOVDQA64 Z9, K1, Z4
	STORE(0(DI))
	VZEROUPPER
	RET

// func doubleIFMA(p *point, times int)
TEXT ·doubleIFMA(SB), 0, $2624-16
	MOVQ p+0(FP), DI
	MOVQ times+8(FP), CX
	CONSTANTS
	TEMPORARIES

again:
	DOUBLE_XYZ
	DECQ CX
	JG   again
	FINISH_T
	VZEROUPPER
	RET

// func addPointIFMA(p *point, q *addend, skip omit)
TEXT ·addPointIFMA(SB), 0, $2624-17
	MOVQ p+0(FP), DI
	MOVQ q+8(FP), SI
	CONSTANTS
	TEMPORARIES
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
	VZEROUPPER
	RET

// An addend in registers is Z0-Z14, and its z is Z15-Z19. WRITE_SIGNED stores
// the former, negated in the lanes of K1: sum and difference change places, and t
// becomes 2p - t, which is still tight.
#define SWAP(a, b) VPBLENDMQ b, a, K1, Z20; VMOVDQA64 a, K1, b; VMOVDQA64 Z20, a

#define WRITE_SIGNED \
	SWAP(Z0, Z5); SWAP(Z1, Z6); SWAP(Z2, Z7); SWAP(Z3, Z8); SWAP(Z4, Z9); \
	VPSRLQ $10, BIAS0, Z20; VPSRLQ $10, BIAS, Z21; \
	VPSUBQ Z10, Z20, K1, Z10; VPSUBQ Z11, Z21, K1, Z11; VPSUBQ Z12, Z21, K1, Z12; \
	VPSUBQ Z13, Z21, K1, Z13; VPSUBQ Z14, Z21, K1, Z14; \
	WRITE(0(DI), Z0, Z1, Z2, Z3, Z4); \
	WRITE(320(DI), Z5, Z6, Z7, Z8, Z9); \
	WRITE(640(DI), Z10, Z11, Z12, Z13, Z14)

// func pickIFMA(out *addend, table *affine, stride uintptr, wanted uint64, negative mask)
TEXT ·pickIFMA(SB), NOSPLIT, $0-33
	MOVQ    out+0(FP), DI
	MOVQ    table+8(FP), SI
	MOVQ    stride+16(FP), DX
	MOVQ    wanted+24(FP), AX
	KMOVB   negative+32(FP), K1
	CONSTANTS
	CLEAR(Z0, Z1, Z2, Z3, Z4); CLEAR(Z5, Z6, Z7, Z8, Z9)
	CLEAR(Z10, Z11, Z12, Z13, Z14); CLEAR(Z15, Z16, Z17, Z18, Z19)
	MOVQ    $8, CX

entry:
	KMOVB    AX, K2 // the lanes that want this entry
	SHRQ     $8, AX
	VPMOVM2Q K2, Z20
	KEEP(QSUM, Z0, Z1, Z2, Z3, Z4)
	KEEP(QDIFF, Z5, Z6, Z7, Z8, Z9)
	KEEP(QT, Z10, Z11, Z12, Z13, Z14)
	CMPQ DX, $960
	JEQ  next
	KEEP(QZ, Z15, Z16, Z17, Z18, Z19)

next:
	ADDQ DX, SI
	DECQ CX
	JNZ  entry
	WRITE_SIGNED
	WRITE(960(DI), Z15, Z16, Z17, Z18, Z19)
	VZEROUPPER
	RET

// INDEX_BIT shifts the indexes in Z15, and adds a bit in the lanes that the lowest byte of AX names.
#define INDEX_BIT KMOVB AX, K2; SHRL $8, AX; VPMOVM2Q K2, Z16; VPADDQ Z15, Z15, Z15; VPSUBQ Z16, Z15, Z15

#define LOOK_UP(at, a, b, c, d, e) \
	READ(at(SI), a, b, c, d, e); \
	VPERMT2Q (at+960)(SI), Z15, a; VPERMT2Q (at+1024)(SI), Z15, b; VPERMT2Q (at+1088)(SI), Z15, c; \
	VPERMT2Q (at+1152)(SI), Z15, d; VPERMT2Q (at+1216)(SI), Z15, e

// func lookUpIFMA(out *affine, table *[2]affine, indexes uint32, negative mask)
TEXT ·lookUpIFMA(SB), NOSPLIT, $0-21
	MOVQ   out+0(FP), DI
	MOVQ   table+8(FP), SI
	MOVL   indexes+16(FP), AX
	KMOVB  negative+20(FP), K1
	CONSTANTS
	VPXORQ Z15, Z15, Z15
	INDEX_BIT; INDEX_BIT; INDEX_BIT; INDEX_BIT
	LOOK_UP(0, Z0, Z1, Z2, Z3, Z4)
	LOOK_UP(320, Z5, Z6, Z7, Z8, Z9)
	LOOK_UP(640, Z10, Z11, Z12, Z13, Z14)
	WRITE_SIGNED
	VZEROUPPER
	RET

#define BROADCAST(m, a, b, c, d, e) \
	VPBROADCASTQ 0+m, a; VPBROADCASTQ 64+m, b; VPBROADCASTQ 128+m, c; VPBROADCASTQ 192+m, d; VPBROADCASTQ 256+m, e

// func spreadIFMA(out, q *addend, lane int, negative mask)
TEXT ·spreadIFMA(SB), NOSPLIT, $0-25
	MOVQ  out+0(FP), DI
	MOVQ  q+8(FP), SI
	MOVQ  lane+16(FP), AX
	KMOVB negative+24(FP), K1
	LEAQ  (SI)(AX*8), SI
	CONSTANTS
	BROADCAST(QSUM, Z0, Z1, Z2, Z3, Z4)
	BROADCAST(QDIFF, Z5, Z6, Z7, Z8, Z9)
	BROADCAST(QT, Z10, Z11, Z12, Z13, Z14)
	BROADCAST(QZ, Z15, Z16, Z17, Z18, Z19)
	WRITE_SIGNED
	WRITE(960(DI), Z15, Z16, Z17, Z18, Z19)
	VZEROUPPER
	RET

// TRANSPOSE takes an 8x8 matrix from Z0-Z7 to Z8-Z15.
#define WORDS(a, b, even, odd) VPUNPCKLQDQ b, a, even; VPUNPCKHQDQ b, a, odd
#define PAIRS(a, b, even, odd) VSHUFI64X2 $0x88, b, a, even; VSHUFI64X2 $0xdd, b, a, odd

#define TRANSPOSE \
	WORDS(Z0, Z1, Z8, Z9); WORDS(Z2, Z3, Z10, Z11); WORDS(Z4, Z5, Z12, Z13); WORDS(Z6, Z7, Z14, Z15); \
	PAIRS(Z8, Z10, Z0, Z2); PAIRS(Z9, Z11, Z1, Z3); PAIRS(Z12, Z14, Z4, Z6); PAIRS(Z13, Z15, Z5, Z7); \
	PAIRS(Z0, Z4, Z8, Z12); PAIRS(Z1, Z5, Z9, Z13); PAIRS(Z2, Z6, Z10, Z14); PAIRS(Z3, Z7, Z11, Z15)

#define POINTERS \
	MOVQ 0(SI), AX; MOVQ 8(SI), BX; MOVQ 16(SI), CX; MOVQ 24(SI), DX; \
	MOVQ 32(SI), R8; MOVQ 40(SI), R9; MOVQ 48(SI), R10; MOVQ 56(SI), R11

// GATHER and SCATTER move limbs i to i+7 of eight points. Three turns, which
// overlap, cover the twenty.
#define GATHER(i) \
	VMOVDQU64 (8*i)(AX), Z0; VMOVDQU64 (8*i)(BX), Z1; VMOVDQU64 (8*i)(CX), Z2; VMOVDQU64 (8*i)(DX), Z3; \
	VMOVDQU64 (8*i)(R8), Z4; VMOVDQU64 (8*i)(R9), Z5; VMOVDQU64 (8*i)(R10), Z6; VMOVDQU64 (8*i)(R11), Z7; \
	TRANSPOSE; \
	WRITE((64*i)(DI), Z8, Z9, Z10, Z11, Z12); \
	VMOVDQU64 Z13, (64*i+320)(DI); VMOVDQU64 Z14, (64*i+384)(DI); VMOVDQU64 Z15, (64*i+448)(DI)

#define SCATTER(i) \
	LOAD((64*i)(DI)); \
	VMOVDQU64 (64*i+320)(DI), Z5; VMOVDQU64 (64*i+384)(DI), Z6; VMOVDQU64 (64*i+448)(DI), Z7; \
	TRANSPOSE; \
	VMOVDQU64 Z8, (8*i)(AX); VMOVDQU64 Z9, (8*i)(BX); VMOVDQU64 Z10, (8*i)(CX); VMOVDQU64 Z11, (8*i)(DX); \
	VMOVDQU64 Z12, (8*i)(R8); VMOVDQU64 Z13, (8*i)(R9); VMOVDQU64 Z14, (8*i)(R10); VMOVDQU64 Z15, (8*i)(R11)

// func gatherIFMA(p *point, from *[8]*Point)
TEXT ·gatherIFMA(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ from+8(FP), SI
	POINTERS
	GATHER(0); GATHER(8); GATHER(12)
	VZEROUPPER
	RET

// func scatterIFMA(p *point, to *[8]*Point)
TEXT ·scatterIFMA(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ to+8(FP), SI
	POINTERS
	SCATTER(0); SCATTER(8); SCATTER(12)
	VZEROUPPER
	RET
