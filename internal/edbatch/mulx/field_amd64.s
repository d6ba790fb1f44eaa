//go:build !purego

#include "textflag.h"

// Each macro leaves an element in R8 to R11. An operand is an offset and a base register. They use AX, BX, CX, DX and
// R8 to R14. A carry out of 256 bits is worth 38, since 2²⁵⁶ = 2p + 38.

#define LOAD(offset, base) \
	MOVQ (offset+0)(base), R8   \
	MOVQ (offset+8)(base), R9   \
	MOVQ (offset+16)(base), R10 \
	MOVQ (offset+24)(base), R11

#define STORE(offset, base) \
	MOVQ R8, (offset+0)(base)   \
	MOVQ R9, (offset+8)(base)   \
	MOVQ R10, (offset+16)(base) \
	MOVQ R11, (offset+24)(base)

// CARRY_TO_AX sets AX to 38 times the carry flag.
#define CARRY_TO_AX \
	SBBQ AX, AX \
	ANDQ $38, AX

// ADD_AX adds less than 2³². After a carry the sum is that small too, so the last addition has none.
#define ADD_AX \
	ADDQ AX, R8 \
	ADCQ $0, R9  \
	ADCQ $0, R10 \
	ADCQ $0, R11 \
	CARRY_TO_AX  \
	ADDQ AX, R8

#define ADD(offset, base) \
	ADDQ (offset+0)(base), R8   \
	ADCQ (offset+8)(base), R9   \
	ADCQ (offset+16)(base), R10 \
	ADCQ (offset+24)(base), R11 \
	CARRY_TO_AX                 \
	ADD_AX

// After a second borrow the lowest word is at least 2⁶⁴-38, so the last subtraction has none.
#define SUBTRACT(offset, base) \
	SUBQ (offset+0)(base), R8   \
	SBBQ (offset+8)(base), R9   \
	SBBQ (offset+16)(base), R10 \
	SBBQ (offset+24)(base), R11 \
	CARRY_TO_AX                 \
	SUBQ AX, R8                 \
	SBBQ $0, R9                 \
	SBBQ $0, R10                \
	SBBQ $0, R11                \
	CARRY_TO_AX                 \
	SUBQ AX, R8

// ADD_ROW adds DX times an operand to the words w0 to w3, and sets w4. The sum fits into those five.
#define ADD_ROW(offset, base, w0, w1, w2, w3, w4) \
	XORL  AX, AX                    \
	MULXQ (offset+0)(base), AX, BX  \
	ADCXQ AX, w0                    \
	ADOXQ BX, w1                    \
	MULXQ (offset+8)(base), AX, BX  \
	ADCXQ AX, w1                    \
	ADOXQ BX, w2                    \
	MULXQ (offset+16)(base), AX, BX \
	ADCXQ AX, w2                    \
	ADOXQ BX, w3                    \
	MULXQ (offset+24)(base), AX, w4 \
	ADCXQ AX, w3                    \
	MOVL  $0, AX                    \
	ADOXQ AX, w4                    \
	ADCXQ AX, w4

#define MULTIPLY(leftOffset, leftBase, rightOffset, rightBase) \
	MOVQ  (leftOffset+0)(leftBase), DX                     \
	MULXQ (rightOffset+0)(rightBase), R8, R9               \
	MULXQ (rightOffset+8)(rightBase), AX, R10              \
	ADDQ  AX, R9                                           \
	MULXQ (rightOffset+16)(rightBase), AX, R11             \
	ADCQ  AX, R10                                          \
	MULXQ (rightOffset+24)(rightBase), AX, R12             \
	ADCQ  AX, R11                                          \
	ADCQ  $0, R12                                          \
	MOVQ  (leftOffset+8)(leftBase), DX                     \
	ADD_ROW(rightOffset, rightBase, R9, R10, R11, R12, R13) \
	MOVQ  (leftOffset+16)(leftBase), DX                    \
	ADD_ROW(rightOffset, rightBase, R10, R11, R12, R13, R14) \
	MOVQ  (leftOffset+24)(leftBase), DX                    \
	ADD_ROW(rightOffset, rightBase, R11, R12, R13, R14, CX) \
	MOVL  $38, DX                                          \
	XORL  AX, AX                                           \
	MULXQ R12, AX, BX                                      \
	ADCXQ AX, R8                                           \
	ADOXQ BX, R9                                           \
	MULXQ R13, AX, BX                                      \
	ADCXQ AX, R9                                           \
	ADOXQ BX, R10                                          \
	MULXQ R14, AX, BX                                      \
	ADCXQ AX, R10                                          \
	ADOXQ BX, R11                                          \
	MULXQ CX, AX, BX                                       \
	ADCXQ AX, R11                                          \
	MOVL  $0, AX                                           \
	ADOXQ AX, BX                                           \
	ADCXQ AX, BX                                           \
	IMUL3Q $38, BX, AX                                     \
	ADD_AX

// func addElements(sum, left, right *element)
TEXT ·addElements(SB), NOSPLIT, $0-24
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DI
	LOAD(0, SI)
	ADD(0, DI)
	MOVQ sum+0(FP), DI
	STORE(0, DI)
	RET

// func subtractElements(difference, left, right *element)
TEXT ·subtractElements(SB), NOSPLIT, $0-24
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DI
	LOAD(0, SI)
	SUBTRACT(0, DI)
	MOVQ difference+0(FP), DI
	STORE(0, DI)
	RET

// func multiplyElements(product, left, right *element)
TEXT ·multiplyElements(SB), NOSPLIT, $0-24
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DI
	MULTIPLY(0, SI, 0, DI)
	MOVQ product+0(FP), DI
	STORE(0, DI)
	RET

// The offsets in a Point, in an addend and in the frame. The letters are those of RFC 8032, section 5.1.4.
#define POINT_X 0
#define POINT_Y 32
#define POINT_Z 64
#define POINT_T 96
#define Y_PLUS_X 0
#define Y_MINUS_X 32
#define TWICE_D_X_Y 64
#define TERM_A 0
#define TERM_B 32
#define TERM_C 64
#define TERM_D 96
#define TERM_E 128
#define TERM_H 160
#define TERM_F 192
#define TERM_G 224

// A negated addend has y+x and y-x exchanged, and a negated C, which exchanges F and G. So the sign only selects
// addresses, by an offset of 0 or 32.

// func addToPoint(total *Point, added *addend, negationOffset uintptr)
TEXT ·addToPoint(SB), NOSPLIT, $256-24
	MOVQ total+0(FP), SI
	MOVQ added+8(FP), DI
	MULTIPLY(POINT_T, SI, TWICE_D_X_Y, DI)
	STORE(TERM_C, SP)
	LOAD(POINT_Y, SI)
	SUBTRACT(POINT_X, SI)
	STORE(TERM_A, SP)
	LOAD(POINT_Y, SI)
	ADD(POINT_X, SI)
	STORE(TERM_B, SP)
	LOAD(POINT_Z, SI)
	ADD(POINT_Z, SI)
	STORE(TERM_D, SP)

	SUBQ negationOffset+16(FP), DI
	MULTIPLY(TERM_A, SP, Y_MINUS_X, DI)
	STORE(TERM_A, SP)
	MOVQ added+8(FP), DI
	ADDQ negationOffset+16(FP), DI
	MULTIPLY(TERM_B, SP, Y_PLUS_X, DI)
	STORE(TERM_B, SP)

	MOVQ SP, DI
	ADDQ negationOffset+16(FP), DI
	LOAD(TERM_D, SP)
	SUBTRACT(TERM_C, SP)
	STORE(TERM_F, DI)
	MOVQ SP, DI
	SUBQ negationOffset+16(FP), DI
	LOAD(TERM_D, SP)
	ADD(TERM_C, SP)
	STORE(TERM_G, DI)
	LOAD(TERM_B, SP)
	SUBTRACT(TERM_A, SP)
	STORE(TERM_E, SP)
	LOAD(TERM_B, SP)
	ADD(TERM_A, SP)
	STORE(TERM_H, SP)

	MULTIPLY(TERM_F, SP, TERM_G, SP)
	STORE(POINT_Z, SI)
	MULTIPLY(TERM_E, SP, TERM_H, SP)
	STORE(POINT_T, SI)
	MULTIPLY(TERM_E, SP, TERM_F, SP)
	STORE(POINT_X, SI)
	MULTIPLY(TERM_G, SP, TERM_H, SP)
	STORE(POINT_Y, SI)
	RET

// func prefetchAddend(fetched *addend)
TEXT ·prefetchAddend(SB), NOSPLIT, $0-8
	MOVQ       fetched+0(FP), AX
	PREFETCHT0 0(AX)
	PREFETCHT0 64(AX)
	RET
