//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "field_amd64.h"

#define ADD_AND_SUBTRACT_LIMB(offset, pointer, bias, limb, difference) \
	VPADDQ bias, limb, difference;                    \
	VPSUBQ (offset)(pointer), difference, difference; \
	VPADDQ (offset)(pointer), limb, limb

// ADD_AND_SUBTRACT combines the left operand with a stored number, both unreduced. It gives their reduced sum as the
// left operand, and their reduced difference as the right one.
#define ADD_AND_SUBTRACT(offset, pointer) \
	ADD_AND_SUBTRACT_LIMB(offset+0, pointer, LOWEST_BIAS, Z0, Z5);  \
	ADD_AND_SUBTRACT_LIMB(offset+64, pointer, OTHER_BIAS, Z1, Z6);  \
	ADD_AND_SUBTRACT_LIMB(offset+128, pointer, OTHER_BIAS, Z2, Z7); \
	ADD_AND_SUBTRACT_LIMB(offset+192, pointer, OTHER_BIAS, Z3, Z8); \
	ADD_AND_SUBTRACT_LIMB(offset+256, pointer, OTHER_BIAS, Z4, Z9); \
	CARRY_LEFT;                                                     \
	CARRY_RIGHT

// MULTIPLY_STORED gives an unreduced product.
#define MULTIPLY_STORED(leftOffset, leftPointer, rightOffset, rightPointer) \
	LOAD_LEFT(leftOffset, leftPointer);    \
	LOAD_RIGHT(rightOffset, rightPointer); \
	MULTIPLY

// STORE_COORDINATE multiplies two values of the calculator in SI, for the points in DI.
#define STORE_COORDINATE(coordinate, leftOffset, rightOffset) \
	MULTIPLY_STORED(leftOffset, SI, rightOffset, SI); \
	CARRY_LEFT;                                       \
	STORE_LEFT(coordinate, DI)

// BEGIN_ADDITION computes c, e and h from the points in AX and three coordinates of the addends in BX. Its order keeps
// independent products next to each other, which the processor overlaps.
#define BEGIN_ADDITION(yPlusX, yMinusX, twiceDT) \
	LOAD_CONSTANTS;                                \
	LOAD_LEFT(points_y, AX);                       \
	ADD_AND_SUBTRACT(points_x, AX);                \
	STORE_LEFT(calculator_b, SI);                  \
	LOAD_LEFT(yMinusX, BX);                        \
	MULTIPLY;                                      \
	STORE_LEFT(calculator_a, SI);                  \
	MULTIPLY_STORED(points_t, AX, twiceDT, BX);    \
	STORE_LEFT(calculator_c, SI);                  \
	MULTIPLY_STORED(calculator_b, SI, yPlusX, BX); \
	ADD_AND_SUBTRACT(calculator_a, SI);            \
	STORE_LEFT(calculator_h, SI);                  \
	STORE_RIGHT(calculator_e, SI)

// COMPLETE_ADDITION takes twice the product of both points' z as the left operand.
#define COMPLETE_ADDITION \
	ADD_AND_SUBTRACT(calculator_c, SI);                     \
	STORE_LEFT(calculator_g, SI);                           \
	STORE_RIGHT(calculator_f, SI);                          \
	STORE_COORDINATE(points_t, calculator_e, calculator_h); \
	STORE_COORDINATE(points_x, calculator_e, calculator_f); \
	STORE_COORDINATE(points_y, calculator_g, calculator_h); \
	STORE_COORDINATE(points_z, calculator_f, calculator_g)

// func addPoints(scratch *calculator, sum, left *points, right *addends)
TEXT ·addPoints(SB), NOSPLIT, $0-32
	MOVQ scratch+0(FP), SI
	MOVQ sum+8(FP), DI
	MOVQ left+16(FP), AX
	MOVQ right+24(FP), BX
	BEGIN_ADDITION(addends_yPlusX, addends_yMinusX, addends_twiceDT)
	MULTIPLY_STORED(points_z, AX, addends_twiceZ, BX)
	COMPLETE_ADDITION
	VZEROUPPER
	RET

// func addAffinePoints(scratch *calculator, sum, left *points, right *affineAddends)
TEXT ·addAffinePoints(SB), NOSPLIT, $0-32
	MOVQ scratch+0(FP), SI
	MOVQ sum+8(FP), DI
	MOVQ left+16(FP), AX
	MOVQ right+24(FP), BX
	BEGIN_ADDITION(affineAddends_yPlusX, affineAddends_yMinusX, affineAddends_twiceDT)
	LOAD_LEFT(points_z, AX)
	APPLY(VPADDQ, Z0, Z1, Z2, Z3, Z4)
	COMPLETE_ADDITION
	VZEROUPPER
	RET

#define SET_MASK(lanes, mask) \
	MOVQ  $lanes, DX; \
	KMOVB DX, mask

#define LANE_0        K1
#define LANES_1_AND_2 K2
#define LANE_2        K3
#define LANE_3        K4

// PREPARE_SQUARES turns one limb of (x, y, z, t) into (x, y, z, x+y).
#define PREPARE_SQUARES(limb) \
	VPERMQ $0x55, limb, Z10;  \
	VPERMQ $0x24, limb, limb; \
	VPADDQ Z10, limb, LANE_3, limb

// COMBINE_SQUARES turns one limb of the squares (a, b, c, s) into (e, g, f, h) = (a+b-s, a-b, a-b+2c, a+b), plus the
// bias. The sum is below 2^63.
#define COMBINE_SQUARES(bias, limb) \
	VPERMQ   $0x55, limb, Z11;             \
	VPERMQ   $0x23, limb, Z12;             \
	VPERMQ   $0x00, limb, limb;            \
	VPSUBQ   Z11, Z20, LANES_1_AND_2, Z11; \
	VPADDQ.Z Z12, Z12, LANE_2, Z13;        \
	VPSUBQ   Z12, Z20, LANE_0, Z13;        \
	VPADDQ   bias, limb, limb;             \
	VPADDQ   Z11, limb, limb;              \
	VPADDQ   Z13, limb, limb

// PREPARE_PRODUCTS turns one limb of (e, g, f, h) into the operands (e, g, f, e) and (f, h, g, h).
#define PREPARE_PRODUCTS(left, right) \
	VPERMQ $0xde, left, right; \
	VPERMQ $0x24, left, left

// func doublePackedPoint(packed *elements, count int)
TEXT ·doublePackedPoint(SB), NOSPLIT, $0-16
	MOVQ packed+0(FP), DI
	MOVQ count+8(FP), CX
	LOAD_CONSTANTS
	SET_MASK(0x11, LANE_0)
	SET_MASK(0x66, LANES_1_AND_2)
	SET_MASK(0x44, LANE_2)
	SET_MASK(0x88, LANE_3)
	LOAD_LEFT(0, DI)

double:
	PREPARE_SQUARES(Z0)
	PREPARE_SQUARES(Z1)
	PREPARE_SQUARES(Z2)
	PREPARE_SQUARES(Z3)
	PREPARE_SQUARES(Z4)
	CARRY_LEFT
	SQUARE(Z0, Z1, Z2, Z3, Z4)
	VPXORQ Z20, Z20, Z20
	COMBINE_SQUARES(LOWEST_BIAS, Z0)
	COMBINE_SQUARES(OTHER_BIAS, Z1)
	COMBINE_SQUARES(OTHER_BIAS, Z2)
	COMBINE_SQUARES(OTHER_BIAS, Z3)
	COMBINE_SQUARES(OTHER_BIAS, Z4)
	CARRY_LEFT
	PREPARE_PRODUCTS(Z0, Z5)
	PREPARE_PRODUCTS(Z1, Z6)
	PREPARE_PRODUCTS(Z2, Z7)
	PREPARE_PRODUCTS(Z3, Z8)
	PREPARE_PRODUCTS(Z4, Z9)
	MULTIPLY
	DECQ   CX
	JNZ    double

	CARRY_LEFT
	STORE_LEFT(0, DI)
	VZEROUPPER
	RET
